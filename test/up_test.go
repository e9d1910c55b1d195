package test

import (
	"bufio"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

const meshProcessCount = 11 // the launcher, 3 managers, 4 relays and 3 gateways

// newMeshStreamSpec returns a reliable stream on harness.MeshTopology without a playout buffer.
func newMeshStreamSpec() api.StreamSpec {
	return api.StreamSpec{Source: "studio", Receivers: []string{"east", "west"}, RateMbps: 8, LatencyMs: new(0.0)}
}

// countProcesses returns the number of live processes with directory in their command line.
func countProcesses(directory string) int {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	count := 0
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); bytes.Contains(commandLine, []byte(directory)) {
			count++
		}
	}
	return count
}

func TestOutsideDatagramsOfEverySizeSurviveRelayKill(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("mixed", newMeshStreamSpec(), 1, 16, 188, 1316, 1399, 1400, 1401, 1472, 2, 9000, 1328, 65507, 3, 32768)
	flow.WaitForDelivery(500 * time.Millisecond)

	relay := flow.Stream.Plan.Primary["east"]
	if err := syscall.Kill(cluster.ReadPID(relay), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	flow.WaitForDelivery(time.Second)
	if count := countProcesses(filepath.Join(cluster.Directory, "nodes", relay)); count != 0 {
		t.Errorf("%s has %d processes, expected it to stay down", relay, count)
	}

	cluster.ApplyFault("restart", relay)
	cluster.WaitUntilHealthy()
	flow.WaitForDelivery(time.Second)
	flow.StopAndVerify()
}

func TestUpLeavesNoProcessAndResumesItsStreams(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("news", newMeshStreamSpec())
	flow.WaitForDelivery(200 * time.Millisecond)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		flow.StopAndVerify()
		cluster.ApplyFault("pause", "r2")
		if count := countProcesses(cluster.Directory); count != meshProcessCount {
			t.Fatalf("%d processes run, expected %d", count, meshProcessCount)
		}

		status := cluster.Stop(signal)
		if signal == syscall.SIGKILL {
			harness.WaitUntil(t, "every node has ended", func() bool { return countProcesses(cluster.Directory) == 0 })
		} else if _, err := os.Stat(cluster.GetConfigFile()); status != 0 || !errors.Is(err, fs.ErrNotExist) || countProcesses(cluster.Directory) != 0 {
			t.Fatalf("after %v: exit status %d, %d processes, error of cluster.json %v", signal, status, countProcesses(cluster.Directory), err)
		}

		cluster.Start()
		flow.StartSender()
		flow.WaitForDelivery(200 * time.Millisecond)
	}
	flow.StopAndVerify()
}

func TestUpRunsTheNodesThatATopologyChangeAdds(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	extended := strings.NewReplacer("{id: r4}", "{id: r4}, {id: r5}", "{id: west}", "{id: west}, {id: north}").Replace(harness.MeshTopology)
	for _, ends := range []string{"a: r5, b: r1", "a: r5, b: r2", "a: north, b: r5", "a: north, b: r3"} {
		extended += "  - {" + ends + ", capacity_mbps: 100, delay_ms: 2}\n"
	}
	applyTopology := func(text string, expectedProcessCount int) {
		cluster.RunCommand("topology", "apply", harness.WriteFile(t, "topology.yaml", []byte(text)))
		harness.WaitUntil(t, "the processes match the topology", func() bool { return countProcesses(cluster.Directory) == expectedProcessCount })
		cluster.WaitUntilHealthy()
	}
	applyTopology(extended, meshProcessCount+2)
	applyTopology(harness.MeshTopology, meshProcessCount)
	applyTopology(extended, meshProcessCount+2)
	cluster.Stop(syscall.SIGTERM)
	cluster.Start()

	flow := cluster.StartFlow("news", api.StreamSpec{Source: "studio", Receivers: []string{"north"}, RateMbps: 8, LatencyMs: new(0.0)})
	cluster.ApplyFault("cut", flow.Stream.Plan.Primary["north"]+":north")
	requireDelivery(t, flow, "cut of an added link")
}

func TestLauncherCommandsRejectInvalidUse(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	cluster.ApplyFault("kill", "r1")
	otherTopology := harness.WriteFile(t, "other.yaml", []byte(strings.ReplaceAll(harness.MeshTopology, "100", "200")))
	for _, test := range []struct {
		arguments      []string
		expectedStatus int
		expectedError  string
	}{
		{[]string{"up"}, 1, "already runs"},
		{[]string{"up", "--topology", otherTopology}, 2, "another topology"},
		{[]string{"up", "--loop-period", "1s"}, 2, "--loop-period is 1s"},
		{[]string{"up", "--shards", "3"}, 2, "--shards is 3"},
		{[]string{"fault", "stop", "r2"}, 2, `op is "stop"`},
		{[]string{"fault", "kill", "r9"}, 2, `no node "r9"`},
		{[]string{"fault", "cut", "east:west"}, 2, `no link "east:west"`},
		{[]string{"fault", "heal", "last"}, 2, "no earlier fault"},
		{[]string{"fault", "cut", "r1:r2", "--loss-percent", "0"}, 2, "--loss-percent is 0"},
		{[]string{"fault", "pause", "r1"}, 1, "r1 is down"},
	} {
		result := harness.RunCommand(t, append(test.arguments, "--dir", cluster.Directory)...)
		if result.ExitStatus != test.expectedStatus || !strings.Contains(result.Stderr, test.expectedError) {
			t.Errorf("%v: result is %+v, expected status %d and %q", test.arguments, result, test.expectedStatus, test.expectedError)
		}
	}
}

func TestUpResumesAfterItsFirstStartWasInterrupted(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	cluster.Stop(syscall.SIGTERM)
	cluster.Directory = t.TempDir()
	first := harness.NewCommand(t, "up", "--dir", cluster.Directory, "--topology", harness.WriteFile(t, "topology.yaml", []byte(harness.MeshTopology)))
	log := bufio.NewScanner(must.Get(first.StderrPipe()))
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	for log.Scan() {
		if strings.Contains(log.Text(), "starting nodes") {
			_ = first.Process.Signal(syscall.SIGINT) // It fails only if the process has ended.
		}
	}
	t.Logf("the first start has the error %v", first.Wait())
	cluster.Start()
	cluster.CreateStream("news", newMeshStreamSpec())
}
