package wire

import "encoding/binary"

const (
	// DataHeaderSize is the size of a Data frame without its payload.
	DataHeaderSize = packetIDEnd

	packetIDEnd = 17
	markerSize  = packetIDEnd + 12
)

// PacketID names one packet of a stream. It follows the type byte of each frame that has one.
type PacketID struct {
	Stream   uint32
	Epoch    Epoch
	Sequence uint64
}

func (p PacketID) append(buffer []byte, frameType FrameType) []byte {
	buffer = append(buffer, byte(frameType))
	buffer = binary.BigEndian.AppendUint32(buffer, p.Stream)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(p.Epoch))
	return binary.BigEndian.AppendUint64(buffer, p.Sequence)
}

func parsePacketID(frame []byte) PacketID {
	return PacketID{
		Stream:   binary.BigEndian.Uint32(frame[1:]),
		Epoch:    Epoch(binary.BigEndian.Uint32(frame[5:])),
		Sequence: binary.BigEndian.Uint64(frame[9:]),
	}
}

// Data carries one stream packet. Relays forward the frame unchanged.
type Data struct {
	PacketID
	Payload []byte
}

// Append appends the encoded frame to buffer.
func (d Data) Append(buffer []byte) []byte {
	return append(d.append(buffer, FrameData), d.Payload...)
}

// ParseData decodes a Data frame. The payload aliases frame.
func ParseData(frame []byte) Data {
	return Data{PacketID: parsePacketID(frame), Payload: frame[DataHeaderSize:]}
}

// Marker travels from the source along one plan generation. It proves that the
// path works and reveals tail loss.
type Marker struct {
	// Next is the first packet that the sender has not yet sent or skipped on this link.
	Next       PacketID
	Generation uint32
	// Serial numbers the source's markers, so that a node forwards each once.
	Serial uint64
}

// Append appends the encoded frame to buffer.
func (m Marker) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(m.Next.append(buffer, FrameMarker), m.Generation)
	return binary.BigEndian.AppendUint64(buffer, m.Serial)
}

// ParseMarker decodes a Marker frame.
func ParseMarker(frame []byte) Marker {
	return Marker{
		Next:       parsePacketID(frame),
		Generation: binary.BigEndian.Uint32(frame[packetIDEnd:]),
		Serial:     binary.BigEndian.Uint64(frame[packetIDEnd+4:]),
	}
}
