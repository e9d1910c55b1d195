package forwarding

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/restoration"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A graft is a subscription outside the plan. This file has the child's side, and graftbranch.go the parent's.
//
// A parent that delivers again may only be returning the packets of the graft. So a marker that has crossed a graft
// loses its generation, and only one that still has it ends the graft: that one has come all the way along the plan.

const (
	graftRefreshInterval = plan.MaxGap
	// graftTimeout ends a graft that is not refreshed, or that has brought neither a packet nor the marker of a pause.
	graftTimeout = time.Second
	// graftSilenceTimeout is shorter than restoration.AttemptTime, so the hop that fails notices it before its child gives up.
	graftSilenceTimeout = 2 * restoration.NoticeTime
)

type graft struct {
	upstream *upstream
	serial   uint32
	// distance is that of wire.Graft.
	distance           uint8
	isAccepted         bool
	startedAt, retryAt monotime.Time
	// hasPlannedSubscription is set if the node relies on upstream for the plan too.
	hasPlannedSubscription bool
	// successor is a planned parent that works again. It takes over at reversionSequence.
	successor         *peer
	reversionSequence uint64
}

// isPending reports whether the graft, which may be nil, is new and may yet deliver.
func (g *graft) isPending(now monotime.Time) bool {
	return g != nil && g.upstream.advancedAt < g.startedAt && now.Sub(g.startedAt) < restoration.AttemptTime
}

// canRevertTo reports whether the node would rely on parent without the graft. The graft's own parent may send only a standby feed.
func (g *graft) canRevertTo(parent *upstream) bool {
	return parent.isReliedOn && (parent != g.upstream || g.hasPlannedSubscription)
}

// startGraft replaces the node's graft, if it has one.
func (s *Stream) startGraft(now monotime.Time, parent candidate) {
	// A cancellation would make the same parent end its own graft just before the new request needs it.
	if s.graft != nil && s.graft.upstream.peer != parent.Neighbor {
		s.cancelGraft(now)
	}
	e := s.engine
	e.subscribeSerial++
	e.counters.GraftCount++
	s.graft = &graft{
		upstream: s.getOrAddUpstream(parent.Neighbor.getLinkKey()), serial: uint32(e.subscribeSerial),
		distance: parent.Offer.Distance + 1, startedAt: now,
	}
	s.graft.upstream.reliedAt = now
	s.repeatSubscriptions(now, parent.Neighbor)
	s.parentTerms = parent.Offer.Terms
	s.retryHoles(now)
	s.scheduleUpdate(now)
	e.emitEvent(Event{Time: now, Kind: GraftStarted, Peer: parent.Neighbor.id, LinkID: parent.Neighbor.linkID, Stream: s.number})
}

// repeatSubscriptions is for a planned parent that serves a graft too, whose packets would hide that it has dropped a subscription.
func (s *Stream) repeatSubscriptions(now monotime.Time, parent *peer) {
	for _, route := range s.routes {
		for _, subscription := range route.listSubscriptions() {
			if subscription.isTo(parent) && subscription.demand.Active && subscription.pendingSerial == 0 {
				s.engine.subscribeSerial++
				subscription.pendingSerial = s.engine.subscribeSerial
				subscription.changedAt = now
			}
		}
	}
}

func (p *peer) getLinkKey() string { return nodeapi.FormatLinkKey(p.id, p.linkID) }

// cancelGraft sends the cancellation once. If that is lost, the parent misses the refreshes.
func (s *Stream) cancelGraft(now monotime.Time) {
	if s.graft == nil {
		return
	}
	parent, cancellation := s.graft.upstream.peer, wire.Graft{From: s.getPacketID(0), Serial: s.graft.serial}
	parent.control.enqueue(now, cancellation.Append(s.engine.sendBuffer[:0]))
	s.graft = nil
	s.repeatSubscriptions(now, parent)
	s.removeUnusedUpstreams()
	s.scheduleUpdate(now)
	s.engine.emitEvent(Event{Time: now, Kind: GraftStopped, Peer: parent.id, LinkID: parent.linkID, Stream: s.number})
}

// replaceGraft follows the failure of the graft. A node that finds no path as short leaves the search to those that it serves.
func (s *Stream) replaceGraft(now monotime.Time) {
	failed, search := s.graft, s.engine.getOrAddSearch(s.number)
	search.RemoveOffer(failed.upstream.peer)
	s.cancelGraft(now)
	replacement := need{Position: s.getPosition(), Generation: s.selectGrant().Generation, DistanceLimit: failed.distance}
	if parent, isFound := search.SelectParent(now, replacement); isFound && !s.hasGraftChild(parent.Neighbor) {
		s.startGraft(now, parent)
		return
	}
	s.endGraftBranches(now)
	s.takeOffer(now)
}

func (s *Stream) receiveGraftReply(now monotime.Time, peer *peer, reply wire.GraftReply) {
	switch graft := s.graft; {
	case graft == nil || graft.upstream.peer != peer || graft.serial != reply.Serial:
	case reply.IsAccepted:
		graft.isAccepted = true
		graft.retryAt = now.Add(graftRefreshInterval)
		s.parentTerms = reply.Terms
	default:
		s.replaceGraft(now)
	}
}

