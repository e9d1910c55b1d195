package gatewaytest

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// EnterNetworkNamespace runs the test again in a new network namespace, and returns true only there.
func EnterNetworkNamespace(t *testing.T) bool {
	t.Helper()
	const namespaceVariable = "TREECAST_TEST_IN_NAMESPACE"
	if os.Getenv(namespaceVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		}
		if _, err := exec.LookPath("ip"); err != nil {
			t.Skipf("iproute2 is not installed: %v", err)
		}
		if output, err := command.CombinedOutput(); errors.As(err, new(*exec.ExitError)) {
			t.Fatalf("%s", output)
		} else if err != nil {
			t.Skipf("cannot create a network namespace: %v", err)
		}
		return false
	}
	return true
}

// CreateInterfaceCommands creates the interface lan0 with addresses and multicast routes.
const CreateInterfaceCommands = `link set lo up
	link add lan0 type veth peer name lan1
	link set lan1 up
	link set lan0 up
	address add 192.0.2.1/24 dev lan0
	address add fd00::1/64 dev lan0 nodad
	route add 224.0.0.0/4 dev lan0
	route replace multicast ff00::/8 dev lan0 table local metric 1`

// RunIPCommands runs one ip command for each line of commands.
func RunIPCommands(t *testing.T, commands string) {
	t.Helper()
	configure := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	configure.Stdin = strings.NewReader(commands)
	if output, err := configure.CombinedOutput(); err != nil {
		t.Fatalf("ip: %v: %s", err, output)
	}
}
