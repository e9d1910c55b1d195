package host

import (
	"context"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// stopTimeout is how long a process may take to exit after SIGTERM.
const stopTimeout = 2 * time.Second

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// client reaches the instrument of a relay or gateway. It is nil for a manager.
	client     *rpc.Client
	exited     chan struct{}
	isPaused   atomic.Bool
	isStopping atomic.Bool
}

// newCommand returns a command that runs the launcher's own binary.
func newCommand(arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	command := exec.CommandContext(context.Background(), executable, arguments...)
	if err != nil {
		command.Err = err
	}
	// In its own session a node gets no signal from the terminal, and it never outlives the launcher.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

// startProcess starts command. onExit is called if the process ends without a call of stop.
func startProcess(command *exec.Cmd, policy scheduling, hasInstrument bool, onExit func(status string)) (*process, error) {
	p := &process{command: command, exited: make(chan struct{})}
	if hasInstrument {
		connection, inherited, err := openSocketPair()
		if err != nil {
			return nil, err
		}
		defer inherited.Close()
		command.ExtraFiles, p.client = []*os.File{inherited}, rpc.NewClient(connection)
	}
	started := make(chan error)
	go p.superviseCommand(policy, started, onExit)
	return p, <-started
}

func (p *process) superviseCommand(policy scheduling, started chan<- error, onExit func(status string)) {
	// The kernel sends Pdeathsig when the thread that started the process ends.
	runtime.LockOSThread()
	defer close(p.exited)
	if p.client != nil {
		defer p.client.Close()
	}
	err := policy.startCommand(p.command)
	if started <- err; err != nil {
		return
	}
	_ = p.command.Wait() // ProcessState has the result.
	if !p.isStopping.Load() {
		onExit(p.command.ProcessState.String())
	}
}

func openSocketPair() (net.Conn, *os.File, error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("open socket pair: %w", err)
	}
	local, inherited := os.NewFile(uintptr(descriptors[0]), "node"), os.NewFile(uintptr(descriptors[1]), "launcher")
	defer local.Close()
	connection, err := net.FileConn(local)
	if err != nil {
		_ = inherited.Close()
		return nil, nil, err
	}
	return connection, inherited, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// canRespond reports whether a call of the process's instrument can be expected to return.
func (p *process) canRespond() bool { return p.client != nil && !p.isPaused.Load() && !p.hasExited() }

func (p *process) setPaused(isPaused bool) error {
	signal := syscall.SIGCONT
	if isPaused {
		signal = syscall.SIGSTOP
	}
	p.isPaused.Store(isPaused)
	return p.command.Process.Signal(signal)
}

// stop sends signal, and SIGKILL after stopTimeout. It returns when the process has ended.
func (p *process) stop(signal syscall.Signal) {
	p.isStopping.Store(true)
	// A signal fails only if the process has already ended.
	_ = p.command.Process.Signal(signal)
	_ = p.setPaused(false)
	timer := time.AfterFunc(stopTimeout, func() { _ = p.command.Process.Kill() })
	defer timer.Stop()
	<-p.exited
}
