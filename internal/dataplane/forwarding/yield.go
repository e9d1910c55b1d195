package forwarding

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// The streams of a take share one reservation on a site's links, so its gateways receive only one of them.
// A stream with nodeapi.Stream.YieldsTo unsubscribes at the first frame of that stream, and so overlaps it by one round trip.

// yieldState is the part of a receiving Stream that a take uses.
type yieldState struct {
	hasYielded bool
	// yieldedAt is the next packet of the output when the stream last unsubscribed.
	yieldedAt wire.PacketID
}

// HasYielded reports whether the node wants no packets of the stream.
func (s *Stream) HasYielded() bool { return s.hasYielded }

// updateYield precedes the update of the routes, which cancel their subscriptions while hasYielded is set.
func (s *Stream) updateYield() {
	if !s.hasYielded && !s.entry.IsIdle && s.entry.YieldsTo == 0 {
		return
	}
	next := s.engine.streams[s.entry.YieldsTo]
	isReplaced := s.output != nil && next != nil && (s.hasYielded || next.epoch != 0)
	if isReplaced && !s.hasYielded && s.epoch != 0 {
		s.yieldedAt = s.GetOutputID()
	}
	hadYielded := s.hasYielded
	s.hasYielded = isReplaced || s.entry.IsIdle
	if (hadYielded || s.hasYielded) && s.epoch != 0 { // It returns at the newest packet.
		s.clearEpoch()
	}
}

// wakeYieldingStreams follows the start of an epoch at a receiving gateway.
func (s *Stream) wakeYieldingStreams(now monotime.Time) {
	for _, number := range s.entry.YieldingStreams {
		if yielding := s.engine.streams[number]; yielding != nil {
			yielding.scheduleUpdate(now)
		}
	}
}

// precedesYield reports whether the output has had packet id before the stream yielded. A parent that lags can offer it again.
func (s *Stream) precedesYield(id wire.PacketID) bool {
	return id.Epoch == s.yieldedAt.Epoch && id.Sequence < s.yieldedAt.Sequence
}
