// Package handoff passes messages between the event loop and the goroutines of
// connection-based inputs and outputs. Each side takes a whole queue at a time,
// and the event loop never waits for a peer.
package handoff

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// maxInboxSize also bounds what one Poll takes from the event loop.
	maxInboxSize = 1 << 20
	// claimTimeout exceeds a silent sender's timeout, and is below an SRT caller's connection timeout.
	claimTimeout       = 2 * time.Second
	claimRetryInterval = 10 * time.Millisecond
)

// ErrClosed ends the connections of an input or output that the gateway closes.
var ErrClosed = errors.New("the gateway is stopping, or the stream was changed or deleted")

// Policy selects what an Inbox does with messages above the stream's rate.
type Policy uint8

// Policies.
const (
	// DropExcess leaves them to the policer.
	DropExcess Policy = iota
	// Backpressure holds them, and blocks the sender once the inbox is full.
	Backpressure
)

// inboxRecord describes a message, or the end of a transmission if ended is not nil.
type inboxRecord struct {
	arrival    monotime.Time
	ended      chan struct{}
	isComplete bool
}

// Inbox is a gateway.Input that takes the messages of one Sender at a time.
type Inbox struct {
	policy Policy
	// taken belongs to the event loop.
	taken messagequeue.Queue[inboxRecord]

	mutex         sync.Mutex
	pending       messagequeue.Queue[inboxRecord]
	sender        *Sender
	isClosed      bool
	rejectedCount uint64
}

// NewInbox returns an Inbox without a sender.
func NewInbox(policy Policy) *Inbox { return &Inbox{policy: policy} }

// Claim makes the peer at address the sender. It displaces a sender that has
// timed out, and fails if the current one keeps sending.
func (i *Inbox) Claim(ctx context.Context, address string) (*Sender, error) {
	deadline := monotime.Now().Add(claimTimeout)
	for {
		if sender, err := i.attemptClaim(address, deadline); sender != nil || err != nil {
			return sender, err
		}
		if ctxtime.Sleep(ctx, claimRetryInterval) != nil {
			return nil, context.Cause(ctx)
		}
	}
}

// attemptClaim returns neither a sender nor an error if the caller is to retry.
func (i *Inbox) attemptClaim(address string, deadline monotime.Time) (sender *Sender, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	now, current := monotime.Now(), i.sender
	switch {
	case i.isClosed:
		err = ErrClosed
	case current == nil || current.hasTimedOut(now):
		if current != nil {
			current.releaseInbox(fmt.Errorf("the sender at %s took over the input while this one was silent", address))
		}
		sender = newSender(i, now, address)
		i.sender = sender
	case now >= deadline:
		i.rejectedCount++
		err = fmt.Errorf("the stream already has a sender, at %s", current.address)
	}
	return sender, err
}

// Poll implements gateway.Input.
func (i *Inbox) Poll(now monotime.Time, ingress gateway.Ingress) monotime.Time {
	if retryAt := i.offerTaken(now, ingress); retryAt != monotime.Never {
		return retryAt
	}
	i.takePending(now)
	return i.offerTaken(now, ingress)
}

func (i *Inbox) takePending(now monotime.Time) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.sender != nil && i.pending.Size() >= maxInboxSize {
		i.sender.activity.Record(now) // it was blocked, not silent
		signal(i.sender.spaceAvailable)
	}
	i.taken, i.pending = i.pending, i.taken
}

func (i *Inbox) offerTaken(now monotime.Time, ingress gateway.Ingress) monotime.Time {
	for ; i.taken.Len() > 0; i.taken.Pop() {
		switch record, message := i.taken.Peek(); {
		case record.ended != nil:
			ingress.EndTransmission(record.isComplete)
			close(record.ended)
		case i.policy == DropExcess:
			ingress.Offer(record.arrival, message)
		default:
			if admitAt := ingress.ComputeAdmissionTime(len(message)); admitAt > now {
				return admitAt
			}
			ingress.Offer(now, message)
		}
	}
	return monotime.Never
}

// FillStatus implements gateway.Input.
func (i *Inbox) FillStatus(status *api.InputStatus) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	status.RejectedCount = i.rejectedCount
	if i.sender != nil {
		status.Sender = i.sender.address
	}
}

// Close implements gateway.Input.
func (i *Inbox) Close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
	if i.sender != nil {
		i.sender.releaseInbox(ErrClosed)
	}
}

// signal wakes the goroutine that waits on a channel with a capacity of one.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
