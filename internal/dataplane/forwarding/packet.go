package forwarding

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	// A log evicts at every evictionInterval-th packet, because its oldest slots are not in the cache.
	evictionInterval = 16
	// keyedPacketCount packets carry each new key, because a child without it discards a round trip of packets.
	keyedPacketCount = 3
)

// Receive processes datagrams that arrived on one path, in order. It may call a Sink, and it
// neither retains nor modifies datagrams. What it causes is sent by the next Step.
func (e *Engine) Receive(now monotime.Time, from link.Path, datagrams ...[]byte) {
	var peer *peer
	for _, datagram := range datagrams {
		if next := e.sessions.findListedPeer(datagram, peer); next != peer {
			e.flushPipeline(now, peer)
			peer = next
		}
		if peer == nil {
			e.countReceiveError(e.receiveUnlisted(now, from, datagram))
			continue
		}
		// A rejected payload changes how the link treats the next datagram.
		if e.receiveDatagram(now, peer, datagram); now < peer.verificationEnd {
			e.flushPipeline(now, peer)
		}
	}
	e.flushPipeline(now, peer)
}

func (e *Engine) receiveDatagram(now monotime.Time, peer *peer, datagram []byte) {
	frames, sealed, err := peer.session.Receive(now, datagram, e.receiveBuffer[:])
	if sealed != nil {
		packet := e.pipeline.addPacket()
		packet.Parse(frames)
		packet.datagram, packet.sealed, frames = datagram, sealed, nil
		prefetch.Value(&e.streamCache[packet.Stream%streamCacheSize])
		e.advancePipeline(now, peer)
	} else if len(frames) > 0 {
		e.flushPipeline(now, peer) // a marker must not overtake the packets before it
	}
	for err == nil && len(frames) > 0 {
		frames, err = e.receiveFrame(now, peer, frames)
	}
	if err != nil {
		e.countReceiveError(err)
		return
	}
	peer.counters.ReceivedBytes += uint64(len(datagram) + peer.session.UDPOverhead())
}

// receiveFrame handles the first of frames and returns the others. Tables change
// at different times on different nodes, so a frame for an unknown stream is normal.
func (e *Engine) receiveFrame(now monotime.Time, peer *peer, frames []byte) ([]byte, error) {
	frameType, frame, rest, err := wire.SplitFrame(frames)
	if peer.ownsHub && peer.passFrame(now, frameType, frame) {
		return rest, nil
	}
	switch frameType {
	case wire.FrameMarker, wire.FrameLateMarker:
		marker := wire.ParseMarker(frame)
		if stream := e.streams[marker.Next.Stream]; stream != nil {
			stream.receiveMarker(now, peer, marker)
		}
	case wire.FrameSubscribe:
		e.receiveSubscribe(now, peer, wire.ParseSubscribe(frame))
	case wire.FrameSubscribeAck:
		ack := wire.ParseSubscribeAck(frame)
		if stream := e.streams[ack.Stream]; stream != nil {
			stream.receiveSubscribeAck(now, peer, ack)
		}
	case wire.FrameRepairRequest:
		request := wire.ParseRepairRequest(frame)
		if request.Purpose == wire.RepairLoss {
			peer.session.RecordPeerLoss(now)
		}
		if stream := e.streams[request.From.Stream]; stream != nil {
			stream.receiveRepairRequest(now, peer, request)
		}
	case wire.FrameExpired:
		expired := wire.ParseExpired(frame)
		if stream := e.streams[expired.Floor.Stream]; stream != nil {
			stream.receiveExpired(now, peer, expired)
		}
	case wire.FramePosition:
		position := wire.ParsePosition(frame)
		if stream := e.streams[position.Next.Stream]; stream != nil {
			stream.receivePosition(now, peer, position)
		}
	case wire.FrameSynchronized:
		confirmation := wire.ParseSynchronized(frame)
		if stream := e.streams[confirmation.Next.Stream]; stream != nil {
			stream.receiveSynchronized(now, peer, confirmation)
		}
	case wire.FrameAccessPoint:
		point := wire.ParseAccessPoint(frame)
		if stream := e.streams[point.From.Stream]; stream != nil {
			stream.receiveAccessPoint(now, peer, point)
		}
	case wire.FrameAccessQuery:
		query := wire.ParseAccessQuery(frame)
		if stream := e.streams[query.Stream]; stream != nil {
			stream.receiveAccessQuery(now, peer, query)
		}
	case wire.FrameResumed, wire.FrameStarved, wire.FrameDetourProbe, wire.FrameQuery, wire.FrameOffer, wire.FrameGraft, wire.FrameGraftReply:
		e.receiveRestorationFrame(now, peer, frameType, frame)
	case wire.FrameRouted:
		e.receiveRouted(now, peer, wire.ParseRouted(frame))
	case wire.FrameTable:
		peer.tables.receive(now, wire.ParseTable(frame))
	case wire.FrameMeterQuery:
		response := peer.answerMeterQuery(now, wire.ParseMeterQuery(frame))
		peer.control.enqueue(now, response.Append(e.sendBuffer[:0]))
	case wire.FrameMeterResponse:
		if peer.test != nil {
			peer.test.meter.Receive(now, wire.ParseMeterResponse(frame))
		}
	case wire.FrameHello:
		err = wire.ErrMalformed // only valid as a datagram's first frame, which the session takes
	default: // padding, an Ack that the session has read, or a frame of a later version
	}
	return rest, err
}

