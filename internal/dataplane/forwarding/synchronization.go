package forwarding

import (
	"math"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A node that gets a stream from several parents keeps them in step, because whatever
// the slower one lags by becomes a gap when the faster one stops (I13). It sends its
// position to a parent that lags, and that parent skips the packets before it. The same
// exchange ends a detour: the primary parent confirms that it has no backlog at that position.

// synchronizationInterval is the time between two comparisons of the parents, and so the lag that they tolerate.
const synchronizationInterval = plan.DetectionTime

// synchronization is a child's state for keeping one upstream in step.
type synchronization struct {
	// needsSynchronization is set while a route waits for the upstream's confirmation.
	needsSynchronization bool
	// expectedNext is the node's position at comparedAt. The upstream lags if it has not reached it one interval later.
	expectedNext               uint64
	comparedAt, positionSentAt monotime.Time
	// confirmedNext is the highest position at which the upstream had no backlog.
	confirmedNext uint64
}

// findFirstNeeded returns the node's position: the first packet that it still expects from a parent.
func (s *Stream) findFirstNeeded() uint64 {
	first := s.log.Next()
	for _, hole := range s.repair.holes {
		if hole.dueAt == monotime.Never {
			continue
		}
		for run := range s.log.Holes(streamlog.Range{From: hole.bounds.From, To: min(hole.bounds.To, first)}) {
			first = run.From
			break
		}
	}
	return first
}

// isSynchronized reports whether the node has every packet before sequence, and
// upstream delivers the later ones as early as its path allows.
func (s *Stream) isSynchronized(upstream *upstream, sequence uint64) bool {
	if upstream.next >= s.log.Next() {
		return s.findFirstNeeded() >= sequence
	}
	return upstream.next >= sequence && upstream.confirmedNext >= sequence
}

// synchronizeUpstreams sends the positions that are due, and returns when to run again.
func (s *Stream) synchronizeUpstreams(now monotime.Time) monotime.Time {
	subscribedCount := 0
	for _, upstream := range s.upstreams {
		if upstream.isSubscribed {
			subscribedCount++
		}
	}
	deadline := monotime.Never
	for _, upstream := range s.upstreams {
		if !upstream.isSubscribed || (subscribedCount < 2 && !upstream.needsSynchronization) {
			upstream.expectedNext = 0
			continue
		}
		isLagging := false
		if now.Sub(upstream.comparedAt) >= synchronizationInterval {
			isLagging = max(upstream.next, upstream.confirmedNext) < upstream.expectedNext
			upstream.expectedNext, upstream.comparedAt = s.findFirstNeeded(), now
		}
		if isLagging || (upstream.needsSynchronization && now.Sub(upstream.positionSentAt) >= synchronizationInterval) {
			s.sendPosition(now, upstream)
		}
		deadline = min(deadline, upstream.comparedAt.Add(synchronizationInterval))
	}
	return deadline
}

func (s *Stream) sendPosition(now monotime.Time, upstream *upstream) {
	if s.hasPosition(now) {
		upstream.positionSentAt = now
		upstream.peer.control.enqueue(now, wire.Position{Next: s.getPacketID(s.findFirstNeeded())}.Append(s.engine.sendBuffer[:0]))
	}
}

// hasPosition reports whether the end of the log tells what the receivers need next.
// That is no longer so at a relay that has had no feed for longer than a failover takes.
func (s *Stream) hasPosition(now monotime.Time) bool {
	return s.epoch != 0 && (s.output != nil || now.Sub(s.positionedAt) <= plan.MaxGap)
}

func (s *Stream) receivePosition(now monotime.Time, peer *peer, position wire.Position) {
	branch, next := s.findBranch(peer), position.Next.Sequence
	if branch == nil || position.Next.Epoch != s.epoch || next > maxSequence {
		return
	}
	branch.childNext = next
	s.requestDeferredHoles(now, streamlog.Range{From: next, To: s.log.Next()})
	s.skipToChildren(now)
	branch.cursor.SkipTo(min(next, s.log.Next()))
	// A packet that arrived after the previous Step has not had its turn, so it is no backlog.
	if !branch.cursor.HasBacklogSince(&s.log, s.engine.steppedAt) {
		peer.control.enqueue(now, wire.Synchronized(position).Append(s.engine.sendBuffer[:0]))
	}
}

func (s *Stream) receiveSynchronized(now monotime.Time, peer *peer, confirmation wire.Synchronized) {
	if upstream := s.findUpstream(peer); upstream != nil && confirmation.Next.Epoch == s.epoch {
		upstream.confirmedNext = max(upstream.confirmedNext, confirmation.Next.Sequence)
		s.scheduleUpdate(now)
	}
}

// skipToChildren moves a relay's position forward if its children are ahead of it, and
// tells its own parents. Only the children in the best scheduler class count, so that a
// starved detour cannot hold back a guaranteed one. The others can ask for a repair.
func (s *Stream) skipToChildren(now monotime.Time) {
	bestClass, next := scheduler.Class(math.MaxUint8), uint64(0)
	for _, branch := range s.branches {
		if class := branch.flow.Class(); class < bestClass || (class == bestClass && branch.childNext < next) {
			bestClass, next = class, branch.childNext
		}
	}
	if s.source != nil || next <= s.log.Next() {
		return
	}
	s.addHole(streamlog.Range{From: s.log.Next(), To: next}, monotime.Never)
	s.log.ExtendTo(now, next)
	s.positionedAt = now
	for _, upstream := range s.upstreams {
		if upstream.isSubscribed {
			s.sendPosition(now, upstream)
		}
	}
}
