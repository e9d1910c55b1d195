package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

const (
	// A hold queue has room for the stream's burst plus maxHoldTime, like the source's log.
	maxHoldTime = 2 * time.Second
	// minHoldSize lets a slow stream hold two messages of the largest size.
	minHoldSize = 2 * api.MaxMessageSize
)

// SetHeld tells the gateway whether its table may be out of date, as after a pause or
// while the node is cut off. The table may then name inputs and outputs that already
// belong to another stream, so no message crosses the gateway while it is held (I11):
//
//   - No input or output opens.
//   - The messages of open inputs wait. If an update changes the input, they are discarded.
//   - Packets from the network wait ahead of every output.
//
// Call SetHeld before each Apply and Step with the same now, and end the hold only
// after the Apply that makes the table current.
func (g *Gateway) SetHeld(now monotime.Time, isHeld bool) {
	wasHeld := g.isHeld
	if g.isHeld = isHeld; !isHeld {
		g.unheldAt = now
	}
	if wasHeld && !isHeld {
		g.updatePartners(now) // no Step may have run since the pause
		for _, s := range g.streams {
			if s.receiver != nil {
				s.receiver.releaseHeld(now)
			}
		}
	}
}

// canPlay reports whether the playout buffers may release messages. They continue on a
// gateway that is cut off, because hiding that is their purpose. After a pause that the
// network has noticed, their messages are overdue, and the outputs may have passed on.
func (g *Gateway) canPlay(now monotime.Time) bool {
	return !g.isHeld || now.Sub(g.playedAt) < plan.DetectionTime
}

// holdQueue stores what waits for the end of a hold. When it is full it drops its
// oldest records, because the stream is live.
type holdQueue[T any] struct {
	messagequeue.Queue[T]
	// hasGap is set if records were dropped ahead of the oldest one.
	hasGap bool
}

// add appends a record, and returns the result of the discard that keeps the queue within its limit.
func (q *holdQueue[T]) add(stream *StreamInfo, metadata T, data []byte) int {
	q.Push(metadata, data)
	return q.discard(minHoldSize + stream.ComputeQueueLimit(maxHoldTime))
}

// discard drops the oldest records until at most maxSize bytes remain. It returns how many of them had data.
func (q *holdQueue[T]) discard(maxSize int) (discardCount int) {
	for q.Size() > maxSize {
		if _, data := q.Pop(); len(data) > 0 {
			discardCount++
		}
		q.hasGap = true
	}
	return discardCount
}

// keepIf drops the records that do not belong to the stream. A gap ahead of such a record is no loss.
func (q *holdQueue[T]) keepIf(belongs func(T) bool) {
	var kept holdQueue[T]
	for isOldest := true; q.Len() > 0; isOldest = false {
		if metadata, data := q.Pop(); belongs(metadata) {
			kept.Push(metadata, data)
		} else if isOldest {
			q.hasGap = false
		}
	}
	q.Queue = kept.Queue
}

// acceptRecord packs a record or holds it. The table is known to be current only as of
// s.now, and the process may have been paused since, so a later arrival waits for the next step.
func (s *source) acceptRecord(record inputRecord, message []byte) {
	switch {
	case s.stream.isScheduled:
		if s.gateway.isHeld { // the start may have passed
			s.held.add(&s.stream.info, record, message)
		}
	case s.isBlocked || record.arrival > s.now || s.held.Len() > 0:
		s.discardCount += uint64(s.held.add(&s.stream.info, record, message))
	default:
		s.packRecord(record, message)
	}
}

func (s *source) releaseHeld() {
	if !s.stream.isOnAir() {
		s.held.keepIf(func(record inputRecord) bool { return !s.stream.isScheduled && record.arrival < s.stream.endedAt })
	}
	if s.held.hasGap {
		s.held.hasGap = false
		s.packRecord(inputRecord{arrival: s.now, signal: framing.SignalInputLoss}, nil)
	}
	for s.held.Len() > 0 {
		if record, _ := s.held.Peek(); record.arrival > s.now {
			return
		}
		s.packRecord(s.held.Pop())
	}
}

// heldRecord describes a packet that a receiver holds, or a discontinuity if it has no payload.
type heldRecord struct {
	position      streampos.Position
	discontinuity forwarding.Discontinuity
}

func (r *receiver) releaseHeld(now monotime.Time) {
	// This step opens the outputs that were added during the hold, so that they miss nothing.
	r.onlyFlushes = false
	r.activate()
	r.step(now)
	if r.held.hasGap {
		oldest, _ := r.held.Peek()
		if r.held.hasGap = false; oldest.position.Epoch != r.position.Epoch {
			r.playout.ResetClock()
		}
		r.skipTo(now, oldest.position, forwarding.Discontinuity{Reason: forwarding.ReasonLost})
	}
	for r.held.Len() > 0 {
		if record, payload := r.held.Pop(); len(payload) > 0 {
			r.unpack(now, record.position, payload)
		} else {
			r.skipTo(now, record.position, record.discontinuity)
		}
	}
}
