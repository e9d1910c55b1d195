package replica

import (
	"context"
	"sync"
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

// channelMutex is a mutex that may be held across a network round trip, also in the
// virtual time of tests, which a wait for a sync.Mutex stops. Create it with a capacity of one.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }

// wakeup tells one goroutine that it has work. Create it with a capacity of one.
type wakeup chan struct{}

func (w wakeup) signal() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// queue passes work to one goroutine, in order, and never blocks the sender.
type queue[T any] struct {
	mutex  sync.Mutex
	items  []T
	pushed wakeup
}

func newQueue[T any]() *queue[T] { return &queue[T]{pushed: make(wakeup, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	q.pushed.signal()
}

// takeAll waits for a push or the end of ctx, and removes the queued items. The result may be empty.
func (q *queue[T]) takeAll(ctx context.Context) (items []T) {
	select {
	case <-q.pushed:
	case <-ctx.Done():
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items, q.items = q.items, nil
	return items
}
