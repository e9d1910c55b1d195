package handoff

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

const (
	// MaxSubscriberCount is the most connections that one output serves.
	MaxSubscriberCount = 32

	// A subscriber may lag by the stream's burst plus maxLag, and at least by minQueueSize.
	maxLag       = 2 * time.Second
	minQueueSize = 4 << 20
)

// Batch holds what a Subscriber has not yet handled. An empty message stands for its event.
type Batch = messagequeue.Queue[Record]

// Record describes one element of a Batch. Position is that of driver.StreamInfo.
type Record struct {
	Event    driver.Event
	Position streampos.Position
	// WrittenAt is the time of the call of Write or Notify.
	WrittenAt monotime.Time
}

// Outbox is a driver.Output that copies messages to its Subscribers. Each has its
// own bounded queue, so a slow one affects no other.
type Outbox struct {
	// stream, needsFlush and isMidTransmission belong to the event loop.
	stream     *driver.StreamInfo
	needsFlush bool
	// isMidTransmission is set unless the next message is known to be the first of its sender.
	isMidTransmission bool
	// hasSubscribers lets an unused output skip the mutex.
	hasSubscribers atomic.Bool

	mutex       sync.Mutex
	subscribers []*Subscriber
	isClosed    bool
	dropCount   uint64
}

// Subscriber is one connection's queue in an Outbox.
type Subscriber struct {
	outbox *Outbox
	ready  chan struct{}
	taken  Batch

	// The outbox's mutex guards the remaining fields.
	pending       Batch
	pushedCount   uint64
	hasStarted    bool
	hasOverflowed bool
}

// NewOutbox returns an Outbox without subscribers, to be embedded in an output.
func NewOutbox(stream *driver.StreamInfo) Outbox {
	return Outbox{stream: stream, isMidTransmission: stream.Position != nil && stream.Position.GetSequence() > 0}
}

// Subscribe returns a Subscriber that gets every later message.
func (o *Outbox) Subscribe() (*Subscriber, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isClosed {
		return nil, ErrClosed
	}
	if len(o.subscribers) >= MaxSubscriberCount {
		return nil, fmt.Errorf("the output has reached its limit of %d connections", MaxSubscriberCount)
	}
	subscriber := &Subscriber{outbox: o, ready: make(chan struct{}, 1)}
	o.subscribers = append(o.subscribers, subscriber)
	o.hasSubscribers.Store(true)
	return subscriber, nil
}

// Write implements driver.Output.
func (o *Outbox) Write(now monotime.Time, message []byte) {
	if o.hasSubscribers.Load() {
		o.publish(now, 0, message)
	}
	o.isMidTransmission = true
}

// Notify implements driver.Output.
func (o *Outbox) Notify(now monotime.Time, event driver.Event) {
	o.publish(now, event, nil)
	o.isMidTransmission = event != driver.EventEnd && event != driver.EventSenderAbort
}

// StartTransmission implements driver.TransmissionOutput.
func (o *Outbox) StartTransmission() { o.isMidTransmission = false }

func (o *Outbox) publish(now monotime.Time, event driver.Event, message []byte) {
	o.needsFlush = true
	record := Record{Event: event, WrittenAt: now}
	if o.stream.Position != nil {
		record.Position = *o.stream.Position
	}
	maxSize := max(o.stream.ComputeQueueLimit(maxLag), minQueueSize)
	if len(message) == 0 {
		maxSize *= 2 // a slow subscriber still learns that the sender has finished
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, subscriber := range o.subscribers {
		if !subscriber.hasStarted && o.isMidTransmission && event != driver.EventJoin {
			subscriber.pending.Push(Record{Event: driver.EventJoin}, nil)
		}
		subscriber.hasStarted = true
		if subscriber.pending.Size() < maxSize {
			subscriber.pending.Push(record, message)
			subscriber.pushedCount += uint64(min(len(message), 1))
			subscriber.hasOverflowed = false
			continue
		}
		o.dropCount++
		if !subscriber.hasOverflowed {
			subscriber.hasOverflowed = true
			subscriber.pending.Push(Record{Event: driver.EventOverflow}, nil)
		}
	}
}

// Flush implements driver.Output.
func (o *Outbox) Flush(monotime.Time) {
	if o.needsFlush {
		o.needsFlush = false
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.wakeSubscribers()
	}
}

func (o *Outbox) wakeSubscribers() {
	for _, subscriber := range o.subscribers {
		signal(subscriber.ready)
	}
}

// FillStatus implements driver.Output.
func (o *Outbox) FillStatus(status *api.OutputStatus) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	status.ConnectionCount, status.DropCount = len(o.subscribers), o.dropCount
}

// Close implements driver.Output. Subscribers still get what is queued.
func (o *Outbox) Close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isClosed = true
	o.wakeSubscribers()
}

// TakeBatch waits for a batch that is not empty. The caller empties it before the next call.
func (s *Subscriber) TakeBatch(ctx context.Context) (*Batch, error) {
	for {
		s.outbox.mutex.Lock()
		s.taken, s.pending = s.pending, s.taken
		isClosed := s.outbox.isClosed
		s.outbox.mutex.Unlock()
		if s.taken.Len() > 0 {
			return &s.taken, nil
		}
		if isClosed {
			return nil, ErrClosed
		}
		select {
		case <-s.ready:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// CountMessages returns the number of messages, without events, that have entered the subscriber's queue.
func (s *Subscriber) CountMessages() uint64 {
	s.outbox.mutex.Lock()
	defer s.outbox.mutex.Unlock()
	return s.pushedCount
}

// Release removes the subscriber from its outbox.
func (s *Subscriber) Release() {
	outbox := s.outbox
	outbox.mutex.Lock()
	defer outbox.mutex.Unlock()
	outbox.subscribers = slices.DeleteFunc(outbox.subscribers, func(other *Subscriber) bool { return other == s })
	outbox.hasSubscribers.Store(len(outbox.subscribers) > 0)
}
