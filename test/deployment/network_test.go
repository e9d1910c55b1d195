package deployment_test

import (
	"bufio"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// isolationVariable is set in the copy of the test that runs inside the namespaces.
const isolationVariable = "TREECAST_TEST_ISOLATED"

var debFile = flag.String("deb", "", "absolute path of a package to install on each host, instead of the files of the checkout")

func newIsolatedCommand(t *testing.T, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), "unshare", append([]string{"--net", "--pid", "--mount-proc", "--kill-child"}, arguments...)...)
}

func skipWithoutIsolation(t *testing.T) {
	for _, tool := range []string{"ffmpeg", "curl", "ip", "tc", "nsenter", "runuser", "start-stop-daemon"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	probe := "ip link add type bridge && ip link add type veth && grep -q overlay /proc/filesystems"
	if output, err := newIsolatedCommand(t, "sh", "-c", probe).CombinedOutput(); err != nil {
		t.Skipf("the test needs root, namespaces, bridges, veth and overlayfs: %v: %s", err, output)
	}
}

// runIsolated runs the current test again in new network, mount and PID namespaces, so that it
// reaches no other network and leaves no process behind. It skips the test if that is impossible.
func runIsolated(t *testing.T) {
	skipWithoutIsolation(t)
	command := newIsolatedCommand(t, os.Args[0], "-test.v", "-test.timeout=10m", "-test.run=^"+t.Name()+"$", "-deb="+*debFile)
	command.Env = append(os.Environ(), isolationVariable+"=1", harness.BinaryVariable+"="+harness.GetBinary(t))
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
}

// network is a workstation, which is the test's own namespace, and hosts on one bridge.
type network struct {
	t        *testing.T
	checkout string
	// directory is the workstation's working directory.
	directory string
	hosts     map[string]*exec.Cmd
}

func newNetwork(t *testing.T) *network {
	n := &network{t: t, checkout: must.Get(filepath.Abs("../..")), directory: t.TempDir(), hosts: map[string]*exec.Cmd{}}
	t.Setenv("PATH", strings.Join([]string{must.Get(filepath.Abs("testdata/bin")), os.Getenv("PATH")}, ":"))
	t.Setenv("HOSTS_DIRECTORY", n.directory)
	t.Setenv("CHECKOUT", n.checkout)
	n.runScript(`ip link set lo up
		ip link add bridge0 up mtu 1500 address 02:00:00:00:00:64 type bridge
		ip address add 192.0.2.100/24 dev bridge0`)
	return n
}

// runScript runs a shell script on the workstation and returns its output. The script must succeed.
func (n *network) runScript(script string) string {
	n.t.Helper()
	const prelude = `treecast() { "$` + harness.BinaryVariable + `" "$@"; }; [ ! -f hosts.sh ] || . ./hosts.sh; `
	command := exec.Command("bash", "-euo", "pipefail", "-c", prelude+script)
	command.Dir = n.directory
	output, err := command.CombinedOutput()
	if err != nil {
		n.t.Fatalf("%s\n%v:\n%s", script, err, output)
	}
	return string(output)
}

// readSection returns the shell blocks under a heading of the deployment page.
func (n *network) readSection(heading string) string {
	n.t.Helper()
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile(filepath.Join(n.checkout, "docs/operating/deployment.md")))), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var script strings.Builder
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		script.WriteString(match[1])
	}
	if script.Len() == 0 {
		n.t.Fatalf("docs/operating/deployment.md has no shell block under %q", heading)
	}
	return script.String()
}

func (n *network) runSection(heading string) {
	n.t.Helper()
	start := time.Now()
	n.runScript(n.readSection(heading))
	n.t.Logf("%s: %.1f s", heading, time.Since(start).Seconds())
}

// startHost starts a host with Treecast installed. It destroys an existing host id first, with its disk.
func (n *network) startHost(id, nodeAddress string) {
	n.t.Helper()
	n.destroyHost(id)
	host := exec.Command("run-host", n.t.TempDir())
	host.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	host.Stderr = os.Stderr
	stdout := must.Get(host.StdoutPipe())
	if err := host.Start(); err != nil {
		n.t.Fatal(err)
	}
	if _, err := bufio.NewReader(stdout).ReadString('\n'); err != nil {
		n.t.Fatalf("host %s did not start: %v", id, err)
	}
	// The MAC address follows from the IP address, so a replacement host needs no ARP timeout.
	address := netip.MustParseAddrPort(nodeAddress).Addr()
	n.runScript(fmt.Sprintf(`echo %[2]d > %[1]s.pid
		ip link add veth%[2]d up mtu 1500 master bridge0 type veth peer name eth0 mtu 1500 address 02:00:00:00:00:%02[4]x netns %[2]d
		ssh root@%[1]s "ip address add %[3]s/24 dev eth0 && ip link set eth0 up"`, id, host.Process.Pid, address, address.As4()[3]))
	n.hosts[id] = host
	n.t.Cleanup(func() { n.destroyHost(id) })
	n.installTreecast(id)
}

func (n *network) installTreecast(id string) {
	n.t.Helper()
	if *debFile != "" {
		n.runScript(fmt.Sprintf("mkdir -p dist; ln -sf %s dist/treecast_amd64.deb; managers=%s relays= gateways=\n%s",
			strconv.Quote(*debFile), id, n.readSection("Install the package")))
		return
	}
	n.runScript(`ssh root@` + id + ` 'install "$TREECAST_BINARY" /usr/bin/treecast && cd "$CHECKOUT/packaging" &&
		install -D -t /usr/lib/systemd/system treecast@.service && ./postinstall'`)
}

// destroyHost kills every process of host id. If the test has failed, it logs the end of the node's log first.
func (n *network) destroyHost(id string) {
	host, exists := n.hosts[id]
	if !exists {
		return
	}
	delete(n.hosts, id)
	if n.t.Failed() {
		n.t.Logf("log of %s:\n%s", id, n.runScript("ssh root@"+id+" tail -n 30 /run/treecast.log || true"))
	}
	if err := host.Process.Kill(); err != nil {
		n.t.Error(err)
	}
	_ = host.Wait() // reports the kill
}
