package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// retryMargin is added to the round-trip time before a request is repeated.
	retryMargin = 10 * time.Millisecond
	// maxSubscribeBackoff bounds the extra wait for a parent that does not answer.
	maxSubscribeBackoff = 500 * time.Millisecond
)

// subscription is the child's side of one arc of one generation.
type subscription struct {
	upstream *upstream // nil if the node has no parent on this tree
	tree     wire.Tree
	demand   wire.Demand
	// pendingSerial identifies the request for demand until the parent acknowledges it.
	pendingSerial uint64
	// isAccepted is set once the parent serves the subscription.
	isAccepted bool
	// isRejoining is set if the demand has waited for the link to come up. It then
	// starts at the newest packet, because another path has usually delivered the rest.
	isRejoining                     bool
	activatedAt, changedAt, retryAt monotime.Time
}

func (s *subscription) setParent(upstream *upstream, tree wire.Tree) {
	if s.upstream != upstream {
		*s = subscription{upstream: upstream, tree: tree}
	}
}

func (s *subscription) isTo(peer *peer) bool { return s.upstream != nil && s.upstream.peer == peer }

func (s *subscription) isIgnored(now monotime.Time) bool {
	return s.demand.Active && !s.isAccepted && now.Sub(s.activatedAt) >= acknowledgeTimeout
}

// requestDemand sends demand to a parent when it changes, repeats it until it is
// acknowledged, and returns the time of the next repetition.
func (r *route) requestDemand(now monotime.Time, parent *subscription, demand wire.Demand) monotime.Time {
	if parent.upstream == nil {
		return monotime.Never
	}
	engine, peer := r.stream.engine, parent.upstream.peer
	parent.isRejoining = demand.Active && !parent.isAccepted && (parent.isRejoining || peer.health == link.Down)
	if peer.health == link.Down {
		return monotime.Never
	}
	parent.upstream.isSubscribed = parent.upstream.isSubscribed || demand.Active
	if demand != parent.demand {
		if demand.Active != parent.demand.Active {
			parent.isAccepted, parent.activatedAt = false, now
		}
		engine.subscribeSerial++
		parent.demand, parent.pendingSerial, parent.changedAt, parent.retryAt = demand, engine.subscribeSerial, now, now
	}
	if parent.pendingSerial == 0 {
		return monotime.Never
	}
	if now >= parent.retryAt {
		request := wire.Subscribe{
			From: r.stream.getPacketID(r.stream.log.Next()), Generation: r.entry.Generation,
			Serial: parent.pendingSerial, Tree: parent.tree, Demand: demand,
		}
		if parent.isRejoining || r.stream.isStarvedRelay(now) {
			request.From.Epoch = 0
		}
		peer.control.enqueue(now, request.Append(engine.sendBuffer[:0]))
		parent.retryAt = now.Add(peer.session.RoundTrip() + retryMargin + min(now.Sub(parent.changedAt)/4, maxSubscribeBackoff))
	}
	return parent.retryAt
}

func (s *Stream) receiveSubscribeAck(now monotime.Time, peer *peer, ack wire.SubscribeAck) {
	route := s.findRoute(ack.Generation)
	if route == nil {
		return
	}
	for _, parent := range route.listSubscriptions() {
		if parent.isTo(peer) && parent.pendingSerial == ack.Serial {
			parent.pendingSerial, parent.isAccepted = 0, parent.demand.Active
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
	arc.serial, arc.demand = request.Serial, request.Demand
	if branch := s.findBranch(peer); branch != nil {
		branch.reconfigure()
	} else if request.Demand.Active {
		s.openBranch(now, peer, request.From)
	}
	s.scheduleUpdate(now)
}
