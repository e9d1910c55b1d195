package link

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxInboundBytes bounds what waits for a stalled shard, like a socket's buffer.
const maxInboundBytes = 16 << 20

// hubOwner is the owner's end of a Hub.
type hubOwner struct {
	shared *Hub
	// proxies is indexed by shard. The first is unused.
	proxies []proxyView
	// sent holds the batches that have not yet left the host.
	sent []*batch
}

// proxyView is what the owner knows of one proxy.
type proxyView struct {
	proxyState
	stallTimer stallTimer
	inbound    *batch
	isFull     bool
	outbound   []*batch
	// unacknowledged holds the proxy's batches in the link's window, oldest first.
	unacknowledged []sentPacket
}

// SetHub makes the session the owner of hub. With nil, it stops serving the proxies.
func (s *Session) SetHub(hub *Hub) {
	s.hub = nil
	if hub != nil {
		s.hub = &hubOwner{shared: hub, proxies: make([]proxyView, len(hub.ports))}
	}
}

// PassToProxy copies a received item for the proxy of a shard. It reports false if too much waits for that shard.
func (s *Session) PassToProxy(shardIndex int, item Item) bool {
	view := &s.hub.proxies[shardIndex]
	if !view.isFull {
		appendItem(&view.inbound, item)
	}
	return !view.isFull
}

func (h *hubOwner) addProxyLoads(load wire.Load, isOverloaded, isLate bool) (wire.Load, bool, bool) {
	for index := range h.proxies {
		view := &h.proxies[index]
		load = load.Combine(view.load)
		isOverloaded = isOverloaded || view.isOverloaded
		isLate = isLate || view.isLate || view.stallTimer.isStalled()
	}
	return load, isOverloaded, isLate
}

// ServeProxies sends what the proxies have queued, and passes them the received items and the session's state. downCount
// counts the session's transitions to Down. Call it after UpdateHealth, and ConfirmProxySends once the host has the datagrams.
func (s *Session) ServeProxies(now monotime.Time, downCount uint64) {
	wakeMask := s.exchangeWithProxies(downCount)
	// The proxies have charged the link's budget.
	chargeFraming := s.config.ChargeFraming
	s.config.ChargeFraming = func() {}
	for index := 1; index < len(s.hub.proxies); index++ {
		if wakeMask&(1<<index) != 0 {
			s.hub.shared.wake(index)
		}
		s.serveProxy(now, &s.hub.proxies[index], downCount)
	}
	s.config.ChargeFraming = chargeFraming
}

// exchangeWithProxies returns a bit for each shard that has new work.
func (s *Session) exchangeWithProxies(downCount uint64) (wakeMask int) {
	shared := s.hub.shared
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	previous := &shared.state
	hasNews := previous.liveness.health != s.health || previous.downCount != downCount || previous.peerDroppedAt != s.window.peerDroppedAt
	for index := 1; index < len(shared.ports); index++ {
		port, view := &shared.ports[index], &s.hub.proxies[index]
		if previous.downCount != downCount {
			port.inbound = releaseBatches(port.inbound)
			port.inboundBytes, port.acknowledgedBytes = 0, 0
			view.inbound, view.unacknowledged = nil, nil
		}
		acknowledgedBytes := view.takeAcknowledgedBytes(&s.window)
		port.acknowledgedBytes += acknowledgedBytes
		if hasNews || view.inbound != nil || (acknowledgedBytes > 0 && s.helloSentAt.Sub(port.blockedAt) < 2*IdleHelloInterval) {
			wakeMask |= 1 << index
		}
		if view.inbound != nil {
			port.inbound = append(port.inbound, view.inbound)
			port.inboundBytes += len(view.inbound.data)
			view.inbound = nil
		}
		view.isFull = port.inboundBytes > maxInboundBytes
		view.outbound, port.outbound = port.outbound, view.outbound[:0]
		view.proxyState = port.proxyState
		port.isDrop, port.rejectedCounters = false, nil
	}
	shared.state = ownerState{
		serial: previous.serial + 1, downCount: downCount, liveness: s.liveness, helloTimers: s.helloTimers,
		roundTrip: s.roundTrip, reorderWindow: s.reorder.window, udpOverhead: s.udpOverhead,
		peerAck: s.window.peerAck, hasPeerAck: s.window.hasPeerAck, peerDroppedAt: s.window.peerDroppedAt,
	}
	return wakeMask
}

func (v *proxyView) takeAcknowledgedBytes(w *window) (byteCount int) {
	count := 0
	for count < len(v.unacknowledged) && (!w.hasPeerAck || !precedes(w.peerAck.Counter, v.unacknowledged[count].counter)) {
		byteCount += int(v.unacknowledged[count].size)
		count++
	}
	v.unacknowledged = slices.Delete(v.unacknowledged, 0, count)
	return byteCount
}

func (s *Session) serveProxy(now monotime.Time, view *proxyView, downCount uint64) {
	view.stallTimer.observe(now, view.serial)
	s.window.blockedAt = max(s.window.blockedAt, view.blockedAt)
	if view.isDrop {
		s.AnnounceDrop()
	}
	for _, counter := range view.rejectedCounters {
		s.rejectCounter(now, counter)
	}
	for _, b := range view.outbound {
		if b.downCount == downCount && s.health != Down {
			s.sendBatch(now, b)
			view.unacknowledged = append(view.unacknowledged, sentPacket{counter: uint32(s.sendCounter), size: uint32(b.packetBytes)})
		}
	}
	s.hub.sent = append(s.hub.sent, view.outbound...)
}

// sendBatch leaves the owner's own window as it was, because each shard has one for its streams.
func (s *Session) sendBatch(now monotime.Time, b *batch) {
	packetCount, byteCount := len(s.window.packets), s.window.byteCount
	for index := range b.items {
		if item := &b.items[index]; item.IsPacket {
			s.SendPacket(now, &item.Header, item.Data)
		} else {
			s.Send(now, item.Data)
		}
	}
	s.emptyOutbox(0)
	s.window.packets = s.window.packets[:packetCount]
	s.window.byteCount = byteCount
}

// ConfirmProxySends tells the link's budget that the datagrams of ServeProxies had left at sentAt.
func (s *Session) ConfirmProxySends(sentAt monotime.Time) {
	for _, b := range s.hub.sent {
		b.claim.Release(sentAt)
	}
	s.hub.sent = releaseBatches(s.hub.sent)
}