func (e *Engine) receiveRestorationFrame(now monotime.Time, peer *peer, frameType wire.FrameType, frame []byte) {
	number, _ := wire.FindFrameStream(frame)
	switch stream := e.streams[number]; {
	case wire.SelectLane(number, e.shard.count) != e.shard.index: // The peer has yet to follow a change of the link's lanes, and will retry.
	case frameType == wire.FrameQuery:
		e.receiveQuery(now, peer, wire.ParseQuery(frame))
	case frameType == wire.FrameOffer:
		e.receiveOffer(now, peer, wire.ParseOffer(frame))
	case frameType == wire.FrameGraft:
		e.receiveGraft(now, peer, wire.ParseGraft(frame))
	case stream == nil:
	case frameType == wire.FrameGraftReply:
		stream.receiveGraftReply(now, peer, wire.ParseGraftReply(frame))
	case frameType == wire.FrameResumed:
		stream.receiveResumed(now, peer, wire.ParseResumed(frame))
	case frameType == wire.FrameStarved:
		stream.receiveStarved(now, peer, wire.ParseStarved(frame))
	case frameType == wire.FrameDetourProbe:
		stream.receiveDetourProbe(now, peer, wire.ParseDetourProbe(frame))
	}
}

func (e *Engine) receiveSubscribe(now monotime.Time, peer *peer, subscribe wire.Subscribe) {
	if stream := e.streams[subscribe.From.Stream]; stream != nil && stream.findRoute(subscribe.Generation) != nil {
		stream.receiveSubscribe(now, peer, subscribe)
	} else if slices.Max(subscribe.Demand.Hops[:]) > 0 && e.tableHandler != nil {
		e.tableHandler.HandleUnknownDetour()
	}
}

// SetBlackhole injects a fault for tests: the engine discards each stream packet that a link has accepted, so its links stay up.
func (e *Engine) SetBlackhole(isBlackhole bool) { e.isBlackhole = isBlackhole }

// receivePacket takes a packet from a parent. A relay forwards it without
// waiting for order; a receiving gateway releases it in order. A gateway of a pair does both.
func (s *Stream) receivePacket(now monotime.Time, peer *peer, packet *receivedPacket) {
	if s.engine.isBlackhole || s.isFromEndedDetour(peer, packet.Sequence) {
		return
	}
	sequence, upstream := packet.Sequence, s.followUpstream(now, peer, packet.PacketID)
	if upstream == nil {
		return
	}
	if upstream.awaitsPacket {
		s.scheduleUpdate(now)
	}
	if packet.HasKey {
		s.keys.Add(packet.Key)
	}
	isRepair := sequence < upstream.next
	upstream.next = max(upstream.next, sequence+1)
	upstream.advancedAt = now
	if sequence < s.log.Base() || s.log.Get(sequence) != nil {
		s.engine.counters.DuplicateCount++
		if !s.hasFeedPassed(sequence) {
			s.engine.counters.DuplicateBytes += uint64(len(packet.sealed) - wire.SealOverhead)
		}
		s.checkDuplicate(now, peer, packet)
		return
	}
	payload, isAccepted := s.checkPayload(now, upstream, packet)
	if !isAccepted {
		s.repair.hasUnreadable = true
		s.followUpstream(now, peer, s.getPacketID(sequence+1))
		return
	}
	s.takenCount++
	if isRepair {
		s.repairCount++
		upstream.repairedAt = now
	}
	switch {
	case s.output == nil:
		s.storePacket(now, sequence, packet.sealed)
	case sequence == s.output.next:
		if s.isTransit {
			s.storePacket(now, sequence, packet.sealed)
		}
		s.output.deliverNext(now, payload)
	default:
		s.storePacket(now, sequence, packet.sealed)
		s.output.release(now)
	}
}

