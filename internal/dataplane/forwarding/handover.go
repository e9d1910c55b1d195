package forwarding

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// maxHandoverBytes bounds the datagrams that wait for a stalled shard, like a socket's buffer.
const maxHandoverBytes = 16 << 20

// handover holds copies of datagrams that have reached another shard than that of their lane. The kernel
// steers a message by its first datagram.
type handover struct {
	paths     []link.Path
	datagrams [][]byte
	data      []byte
}

// getHandoverDeadline shortens the batches of a sharded relay that has a link with one lane. A packet then waits for up to three
// loops, which together may take one batch interval, or the two hop times that a table allows for a busy relay.
func (e *Engine) getHandoverDeadline(now monotime.Time) monotime.Time {
	const loopCount = 3
	if !slices.ContainsFunc(e.shard.sharedPeers, func(p *peer) bool { return p.lanes.layout.hub != nil }) {
		return monotime.Never
	}
	return now.Add(max(e.load.batchInterval, 2*plan.HopTime) / loopCount)
}

// handOverDatagram reports whether datagram belongs to another shard.
func (e *Engine) handOverDatagram(from link.Path, datagram []byte) bool {
	shardIndex := wire.FindDatagramLane(datagram) % e.shard.count
	if shardIndex == e.shard.index {
		return false
	}
	h := &e.shard.handovers[shardIndex]
	start := len(h.data)
	h.data = append(h.data, datagram...) // After a reallocation, earlier datagrams keep the old array.
	h.paths = append(h.paths, from)
	h.datagrams = append(h.datagrams, slices.Clip(h.data[start:]))
	return true
}

func (e *Engine) postHandovers(postedAt monotime.Time) {
	for shardIndex, h := range e.shard.handovers {
		if len(h.datagrams) == 0 {
			continue
		}
		e.shard.handovers[shardIndex] = handover{data: make([]byte, 0, len(h.data))}
		receive := func(target *Engine, now monotime.Time) {
			target.load.oldestArrival = min(target.load.oldestArrival, postedAt)
			target.receiveHandover(now, h)
		}
		if !e.shard.group.postDatagrams(shardIndex, len(h.data), receive) {
			e.counters.ShardDropCount += uint64(len(h.datagrams))
		}
	}
}

func (e *Engine) receiveHandover(now monotime.Time, h handover) {
	start := 0
	for index, path := range h.paths {
		if end := index + 1; end == len(h.paths) || h.paths[end] != path {
			e.Receive(now, path, h.datagrams[start:end]...)
			start = end
		}
	}
}

// passToProxy passes on an item from a link with one lane, if its stream belongs to another shard.
func (p *peer) passToProxy(streamNumber uint32, item link.Item) {
	shardIndex := wire.SelectLane(streamNumber, p.engine.shard.count)
	if shardIndex != 0 && !p.session.PassToProxy(shardIndex, item) {
		p.engine.counters.ShardDropCount++
	}
}

// passFrame takes a result of wire.SplitFrame at a peer that owns a hub, and reports whether it belongs to another shard.
func (p *peer) passFrame(now monotime.Time, frameType wire.FrameType, frame []byte) bool {
	if frameType == wire.FramePadding { // also the result for a malformed frame
		return false
	}
	streamNumber, hasStream := wire.FindFrameStream(frame)
	if !hasStream || wire.SelectLane(streamNumber, p.engine.shard.count) == 0 {
		return false
	}
	if frameType == wire.FrameRepairRequest {
		request := wire.ParseRepairRequest(frame)
		if request.Purpose == wire.RepairLoss {
			p.session.RecordPeerLoss(now)
		}
		if !p.test.admitRepair(now, request) {
			return true
		}
	}
	p.passToProxy(streamNumber, link.Item{Data: frame})
	return true
}

// passPacket takes a packet of a stream that the engine does not have.
func (p *peer) passPacket(packet *receivedPacket) {
	if p.ownsHub {
		item := link.Item{Data: packet.sealed, IsPacket: true, Header: packet.PacketHeader, DatagramHeader: [wire.HeaderSize]byte(packet.datagram)}
		p.passToProxy(packet.Stream, item)
	}
}

// followOwners is Receive for the links that have one lane, in a shard that does not own them.
func (e *Engine) followOwners(now monotime.Time) {
	e.shard.hasStalledOwner = false
	for _, peer := range e.shard.sharedPeers {
		if !peer.isProxy() {
			continue
		}
		for item := range peer.session.FollowOwner(now) {
			if item.IsPacket {
				*e.pipeline.addPacket() = receivedPacket{PacketHeader: item.Header, datagram: item.DatagramHeader[:], sealed: item.Data}
				e.advancePipeline(now, peer)
				continue
			}
			e.flushPipeline(now, peer)
			_, _ = e.receiveFrame(now, peer, item.Data) // The owner has checked the frame.
		}
		e.flushPipeline(now, peer)
		e.shard.hasStalledOwner = e.shard.hasStalledOwner || peer.session.IsOwnerStalled()
	}
}
