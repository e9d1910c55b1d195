package wire

import "encoding/binary"

// MarkerSize is the size of a Marker frame.
const MarkerSize = packetIDEnd + 12

// Marker travels from the source along one plan generation. It proves that the
// path works and reveals tail loss.
type Marker struct {
	// Next is the first packet that the sender has not yet sent or skipped on this link.
	Next       PacketID
	Generation uint32
	// Serial numbers the source's markers, so that a node forwards each once.
	Serial uint64
	// IsLate is set if the marker has crossed a link on which the stream has a backlog. It selects FrameLateMarker.
	IsLate bool
}

// Append appends the encoded frame to buffer.
func (m Marker) Append(buffer []byte) []byte {
	frameType := FrameMarker
	if m.IsLate {
		frameType = FrameLateMarker
	}
	buffer = binary.BigEndian.AppendUint32(m.Next.append(buffer, frameType, MarkerSize), m.Generation)
	return binary.BigEndian.AppendUint64(buffer, m.Serial)
}

// ParseMarker decodes a Marker frame.
func ParseMarker(frame []byte) Marker {
	return Marker{
		Next:       parsePacketID(frame),
		Generation: binary.BigEndian.Uint32(frame[packetIDEnd:]),
		Serial:     binary.BigEndian.Uint64(frame[packetIDEnd+4:]),
		IsLate:     FrameType(frame[0]) == FrameLateMarker,
	}
}
