package wire

import "encoding/binary"

const (
	// SealOverhead is what the source's encryption adds to a payload: a key number and a tag.
	SealOverhead = 1 + TagSize
	// NonceSize is the size of an AEAD nonce.
	NonceSize = HeaderSize
	// MaxPacketHeaderSize is the encoded size of a PacketHeader with a key.
	MaxPacketHeaderSize = packetIDSize + keySize

	packetIDSize = 16
	// packetIDEnd is the offset after the PacketID of a frame.
	packetIDEnd = frameHeaderSize + packetIDSize
	secretSize  = 16
	keySize     = 1 + secretSize
)

// PacketID names one packet of a stream. It follows the header of each frame that has one.
type PacketID struct {
	Stream   uint32
	Epoch    Epoch
	Sequence uint64
}

// AppendNonce appends the nonce under which the source seals the packet's payload.
func (p PacketID) AppendNonce(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, uint32(p.Epoch)), p.Sequence)
}

func (p PacketID) appendFields(buffer []byte) []byte {
	return p.AppendNonce(binary.BigEndian.AppendUint32(buffer, p.Stream))
}

func (p PacketID) append(buffer []byte, frameType FrameType, frameSize int) []byte {
	return p.appendFields(appendFrameHeader(buffer, frameType, frameSize))
}

func parsePacketIDFields(fields []byte) PacketID {
	return PacketID{
		Stream:   binary.BigEndian.Uint32(fields),
		Epoch:    Epoch(binary.BigEndian.Uint32(fields[4:])),
		Sequence: binary.BigEndian.Uint64(fields[8:]),
	}
}

func parsePacketID(frame []byte) PacketID { return parsePacketIDFields(frame[frameHeaderSize:]) }

// Key is one of the keys under which a source seals its payloads.
type Key struct {
	// Number counts the keys of an epoch, modulo 256.
	Number uint8
	Secret [secretSize]byte
}

// PacketHeader is the part of a Packet or KeyedPacket datagram that the link seals.
type PacketHeader struct {
	PacketID
	HasKey bool
	Key    Key
}

// GetDatagramType returns the type of the packet's datagram without padding.
func (h *PacketHeader) GetDatagramType() DatagramType {
	if h.HasKey {
		return KeyedPacket
	}
	return Packet
}

// Append appends the encoded header to buffer, and returns the type of its datagram.
func (h *PacketHeader) Append(buffer []byte) ([]byte, DatagramType) {
	if buffer = h.appendFields(buffer); !h.HasKey {
		return buffer, Packet
	}
	return append(append(buffer, h.Key.Number), h.Key.Secret[:]...), KeyedPacket
}

// Parse decodes the plaintext of a Packet or KeyedPacket datagram.
func (h *PacketHeader) Parse(plaintext []byte) {
	if h.PacketID, h.HasKey = parsePacketIDFields(plaintext), len(plaintext) > packetIDSize; h.HasKey {
		h.Key = Key{Number: plaintext[packetIDSize], Secret: [secretSize]byte(plaintext[packetIDSize+1:])}
	}
}
