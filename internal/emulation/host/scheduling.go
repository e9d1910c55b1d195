package host

import (
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/pki"
)

const (
	// nodeNiceIncrement favours the launcher, whose outside clients stand for equipment with its own processor.
	nodeNiceIncrement = 8
	// gatewayNiceIncrement gives a relay twice the CPU share of a gateway.
	gatewayNiceIncrement = 3
)

// scheduling is how a node's process competes for the host's cores.
type scheduling struct {
	role    pki.Role
	isBatch bool
}

// startCommand may change the calling thread, which must be locked and never be unlocked.
func (s scheduling) startCommand(command *exec.Cmd) error {
	if s.isBatch {
		s.prepareBatchCommand(command)
		return command.Start()
	}
	if err := command.Start(); err != nil {
		return err
	}
	inheritNiceValue(command.Process.Pid)
	return nil
}

// prepareBatchCommand lets each node finish its iteration instead of being preempted
// by the next one that wakes, and favours relays, whose silence starts detours.
// See journal/host-scheduling.md.
func (s scheduling) prepareBatchCommand(command *exec.Cmd) {
	// Nice values apply only within a session. A process group also keeps the terminal's signals away.
	command.SysProcAttr.Setsid, command.SysProcAttr.Setpgid = false, true
	attributes := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: int32(getNiceValue() + nodeNiceIncrement)}
	switch s.role {
	case pki.RoleGateway:
		attributes.Nice += gatewayNiceIncrement
	case pki.RoleManager:
		attributes.Policy = unix.SCHED_IDLE // the only policy that a batch task preempts
	}
	_ = unix.SchedSetAttr(0, &attributes, 0) // The child inherits them. A sandbox may forbid the call.
}

// inheritNiceValue makes "nice treecast" apply to a node. Linux divides the CPU between
// sessions first (see autogroup in sched(7)), and a new session starts at nice 0.
func inheritNiceValue(pid int) {
	if value := getNiceValue(); value != 0 {
		// The kernel may have no autogroups, and limits how often an unprivileged user changes one.
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), fmt.Append(nil, value), privateFileMode)
	}
}

// getNiceValue returns the nice value of the calling thread.
func getNiceValue() int {
	const defaultPriority = 20                            // getpriority(2) returns this minus the nice value
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // It cannot fail for the caller.
	return defaultPriority - priority
}
