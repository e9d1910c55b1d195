package rtp

import (
	"bytes"
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// reorderBuffer passes on the packets of one flow in the order of their sequence numbers. The zero value starts at any packet.
type reorderBuffer struct {
	// last is the latest media packet passed on, and lastArrival and lastIngest are the latest times among all packets passed on.
	last                    ID
	lastArrival, lastIngest monotime.Time
	// waiting is in order of sequence.
	waiting []waitingPacket
	// hasSuspect is set if the input of the last waiting packet has continued behind it. That is then reordered or an
	// outlier, and it waits for the next packet, which shows which.
	hasSuspect bool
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
	if index == len(b.waiting) {
		b.hasSuspect = false
	} else if highest := &b.waiting[len(b.waiting)-1]; !isDuplicate && highest.InputIndex == packet.InputIndex {
		b.hasSuspect, highest.deadline = true, deadline
	}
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

// replaceOutlier reports whether packet has replaced a suspect with its ID and another timestamp.
func (b *reorderBuffer) replaceOutlier(packet Packet) bool {
	if !b.hasSuspect || len(b.waiting) == 0 {
		return false
	}
	suspect := &b.waiting[len(b.waiting)-1]
	if suspect.ID != packet.ID || parseTimestamp(suspect.Data) == parseTimestamp(packet.Data) {
		return false
	}
	suspect.Packet = Packet{packet.Origin, bytes.Clone(packet.Data)}
	return true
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
		followsHole := !next.ID.Follows(b.last)
		if now < next.deadline && (followsHole || (b.hasSuspect && len(b.waiting) == 1)) {
			return next.deadline
		}
		if followsHole {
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
	b.lastIngest = max(b.lastIngest, packet.GetIngestTime())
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
