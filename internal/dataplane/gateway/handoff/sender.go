package handoff

import (
	"context"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/native"
)

// Sender is the right of one connection to write to an Inbox.
type Sender struct {
	inbox   *Inbox
	address string
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// spaceAvailable and creditGranted are both signalled when creditLimit rises.
	spaceAvailable, creditGranted chan struct{}
	// finished is closed when the stream holds all messages of a sender that has called Finish.
	finished chan struct{}
	// isTruncated is set once a message was discarded because the sender had left. It belongs to the event loop.
	isTruncated bool
	// hasStarted and hasEnded are set once the stream has the start and the end of the transmission. They belong to the event loop.
	hasStarted, hasEnded bool

	// The inbox's mutex guards the remaining fields.
	activity driver.SenderActivity
	// The sender may push while the total cost of its messages is below creditLimit.
	totalCost, creditLimit uint64
	// hasLoss is set from ReportLoss to the next Push.
	hasLoss     bool
	isFinishing bool
}

func newSender(inbox *Inbox, now monotime.Time, address string) *Sender {
	sender := &Sender{
		inbox: inbox, address: address,
		spaceAvailable: make(chan struct{}, 1), creditGranted: make(chan struct{}, 1), finished: make(chan struct{}),
	}
	sender.ctx, sender.cancel = context.WithCancelCause(context.Background())
	sender.activity.Record(now)
	sender.grantCredit()
	return sender
}

// Context ends, with a cause, when the sender loses its input.
func (s *Sender) Context() context.Context { return s.ctx }

// Push queues a copy of message. It blocks while the inbox is full.
func (s *Sender) Push(arrival monotime.Time, message []byte) error {
	for !s.attemptPush(arrival, message) {
		if err := s.waitFor(s.spaceAvailable); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sender) attemptPush(arrival monotime.Time, message []byte) bool {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	if s.inbox.sender != s || s.isBlocked() {
		return false
	}
	s.activity.Record(arrival)
	s.totalCost += native.ComputeMessageCost(message)
	if s.hasLoss {
		s.hasLoss = false
		s.inbox.pushPending(inboxRecord{kind: kindLoss, sender: s}, nil)
	}
	s.inbox.pushPending(inboxRecord{kind: kindMessage, arrival: arrival, sender: s}, message)
	return true
}

// ReportLoss tells the receivers that messages are missing ahead of the next Push.
func (s *Sender) ReportLoss() {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	s.hasLoss = true
}

// RecordActivity keeps a sender from timing out while its protocol holds messages that it cannot push yet.
func (s *Sender) RecordActivity(now monotime.Time) {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	s.activity.Record(now)
}

// WaitForCredit waits until the sender's credit limit has risen, and returns it. Push does
// not block while the total cost of the earlier messages is below that limit.
func (s *Sender) WaitForCredit() (creditLimit uint64, err error) {
	err = s.waitFor(s.creditGranted)
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	return s.creditLimit, err
}

// Finish marks the sender's messages as complete, and waits until the stream holds them all. Call it at most once.
func (s *Sender) Finish() error {
	s.inbox.mutex.Lock()
	if s.inbox.sender == s {
		s.isFinishing = true
		s.inbox.pushPending(inboxRecord{kind: kindFinish, sender: s}, nil)
	}
	s.inbox.mutex.Unlock()
	return s.waitFor(s.finished)
}

// Release frees the input for another sender. Queued messages still enter the stream if its rate admits them at once.
func (s *Sender) Release() {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	if s.inbox.sender == s {
		s.releaseInbox(context.Canceled)
	}
}

func (s *Sender) startTransmission(ingress driver.Ingress) {
	if !s.hasStarted {
		s.hasStarted = true
		ingress.StartTransmission()
	}
}

func (s *Sender) endTransmission(ingress driver.Ingress) {
	if s.startTransmission(ingress); !s.hasEnded {
		s.hasEnded = true
		ingress.EndTransmission(true)
	}
}

func (s *Sender) isBlocked() bool { return s.totalCost >= s.creditLimit }

// grantCredit renews the window of a sender that has nothing pending. It waits until
// a quarter of the window is used, so that a connection carries few credit frames.
func (s *Sender) grantCredit() {
	window := s.inbox.window.Load()
	if limit := s.totalCost + window; limit >= s.creditLimit+window/4 {
		s.creditLimit = limit
		signal(s.spaceAvailable)
		signal(s.creditGranted)
	}
}

func (s *Sender) hasTimedOut(now monotime.Time) bool {
	return !s.isFinishing && s.inbox.pending.Len() == 0 && !s.inbox.hasBacklog.Load() && now >= s.activity.GetDeadline()
}

// releaseInbox reports an abort only under Backpressure, because a live protocol has no way to finish.
func (s *Sender) releaseInbox(cause error) {
	if s.totalCost > 0 && !s.isFinishing && s.inbox.policy == Backpressure {
		s.inbox.pushPending(inboxRecord{kind: kindAbort, sender: s}, nil)
	}
	s.inbox.sender = nil
	s.cancel(cause)
}

func (s *Sender) waitFor(channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}
