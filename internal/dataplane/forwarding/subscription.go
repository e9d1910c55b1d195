package forwarding

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/protection"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// maxSubscribeBackoff bounds the extra wait for a parent that does not answer.
const maxSubscribeBackoff = 500 * time.Millisecond

// subscription is the child's side of one arc of one generation.
type subscription struct {
	upstream *upstream // nil if the node has no parent on this tree
	tree     wire.Tree
	state    protection.SubscriptionState
	// demand is what the latest request asked for.
	demand wire.Demand
	// pendingSerial identifies that request until the parent acknowledges it.
	pendingSerial uint64
	// activatedAt is the time of the first request for the stream, and changedAt that of the latest.
	activatedAt, changedAt, retryAt monotime.Time
	// Until holdEnd, the parent keeps the packets that an outage of the link has interrupted.
	holdEnd monotime.Time
}

func (s *subscription) setParent(upstream *upstream, tree wire.Tree) {
	if s.upstream != upstream {
		*s = subscription{upstream: upstream, tree: tree}
	}
}

func (s *subscription) isTo(peer *peer) bool { return s.upstream != nil && s.upstream.peer == peer }

func (s *subscription) isStandby() bool { return isStandbyDemand(s.demand) }

// isStandbyDemand reports whether demand asks for a standby feed, and for no detour.
func isStandbyDemand(demand wire.Demand) bool {
	_, hasDetour := demand.GetPriority()
	return demand.StandbyRank > 0 && !hasDetour
}

// observeParent passes to the state machine what the parent has done, or failed to do, since the first request.
func (s *subscription) observeParent(now monotime.Time) {
	if now.Sub(s.activatedAt) >= plan.MaxGap {
		s.state = s.state.Next(protection.AcknowledgementTimeout)
	}
	if s.upstream != nil && s.upstream.receivedAt > s.activatedAt {
		s.state = s.state.Next(protection.Delivery)
	}
}

// getRefreshTime returns when to repeat an acknowledged request. A parent loses a subscription if its table lacks the
// stream for a while. Even an idle stream has markers, so that may be the cause of a silence after the parent has
// announced a drop. A parent of an earlier release announces none.
func (s *subscription) getRefreshTime() monotime.Time {
	if !s.demand.Active {
		return monotime.Never
	}
	if session := s.upstream.peer.session; session.HasWindow() && session.GetPeerDropTime() < max(s.upstream.receivedAt, s.changedAt) {
		return monotime.Never
	}
	return max(s.upstream.receivedAt, s.retryAt).Add(epochTimeout)
}

// followDrops schedules the refresh of the subscriptions that the peer may have dropped.
func (p *peer) followDrops() {
	droppedAt := p.session.GetPeerDropTime()
	if droppedAt == p.droppedAt {
		return
	}
	p.droppedAt = droppedAt
	// Scheduling an update reorders the heap.
	for _, stream := range slices.Clone(p.engine.timers) {
		if upstream := stream.findUpstream(p); upstream != nil && upstream.isSubscribed {
			stream.scheduleUpdate(droppedAt.Add(epochTimeout))
		}
	}
}

// handleLinkDown forgets the request, as the parent does.
func (s *subscription) handleLinkDown(holdEnd monotime.Time) {
	if s.state.IsServed() && !s.isStandby() {
		s.holdEnd = holdEnd
	}
	if s.demand.Active {
		s.state = s.state.Next(protection.DemandWithoutLink)
	}
	s.demand, s.pendingSerial = wire.Demand{}, 0
}

// canResume reports whether the node continues in order after an outage. A best-effort
// receiver prefers the newest packet, and a gateway of a pair must know how far behind it is.
func (s *Stream) canResume() bool {
	return s.epoch != 0 && (s.output == nil || (s.entry.Output.Mode != api.ModeBestEffort && !s.isTransit))
}

// isAwaitingResumption reports whether a parent holds packets for this node.
func (s *Stream) isAwaitingResumption(now monotime.Time) bool {
	return slices.ContainsFunc(s.routes, func(r *route) bool { return now < max(r.primary.holdEnd, r.backup.holdEnd) })
}

func (s *Stream) classifyDemand(now monotime.Time, parent *subscription, demand wire.Demand) protection.SubscriptionInput {
	switch peer := parent.upstream.peer; {
	case !demand.Active:
		return protection.NoDemand
	case peer.health == link.Down:
		return protection.DemandWithoutLink
	case now < parent.holdEnd && parent.state != protection.Unsubscribed && s.canResume():
		return protection.DemandAfterOutage
	case s.hasPosition(now):
		return protection.DemandWithPosition
	}
	return protection.DemandWithoutPosition
}

