package replica

import (
	"context"
	"sync"

	"github.com/hashicorp/raft"
)

// condition is a condition variable that a select statement can wait on. The zero value is ready to use.
type condition struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next broadcast closes. Call it before testing the predicate.
func (c *condition) getChannel() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.channel == nil {
		c.channel = make(chan struct{})
	}
	return c.channel
}

func (c *condition) broadcast() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.channel != nil {
		close(c.channel)
		c.channel = nil
	}
}

// waitForFuture adds cancellation to a Raft call, whose own timeout bounds only
// the wait for the queue. The operation continues after ctx has ended.
func waitForFuture(ctx context.Context, start func() raft.Future) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	finished := make(chan error, 1)
	go func() { finished <- start().Error() }()
	select {
	case err := <-finished:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
