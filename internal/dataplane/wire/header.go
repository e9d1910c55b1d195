// Package wire encodes and decodes the datagrams of an overlay link.
//
// A datagram is a Header followed by a handshake message, by sealed frames, or by
// a sealed PacketHeader and a payload that the stream's source has sealed.
// Integers are big-endian.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Version is the wire format version. It is the first byte of each datagram.
const Version = 3

// Sizes in bytes.
const (
	HeaderSize = 12
	TagSize    = 12
	// UDPOverhead is the IPv4 and UDP headers, which count against link capacity.
	UDPOverhead = 28
	// TransportOverhead is what a datagram of frames costs on the wire beyond them.
	TransportOverhead = UDPOverhead + HeaderSize + TagSize
	// PacketOverhead is what one stream packet costs on the wire beyond its payload.
	PacketOverhead = TransportOverhead + packetIDSize + SealOverhead
	// MaxDatagramSize is the largest UDP payload on any link.
	MaxDatagramSize = maxMTU - ipv6UDPOverhead
	// MaxFramesSize is the largest plaintext of one datagram on any link.
	MaxFramesSize = MaxDatagramSize - HeaderSize - TagSize

	maxMTU          = 1500
	ipv6UDPOverhead = 48
)

// ErrMalformed reports a datagram or frame that is truncated or has an unknown type.
var ErrMalformed = errors.New("malformed datagram")

// VersionError reports a datagram of another wire format version.
type VersionError uint8

func (v VersionError) Error() string {
	return fmt.Sprintf("wire format version is %d, this node supports %d", uint8(v), Version)
}

// MaxPlaintextSize returns how many bytes of frames fit one IPv4 or IPv6 packet of size mtu.
func MaxPlaintextSize(mtu int) int {
	return min(mtu, maxMTU) - ipv6UDPOverhead - HeaderSize - TagSize
}

// MaxPayloadSize returns the largest stream packet payload for a link MTU.
func MaxPayloadSize(mtu int) int { return MaxPlaintextSize(mtu) - MaxPacketHeaderSize - SealOverhead }

// DatagramType tells what follows a Header.
type DatagramType uint8

// Datagram types.
const (
	HandshakeRequest DatagramType = iota + 1
	HandshakeResponse
	// Transport carries frames.
	Transport
	// Packet carries one stream packet, and KeyedPacket also the key of its payload.
	Packet
	KeyedPacket
)

// GetPayloadOffset returns where a datagram's sealed payload starts, or zero if it has none.
func (t DatagramType) GetPayloadOffset() int {
	if t < Packet {
		return 0
	}
	return HeaderSize + packetIDSize + int(t-Packet)*keySize + TagSize
}

// Header is the cleartext start of a datagram. Its encoding is also the AEAD
// nonce, which authenticates it.
type Header struct {
	Type  DatagramType
	KeyID uint16
	// Counter numbers a sender's sealed datagrams. It continues across keys.
	Counter uint64
}

// Append appends the encoded header to buffer.
func (h Header) Append(buffer []byte) []byte {
	buffer = append(buffer, Version, byte(h.Type))
	buffer = binary.BigEndian.AppendUint16(buffer, h.KeyID)
	return binary.BigEndian.AppendUint64(buffer, h.Counter)
}

// ParseHeader decodes the first HeaderSize bytes of datagram.
func ParseHeader(datagram []byte) (Header, error) {
	if len(datagram) < HeaderSize+TagSize || len(datagram) > MaxDatagramSize {
		return Header{}, ErrMalformed
	}
	if datagram[0] != Version {
		return Header{}, VersionError(datagram[0])
	}
	header := Header{
		Type:    DatagramType(datagram[1]),
		KeyID:   binary.BigEndian.Uint16(datagram[2:]),
		Counter: binary.BigEndian.Uint64(datagram[4:]),
	}
	if header.Type < HandshakeRequest || header.Type > KeyedPacket || len(datagram) < header.Type.GetPayloadOffset()+SealOverhead {
		return Header{}, ErrMalformed
	}
	return header, nil
}
