package srtio

import (
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// reassembler joins the packets of one connection into messages. A sender
// uses several packets for a message that exceeds the negotiated segment size.
type reassembler struct {
	nextSequence circular.Number
	// partial holds the payloads of the first partialCount packets of a message.
	partial      []byte
	partialCount uint64
	// fragmentSize is the payload size of each packet of a message but its last. It is zero until a message has several.
	fragmentSize int
	// isDiscarding is set within a message that has lost a packet.
	isDiscarding bool
}

// addPacket returns the message that the packet completes, if any, which is valid until the next call.
// lostCount counts the packets that SRT did not recover, and the other packets of their messages.
func (r *reassembler) addPacket(header *packet.PacketHeader, payload []byte) (message []byte, lostCount uint64) {
	lostCount = uint64(header.PacketSequenceNumber.Distance(r.nextSequence))
	r.nextSequence = header.PacketSequenceNumber.Inc()
	position := header.PacketPositionFlag
	isFirst := position == packet.FirstPacket || position == packet.SinglePacket
	isLast := position == packet.LastPacket || position == packet.SinglePacket
	if !isLast {
		r.fragmentSize = len(payload)
	} else if header.Rebuilt && r.fragmentSize > 0 {
		// Error correction does not recover the position.
		isFirst = r.partialCount == 0 && lostCount == 0 && !r.isDiscarding
		isLast = len(payload) < r.fragmentSize
	}
	if lostCount > 0 || isFirst || len(r.partial)+len(payload) > api.MaxMessageSize {
		lostCount += r.reset()
	}
	switch r.isDiscarding = false; {
	case isFirst && isLast:
		return payload, lostCount
	case !isFirst && r.partialCount == 0:
		r.isDiscarding = !isLast
		return nil, lostCount + 1
	}
	r.partial = append(r.partial, payload...)
	r.partialCount++
	if isLast {
		message = r.partial
		r.reset()
	}
	return message, lostCount
}

// reset starts a new message, and returns the packet count of the previous one.
func (r *reassembler) reset() (packetCount uint64) {
	packetCount, r.partialCount, r.partial = r.partialCount, 0, r.partial[:0]
	return packetCount
}

// arrivalClock recovers the sender's spacing, which gosrt rounds to its 10 ms tick.
type arrivalClock struct {
	// origin is the local time of zero on the connection's clock. It starts as an upper bound.
	origin monotime.Time
}

func (c *arrivalClock) computeArrival(now monotime.Time, header *packet.PacketHeader) monotime.Time {
	dueAfter := time.Duration(header.PktTsbpdTime) * time.Microsecond
	c.origin = min(c.origin, now.Add(-dueAfter))
	return c.origin.Add(dueAfter)
}
