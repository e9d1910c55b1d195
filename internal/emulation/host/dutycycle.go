package host

import (
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// dutyCycle slows a process down by stopping and continuing it in turn. The zero value is not running.
type dutyCycle struct {
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// start runs the duty cycle until stop is called or the process ends.
func (d *dutyCycle) start(slowed *process, fault NodeFault) {
	var ctx context.Context
	ctx, d.cancel = context.WithCancel(context.Background())
	d.running.Go(func() {
		// A signal fails only if the process has ended, and a sleep only if ctx has.
		for ctx.Err() == nil && slowed.command.Process.Signal(syscall.SIGSTOP) == nil {
			stopTime, runTime := fault.drawDutyCycle()
			_ = ctxtime.Sleep(ctx, stopTime)
			_ = slowed.command.Process.Signal(syscall.SIGCONT)
			_ = ctxtime.Sleep(ctx, runTime)
		}
	})
}

// drawDutyCycle returns the length of the next stop, and the time until the one after it.
func (f NodeFault) drawDutyCycle() (stopTime, runTime time.Duration) {
	if f.Op == workload.OpStall {
		return rand.N(f.StopTime), time.Duration(rand.ExpFloat64() * float64(f.RunTime))
	}
	return f.StopTime, f.RunTime
}

// stop ends the duty cycle, if there is one, and leaves the process running.
func (d *dutyCycle) stop() {
	if d.cancel != nil {
		d.cancel()
		d.running.Wait()
	}
}
