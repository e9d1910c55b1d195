package host

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

// dutyCycle slows a process down by stopping and continuing it in turn. The zero value is not running.
type dutyCycle struct {
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// start runs the duty cycle until stop is called or the process ends.
func (d *dutyCycle) start(slowed *process, stopTime, runTime time.Duration) {
	var ctx context.Context
	ctx, d.cancel = context.WithCancel(context.Background())
	d.running.Go(func() {
		// A signal fails only if the process has ended, and a sleep only if ctx has.
		for ctx.Err() == nil && slowed.command.Process.Signal(syscall.SIGSTOP) == nil {
			_ = ctxtime.Sleep(ctx, stopTime)
			_ = slowed.command.Process.Signal(syscall.SIGCONT)
			_ = ctxtime.Sleep(ctx, runTime)
		}
	})
}

// stop ends the duty cycle, if there is one, and leaves the process running.
func (d *dutyCycle) stop() {
	if d.cancel != nil {
		d.cancel()
		d.running.Wait()
	}
}