// needsOwnFeed reports whether an output that is not suspended, or a planned child, relies on the node's own feed.
func (s *Stream) needsOwnFeed() bool {
	return slices.ContainsFunc(s.routes, (*route).hasDependents) && !s.hasYielded && (!s.entry.IsDeleted || !s.isIdle()) &&
		(s.output == nil || !s.entry.Output.IsSuspended)
}

// checkGraft precedes the update of the routes. It ends a graft that has failed or is no longer needed.
func (s *Stream) checkGraft(now monotime.Time) {
	graft := s.graft
	if graft == nil {
		return
	}
	upstream, successor := graft.upstream, s.findUpstream(graft.successor)
	switch {
	case s.source != nil || s.hasYielded || (!s.needsOwnFeed() && !s.hasGraftChild(nil)) || s.isGraftOvertaken(now):
		s.cancelGraft(now)
	case graft.successor != nil && successor != nil && s.isLive(now) && s.isSynchronized(successor, graft.reversionSequence):
		s.cancelGraft(now)
	case upstream.peer.health == link.Down || s.findLane(upstream.peer.getLinkKey()) != upstream.peer ||
		now.Sub(max(s.getProgressTime(upstream), graft.startedAt)) > graftTimeout:
		s.replaceGraft(now)
	case s.hasGraftFailed(now):
		s.engine.failedFeedAt = now
		s.engine.getOrAddSearch(s.number).RecordFailure(now, upstream.peer)
		s.replaceGraft(now)
	}
}

// isGraftOvertaken reports whether a planned parent delivers first, and so cannot be returning the graft's packets.
func (s *Stream) isGraftOvertaken(now monotime.Time) bool {
	graft := s.graft
	return s.findFirstNeeded() == s.log.Next() && slices.ContainsFunc(s.upstreams, func(u *upstream) bool {
		return u.isReliedOn && u.next > graft.upstream.next && u.advancedAt > max(graft.startedAt, now.Add(-plan.MaxLateness))
	})
}

// hasGraftFailed reports whether the graft has brought no packet that the node has long expected, and no notice that explains that.
func (s *Stream) hasGraftFailed(now monotime.Time) bool {
	graft := s.graft
	expectedAt := max(graft.startedAt, s.getSilenceStart())
	if first := max(s.findFirstNeeded(), s.log.Base()); first < s.log.Next() {
		expectedAt = max(expectedAt, s.log.SeenAt(first))
	}
	isSilent := max(graft.upstream.advancedAt, graft.upstream.noticeAt) < graft.startedAt
	return isSilent && !s.isIdle() && now.Sub(expectedAt) >= graft.upstream.peer.session.RoundTrip()+graftSilenceTimeout
}

// updateGraft follows the update of the routes. It repeats the request, and returns when to run again.
func (s *Stream) updateGraft(now monotime.Time) monotime.Time {
	graft := s.graft
	if graft == nil {
		return monotime.Never
	}
	upstream := graft.upstream
	graft.hasPlannedSubscription = upstream.isReliedOn
	upstream.isSubscribed, upstream.isReliedOn = true, true
	if graft.successor != nil {
		if successor := s.findUpstream(graft.successor); successor != nil && graft.canRevertTo(successor) && s.starvation.monitor == nil {
			successor.needsSynchronization = true
		} else {
			graft.successor = nil
		}
	}
	if now >= graft.retryAt {
		s.sendGraft(now)
	}
	return min(graft.retryAt, now.Add(plan.MaxLateness))
}

func (s *Stream) sendGraft(now monotime.Time) {
	graft, parent := s.graft, s.graft.upstream.peer
	request := wire.Graft{From: wire.PacketID{Stream: s.number}, Serial: graft.serial, Distance: graft.distance, Grant: *s.selectGrant()}
	// The children of a relay that has been starved for less than a restoration may take still need all that it has missed.
	if !graft.isAccepted && s.epoch != 0 && (s.hasPosition(now) || now.Sub(s.positionedAt) < graftTimeout) {
		request.From = s.getPacketID(max(s.log.Next(), s.findChildrenPosition()))
		graft.upstream.start = request.From.Sequence
	}
	parent.control.enqueue(now, request.Append(s.engine.sendBuffer[:0]))
	graft.retryAt = now.Add(parent.session.RoundTrip() + plan.RetryMargin)
}

// holdDetours follows a marker that has crossed a graft. That graft may depend on a detour of this node around upstream.
func (s *Stream) holdDetours(now monotime.Time, upstream *upstream) {
	for _, route := range s.routes {
		if route.primary.upstream == upstream && route.isDetoured() && route.starvedAt == 0 {
			route.starvedAt = now
		}
	}
}

// followPlannedMarker takes a marker with a generation, and reports whether that shows the plan to work up to this node.
func (s *Stream) followPlannedMarker(now monotime.Time, upstream *upstream) bool {
	graft := s.graft
	if graft == nil {
		return true
	}
	if !s.hasRecovered(now, upstream, graft.startedAt) {
		return false
	}
	if graft.successor == nil && graft.canRevertTo(upstream) {
		graft.successor = upstream.peer
		graft.reversionSequence = s.log.Next()
		s.scheduleUpdate(now)
	}
	return true
}
