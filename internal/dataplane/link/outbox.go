package link

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	// Padding adds at most one byte for each paddingDivisor bytes of packets.
	paddingDivisor = 8
	// Frames go behind later packets, where they end a batch, if those take at most maxFrameDelay on the link.
	maxFrameDelay = 500 * time.Microsecond
	// prefetchDistance packets are sealed between the prefetch of a payload and its copy.
	prefetchDistance = 3
)

// outbox holds a datagram of frames and the packets that follow it, until the next frames or Flush. A datagram gets
// its counter when it leaves the outbox, so the counters stay in order on the wire although packets are grouped by size.
type outbox struct {
	frames        []byte
	packets       []queuedPacket
	packetBytes   int
	hasMixedSizes bool
	// idleBytes is what the latest Flush has left of its argument.
	idleBytes int
	// unreportedBytes is the size on the wire of all datagrams, since the latest Flush, minus the results of the Send methods.
	unreportedBytes int
}

type queuedPacket struct {
	header  wire.PacketHeader
	size    uint16
	payload []byte
}

// Send queues frames as one datagram and returns its size on the wire. The link must not be Down.
func (s *Session) Send(now monotime.Time, frames []byte) int {
	s.emptyOutbox(0)
	s.outbox.frames = append(s.outbox.frames, frames...)
	size := wire.HeaderSize + len(frames) + wire.TagSize
	s.config.ChargeFraming()
	s.recordSend(now, size)
	return s.reportSize(size)
}

// SendPacket is Send for a stream packet, whose payload the source has sealed. payload must stay unchanged until Flush.
func (s *Session) SendPacket(now monotime.Time, header *wire.PacketHeader, payload []byte) int {
	queue := &s.outbox
	size := header.GetDatagramType().GetPayloadOffset() + len(payload)
	queue.packets = append(queue.packets, queuedPacket{header: *header, size: uint16(size), payload: payload})
	queue.packetBytes += size
	queue.hasMixedSizes = queue.hasMixedSizes || size != int(queue.packets[0].size)
	s.config.ChargeFraming()
	s.packetSentAt = now
	s.recordSend(now, size)
	return s.reportSize(size)
}

// Flush sends what is queued, and lets padding and probes use idleBytes. It must follow the Send methods and Poll, before any other
// call. It returns the bytes on the wire beyond the results of the Send methods: hellos, segmentation probes and padding.
func (s *Session) Flush(idleBytes int) int {
	s.emptyOutbox(idleBytes)
	unreportedBytes := max(s.outbox.unreportedBytes, 0)
	s.outbox.unreportedBytes = 0
	s.outbox.idleBytes = idleBytes - unreportedBytes
	return unreportedBytes
}

func (s *Session) recordSend(now monotime.Time, datagramSize int) {
	s.sentAt = now
	s.largestSent = max(s.largestSent, datagramSize)
}

func (s *Session) reportSize(datagramSize int) (wireSize int) {
	wireSize = datagramSize + s.udpOverhead
	s.outbox.unreportedBytes -= wireSize
	return wireSize
}

// sendAlone sends frames in their own datagram, after all that is queued.
func (s *Session) sendAlone(frames []byte, maySegment bool) (datagramSize int) {
	s.emptyOutbox(0)
	s.config.ChargeFraming()
	return s.seal(wire.Transport, frames, nil, 0, maySegment)
}

func (s *Session) emptyOutbox(idleBytes int) {
	if s.proxy != nil {
		s.moveOutboxToBatch()
		return
	}
	// A policer or a queue that is not as declared drops the end of a burst.
	if s.health != Up || !s.segmentation.maySegmentFrames() || s.outbox.packetBytes > s.computeLinkBytes(maxFrameDelay) {
		s.sealQueuedFrames()
	}
	s.sealQueuedPackets(idleBytes)
	s.sealQueuedFrames()
}

// computeLinkBytes returns what the link carries in duration.
func (s *Session) computeLinkBytes(duration time.Duration) int {
	return int(float64(s.capacityBps) / 8 * duration.Seconds())
}

func (s *Session) sealQueuedFrames() {
	if len(s.outbox.frames) > 0 {
		s.seal(wire.Transport, s.outbox.frames, nil, 0, s.segmentation.maySegmentFrames())
		s.outbox.frames = s.outbox.frames[:0]
	}
}

func (s *Session) sealQueuedPackets(idleBytes int) {
	queue := &s.outbox
	if len(queue.packets) == 0 {
		return
	}
	for index := range min(len(queue.packets), prefetchDistance) {
		prefetch.Slice(queue.packets[index].payload)
	}
	if len(queue.packets) > 1 {
		s.segmentation.largestBatchBytes = max(s.segmentation.largestBatchBytes, queue.packetBytes)
	}
	if queue.hasMixedSizes && s.segmentation.hasPassed {
		s.sealPacketsInBatches(idleBytes)
	} else {
		for index := range queue.packets {
			if ahead := index + prefetchDistance; ahead < len(queue.packets) {
				prefetch.Slice(queue.packets[ahead].payload)
			}
			s.sealPacket(&queue.packets[index], 0)
		}
	}
	queue.packets = queue.packets[:0]
	queue.packetBytes = 0
	queue.hasMixedSizes = false
}

func (s *Session) sealPacketsInBatches(idleBytes int) {
	queue := &s.outbox
	paddingPerPacket := 0
	// A link that is not healthy may have less capacity than it has declared.
	if s.health == Up && s.GetVersion() >= wire.PaddingVersion {
		paddingPerPacket = min(max(idleBytes, 0), queue.packetBytes/paddingDivisor) / len(queue.packets)
	}
	for packets := range slices.Chunk(queue.packets, maxPlanLength) {
		// The mean padding is about half of the largest.
		plan := batchPlan{maxPaddingSize: min(2*paddingPerPacket, wire.MaxPaddingSize), paddingBudget: paddingPerPacket * len(packets)}
		for index := range packets {
			plan.addPacket(packets[index].header.Stream, int(packets[index].size))
		}
		order := plan.orderPackets()
		for index, planned := range order {
			if ahead := index + prefetchDistance; ahead < len(order) {
				prefetch.Slice(packets[order[ahead].number-1].payload)
			}
			s.sealPacket(&packets[planned.number-1], int(planned.paddingSize))
		}
	}
}
