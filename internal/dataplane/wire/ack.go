package wire

import "encoding/binary"

const (
	// AckVersion is the first protocol version in which an Ack may follow a Hello.
	AckVersion = 5
	// AckSize is the size of an encoded Ack.
	AckSize = frameHeaderSize + 8
	// MaxBufferMs is the highest Ack.BufferMs. It stands for any longer time.
	MaxBufferMs = 254
)

// Ack acknowledges the peer's datagrams cumulatively, which opens the peer's window.
type Ack struct {
	// Counter is the highest counter that the sender has read, modulo 2^32.
	Counter uint32
	// ReceivedCount is the number of datagrams that it has read, modulo 2^16.
	ReceivedCount uint16
	// BufferMs is how long the sender's socket can buffer the reserved rates of all its incoming streams. It is rounded down to an even number.
	BufferMs uint8
	// IsBlocked tells that the sender's own window is full.
	IsBlocked bool
	// DropSerial changes whenever a change of the sender's table has ended a subscription of the peer.
	DropSerial uint8
}

// Append appends the encoded frame to buffer.
func (a Ack) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(appendFrameHeader(buffer, FrameAck, AckSize), a.Counter)
	return append(binary.BigEndian.AppendUint16(buffer, a.ReceivedCount), a.BufferMs&^1|encodeBool(a.IsBlocked), a.DropSerial)
}

// ParseAck decodes an Ack frame.
func ParseAck(frame []byte) Ack {
	fields := frame[frameHeaderSize:]
	return Ack{
		Counter: binary.BigEndian.Uint32(fields), ReceivedCount: binary.BigEndian.Uint16(fields[4:]),
		BufferMs: fields[6] &^ 1, IsBlocked: fields[6]&1 != 0, DropSerial: fields[7],
	}
}
