package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/test/harness"
)

// threeHostsScript runs its arguments in three new network namespaces on one bridge, with each host's index appended.
// The last host has a smaller MTU. The script runs in a PID namespace, so it leaves no process behind.
const threeHostsScript = `
set -eu
PATH=$PATH:/usr/sbin:/sbin
mount -t tmpfs none /run
ip link add bridge0 up mtu 9000 type bridge
for index in 0 1 2; do
	mtu=$((index == 2 ? 1500 : 9000))
	ip netns add host$index
	ip link add veth$index up mtu $mtu master bridge0 type veth peer name eth0 mtu $mtu netns host$index
	ip -n host$index address add 192.0.2.$((index + 1))/24 dev eth0
	ip -n host$index link set eth0 up
	ip -n host$index link set lo up
done
[ $# -gt 0 ] || exit 0
nsenter --net=/run/netns/host1 "$@" 1 &
nsenter --net=/run/netns/host2 "$@" 2 &
nsenter --net=/run/netns/host0 "$@" 0
wait`

func newThreeHostsCommand(t *testing.T, arguments ...string) *exec.Cmd {
	options := []string{"--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", threeHostsScript, "sh"}
	if os.Geteuid() != 0 {
		options = slices.Insert(options, 0, "--map-root-user")
	}
	command := exec.CommandContext(t.Context(), "unshare", append(options, arguments...)...)
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	return command
}

func TestCompressedHostsDeliverEveryByteThroughKillsAndCuts(t *testing.T) {
	checkCompressedHosts(t)
}

func TestCompressedHostsDeliverEveryByteThroughShardedRelays(t *testing.T) {
	checkCompressedHosts(t, "--shards", "2")
}

func checkCompressedHosts(t *testing.T, flags ...string) {
	if output, err := newThreeHostsCommand(t).CombinedOutput(); err != nil {
		t.Skipf("the test needs namespaces, bridges and veth: %v: %s", err, output)
	}
	const events = `
{"at_s":0,"op":"create","id":"news","source":"studio","receivers":["east","west"],"rate_mbps":20}
{"at_s":0,"op":"create","id":"sport","source":"west","receivers":["east","studio"],"rate_mbps":12,"message_bytes":1128,"frame_interval_ms":20}
{"at_s":0,"op":"create","id":"large","source":"east","receivers":["studio","west"],"rate_mbps":8,"message_bytes":1472}
{"at_s":3,"op":"kill","target":"busiest-relay"}
{"at_s":4,"op":"restart","target":"last"}
{"at_s":9,"op":"cut","target":"busiest-link"}
{"at_s":10,"op":"heal","target":"last"}
`
	command := newThreeHostsCommand(t, slices.Concat(
		[]string{harness.GetBinary(t)}, harness.FormatEmulateArguments(t, harness.MeshTopology, events), flags,
		[]string{"--compress-hosts", "--hosts", "192.0.2.1:7300,192.0.2.2:7300,192.0.2.3:7300", "--outside-streams", "1"},
		[]string{"--secret-file", harness.WriteFile(t, "secret", []byte(rand.Text()+rand.Text())), "--host-index"},
	)...)
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, _ := command.Output() // DecodeReport checks the exit status.
	result := harness.Result{Stdout: string(stdout), Stderr: stderr.String(), ExitStatus: command.ProcessState.ExitCode()}
	report := harness.DecodeReport(t, result, 0)

	if !strings.Contains(report.DescribeVerdict(), "Held: P3.") || report.ExemptLostCount != 0 || report.SubscriptionCount != 6 {
		t.Errorf("expected that P3 held at 6 receivers without any loss: %+v", report)
	}
	if !report.IsCompressed || !strings.Contains(fmt.Sprint(report.Warnings), "not encrypted") || len(report.Hosts) != 3 {
		t.Errorf("the report of %d hosts does not tell that payloads were readable: %q", len(report.Hosts), report.Warnings)
	}
	for _, index := range []int{0, 2} {
		if fault := report.Faults[index]; fault.AffectedReceiverCount == 0 {
			t.Errorf("%s affected no receiver", fault.Fault)
		}
	}
	// Most links of the mesh lead to another host.
	var sentMbps float64
	for _, host := range report.Hosts {
		sentMbps += host.MaxSentMbps
	}
	if linkMbps := 1000 * report.LinkGbps; sentMbps < linkMbps/100 || sentMbps > linkMbps/3 {
		t.Errorf("the hosts sent %.1f Mbit/s for %.1f Mbit/s on the links, expected 1%% to 33%%", sentMbps, linkMbps)
	}
	t.Logf("the hosts sent %.1f Mbit/s for %.1f Mbit/s on the links: %+v", sentMbps, 1000*report.LinkGbps, report.Hosts)
}

func TestOnlyEmulateOnSeveralHostsCanSelectReadablePayloads(t *testing.T) {
	for _, test := range []struct {
		arguments     []string
		expectedError string
	}{
		{harness.FormatEmulateArguments(t, harness.MeshTopology, createNewsEvent), "--compress-hosts needs --hosts"},
		{[]string{"up"}, "unknown flag"},
		{[]string{"relay"}, "unknown flag"},
		{[]string{"gateway"}, "unknown flag"},
		{[]string{"manager"}, "unknown flag"},
	} {
		result := harness.RunCommand(t, append(test.arguments, "--compress-hosts")...)
		if result.ExitStatus != 2 || !strings.Contains(result.Stderr, test.expectedError) {
			t.Errorf("%s: result is %+v, expected status 2 and %q", test.arguments[0], result, test.expectedError)
		}
	}
}

func TestDeployedNodeCannotRunTheEmulatorsCodeWithoutALauncher(t *testing.T) {
	const topology = `
managers: [{id: m1, address: "127.0.0.1:7001"}]
relays: [{id: r1, address: "127.0.0.1:7003"}]
sites: [{id: east, address: "127.0.0.1:7004"}]
links: [{a: east, b: r1, capacity_mbps: 100, delay_ms: 1}]
`
	directory := t.TempDir()
	harness.RunCommand(t, "init", "--topology", harness.WriteFile(t, "topology.yaml", []byte(topology)), "--dir", directory)
	result := harness.RunCommand(t, "gateway", "--emulated", "--config", filepath.Join(directory, "nodes", "east", "node.json"))
	if result.ExitStatus != 1 || !strings.Contains(result.Stderr, "only a launcher can start an emulated node") {
		t.Errorf("result is %+v, expected status 1 for the lack of a launcher", result)
	}
}
