package forwarding

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A standby feed can stop for a long time, because it yields. The log of a relay that has only such
// a feed then ends far behind the stream. Nobody needs the packets in between, so they must not become a hole.

// updateStandby follows a change of the subscriptions. A relay that a detour has reached stays on standby until it has a position.
func (s *Stream) updateStandby(now monotime.Time) {
	isReliedOn := s.source != nil || s.output != nil || s.cache.heldAt != monotime.Never ||
		slices.ContainsFunc(s.branches, func(b *branch) bool { return b.flow.Class() != scheduler.Standby })
	s.isOnStandby = !isReliedOn || s.hasStoppedFeed(now)
}

func (s *Stream) hasStoppedFeed(now monotime.Time) bool {
	return s.isOnStandby && s.source == nil && s.output == nil && now.Sub(s.positionedAt) > plan.MaxGap
}

// skipStoppedFeed restarts the log of a relay whose feed has stopped at sequence, which a parent or a child has just named.
func (s *Stream) skipStoppedFeed(now monotime.Time, sequence uint64) {
	if sequence <= s.log.Next() || !s.hasStoppedFeed(now) {
		return
	}
	s.log.Reset(sequence)
	s.repair.holes = nil
	s.positionedAt = now
	for _, branch := range s.branches {
		branch.cursor.MoveTo(sequence)
	}
}

// resumeFeed precedes a change of the demand on a standby feed. If the feed has stopped, its
// cursor tells nothing about the child, so a detour starts at the position in its request.
func (b *branch) resumeFeed(now monotime.Time, request wire.Subscribe) {
	hasStopped := now.Sub(b.sentAt) > plan.MaxLateness
	if request.IsJoining || hasStopped {
		b.skipBacklog()
		b.childNext = 0
	}
	if hasStopped && !request.IsJoining && b.stream.followChildEpoch(now, request.From) {
		b.startAt(now, request.From.Sequence)
	}
}
