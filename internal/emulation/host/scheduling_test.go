package host

import (
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/pki"
)

func TestBatchSchedulingFavoursRelays(t *testing.T) {
	const maxNiceValue = 19
	launcherValue := getNiceValue()
	for role, increment := range map[pki.Role]int{pki.RoleRelay: 0, pki.RoleGateway: gatewayNiceIncrement, pki.RoleManager: 0} {
		command := exec.CommandContext(t.Context(), "sleep", "60")
		command.SysProcAttr = newCommand().SysProcAttr
		started, err := startProcess(command, scheduling{role: role, isBatch: true}, false, func(string) {})
		if err != nil {
			t.Fatal(err)
		}
		attributes, err := unix.SchedGetAttr(command.Process.Pid, 0)
		started.stop(syscall.SIGKILL)
		expected, policy := min(launcherValue+nodeNiceIncrement+increment, maxNiceValue), uint32(unix.SCHED_BATCH)
		if role == pki.RoleManager {
			expected, policy = launcherValue, unix.SCHED_IDLE // This policy ignores a new nice value.
		}
		if err != nil || attributes.Policy != policy || int(attributes.Nice) != expected {
			t.Errorf("%s has %+v (%v), expected policy %d at nice %d", role, attributes, err, policy, expected)
		}
	}
	if value := getNiceValue(); value != launcherValue {
		t.Errorf("the launcher's nice value changed from %d to %d", launcherValue, value)
	}
}
