package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// Process is a treecast command that runs in the background. It gets SIGTERM when the test ends.
type Process struct {
	t       testing.TB
	command *exec.Cmd
	// directory holds the files stdout and stderr.
	directory string
	exited    chan struct{}
}

// Result is the outcome of one command.
type Result struct {
	Stdout, Stderr string
	ExitStatus     int
}

// RunCommand runs treecast with arguments until it exits, with any status.
func RunCommand(t testing.TB, arguments ...string) Result {
	t.Helper()
	return StartCommand(t, arguments...).Wait()
}

// StartCommand starts treecast with arguments.
func StartCommand(t testing.TB, arguments ...string) *Process {
	t.Helper()
	p := &Process{t: t, command: NewCommand(t, arguments...), directory: t.TempDir(), exited: make(chan struct{})}
	stdout, stderr := p.createFile("stdout"), p.createFile("stderr")
	defer stdout.Close()
	defer stderr.Close()
	p.command.Stdout, p.command.Stderr, p.command.WaitDelay = stdout, stderr, Timeout
	p.command.Cancel = func() error { return p.command.Process.Signal(syscall.SIGTERM) }
	if err := p.command.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = p.command.Wait() // Wait returns the exit status.
		close(p.exited)
	}()
	t.Cleanup(func() { <-p.exited })
	return p
}

// Wait returns when the process has exited. After a fatal signal the status is -1.
func (p *Process) Wait() Result {
	p.t.Helper()
	<-p.exited
	return Result{Stdout: readFile(p.t, p.directory, "stdout"), Stderr: p.ReadStderr(), ExitStatus: p.command.ProcessState.ExitCode()}
}

// HasExited reports whether the process has ended.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// ReadStderr returns what the process has written to standard error so far.
func (p *Process) ReadStderr() string {
	p.t.Helper()
	return readFile(p.t, p.directory, "stderr")
}

// SendSignal signals the process, which must still run.
func (p *Process) SendSignal(signal syscall.Signal) {
	p.t.Helper()
	if err := p.command.Process.Signal(signal); err != nil {
		p.t.Fatal(err)
	}
}

func (p *Process) createFile(name string) *os.File {
	p.t.Helper()
	file, err := os.Create(filepath.Join(p.directory, name))
	if err != nil {
		p.t.Fatal(err)
	}
	return file
}

func readFile(t testing.TB, directory, name string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}
