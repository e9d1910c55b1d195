// Package priority lets an unprivileged process run some of its work at a higher CPU priority.
//
// Linux shares a busy core equally, so the busiest relay of an emulation falls behind
// while lighter nodes have time to spare. Only root may lower a nice value. A node
// therefore raises that of all its threads but one, and catches up on that one. See
// journal/host-scheduling.md.
package priority

import (
	"fmt"
	"os"
	"runtime"
	"syscall"

	"github.com/prometheus/procfs"
)

// NiceIncrement gives a Thread six times the CPU share of the other threads of its process.
const NiceIncrement = 8

// Thread is the one thread that keeps the nice value with which the process started.
type Thread struct {
	tasks    chan func()
	finished chan struct{}
}

// ReserveThread adds NiceIncrement to the nice value of every other thread, present
// and future. Call it once: it cannot be undone, and the Thread lasts as long as the process.
func ReserveThread() (*Thread, error) {
	reserved := &Thread{tasks: make(chan func()), finished: make(chan struct{})}
	go func() {
		runtime.LockOSThread() // The runtime never clones a locked thread.
		for task := range reserved.tasks {
			task()
			reserved.finished <- struct{}{}
		}
	}()
	var err error
	reserved.Run(func() { err = raiseOtherNiceValues() })
	return reserved, err
}

// Run calls task on the thread and waits for it. It is not safe for concurrent use.
func (t *Thread) Run(task func()) {
	t.tasks <- task
	<-t.finished
}

func raiseOtherNiceValues() error {
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return fmt.Errorf("list threads: %w", err)
	}
	for _, thread := range threads {
		if thread.PID != syscall.Gettid() {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread.PID, GetNiceValue()+NiceIncrement) // A sandbox may forbid the call.
		}
	}
	return nil
}

// GetNiceValue returns the nice value of the calling thread.
func GetNiceValue() int {
	const defaultPriority = 20                                  // getpriority(2) returns this minus the nice value
	priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0) // It cannot fail for the caller.
	return defaultPriority - priority
}
