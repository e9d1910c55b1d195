// Package handoff passes messages between the event loop and the goroutines of
// connection-based inputs and outputs. Each side takes a whole queue at a time,
// and the event loop never waits for a peer.
package handoff

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/native"
)

const (
	// defaultWindow is the window of a new Inbox.
	defaultWindow = 1 << 20
	// maxPollCost bounds the time that one Poll takes from the event loop.
	maxPollCost = 1 << 20
	// claimTimeout exceeds a silent sender's timeout, and is below an SRT caller's connection timeout.
	claimTimeout        = 2 * time.Second
	claimRetryInterval  = 10 * time.Millisecond
	backlogPollInterval = 5 * time.Millisecond
)

// ErrClosed ends the connections of an input or output that the gateway closes.
var ErrClosed = errors.New("the gateway is stopping, or the stream was changed or deleted")

// Policy selects what an Inbox does with messages above the stream's rate.
type Policy uint8

// Policies.
const (
	// DropExcess leaves them to the policer.
	DropExcess Policy = iota
	// Backpressure holds them, and blocks the sender once the inbox is full. If the
	// sender leaves, they are discarded, so that it does not stay on air.
	Backpressure
)

type recordKind uint8

const (
	kindMessage recordKind = iota
	kindLoss
	kindFinish
	kindAbort
)

type inboxRecord struct {
	kind    recordKind
	arrival monotime.Time
	sender  *Sender
}

// Inbox is a driver.Input that takes the messages of one Sender at a time.
type Inbox struct {
	policy Policy
	// taken belongs to the event loop.
	taken messagequeue.Queue[inboxRecord]
	// hasBacklog is set while taken has messages that wait for their admission.
	hasBacklog atomic.Bool
	// window is how much a sender may queue, in the unit of native.ComputeMessageCost.
	window atomic.Uint64

	mutex         sync.Mutex
	pending       messagequeue.Queue[inboxRecord]
	sender        *Sender
	isClosed      bool
	rejectedCount uint64
	poller        driver.Poller // nil until SetPoller
}

// NewInbox returns an Inbox without a sender.
func NewInbox(policy Policy) *Inbox {
	inbox := &Inbox{policy: policy}
	inbox.SetWindow(defaultWindow)
	return inbox
}

// SetWindow sets how many bytes a sender may queue before Push blocks.
func (i *Inbox) SetWindow(size int) { i.window.Store(uint64(size)) }

// SetPoller implements driver.AsyncInput.
func (i *Inbox) SetPoller(poller driver.Poller) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.poller = poller
	return nil
}

// pushPending queues a record for the event loop. It needs i.mutex.
func (i *Inbox) pushPending(record inboxRecord, message []byte) {
	if i.pending.Push(record, message); i.poller != nil && i.pending.Len() == 1 {
		i.poller.Wake()
	}
}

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

// Poll implements driver.Input.
func (i *Inbox) Poll(now monotime.Time, ingress driver.Ingress) monotime.Time {
	if retryAt := i.offerTaken(now, ingress); i.taken.Len() > 0 {
		return retryAt
	}
	i.takePending(now)
	retryAt := i.offerTaken(now, ingress)
	i.hasBacklog.Store(i.taken.Len() > 0)
	return retryAt
}

func (i *Inbox) takePending(now monotime.Time) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.taken, i.pending = i.pending, i.taken
	hadBacklog := i.hasBacklog.Swap(i.taken.Len() > 0)
	if i.sender == nil {
		return
	}
	if hadBacklog || i.sender.isBlocked() {
		i.sender.activity.Record(now) // it was waiting, not silent
	}
	i.sender.grantCredit()
}

func (i *Inbox) offerTaken(now monotime.Time, ingress driver.Ingress) monotime.Time {
	for cost := uint64(0); i.taken.Len() > 0; i.taken.Pop() {
		if cost >= maxPollCost {
			return now
		}
		record, message := i.taken.Peek()
		cost += native.ComputeMessageCost(message)
		switch {
		case record.kind == kindLoss:
			ingress.ReportLoss()
		case record.kind == kindFinish && !record.sender.isTruncated:
			if record.sender.endTransmission(ingress); ingress.HasBacklog() {
				return now.Add(backlogPollInterval)
			}
			close(record.sender.finished)
		case record.kind != kindMessage:
			ingress.EndTransmission(false)
		case i.policy == DropExcess:
			ingress.Offer(record.arrival, message)
		case record.sender.isTruncated:
			// No message may follow one that was discarded.
		case ingress.ComputeAdmissionTime(len(message)) <= now:
			record.sender.startTransmission(ingress)
			ingress.Offer(now, message)
		case record.sender.ctx.Err() != nil:
			record.sender.isTruncated = true
		default:
			return ingress.ComputeAdmissionTime(len(message))
		}
	}
	return monotime.Never
}

// CountQueued returns the number of messages that wait for Poll. Only the event loop may call it.
func (i *Inbox) CountQueued() (messageCount uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, queue := range [...]*messagequeue.Queue[inboxRecord]{&i.taken, &i.pending} {
		for record := range queue.All() {
			if record.kind == kindMessage {
				messageCount++
			}
		}
	}
	return messageCount
}

// FillStatus implements driver.Input.
func (i *Inbox) FillStatus(status *api.InputStatus) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	status.RejectedCount = i.rejectedCount
	if i.sender != nil {
		status.Sender = i.sender.address
	}
}

// Close implements driver.Input.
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
