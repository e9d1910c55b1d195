package mpegts

import (
	"encoding/binary"
	"iter"
	"slices"
)

// A splice joins two streams so that a decoder gets no part of a picture or of an audio frame. An OutPoint and an InPoint
// replace those parts by null packets. They pass any message that is not a whole number of packets.

const rtpHeaderSize = 12

// iteratePackets yields each packet of message with its offset. It yields none unless only an RTP header accompanies them.
func iteratePackets(message []byte) iter.Seq2[int, *packet] {
	return func(yield func(int, *packet) bool) {
		for offset := len(message) % PacketSize; hasWholePackets(message) && offset < len(message); offset += PacketSize {
			if !yield(offset, (*packet)(message[offset:])) {
				return
			}
		}
	}
}

func hasWholePackets(message []byte) bool {
	start := len(message) % PacketSize
	return (start == 0 || start == rtpHeaderSize) && start < len(message) && message[start] == syncByte
}

// HasInPoint reports whether message consists of whole packets, one of which is a random-access point.
func HasInPoint(message []byte) bool {
	for _, p := range iteratePackets(message) {
		if p.classifyAccess() == AccessRandom {
			return true
		}
	}
	return false
}

// filterPackets returns a copy of message with a null packet for each that isKept rejects, or nil if it rejects all.
// isKept may modify the packet.
func filterPackets(message []byte, isKept func(offset int, p *packet) bool) []byte {
	if !hasWholePackets(message) {
		return message
	}
	filtered := slices.Clone(message)
	isEmpty := true
	for offset, p := range iteratePackets(filtered) {
		if isKept(offset, p) {
			isEmpty = false
		} else {
			*p = packet{syncByte, nullPID >> 8, nullPID & 0xff, payloadBit}
		}
	}
	if isEmpty {
		return nil
	}
	return filtered
}

// InPoint starts a stream at a random-access point, and each other PID at its next unit. The zero value is ready to use.
type InPoint struct {
	hasPicture  bool
	startedPIDs []uint16
}

// FilterMessage returns what a decoder must get of the next message, which is nil if nothing precedes the first picture there but partial units.
// It sets the discontinuity indicator in the first packet of each PID that has adaptation flags.
func (in *InPoint) FilterMessage(message []byte) []byte {
	return filterPackets(message, func(_ int, p *packet) bool {
		in.hasPicture = in.hasPicture || p.classifyAccess() == AccessRandom
		if slices.Contains(in.startedPIDs, p.getPID()) {
			return true
		}
		isTable := p.startsUnit() && !p.startsPES() && !p.isScrambled()
		startsPID := p.startsUnit() || len(p.getPayload()) == 0
		if !isTable && (!in.hasPicture || !startsPID) {
			return in.hasPicture && p.getPID() == nullPID
		}
		if p[3]&adaptationBit != 0 && p[headerSize] > 0 {
			p[headerSize+1] |= discontinuityBit
		}
		if p.startsUnit() {
			in.startedPIDs = append(in.startedPIDs, p.getPID())
		}
		return true
	})
}

// OutPoint ends each PID of a stream behind its last complete PES packet. The zero value is ready to use.
type OutPoint struct {
	// lastNumber is that of the last message that ScanMessage has had.
	lastNumber uint64
	openUnits  map[uint16]*openUnit
}

// openUnit is a PES packet whose end the scanned messages may lack.
type openUnit struct {
	messageNumber uint64
	offset        int
	// missingSize is negative if the header gives no length.
	missingSize int
}

// ScanMessage takes the next of the stream's last messages. Their numbers must rise.
func (out *OutPoint) ScanMessage(number uint64, message []byte) {
	const pesPrefixSize = 6
	if out.openUnits == nil {
		out.openUnits = map[uint16]*openUnit{}
	}
	out.lastNumber = number
	for offset, p := range iteratePackets(message) {
		payload := p.getPayload()
		if p.startsPES() && len(payload) >= pesPrefixSize {
			unit := &openUnit{messageNumber: number, offset: offset, missingSize: -1}
			if length := int(binary.BigEndian.Uint16(payload[streamIDOffset+1:])); length > 0 {
				unit.missingSize = pesPrefixSize + length
			}
			out.openUnits[p.getPID()] = unit
		}
		if unit := out.openUnits[p.getPID()]; unit != nil {
			unit.missingSize -= len(payload)
		}
	}
}

// FilterMessage returns what a decoder must get of the message with number, or nil. It does not modify out.
func (out *OutPoint) FilterMessage(number uint64, message []byte) []byte {
	if number > out.lastNumber {
		return nil
	}
	return filterPackets(message, func(offset int, p *packet) bool {
		unit := out.openUnits[p.getPID()]
		return unit == nil || unit.missingSize == 0 || number < unit.messageNumber || (number == unit.messageNumber && offset < unit.offset)
	})
}
