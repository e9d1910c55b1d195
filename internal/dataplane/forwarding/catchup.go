package forwarding

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A gateway that was paused or cut off may lack seconds of the stream, which only the source still has. On a full link,
// resending them first would put the stream's other receivers as far behind, although nothing failed for them (P2).
//
// So that catch-up is apart from the live stream. The position in a subscription ignores it, and it has its own
// queue in each branch. The gateway requests one window at a time, so a path that it stops using wastes at most that.

// A window is one of catchUpWindowCount parts of the outage, and has at least minCatchUpWindow packets.
const (
	catchUpWindowCount = 8
	minCatchUpWindow   = 32
)

// catchUpProgress is the state of a hole whose purpose is not wire.RepairLoss.
type catchUpProgress struct {
	// window limits the packets that are requested and missing. Zero is no limit.
	window uint64
	// requestedEnd is the sequence after those requested.
	requestedEnd uint64
	// distance is how far the first missing packet was behind the newest when the node last chose whom to ask.
	distance uint64
	// advancedAt is when the first missing packet last changed, and askedAt when that one was last requested.
	advancedAt, askedAt monotime.Time
}

func (h *hole) isCatchUp() bool { return h.purpose != wire.RepairLoss }

// hasOnlyMarkers reports whether a gateway has long had no packet, although markers show that the stream has reached end.
func (s *Stream) hasOnlyMarkers(now monotime.Time, end uint64) bool {
	first := max(s.output.next, s.log.Base())
	return first < s.log.Next() && end-first > smallHoleSize && now.Sub(max(s.log.SeenAt(first), s.getPacketTime())) > relayCacheTime
}

// startCatchUp makes one catch-up of all that a gateway's output lacks after an outage.
func (s *Stream) startCatchUp(now monotime.Time) {
	missed := streamlog.Range{From: s.output.next, To: s.log.Next()}
	started := hole{bounds: missed, dueAt: now, purpose: s.selectCatchUpPurpose(now, nil, wire.RepairCatchUp)}
	started.window = max(minCatchUpWindow, (missed.To-missed.From)/catchUpWindowCount)
	s.repair.catchUpEnd = missed.To
	s.repair.holes = slices.DeleteFunc(s.repair.holes, func(h hole) bool { return h.bounds.From >= missed.From })
	for index := range s.repair.holes {
		earlier := &s.repair.holes[index].bounds
		earlier.To = min(earlier.To, missed.From)
	}
	s.addHole(started)
}

// prolongCatchUp adds the end of a gateway's log to a catch-up in progress, and reports whether there is one.
// The output cannot use those packets any earlier.
func (s *Stream) prolongCatchUp() bool {
	index := slices.IndexFunc(s.repair.holes, func(h hole) bool {
		return h.isCatchUp() && h.bounds.To == s.repair.catchUpEnd && h.bounds.To > s.output.next
	})
	if index < 0 {
		return false
	}
	s.repair.catchUpEnd = s.log.Next()
	open := &s.repair.holes[index]
	open.bounds.To = s.log.Next()
	open.window = max(open.window, (open.bounds.To-open.bounds.From)/catchUpWindowCount)
	return true
}

// selectCatchUpPurpose returns the purpose with which the node passes on a request of child, which is nil for its own.
func (s *Stream) selectCatchUpPurpose(now monotime.Time, child *branch, purpose wire.RepairPurpose) wire.RepairPurpose {
	needsNewPackets := func(b *branch) bool {
		return b != child && b.flow.Class() <= scheduler.Uncovered && !b.cursor.IsCatchUpFirst(now)
	}
	// A gateway may feed its partner at any time.
	if slices.ContainsFunc(s.branches, needsNewPackets) || (s.output != nil && s.isTransit) {
		return wire.RepairSharedCatchUp
	}
	return purpose
}

// receiveCatchUpRequest takes a wire.RepairRequest whose purpose is not wire.RepairLoss.
func (b *branch) receiveCatchUpRequest(now monotime.Time, needed streamlog.Range, purpose wire.RepairPurpose) {
	s := b.stream
	s.extendLog(now, b.peer, needed.From)
	s.requestDeferredHoles(now, holeRequest{
		needed: needed, purpose: s.selectCatchUpPurpose(now, b, purpose), isExtension: b.cursor.ExtendsCatchUp(needed.From),
	})
	for _, branch := range s.branches {
		branch.cursor.ExcludeBefore(min(needed.To, branch.cursor.Next()))
	}
	b.cursor.CatchUp(now, &s.log, needed, purpose == wire.RepairSharedCatchUp)
}

