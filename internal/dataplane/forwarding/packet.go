package forwarding

import (
	"errors"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	streamCacheSize = 512
	// A log evicts at every evictionInterval-th packet, because its oldest slots are not in the cache.
	evictionInterval = 16
)

// Receive processes one datagram from a neighbour. It may call a Sink, and it
// neither retains nor modifies datagram. What it causes is sent by the next Step.
func (e *Engine) Receive(now monotime.Time, index PeerIndex, datagram []byte) {
	peer := e.peers[index]
	if peer.session == nil {
		e.counters.UnauthenticatedCount++
		return
	}
	frames, err := peer.session.Receive(now, datagram, e.receiveBuffer[:])
	for err == nil && len(frames) > 0 {
		frames, err = e.receiveFrame(now, peer, frames)
	}
	switch {
	case err == nil:
		peer.counters.ReceivedBytes += uint64(len(datagram) + wire.UDPOverhead)
	case errors.Is(err, link.ErrUnauthenticated):
		e.counters.UnauthenticatedCount++
	case errors.Is(err, link.ErrReplayed):
		e.counters.ReplayedCount++
	default:
		e.counters.MalformedCount++
	}
}

// receiveFrame handles the first of frames and returns the others. Tables change
// at different times on different nodes, so a frame for an unknown stream is normal.
func (e *Engine) receiveFrame(now monotime.Time, peer *peer, frames []byte) ([]byte, error) {
	frameType, frame, rest, err := wire.SplitFrame(frames)
	switch frameType {
	case wire.FrameData:
		data := wire.ParseData(frame)
		if stream := e.findCachedStream(data.Stream); stream != nil {
			stream.receivePacket(now, peer, data.PacketID, frame)
		}
	case wire.FrameMarker:
		marker := wire.ParseMarker(frame)
		if stream := e.streams[marker.Next.Stream]; stream != nil {
			stream.receiveMarker(now, peer, marker)
		}
	case wire.FrameSubscribe:
		subscribe := wire.ParseSubscribe(frame)
		if stream := e.streams[subscribe.From.Stream]; stream != nil {
			stream.receiveSubscribe(now, peer, subscribe)
		}
	case wire.FrameSubscribeAck:
		ack := wire.ParseSubscribeAck(frame)
		if stream := e.streams[ack.Stream]; stream != nil {
			stream.receiveSubscribeAck(now, peer, ack)
		}
	case wire.FrameRepairRequest:
		request := wire.ParseRepairRequest(frame)
		if stream := e.streams[request.From.Stream]; stream != nil {
			stream.receiveRepairRequest(now, peer, request)
		}
	case wire.FrameExpired:
		expired := wire.ParseExpired(frame)
		if stream := e.streams[expired.Floor.Stream]; stream != nil {
			stream.receiveExpired(now, peer, expired)
		}
	case wire.FrameHello:
		err = wire.ErrMalformed // only valid as a datagram's first frame, which the session takes
	}
	return rest, err
}

// findCachedStream is FindStream with one memory access in the common case.
func (e *Engine) findCachedStream(number uint32) *Stream {
	cached := &e.streamCache[number%streamCacheSize]
	if *cached == nil || (*cached).entry.Number != number {
		*cached = e.streams[number]
	}
	return *cached
}

// receivePacket takes a Data frame from a parent. A relay forwards it without
// waiting for order; a receiving gateway releases it in order.
func (s *Stream) receivePacket(now monotime.Time, peer *peer, id wire.PacketID, frame []byte) {
	upstream := s.followUpstream(now, peer, id)
	if upstream == nil {
		return
	}
	if id.Sequence < upstream.next && id.Sequence >= s.log.Base() && s.log.Get(id.Sequence) == nil {
		s.repairCount++
	}
	upstream.next = max(upstream.next, id.Sequence+1)

	switch {
	case s.output != nil && id.Sequence == s.output.next:
		s.output.deliverNext(now, frame)
	case !s.storePacket(now, id.Sequence, frame):
		s.engine.counters.DuplicateCount++
	case s.output != nil:
		s.output.release(now)
	}
}

// storePacket puts a new packet in the log and offers it to every branch.
func (s *Stream) storePacket(now monotime.Time, sequence uint64, frame []byte) bool {
	if !s.log.Insert(now, sequence, frame) {
		return false
	}
	s.cache.recordPacket(now, len(frame)-wire.DataHeaderSize+wire.PacketOverhead)
	if s.output == nil && sequence%evictionInterval == 0 && sequence+1 == s.log.Next() {
		s.evictPackets(now)
	}
	for _, branch := range s.branches {
		if sequence < branch.cursor.Next() {
			branch.cursor.Resend(sequence)
		}
		branch.activate(now)
	}
	return true
}

// SendNext implements scheduler.Sender. Repairs go first, then markers, then the backlog.
// The first marker waits for the backlog, so that a path that lags confirms no generation.
func (b *branch) SendNext(now monotime.Time) (size int, hasBacklog bool) {
	if b.isClosed {
		return 0, false
	}
	log, counters := &b.stream.log, &b.peer.counters
	frames := b.cursor.ReadResend(log)
	if frames != nil {
		counters.ResentCount++
	} else if b.hasMarker && (b.hasCaughtUp || !b.cursor.HasBacklog(log)) {
		frames, b.hasCaughtUp = b.encodeMarkers(), true
	} else if frames = b.cursor.ReadNext(log); frames != nil {
		counters.SentPayloadBytes += uint64(len(frames) - wire.DataHeaderSize)
	}
	if len(frames) > 0 {
		size = b.peer.session.Send(now, frames)
	}
	return size, b.hasMarker || b.cursor.HasBacklog(log)
}
