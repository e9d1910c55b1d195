package input

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// acceptRecord packs a record or holds it. The table is known to be current only as of
// s.now, and the process may have been paused since, so a later arrival waits for the next step.
func (s *Source) acceptRecord(record inputRecord, message []byte) {
	switch {
	case s.pipeline.PrecedesStart(record.arrival):
		if s.env.IsHeld && s.pipeline.IsScheduled { // the start may have passed
			s.held.Add(&s.pipeline.Info, record, message)
		}
	case s.isBlocked || record.arrival > s.now || s.held.Len() > 0 || s.followsEnd(record.arrival):
		s.discardCount += uint64(s.held.Add(&s.pipeline.Info, record, message))
	default:
		s.packRecord(record, message)
	}
}

func (s *Source) releaseHeld() {
	if s.held.HasGap {
		s.held.HasGap = false
		s.packRecord(inputRecord{arrival: s.now, signal: framing.SignalInputLoss}, nil)
	}
	for s.held.Len() > 0 {
		if record, _ := s.held.Peek(); record.arrival > s.now || s.pipeline.PrecedesStart(record.arrival) || s.followsEnd(record.arrival) {
			return
		}
		s.packRecord(s.held.Pop())
	}
}

// discardHeld runs when the input changes or the stream is deleted, because the sender may
// have meant the held messages for the stream that has the input's address now.
func (s *Source) discardHeld() {
	if discardCount := s.held.Discard(0); discardCount > 0 {
		s.discardCount += uint64(discardCount)
		s.pipeline.Logger.Warn("input changed while its messages were held", "discard_count", discardCount)
	}
	s.releaseHeld()
}

// isTooOldForMarks reports whether a message may precede the latest start, and has waited at its source for longer than computeMaxAge allows.
// The queues limit bytes, so that happens to a sender below the stream's rate. A receiver would take the message for a later one.
func (s *Source) isTooOldForMarks(arrival monotime.Time) bool {
	return s.now.Sub(arrival) > s.pipeline.Info.Burst+pipeline.GetHoldTime(&s.pipeline.Info) && s.computeReceiveTime(arrival) < s.pipeline.marks.CertainAt
}
