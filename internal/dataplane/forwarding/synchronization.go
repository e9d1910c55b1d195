package forwarding

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A node that gets a stream from several parents keeps them in step, because whatever
// the slower one lags by becomes a gap when the faster one stops (I13). It sends its
// position to a parent that lags, and that parent skips the packets before it. The same
// exchange ends a detour: the primary parent confirms the position once it has no backlog,
// and its own parent has confirmed the same to it.

// synchronizationInterval is the time between two comparisons of the parents, and so the lag that they tolerate.
const synchronizationInterval = plan.DetectionTime

// synchronization is a child's state for keeping one upstream in step.
type synchronization struct {
	// needsSynchronization is set while a route waits for the upstream's confirmation.
	needsSynchronization bool
	// isBehind is set if the upstream lagged at the latest comparison.
	isBehind bool
	// expectedNext is the node's position at comparedAt. The upstream lags if it has not reached it one interval later.
	expectedNext                        uint64
	comparedAt, confirmationRequestedAt monotime.Time
	// sentNext is the latest position sent, and confirmedNext the highest that the upstream has confirmed.
	sentNext, confirmedNext uint64
}

// findFirstNeeded returns the node's position: the first packet that it still expects from a parent, other than in a catch-up.
func (s *Stream) findFirstNeeded() uint64 {
	first := s.log.Next()
	for _, hole := range s.repair.holes {
		if hole.dueAt == monotime.Never || hole.isCatchUp() {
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
	lead := s.estimateLead(upstream)
	// The windows of an overloaded node hold a backlog on every path, which a second copy would sustain (I14).
	isLevel := s.engine.load.isOverloaded() && lead <= synchronizationInterval
	// No plan's paths differ by plan.MaxGap, so such a lead is a backlog that the confirmation has passed.
	isConfirmed := upstream.confirmedNext >= sequence && lead <= plan.MaxGap
	return upstream.next >= sequence && (isConfirmed || isLevel)
}

// estimateLead returns the time by which the node is ahead of upstream, apart from one packet.
func (s *Stream) estimateLead(upstream *upstream) time.Duration {
	if upstream.next+1 >= s.log.Next() {
		return 0
	}
	packetCount := float64(s.log.Next() - upstream.next - 1)
	packetRate := cmp.Or(s.rate.packetRate, s.getNominalPacketRate())
	return time.Duration(min(packetCount/packetRate, time.Hour.Seconds()) * float64(time.Second))
}

// synchronizeUpstreams sends the positions that are due, and returns when to run again.
func (s *Stream) synchronizeUpstreams(now monotime.Time) monotime.Time {
	// A standby feed that has stopped needs no position, because its detour starts with one. Nor does a silent stream.
	isActive := func(u *upstream) bool {
		return u.isSubscribed && (now.Sub(u.advancedAt) < plan.MaxGap || (u.isReliedOn && u.next < s.log.Next()))
	}
	activeCount := 0
	for _, upstream := range s.upstreams {
		if isActive(upstream) {
			activeCount++
		} else {
			upstream.awaitsPacket = len(s.upstreams) > 1
		}
	}
	deadline := monotime.Never
	for _, upstream := range s.upstreams {
		if !upstream.isSubscribed || ((activeCount < 2 || !isActive(upstream)) && !upstream.needsSynchronization) {
			upstream.expectedNext, upstream.isBehind = 0, false
			continue
		}
		if now.Sub(upstream.comparedAt) >= synchronizationInterval {
			upstream.isBehind = upstream.next < upstream.expectedNext
			if max(upstream.next, upstream.sentNext) < upstream.expectedNext {
				s.sendPosition(now, upstream, false)
			}
			upstream.expectedNext, upstream.comparedAt = s.findFirstNeeded(), now
		}
		if upstream.needsSynchronization {
			s.requestConfirmation(now, upstream)
		}
		deadline = min(deadline, upstream.comparedAt.Add(synchronizationInterval))
	}
	return deadline
}

func (s *Stream) requestConfirmation(now monotime.Time, upstream *upstream) {
	if upstream.isReliedOn && now.Sub(upstream.confirmationRequestedAt) >= synchronizationInterval {
		upstream.confirmationRequestedAt = now
		s.sendPosition(now, upstream, true)
	}
}

func (s *Stream) sendPosition(now monotime.Time, upstream *upstream, needsConfirmation bool) {
	if s.hasPosition(now) || s.findChildrenPosition() > s.log.Next() {
		upstream.sentNext = max(s.findFirstNeeded(), s.findChildrenPosition())
		position := wire.Position{Next: s.getPacketID(upstream.sentNext), NeedsConfirmation: needsConfirmation}
		upstream.peer.control.enqueue(now, position.Append(s.engine.sendBuffer[:0]))
	}
}

// hasPosition reports whether the end of the log tells what the receivers need next.
// That is no longer so at a relay that has had no feed for longer than a failover takes,
// or whose feed waits in its socket. A gateway that has been without any link also joins at
// the newest packet, and requests the earlier ones as a catch-up.
func (s *Stream) hasPosition(now monotime.Time) bool {
	if s.epoch == 0 || s.positionedAt == 0 {
		return false
	}
	return s.output != nil || (now.Sub(s.positionedAt) <= plan.MaxGap && s.engine.load.lag < plan.MaxLateness)
}

// followChildEpoch reports whether a child's position is in the node's epoch. A relay whose standby feed is not sent
// may never have seen that epoch. It starts it, because its parent needs the position for a detour.
func (s *Stream) followChildEpoch(now monotime.Time, position wire.PacketID) bool {
	if position.Epoch == 0 || position.Epoch == s.epoch {
		return position.Epoch != 0
	}
	if s.source != nil || s.output != nil || now.Sub(s.receivedAt) < epochTimeout || (s.epoch != 0 && position.Epoch == s.previousEpoch) {
		return false
	}
	s.startEpoch(now, position)
	return true
}

func (s *Stream) receivePosition(now monotime.Time, peer *peer, position wire.Position) {
	branch, next := s.findBranch(peer), position.Next.Sequence
	if branch == nil || next > maxSequence || !s.followChildEpoch(now, position.Next) {
		return
	}
	s.skipStoppedFeed(now, next)
	branch.childNext = next
	s.requestDeferredHoles(now, holeRequest{needed: streamlog.Range{From: next, To: s.log.Next()}, isPosition: true})
	s.forwardPosition(now)
	branch.cursor.SkipTo(min(next, s.log.Next()))
	// A packet that arrived after the previous Step has not had its turn, so it is no backlog.
	if !position.NeedsConfirmation || branch.cursor.HasBacklogSince(&s.log, s.engine.steppedAt) {
		return
	}
	if branch.needsConfirmation = true; s.source != nil {
		s.confirmPositions(now)
	}
	for _, upstream := range s.upstreams {
		s.requestConfirmation(now, upstream)
	}
}

func (s *Stream) receiveSynchronized(now monotime.Time, peer *peer, confirmation wire.Synchronized) {
	if upstream := s.findUpstream(peer); upstream != nil && confirmation.Next.Epoch == s.epoch {
		upstream.confirmedNext = max(upstream.confirmedNext, confirmation.Next.Sequence)
		s.confirmPositions(now)
		s.scheduleUpdate(now)
	}
}

func (s *Stream) confirmPositions(now monotime.Time) {
	for _, branch := range s.branches {
		if branch.needsConfirmation {
			branch.needsConfirmation = false
			branch.peer.control.enqueue(now, wire.Synchronized{Next: s.getPacketID(branch.childNext)}.Append(s.engine.sendBuffer[:0]))
		}
	}
}

// findChildrenPosition returns the first packet that any child still needs, or zero. A branch on idle
// capacity may be starved and must not hold back the others, so it counts only if there are no better ones.
func (s *Stream) findChildrenPosition() (next uint64) {
	if s.output != nil {
		return 0 // a gateway needs every packet itself, however far ahead its partner is
	}
	bestClass := scheduler.Standby + 1
	for _, branch := range s.branches {
		if class := max(branch.flow.Class(), scheduler.Uncovered); class < bestClass || (class == bestClass && branch.childNext < next) {
			bestClass, next = class, branch.childNext
		}
	}
	return next
}

// forwardPosition tells a relay's parents if all its children are ahead of it.
func (s *Stream) forwardPosition(now monotime.Time) {
	if s.findChildrenPosition() <= s.log.Next() {
		return
	}
	for _, upstream := range s.upstreams {
		if upstream.isSubscribed {
			s.sendPosition(now, upstream, false)
		}
	}
}
