package rtp

import (
	"bytes"
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// reorderBuffer passes on the packets of one flow in the order of their sequence numbers. The zero value starts at any packet.
type reorderBuffer struct {
	// last is the latest media packet passed on, and lastArrival the latest arrival that the sink got.
	last        ID
	lastArrival monotime.Time
	// waiting is in order of sequence.
	waiting []waitingPacket
}

type waitingPacket struct {
	Packet
	// deadline is the earliest timeout of this packet and those behind it.
	deadline monotime.Time
	// auxiliary holds the auxiliary packets that follow this one.
	auxiliary []Packet
}

// getOffset returns the distance from b.last to an id that is known to be later.
func (b *reorderBuffer) getOffset(id ID) int { return int(id.Sequence - b.last.Sequence) }

// locatePacket returns how far id is ahead of all packets so far, and whether the sink could still get it.
func (b *reorderBuffer) locatePacket(id ID) (lead int, isMissing bool) {
	highest := b.last
	if len(b.waiting) > 0 {
		highest = b.waiting[len(b.waiting)-1].ID
	}
	lead = id.Sub(highest)
	offset := b.getOffset(highest) + lead
	return lead, !b.last.IsValid || (id.IsSameFlow(highest) && offset > 0 && offset <= math.MaxUint16)
}

func (b *reorderBuffer) findIndex(id ID) (index int, isFound bool) {
	return slices.BinarySearchFunc(b.waiting, b.getOffset(id), func(other waitingPacket, offset int) int { return b.getOffset(other.ID) - offset })
}

// addMedia takes a packet that locatePacket reports as missing.
func (b *reorderBuffer) addMedia(packet Packet, deadline monotime.Time, sink Sink) {
	index, isDuplicate := b.findIndex(packet.ID)
	switch {
	case isDuplicate:
	case !b.last.IsValid || packet.ID.Follows(b.last):
		b.writePacket(packet, sink)
	default:
		if index < len(b.waiting) {
			deadline = b.waiting[index].deadline
		}
		packet.Data = bytes.Clone(packet.Data)
		b.waiting = slices.Insert(b.waiting, index, waitingPacket{Packet: packet, deadline: deadline})
	}
}

// addAuxiliary keeps packet behind the media packet that it followed.
func (b *reorderBuffer) addAuxiliary(packet Packet, sink Sink) {
	if index, isFound := b.findIndex(packet.ID); isFound {
		packet.Data = bytes.Clone(packet.Data)
		b.waiting[index].auxiliary = append(b.waiting[index].auxiliary, packet)
	} else {
		b.writePacket(packet, sink)
	}
}

func (b *reorderBuffer) release(now monotime.Time, sink Sink) monotime.Time {
	for len(b.waiting) > 0 {
		next := b.waiting[0]
		if !next.ID.Follows(b.last) {
			if now < next.deadline {
				return next.deadline
			}
			sink.SkipPackets()
		}
		b.waiting = b.waiting[1:]
		b.writePacket(next.Packet, sink)
		for _, packet := range next.auxiliary {
			b.writePacket(packet, sink)
		}
	}
	return monotime.Never
}

// reset passes on all waiting packets, so that another flow can start.
func (b *reorderBuffer) reset(sink Sink) {
	b.release(monotime.Never, sink)
	b.last = ID{}
}

func (b *reorderBuffer) writePacket(packet Packet, sink Sink) {
	// A packet from the later input gets the time of its neighbours, so that it does not delay their playout.
	if len(b.waiting) > 0 {
		packet.Arrival = min(packet.Arrival, b.waiting[0].Arrival)
	}
	if packet.Kind == KindMedia {
		b.last = packet.ID
	}
	b.lastArrival = max(b.lastArrival, packet.Arrival)
	sink.WritePacket(b.lastArrival, packet.Data)
}
