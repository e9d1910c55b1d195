package gateway

import "github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"

// acceptRecord packs a record or holds it. The table is known to be current only as of
// s.now, and the process may have been paused since, so a later arrival waits for the next step.
func (s *source) acceptRecord(record inputRecord, message []byte) {
	switch {
	case s.pipeline.precedesStart(record.arrival):
		if s.env.isHeld && s.pipeline.isScheduled { // the start may have passed
			s.held.add(&s.pipeline.info, record, message)
		}
	case s.isBlocked || record.arrival > s.now || s.held.Len() > 0 || s.followsEnd(record.arrival):
		s.discardCount += uint64(s.held.add(&s.pipeline.info, record, message))
	default:
		s.packRecord(record, message)
	}
}

func (s *source) releaseHeld() {
	if s.held.hasGap {
		s.held.hasGap = false
		s.packRecord(inputRecord{arrival: s.now, signal: framing.SignalInputLoss}, nil)
	}
	for s.held.Len() > 0 {
		if record, _ := s.held.Peek(); record.arrival > s.now || s.pipeline.precedesStart(record.arrival) || s.followsEnd(record.arrival) {
			return
		}
		s.packRecord(s.held.Pop())
	}
}

// discardHeld runs when the input changes or the stream is deleted, because the sender may
// have meant the held messages for the stream that has the input's address now.
func (s *source) discardHeld() {
	if discardCount := s.held.discard(0); discardCount > 0 {
		s.discardCount += uint64(discardCount)
		s.pipeline.logger.Warn("input changed while its messages were held", "discard_count", discardCount)
	}
	s.releaseHeld()
}
