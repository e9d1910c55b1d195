package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	realnode "github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// socket is a node's overlay socket. Datagrams stay in their arcs until the node reads, which
// gives the same drops as a transfer on arrival: between two reads, the buffer only fills.
type socket struct {
	// queue is the receive buffer, and queuedBytes the sum of its weighted sizes.
	queue       []datagram
	queuedBytes int
	// steered holds what has arrived at a shard since its latest read.
	steered []datagram
	// unsent holds the datagrams of the current iteration. Their data is in sendBuffer.
	unsent     []datagram
	sendBuffer []byte
}

type datagram struct {
	// arc leads from the socket's node to the peer.
	arc       topology.ArcIndex
	arrivedAt monotime.Time
	data      []byte
}

// measureDatagram returns the size and the CPU time that a datagram counts for.
func (n *Network) measureDatagram(data []byte) (weightedSize int, cost time.Duration) {
	if wire.DatagramType(data[1]) < wire.Packet {
		return len(data), controlDatagramCost
	}
	return n.packetWeight * len(data), n.ComputePacketCost(len(data))
}

// getBufferSize returns the weighted size of the receive buffer, which grows as that of a real node does.
func (n *node) getBufferSize() int {
	if n.network.lacksPrivileges {
		return realnode.SocketBufferSize
	}
	return max(realnode.SocketBufferSize, n.network.packetWeight*n.engine.ComputeReceiveBufferSize())
}

// fillSocket moves the datagrams that have arrived into the receive buffer, and drops those that do not fit.
// Their data is valid until a peer sends.
func (n *node) fillSocket() {
	s, oldCount := &n.socket, len(n.socket.queue)
	s.queue = append(s.queue, s.steered...)
	s.steered = nil
	if n.shards.group == nil {
		s.queue = n.appendArrivals(s.queue)
	}
	arrivals := s.queue[oldCount:]
	// The order between links matters only after a delay, and sorting is a tenth of a run's time.
	if n.shards.all[0].slowdown.ReadRate > 0 || n.network.now.Sub(n.loop.readAt) > link.HelloInterval {
		slices.SortStableFunc(arrivals, func(a, b datagram) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
	}
	s.queue = s.queue[:oldCount]
	bufferSize := n.getBufferSize()
	for _, arrival := range arrivals {
		if size, _ := n.network.measureDatagram(arrival.data); s.queuedBytes < bufferSize {
			s.queue, s.queuedBytes = append(s.queue, arrival), s.queuedBytes+size
		} else {
			n.network.traffic.SocketDropCount++
		}
	}
}

// appendArrivals takes the datagrams that have arrived out of their arcs.
func (n *node) appendArrivals(arrivals []datagram) []datagram {
	for _, neighbor := range n.network.graph.Neighbors(n.index) {
		for arc := n.network.arcs[neighbor.Arc.Reverse()]; arc.GetDeadline() <= n.network.now; {
			arrivedAt := arc.GetDeadline()
			data, _ := arc.Dequeue(n.network.now)
			arrivals = append(arrivals, datagram{neighbor.Arc, arrivedAt, data})
		}
	}
	return arrivals
}

// readSocket passes datagrams to the engine, up to maxReadBytes and as far as Slowdown.ReadRate allows.
func (n *node) readSocket() (isDrained bool) {
	s, oldCount, now := &n.socket, len(n.socket.queue), n.readClock()
	first := n.shards.all[0]
	n.fillSocket()
	readCount, maxCount := 0, first.takeReadBudget(len(s.queue))
	for readBytes := 0; readCount < maxCount && readBytes < maxReadBytes; readCount++ {
		received := s.queue[readCount]
		size, cost := n.network.measureDatagram(received.data)
		readBytes, s.queuedBytes, n.loop.cost = readBytes+size, s.queuedBytes-size, n.loop.cost+cost
		n.engine.Receive(now, link.Path{Remote: getAddress(received.arc)}, received.data)
	}
	n.engine.RecordRead(n.findOldestArrival(), readCount == len(s.queue) && first.minLag == 0)
	for index := max(readCount, oldCount); index < len(s.queue); index++ {
		s.queue[index].data = bytes.Clone(s.queue[index].data)
	}
	s.queue = slices.Delete(s.queue, 0, readCount)
	first.readCount += readCount
	n.loop.readAt = n.network.now
	return len(s.queue) == 0
}

// findOldestArrival returns, on the node's clock, when the oldest datagram in its socket arrived.
func (n *node) findOldestArrival() monotime.Time {
	oldest := n.network.now.Add(-n.shards.all[0].minLag - n.getBatchInterval())
	for index := range n.socket.queue {
		oldest = min(oldest, n.socket.queue[index].arrivedAt)
	}
	return n.convertToLocalTime(oldest)
}

// getNextArrival returns when the next datagram reaches the node's socket, or monotime.Never.
func (n *node) getNextArrival() monotime.Time {
	switch {
	case len(n.socket.steered) > 0:
		return n.network.now
	case n.shards.group != nil:
		return monotime.Never // steerArrivals wakes the loop.
	}
	return n.getNextLinkArrival()
}

func (n *node) getNextLinkArrival() monotime.Time {
	arrival := monotime.Never
	for _, neighbor := range n.network.graph.Neighbors(n.index) {
		arrival = min(arrival, n.network.arcs[neighbor.Arc.Reverse()].GetDeadline())
	}
	return arrival
}

// allocateDatagram returns the buffer of a datagram that the next flushSocket sends on arc.
func (s *socket) allocateDatagram(arc topology.ArcIndex, size int) []byte {
	start := len(s.sendBuffer)
	s.sendBuffer = slices.Grow(s.sendBuffer, size)[:start+size] // After a reallocation, earlier datagrams keep the old array.
	s.unsent = append(s.unsent, datagram{arc: arc, data: s.sendBuffer[start:]})
	return s.sendBuffer[start:]
}

func (n *node) flushSocket() {
	network := n.network
	for _, sent := range n.socket.unsent {
		arc := network.arcs[sent.arc]
		arc.Enqueue(network.now, sent.data)
		network.nodes[network.graph.Arc(sent.arc).To].expectArrival(arc.GetDeadline())
	}
	n.socket.unsent, n.socket.sendBuffer = n.socket.unsent[:0], n.socket.sendBuffer[:0]
}
