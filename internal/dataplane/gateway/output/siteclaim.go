package output

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/sendpool"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// maxRepeatTime is how much of the stream a takeover may repeat.
const maxRepeatTime = 20 * time.Millisecond

// writtenBatch describes the messages that the holder has written in one step.
type writtenBatch struct {
	firstIngest framing.Timestamp
	// leftAt is the first time at which no send queue had any of them.
	writtenAt, leftAt monotime.Time
}

// releaseMessages keeps the holder within maxRepeatTime of its last confirmed claim, even while a backlog leaves
// faster than it came. A slow heartbeat path gets the window that a backlog needs.
func (s *siteOutputs) releaseMessages(now monotime.Time) ([]playout.Message, monotime.Time) {
	confirmedAt, delay := s.lease.GetConfirmation()
	s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(batch writtenBatch) bool { return batch.leftAt <= confirmedAt })
	return s.queue.ReleaseWhile(now, func(header playout.Header) bool {
		if s.startsTake(now, header.Mark) {
			return false
		}
		if !s.lease.HasCurrentClaim() || s.isSoleSender() { // no partner could take over
			return true
		}
		count := len(s.unconfirmed)
		if count > 0 && (time.Duration(int32(header.Ingest-s.unconfirmed[0].firstIngest))*time.Microsecond).Abs() >= max(maxRepeatTime, 2*delay) {
			return false
		}
		if count == 0 || s.unconfirmed[count-1].writtenAt != now {
			s.unconfirmed = append(s.unconfirmed, writtenBatch{header.Ingest, now, monotime.Never})
		}
		return true
	})
}

// unsentMessage is a message that the holder has written to its outputs, and that one of them may still hold.
type unsentMessage struct {
	// previous is the progress ahead of the message.
	previous  streampos.Position
	writtenAt monotime.Time
}

// pushMessages does not pace a backlog, which has a speed of its own.
func (s *siteOutputs) pushMessages(queue *sendpool.Queue, messages []playout.Message) {
	rateBps := s.receiver.info.RateBps
	if s.hasBacklog {
		rateBps = sendpool.Unpaced
	}
	queue.SetExpiry(s.expiresAt)
	queue.Push(messages, rateBps)
}

// updateExpiry stops the workers before a partner can have taken over, also if the event loop does not run.
func (s *siteOutputs) updateExpiry(now monotime.Time) {
	switch limit := now.Add(plan.MinEchoTimeout); {
	case s.isSoleSender():
		s.expiresAt = monotime.Never
	case s.isExclusive:
		s.expiresAt = limit
	default:
		s.expiresAt = min(s.expiresAt, limit)
	}
}

// clearSendQueues follows the loss of the lease. The claim omits what can no longer be sent, so the partner sends that.
func (s *siteOutputs) clearSendQueues() {
	discardCount := 0
	for _, output := range s.outputs {
		if queue := output.Adapter; queue != nil {
			if s.isHandingOver {
				queue.SetExpiry(monotime.Never)
			}
			discardCount = max(discardCount, int(queue.Clear()))
		}
	}
	discardCount = min(discardCount, len(s.unsent))
	if discardCount > 0 {
		s.missedThrough = s.sentThrough
		s.sentThrough = s.unsent[len(s.unsent)-discardCount].previous
		s.followPartner()
	}
}

// countUnsent returns how many of the latest messages are in a send queue, and how many are there or in a driver.
func (s *siteOutputs) countUnsent() (queuedCount, unsentCount int) {
	for _, output := range s.outputs {
		if queueing, isQueueing := output.Handle.(driver.QueueingOutput); isQueueing {
			unsentCount = max(unsentCount, queueing.CountUnsent())
		} else if queue := output.Adapter; queue != nil && queue.CountUnsent() > 0 {
			if s.hasBacklog && !s.isSoleSender() { // The workers may be too late for maxRepeatTime.
				queue.Drain()
			}
			queuedCount = max(queuedCount, queue.CountUnsent())
		}
	}
	return queuedCount, max(queuedCount, unsentCount)
}

// claimProgress leaves out the messages that would end with this process. The partner then
// sends them again. A driver that is stuck delays the claim by plan.MaxLateness at most.
func (s *siteOutputs) claimProgress(now monotime.Time) {
	for _, output := range s.outputs {
		if output.Adapter != nil && !output.hasRoute() {
			output.Adapter.Drain() // Its Flush looks for the route.
		}
	}
	var queuedCount, unsentCount int
	if len(s.unsent) > 0 {
		queuedCount, unsentCount = s.countUnsent()
	}
	sentCount := max(len(s.unsent)-unsentCount, 0)
	for sentCount < len(s.unsent)-queuedCount && now.Sub(s.unsent[sentCount].writtenAt) > plan.MaxLateness {
		sentCount++
	}
	s.unsent = slices.Delete(s.unsent, 0, sentCount)
	queuedAt := monotime.Never
	if queuedCount > 0 {
		queuedAt = s.unsent[max(len(s.unsent)-queuedCount, 0)].writtenAt
	}
	for index := range s.unconfirmed {
		if batch := &s.unconfirmed[index]; batch.writtenAt < queuedAt {
			batch.leftAt = min(batch.leftAt, now)
		}
	}
	s.lease.Progress = s.sentThrough
	if len(s.unsent) > 0 && s.isSending {
		s.lease.Progress = s.unsent[0].previous
	}
}

// hasQueueingOutput reports whether the claimed progress trails the writes. A takeover repeats that much
// more, so the holder makes up for it: it pauses at the first late echo, and not when the contact ends.
func (s *siteOutputs) hasQueueingOutput() bool {
	for _, output := range s.outputs {
		if _, isQueueing := output.Handle.(driver.QueueingOutput); isQueueing {
			return true
		}
	}
	return false
}

// recordProgress takes the messages that the holder is about to write.
func (s *siteOutputs) recordProgress(now monotime.Time, messages []playout.Message) {
	for _, message := range messages {
		s.unsent = append(s.unsent, unsentMessage{previous: s.sentThrough, writtenAt: now})
		s.sentThrough = message.Position
	}
	// This lets a partner that joined an idle stream see that it lacks nothing, and one that joined earlier discard its lead.
	if s.recordIdlePosition(s.receiver.position); s.timeline.Covers(s.idleThrough, s.sentThrough) {
		s.sentThrough = s.idleThrough
	}
}