// requestDemand sends demand to a parent when it changes, repeats it until it is
// acknowledged, and returns the time of the next repetition.
func (r *route) requestDemand(now monotime.Time, parent *subscription, demand wire.Demand) monotime.Time {
	if parent.upstream == nil {
		return monotime.Never
	}
	stream, peer := r.stream, parent.upstream.peer
	if parent.state = parent.state.Next(stream.classifyDemand(now, parent, demand)); peer.health == link.Down {
		return monotime.Never
	}
	parent.upstream.isSubscribed = parent.upstream.isSubscribed || parent.state.IsRequested()
	parent.upstream.isReliedOn = parent.upstream.isReliedOn || (parent.state.IsRequested() && !isStandbyDemand(demand))
	if parent.state.IsRequested() && parent.state != protection.Delivering {
		parent.upstream.awaitsDelivery = true
	}
	if demand != parent.demand {
		if !parent.demand.Active {
			parent.activatedAt = now
		}
		if !parent.demand.Active || parent.isStandby() {
			stream.retryHoles(now)
		}
		stream.engine.subscribeSerial++
		parent.demand, parent.pendingSerial, parent.changedAt, parent.retryAt = demand, stream.engine.subscribeSerial, now, now
		if parent.state.IsServed() {
			stream.sendPosition(now, parent.upstream, false) // a detour that was starved at its previous priority has a backlog
		}
	}
	if parent.pendingSerial == 0 {
		if refreshAt := parent.getRefreshTime(); now < refreshAt {
			return refreshAt
		}
		stream.engine.subscribeSerial++
		parent.pendingSerial, parent.changedAt = stream.engine.subscribeSerial, now
	}
	if now >= parent.retryAt {
		request := wire.Subscribe{
			From: wire.PacketID{Stream: stream.number}, Generation: r.entry.Generation,
			Serial: parent.pendingSerial, Tree: parent.tree, Demand: demand, IsJoining: r.areDetoursJoining(), IsReceiver: stream.output != nil,
		}
		if parent.state == protection.Resuming {
			request.From = stream.getPacketID(stream.log.Next())
		} else if parent.state.IsServed() && demand.StandbyRank > 0 && !isStandbyDemand(demand) && stream.hasPosition(now) {
			request.From = stream.getPacketID(stream.findFirstNeeded())
		}
		if request.From.Epoch != 0 {
			parent.upstream.start = request.From.Sequence
		}
		peer.control.enqueue(now, request.Append(stream.engine.sendBuffer[:0]))
		parent.retryAt = now.Add(peer.session.RoundTrip() + plan.RetryMargin + min(now.Sub(parent.changedAt)/4, maxSubscribeBackoff))
	}
	return parent.retryAt
}

// areDetoursJoining reports whether the route has detours, and all of them start at nodes without a position.
// Such a node may be a restarted gateway, whose previous process has delivered the backlog already.
func (r *route) areDetoursJoining() (isJoining bool) {
	if r.state != protection.Normal {
		return r.stream.epoch == 0
	}
	for index := range r.children {
		if _, hasDetour := r.children[index].demand.GetPriority(); hasDetour {
			if isJoining = r.children[index].isJoining; !isJoining {
				break
			}
		}
	}
	return isJoining
}

func (s *Stream) receiveSubscribeAck(now monotime.Time, peer *peer, ack wire.SubscribeAck) {
	route := s.findRoute(ack.Generation)
	if route == nil {
		return
	}
	for _, parent := range route.listSubscriptions() {
		if parent.isTo(peer) && parent.pendingSerial == ack.Serial {
			parent.pendingSerial, parent.holdEnd, parent.state = 0, 0, parent.state.Next(protection.Acknowledgement)
			s.scheduleUpdate(now)
		}
	}
}

// receiveSubscribe honours a child's request if the table allows that arc. It
// ignores any other, and the child repeats it until the tables agree.
func (s *Stream) receiveSubscribe(now monotime.Time, peer *peer, request wire.Subscribe) {
	route := s.findRoute(request.Generation)
	if route == nil || request.From.Sequence > maxSequence {
		return
	}
	arc := route.findChild(peer, request.Tree)
	if arc == nil || request.Serial < arc.serial {
		return
	}
	ack := wire.SubscribeAck{Stream: s.number, Generation: request.Generation, Serial: request.Serial}
	peer.control.enqueue(now, ack.Append(s.engine.sendBuffer[:0]))
	arc.serial, arc.demand, arc.isJoining = request.Serial, request.Demand, request.IsJoining
	if branch := s.findBranch(peer); branch != nil {
		if branch.flow.Class() == scheduler.Standby {
			branch.resumeFeed(now, request)
		}
		branch.reconfigure()
		branch.activate(now) // a standby feed that was not sent has a backlog
	} else if request.Demand.Active {
		if arc.interruptedAt != 0 && request.From.Epoch == s.epoch && request.From.Sequence < s.log.Base() {
			request.From = wire.PacketID{} // The child requests what was not held as a repair, if it needs it.
		}
		s.openBranch(now, peer, request.From, childGraft{})
	}
	if s.isHeldFor(now, arc) && request.From.Epoch == 0 {
		s.cache.extend(now, now.Sub(arc.interruptedAt)) // A child that joins at the newest packet requests the held ones next.
	}
	arc.interruptedAt = 0
	arc.isReceiver = request.IsReceiver
	s.scheduleUpdate(now)
}
