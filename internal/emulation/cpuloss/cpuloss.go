// Package cpuloss takes cores away from every process of the host, as a hypervisor can.
package cpuloss

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// niceValue leaves an ordinary process 1.4% of a core that it shares with a busy loop.
const niceValue = -19

// HoldCores keeps percent of the caller's cores, rounded up, busy for duration. It returns as soon
// as they are busy. It needs the capability CAP_SYS_NICE.
func HoldCores(percent float64, duration time.Duration) error {
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the thread that started a process ends.
		runtime.LockOSThread()
		loops, err := startLoops(percent)
		if started <- err; err == nil {
			time.Sleep(duration)
		}
		for _, loop := range loops {
			_ = loop.Process.Kill() // It fails only if the process has ended.
		}
		for _, loop := range loops {
			_ = loop.Wait() // The result is the signal.
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start busy loops with a nice value of %d, which needs root or CAP_SYS_NICE: %w", niceValue, err)
	}
	return nil
}

// startLoops returns the processes that it has started, also after an error. All begin to loop when it returns.
func startLoops(percent float64) (loops []*exec.Cmd, err error) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return nil, err
	}
	barrier, release, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer release.Close()
	defer barrier.Close()
	loopCount := min(int(math.Ceil(float64(cores.Count())*percent/100)), cores.Count())
	for core := 0; len(loops) < loopCount && err == nil; core++ {
		if !cores.IsSet(core) {
			continue
		}
		loop := exec.CommandContext(context.Background(), "sh", "-c", "read line; while :; do :; done")
		loop.Stdin, loop.SysProcAttr = barrier, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
		if err = loop.Start(); err == nil {
			loops, err = append(loops, loop), assignCore(loop.Process.Pid, core)
		}
	}
	return loops, err
}

// assignCore pins a process, which leads its own session, to core and gives it precedence there.
func assignCore(pid, core int) error {
	var affinity unix.CPUSet
	affinity.Set(core)
	if err := errors.Join(unix.SchedSetaffinity(pid, &affinity), unix.Setpriority(unix.PRIO_PROCESS, pid, niceValue)); err != nil {
		return err
	}
	// A kernel with autogroups divides the CPU between sessions first; see sched(7).
	if err := os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), fmt.Append(nil, niceValue), 0); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
