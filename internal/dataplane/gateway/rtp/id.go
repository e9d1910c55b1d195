// Package rtp combines identical RTP flows into one, as in SMPTE ST 2022-7. It does no I/O and reads no clock.
package rtp

import "encoding/binary"

const (
	headerSize = 12
	version    = 2
)

// ID identifies a packet among the recent ones of its flow. The zero value means none.
type ID struct {
	SSRC     uint32
	Sequence uint16
	IsValid  bool
}

// ParseID returns the ID of packet, which is not valid unless packet has an RTP header (RFC 3550).
func ParseID(packet []byte) ID {
	if len(packet) < headerSize || packet[0]>>6 != version {
		return ID{}
	}
	return ID{SSRC: binary.BigEndian.Uint32(packet[8:]), Sequence: binary.BigEndian.Uint16(packet[2:]), IsValid: true}
}

// IsSameFlow reports whether both IDs are valid and have the same SSRC.
func (id ID) IsSameFlow(other ID) bool { return id.IsValid && other.IsValid && id.SSRC == other.SSRC }

// IsAfter reports whether id is later than other in the same flow, also across a wrap of the sequence number.
func (id ID) IsAfter(other ID) bool {
	return id.IsSameFlow(other) && int16(id.Sequence-other.Sequence) > 0
}

// Follows reports whether id is the packet right after other.
func (id ID) Follows(other ID) bool { return id.IsSameFlow(other) && id.Sequence == other.Sequence+1 }
