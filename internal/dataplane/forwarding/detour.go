package forwarding

import (
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/protection"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// updateDetour runs the route's state machine, which starts and stops the node's own detour.
func (r *route) updateDetour(now monotime.Time, hasDependents bool) {
	if !r.state.IsRestoring() {
		r.reversionSequence = r.stream.log.Next()
	}
	previous, request := r.state, r.getRequest(now, hasDependents)
	r.state = previous.Next(request)
	// A relay that has lost its backbone must not claim, on the first link that returns, the spare capacity for all the others.
	if r.state == protection.ProtectingFailure && r.backup.state == protection.Blocked {
		r.rejoinEnd = now.Add(rejoinTime)
	}
	if request == protection.Lockout || request == protection.SignalFail {
		r.starvedAt = 0
	}
	if r.state.IsRestoring() && request == protection.Unsynchronized {
		r.primary.upstream.needsSynchronization = true
	}
	if (previous == protection.Normal) == (r.state == protection.Normal) {
		return
	}
	event := Event{Time: now, Kind: DetourStopped, Stream: r.stream.number}
	event.Peer, event.LinkID = nodeapi.SplitLinkKey(r.entry.PrimaryParent)
	if previous == protection.Normal {
		event.Kind = DetourStarted
		r.stream.engine.counters.DetourCount++
	}
	r.stream.engine.emitEvent(event)
}

// getRequest returns the highest request that applies to the primary path.
func (r *route) getRequest(now monotime.Time, hasDependents bool) protection.Request {
	// Without dependents, a detour would draw capacity that is reserved for the node's children.
	if !hasDependents || r.primary.upstream == nil || r.backup.upstream == nil || r.entry.DetourHops == 0 {
		return protection.Lockout
	}
	switch parent := r.primary.upstream.peer; {
	case parent.health == link.Down:
		return parent.attributeFailure(r.stream.output != nil || r.stream.hasPosition(now) || r.stream.hasWaitingChild())
	case parent.health <= link.Suspected && r.state == protection.Normal && r.backup.upstream.peer.lacksTimeForDetour(parent.health == link.Degraded):
		return protection.NoRequest // A detour starts only on a path with less lag (I14).
	case parent.health == link.Suspected && r.state == protection.Normal && parent.session.IsPeerBlocked():
		return protection.NoRequest // The detour would fetch the backlog that waits for the window again.
	case parent.health == link.Degraded:
		return protection.SignalDegrade
	case r.starvedAt != 0:
		return r.getStarvationRequest()
	case parent.health == link.Suspected || r.primary.state == protection.Unanswered || r.stream.isCatchingUpInPair():
		return protection.Suspicion
	case parent.isTestedByPeer(now) && !r.backup.upstream.peer.lacksTimeForDetour(false):
		return protection.Suspicion
	case r.primary.state != protection.Delivering:
		return protection.NoFeed
	case r.state == protection.Normal && r.primary.upstream.isBehind && r.backup.isStandby() && r.backup.upstream.next > r.primary.upstream.next:
		return protection.Unsynchronized // The feed may yield at any time, which would leave a gap as long as its lead.
	case r.state != protection.Normal && !r.stream.isSynchronized(r.primary.upstream, r.reversionSequence):
		return protection.Unsynchronized
	case parent.health == link.WaitingToRestore:
		return protection.Unstable
	}
	return protection.NoRequest
}

// attributeFailure decides which end has caused a link to be down. isServing tells
// whether an output or a child may be getting the stream through this node.
func (p *peer) attributeFailure(isServing bool) protection.Request {
	switch state := p.engine.node.state; {
	case state == protection.Joined:
		return protection.SignalFail
	case state == protection.Isolated, !p.hasJoined && !isServing:
		// The children of a relay that returns stay on their own detours until it has a feed.
		return protection.Lockout
	case !p.hasJoined, p.hasDeclaredDown():
		return protection.LocalFail
	}
	return protection.SignalFail // the node was running, and has seen the failure itself
}

// hasWaitingChild reports whether a child has relied on this node, and has not reported a position ahead of it.
func (s *Stream) hasWaitingChild() bool {
	return slices.ContainsFunc(s.branches, func(b *branch) bool {
		return b.flow.Class() == scheduler.Primary && (b.hasSentMarker || b.childNext != 0) && b.childNext <= s.log.Next()
	})
}

// hasDeclaredDown reports whether the link is down because the peer has said so.
func (p *peer) hasDeclaredDown() bool {
	return p.session != nil && p.session.Reason() == link.ReasonPeerDown
}

// isDetourFilling reports whether a detour that the node relies on is delivering, and has yet to reach the end of bounds.
func (s *Stream) isDetourFilling(now monotime.Time, bounds streamlog.Range) bool {
	return slices.ContainsFunc(s.routes, func(r *route) bool {
		return r.isDetoured() && r.backup.state == protection.Delivering && r.backup.upstream.next < bounds.To &&
			r.backup.upstream.next == s.findFirstNeeded() && now.Sub(r.backup.upstream.receivedAt) < plan.DetectionTime
	})
}

// isPrimaryReplaced reports whether the node needs nothing from a parent or link that lags, because its detour delivers
// and is ahead. That moves the traffic instead of doubling it (I14). The node subscribes again as soon as the detour falters (I12).
func (r *route) isPrimaryReplaced(now monotime.Time) bool {
	if r.state != protection.ProtectingDegrade || r.backup.state != protection.Delivering {
		return false
	}
	primary, backup := r.primary.upstream, r.backup.upstream
	return primary.peer.health == link.Degraded && primary.peer.session.NeedsRelief() &&
		backup.peer.health >= link.WaitingToRestore && backup.next >= primary.next && now.Sub(backup.receivedAt) < plan.DetectionTime
}

// addDetourDemand merges the node's own detour and standby feed into the demand that it passes on.
func (r *route) addDetourDemand(now monotime.Time, demand wire.Demand) wire.Demand {
	if priority, hasDetour := r.state.GetDetourPriority(); hasDetour {
		if priority == wire.PrioritySignalFail && now < r.rejoinEnd {
			priority = wire.PriorityRecovery
		}
		hopCount := uint8(min(r.entry.DetourHops, math.MaxUint8))
		demand.Hops[priority] = max(demand.Hops[priority], hopCount)
		if priority != wire.PrioritySignalFail && r.isAheadOfPrimary() {
			demand.Hops[wire.PriorityRecovery] = max(demand.Hops[wire.PriorityRecovery], hopCount) // It must not yield.
		}
	}
	_, hasDetour := demand.GetPriority()
	demand.Active, demand.StandbyRank = hasDetour || r.entry.StandbyRank > 0, r.entry.StandbyRank
	return demand
}

// isAheadOfPrimary reports whether the detour has passed a backlog of the primary path. If it stopped, that lead would be a gap.
func (r *route) isAheadOfPrimary() bool {
	return r.stream.estimateLead(r.primary.upstream) > synchronizationInterval
}

// isDetoured reports whether the node relies on its detour, rather than keeping it as a precaution.
func (r *route) isDetoured() bool {
	priority, hasDetour := r.state.GetDetourPriority()
	return hasDetour && priority != wire.PriorityPrecaution
}