// isFromEndedDetour reports whether a packet would put the node far ahead of the parents that it
// still has. That lead would be a gap at once, and it is long if the detour has bypassed a backlog.
func (s *Stream) isFromEndedDetour(peer *peer, sequence uint64) bool {
	sender := s.findUpstream(peer)
	if sender == nil || sender.isSubscribed || sequence < s.log.Next() {
		return false
	}
	return !slices.ContainsFunc(s.upstreams, func(u *upstream) bool { return u.isSubscribed && u.next+smallHoleSize > sequence })
}

// hasFeedPassed reports whether a standby feed has brought the packet sequence, or a later one.
func (s *Stream) hasFeedPassed(sequence uint64) bool {
	return slices.ContainsFunc(s.upstreams, func(u *upstream) bool { return u.isSubscribed && !u.isReliedOn && u.next > sequence })
}

// storePacket puts a new packet in the log and offers it to every branch.
func (s *Stream) storePacket(now monotime.Time, sequence uint64, sealed []byte) {
	s.log.Insert(now, sequence, sealed)
	s.cache.recordPacket(now, len(sealed)-wire.SealOverhead+wire.PacketOverhead)
	if sequence%evictionInterval == 0 && (s.output == nil || s.isTransit) && sequence+1 == s.log.Next() {
		s.evictPackets(now)
	}
	for _, branch := range s.branches {
		if sequence < branch.cursor.Next() {
			branch.cursor.Resend(sequence)
		}
		branch.activate(now)
	}
}

// SendNext implements scheduler.Sender. Repairs go first, then markers, then the backlog.
func (b *branch) SendNext(now monotime.Time) (size int, hasBacklog bool) {
	if b.isClosed || b.mustYield() {
		return 0, false
	}
	log, counters := &b.stream.log, &b.peer.counters
	if b.flow.Class() == scheduler.Standby && b.cursor.HasBacklogSince(log, now.Add(-plan.MaxLateness)) {
		b.cursor.SkipTo(log.Next() - 1) // a late standby feed shortens no gap
	}
	if sequence, sealed := b.cursor.ReadResend(now, log); sealed != nil {
		counters.ResentCount++
		counters.ResentBytes += uint64(len(sealed) - wire.SealOverhead)
		size = b.sendPacket(now, sequence, sealed)
	} else if b.isMarkerDue() {
		size = b.queueMarkers(now)
	} else if sequence, sealed = b.cursor.ReadNext(log); sealed != nil {
		payloadBytes := uint64(len(sealed) - wire.SealOverhead)
		if counters.SentPayloadBytes += payloadBytes; b.flow.Class() == scheduler.Standby {
			counters.SentFeedBytes += payloadBytes
		}
		size = b.sendPacket(now, sequence, sealed)
	}
	return size, b.cursor.HasBacklog(log) || b.isMarkerDue()
}

func (b *branch) sendPacket(now monotime.Time, sequence uint64, sealed []byte) int {
	header := wire.PacketHeader{PacketID: b.stream.getPacketID(sequence)}
	// The ring of keys is rarely in the cache.
	if !b.sentKeys.isSpent(sealed[0]) {
		if key := b.stream.keys.FindKey(sealed); key != nil {
			b.sentKeys.countPacket(key.Number)
			header.HasKey, header.Key = true, *key
		}
	}
	peer := b.peer
	size := peer.session.SendPacket(now, &header, sealed)
	peer.scheduler.ChargeWindow(size)
	peer.window.hasSentPackets = true
	b.sentAt = now
	return size
}
