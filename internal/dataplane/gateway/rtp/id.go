// Package rtp classifies the packets on an RTP port, and combines two identical flows into one, as in
// SMPTE ST 2022-7. It does no I/O and reads no clock.
package rtp

import "encoding/binary"

// The layout of an RTP header (RFC 3550, section 5.1).
const (
	headerSize      = 12
	wordSize        = 4
	version         = 2
	paddingBit      = 0x20
	extensionBit    = 0x10
	sourceCountMask = 0x0f
	payloadTypeMask = 0x7f
)

// ID identifies a packet among the recent ones of its flow. The zero value means none.
type ID struct {
	SSRC     uint32
	Sequence uint16
	IsValid  bool
}

// ParseID returns the ID of packet, which is not valid unless packet has an RTP header.
func ParseID(packet []byte) ID {
	if len(packet) < headerSize || packet[0]>>6 != version {
		return ID{}
	}
	return ID{SSRC: binary.BigEndian.Uint32(packet[8:]), Sequence: binary.BigEndian.Uint16(packet[2:]), IsValid: true}
}

// ParsePayload returns the payload of a packet with a valid ID, or nil if its header exceeds its size.
func ParsePayload(packet []byte) []byte {
	start, end := headerSize+wordSize*int(packet[0]&sourceCountMask), len(packet)
	if packet[0]&extensionBit != 0 {
		if start += wordSize; start <= end {
			start += wordSize * int(binary.BigEndian.Uint16(packet[start-2:]))
		}
	}
	if packet[0]&paddingBit != 0 {
		end -= int(packet[end-1])
	}
	if start > end {
		return nil
	}
	return packet[start:end]
}

// IsSameFlow reports whether both IDs are valid and have the same SSRC.
func (id ID) IsSameFlow(other ID) bool { return id.IsValid && other.IsValid && id.SSRC == other.SSRC }

// Sub returns by how many packets id is ahead of other, also across a wrap of the sequence number.
// The result is zero unless both are in the same flow.
func (id ID) Sub(other ID) int {
	if !id.IsSameFlow(other) {
		return 0
	}
	return int(int16(id.Sequence - other.Sequence))
}

// IsAfter reports whether id is later than other in the same flow.
func (id ID) IsAfter(other ID) bool { return id.Sub(other) > 0 }

// Follows reports whether id is the packet right after other.
func (id ID) Follows(other ID) bool { return id.Sub(other) == 1 }

// FollowsWithin reports whether id is 1 to maxDistance packets after other.
func (id ID) FollowsWithin(other ID, maxDistance int) bool {
	return id.IsAfter(other) && id.Sub(other) <= maxDistance
}
