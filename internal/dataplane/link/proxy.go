package link

import (
	"iter"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// proxy is the end of a Hub in a shard that does not own the session.
type proxy struct {
	shared     *Hub
	shardIndex int
	stallTimer stallTimer
	downCount  uint64
	inbound    []*batch
	outbound   *batch
	// queuedBytes is the sum of batch.packetBytes since the latest Down.
	queuedBytes      int
	rejectedCounters []uint64
}

// NewProxy returns a session that is down until FollowOwner. It takes no datagram, and its timers do nothing.
func NewProxy(hub *Hub, shardIndex int, config Config) *Session {
	return &Session{config: config, liveness: liveness{reason: ReasonStarting}, proxy: &proxy{shared: hub, shardIndex: shardIndex}}
}

// IsOwnerStalled reports whether a proxy's link is late, because the shard that owns it does not run.
func (s *Session) IsOwnerStalled() bool { return s.proxy.stallTimer.isStalled() }

// FollowOwner copies the owner's state to a proxy, and yields what the owner has received for it. Each item is valid until PassToOwner.
func (s *Session) FollowOwner(now monotime.Time) iter.Seq[*Item] {
	p := s.proxy
	p.shared.mutex.Lock()
	state, port := p.shared.state, &p.shared.ports[p.shardIndex]
	p.inbound, port.inbound = port.inbound, p.inbound
	port.inboundBytes = 0
	acknowledgedBytes := port.acknowledgedBytes
	p.shared.mutex.Unlock()

	p.stallTimer.observe(now, state.serial)
	if state.downCount != p.downCount {
		p.downCount, p.queuedBytes = state.downCount, 0
		s.copyLiveness(now, liveness{reason: state.liveness.reason})
	}
	s.helloTimers = state.helloTimers
	s.roundTrip, s.reorder.window, s.udpOverhead = state.roundTrip, state.reorderWindow, state.udpOverhead
	s.window.peerAck, s.window.hasPeerAck, s.window.peerDroppedAt = state.peerAck, state.hasPeerAck, state.peerDroppedAt
	s.window.byteCount = p.queuedBytes - acknowledgedBytes
	if s.IsOwnerStalled() && state.liveness.health > Degraded {
		state.liveness.health, state.liveness.reason = Degraded, ReasonPeerLate
	}
	s.copyLiveness(now, state.liveness)
	return p.iterateInbound
}

func (p *proxy) iterateInbound(yield func(*Item) bool) {
	for _, b := range p.inbound {
		for index := range b.items {
			if !yield(&b.items[index]) {
				return
			}
		}
	}
}

func (s *Session) copyLiveness(now monotime.Time, owner liveness) {
	previous := s.health
	s.liveness = owner
	s.state = wire.StateDown // UpdateHealth then leaves the verdict to the owner.
	if s.health != previous {
		s.config.OnHealthChange(now, previous)
	}
}

func (s *Session) moveOutboxToBatch() {
	queue, p := &s.outbox, s.proxy
	if len(queue.frames) > 0 {
		appendItem(&p.outbound, Item{Data: queue.frames})
	}
	for index := range queue.packets {
		packet := &queue.packets[index]
		appendItem(&p.outbound, Item{Data: packet.payload, IsPacket: true, Header: packet.header})
		p.outbound.packetBytes += int(packet.size) + s.udpOverhead
	}
	*queue = outbox{frames: queue.frames[:0], packets: queue.packets[:0]}
}

// PassToOwner follows the last Flush of a proxy's iteration. claim is what the iteration has taken from the link's budget.
func (s *Session) PassToOwner(claim scheduler.Claim) {
	p, outbound := s.proxy, s.proxy.outbound
	p.outbound = nil
	p.inbound = releaseBatches(p.inbound)
	if outbound == nil {
		claim.Release(0)
	} else {
		outbound.claim, outbound.downCount = claim, p.downCount
		p.queuedBytes += outbound.packetBytes
	}

	p.shared.mutex.Lock()
	port := &p.shared.ports[p.shardIndex]
	hasNews := outbound != nil || port.isLate != s.isLate || port.isOverloaded != s.isOverloaded
	if outbound != nil {
		port.outbound = append(port.outbound, outbound)
	}
	port.proxyState = proxyState{
		serial: port.serial + 1, load: s.load, isOverloaded: s.isOverloaded, isLate: s.isLate, blockedAt: s.window.blockedAt,
		isDrop:           port.isDrop || s.window.dropSerial != s.window.sentDropSerial,
		rejectedCounters: append(port.rejectedCounters, p.rejectedCounters...),
	}
	p.shared.mutex.Unlock()

	s.window.sentDropSerial = s.window.dropSerial
	p.rejectedCounters = p.rejectedCounters[:0]
	if hasNews {
		p.shared.wake(0)
	}
}
