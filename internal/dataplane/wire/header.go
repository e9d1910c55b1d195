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
	"net/netip"
)

// Format is the first byte of each datagram. It stands for the layout of the Header and the
// handshake, which later releases keep. What they add is negotiated as a VersionRange.
const Format = 3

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
	MaxDatagramSize = maxMTU - UDPOverhead
	// MaxFramesSize is the largest plaintext of one datagram on any link.
	MaxFramesSize = MaxDatagramSize - HeaderSize - TagSize

	// MinMTU is the smallest MTU of any link.
	MinMTU = 1200

	maxMTU          = 1500
	ipv6UDPOverhead = 48
)

// ErrMalformed reports a datagram or frame that is truncated or has an unknown type.
var ErrMalformed = errors.New("malformed datagram")

// FormatError reports a datagram of another wire format.
type FormatError uint8

func (v FormatError) Error() string {
	return fmt.Sprintf("the peer uses wire format %d and this node uses %d; upgrade the older one", uint8(v), Format)
}

// GetUDPOverhead returns the size of the IP and UDP headers of a datagram to address.
func GetUDPOverhead(address netip.Addr) int {
	if address.Unmap().Is6() {
		return ipv6UDPOverhead
	}
	return UDPOverhead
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
	HandshakeConfirm
	HandshakeRefusal
	// Transport carries frames.
	Transport
	// Packet carries one stream packet, and KeyedPacket also the key of its payload.
	Packet
	KeyedPacket
	// PaddedPacket and PaddedKeyedPacket are those two with padding behind the payload. Its last byte is its size.
	PaddedPacket
	PaddedKeyedPacket
)

const (
	// PaddingVersion is the lowest protocol version that has padded packets.
	PaddingVersion = 5
	// MaxPaddingSize is the most padding that a packet can have.
	MaxPaddingSize = 255
)

// IsSealed reports whether a datagram belongs to an established session, and not to a handshake.
func (t DatagramType) IsSealed() bool { return t >= Transport }

// GetPayloadOffset returns where a datagram's sealed payload starts, or zero if it has none.
func (t DatagramType) GetPayloadOffset() int {
	if t < Packet {
		return 0
	}
	return HeaderSize + packetIDSize + int(t-Packet)%2*keySize + TagSize
}

// WithPadding returns the padded form of Packet or KeyedPacket.
func (t DatagramType) WithPadding() DatagramType { return t + PaddedPacket - Packet }

// GetPaddingSize returns the size of the padding that ends datagram, which has this type and is not empty.
func (t DatagramType) GetPaddingSize(datagram []byte) int {
	if t < PaddedPacket {
		return 0
	}
	return int(datagram[len(datagram)-1])
}

// FillPadding writes the padding that ends a datagram. padding has 1 to MaxPaddingSize bytes.
func FillPadding(padding []byte) {
	clear(padding)
	padding[len(padding)-1] = byte(len(padding))
}

const (
	counterBits = 56
	// MaxCounter is the highest Header.Counter. At ten million datagrams a second, it lasts for 228 years.
	MaxCounter = 1<<counterBits - 1
)

// Header is the cleartext start of a datagram. Its encoding is also the AEAD
// nonce, which authenticates it.
type Header struct {
	Type DatagramType
	// SessionIndex is what the receiver has chosen for the session. A request has the index that its reply needs.
	SessionIndex uint16
	KeyID        uint8
	// Counter numbers a sender's sealed datagrams. It continues across keys.
	Counter uint64
}

// Append appends the encoded header to buffer.
func (h Header) Append(buffer []byte) []byte {
	buffer = append(buffer, Format, byte(h.Type))
	buffer = binary.BigEndian.AppendUint16(buffer, h.SessionIndex)
	return binary.BigEndian.AppendUint64(buffer, uint64(h.KeyID)<<counterBits|h.Counter)
}

// ParseSessionIndex returns the session index of datagram, and whether it is a sealed datagram of this format.
func ParseSessionIndex(datagram []byte) (index uint16, isSealed bool) {
	if len(datagram) < HeaderSize {
		return 0, false
	}
	return binary.BigEndian.Uint16(datagram[2:]), datagram[0] == Format && DatagramType(datagram[1]).IsSealed()
}

// ParseCounter returns Header.Counter of a datagram, of which it needs only the header.
func ParseCounter(datagram []byte) uint64 { return binary.BigEndian.Uint64(datagram[4:]) & MaxCounter }

// ParseHeader decodes the first HeaderSize bytes of datagram. If it succeeds, at least SealOverhead bytes follow them.
func ParseHeader(datagram []byte) (Header, error) {
	if len(datagram) < HeaderSize+SealOverhead || len(datagram) > MaxDatagramSize {
		return Header{}, ErrMalformed
	}
	if datagram[0] != Format {
		return Header{}, FormatError(datagram[0])
	}
	header := Header{
		Type:         DatagramType(datagram[1]),
		SessionIndex: binary.BigEndian.Uint16(datagram[2:]),
		KeyID:        datagram[4],
		Counter:      ParseCounter(datagram),
	}
	minSize := header.Type.GetPayloadOffset() + SealOverhead + header.Type.GetPaddingSize(datagram)
	if header.Type < HandshakeRequest || header.Type > PaddedKeyedPacket || len(datagram) < minSize {
		return Header{}, ErrMalformed
	}
	return header, nil
}
