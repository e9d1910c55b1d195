package handoff

import (
	"context"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Sender is the right of one connection to write to an Inbox.
type Sender struct {
	inbox          *Inbox
	address        string
	ctx            context.Context
	cancel         context.CancelCauseFunc
	spaceAvailable chan struct{}

	// The inbox's mutex guards the remaining fields.
	activity gateway.SenderActivity
	// isUnfinished is set while no end record follows the sender's messages.
	isUnfinished bool
	isFinishing  bool
}

func newSender(inbox *Inbox, now monotime.Time, address string) *Sender {
	sender := &Sender{inbox: inbox, address: address, spaceAvailable: make(chan struct{}, 1)}
	sender.ctx, sender.cancel = context.WithCancelCause(context.Background())
	sender.activity.Record(now)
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
	if s.inbox.sender != s || s.inbox.pending.Size() >= maxInboxSize {
		return false
	}
	s.activity.Record(arrival)
	s.isUnfinished = true
	s.inbox.pending.Push(inboxRecord{arrival: arrival}, message)
	return true
}

// Finish marks the sender's messages as complete, and waits until the stream holds them all.
func (s *Sender) Finish() error {
	ended := make(chan struct{})
	s.inbox.mutex.Lock()
	if s.inbox.sender == s {
		s.isUnfinished, s.isFinishing = false, true
		s.inbox.pending.Push(inboxRecord{ended: ended, isComplete: true}, nil)
	}
	s.inbox.mutex.Unlock()
	return s.waitFor(ended)
}

// Release frees the input for another sender. Queued messages still enter the stream.
func (s *Sender) Release() {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	if s.inbox.sender == s {
		s.releaseInbox(context.Canceled)
	}
}

func (s *Sender) hasTimedOut(now monotime.Time) bool {
	return !s.isFinishing && s.inbox.pending.Len() == 0 && now >= s.activity.GetDeadline()
}

// releaseInbox reports an abort only under Backpressure, because a live protocol has no way to finish.
func (s *Sender) releaseInbox(cause error) {
	if s.isUnfinished && s.inbox.policy == Backpressure {
		s.inbox.pending.Push(inboxRecord{ended: make(chan struct{})}, nil)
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