// isOutdated reports whether a packet is too old for any failover.
func (s *Stream) isOutdated(now monotime.Time, sequence uint64) bool {
	return sequence < s.log.Base() || now.Sub(s.log.SeenAt(sequence)) > relayCacheTime
}

// extendCatchUp appends added to a catch-up that ends at its start, and reports whether there is one.
func (s *Stream) extendCatchUp(added hole) bool {
	index := slices.IndexFunc(s.repair.holes, func(h hole) bool {
		return h.isCatchUp() && h.dueAt != monotime.Never && !h.bounds.IsEmpty() && h.bounds.To == added.bounds.From
	})
	if index < 0 || !added.isCatchUp() {
		return false
	}
	extended := &s.repair.holes[index]
	extended.bounds.To = added.bounds.To
	extended.purpose = added.purpose
	extended.dueAt, extended.neededAt = added.dueAt, added.dueAt
	s.scheduleUpdate(added.dueAt)
	return true
}

// requestCatchUp is requestHole for a catch-up whose first packet is missing.
func (s *Stream) requestCatchUp(now monotime.Time, current *hole) {
	current.dueAt = now.Add(plan.RetryMargin)
	if s.output == nil && (len(s.branches) == 0 || now.Sub(current.neededAt) > relayCacheTime) {
		current.dueAt = monotime.Never
		return
	}
	first, end := current.bounds.From, current.bounds.To
	preferred := s.findCatchUpUpstream(now, first)
	if preferred == nil {
		return
	}
	if current.window > 0 {
		end = min(end, first+current.window)
	}
	isStalled := now.Sub(max(current.advancedAt, current.askedAt)) >= preferred.peer.session.RoundTrip()+plan.MaxLateness
	requested := streamlog.Range{From: max(first, current.requestedEnd), To: end}
	if isStalled {
		requested.From = first
	} else if requested.IsEmpty() || (end < current.bounds.To && requested.To-requested.From < current.window/2) {
		return
	}
	current.requestedEnd = end
	if requested.From == first {
		current.askedAt = now
	}
	distance := s.log.Next() - first
	isFallingBehind := current.distance != 0 && distance > current.distance+current.window/2
	if current.window > 0 && (current.distance == 0 || distance < current.distance || isFallingBehind) {
		current.distance = distance
	}
	// The preferred upstream may itself be cut off, or have too little idle capacity to keep the packets from expiring.
	asksAll := s.isCatchingUpInPair() || isFallingBehind || now.Sub(max(current.advancedAt, preferred.repairedAt)) >= plan.DetectionTime
	for _, upstream := range s.upstreams {
		if upstream == preferred || (asksAll && upstream.isReliedOn) {
			s.sendRepairRequests(now, upstream, requested, current.purpose)
		}
	}
}

// findCatchUpUpstream prefers an upstream that is sending repairs, and then a primary parent, so that each packet takes one path.
func (s *Stream) findCatchUpUpstream(now monotime.Time, sequence uint64) *upstream {
	var best *upstream
	for _, upstream := range s.upstreams {
		if upstream.isReliedOn && now.Sub(upstream.repairedAt) < plan.DetectionTime && (best == nil || upstream.repairedAt > best.repairedAt) {
			best = upstream
		}
	}
	if best != nil {
		return best
	}
	for _, route := range s.routes {
		if primary := route.primary.upstream; primary != nil && primary.isReliedOn && primary.next > sequence && !route.isDetoured() {
			return primary
		}
	}
	return s.findRepairUpstream(sequence)
}

// isCatchingUpInPair reports whether the node is a gateway of a pair that still lacks what it missed. It then also asks
// its partner, whose link has the capacity to spare, so that it can soon replace that partner.
func (s *Stream) isCatchingUpInPair() bool {
	return s.output != nil && s.isTransit && s.output.next < s.repair.catchUpEnd
}
