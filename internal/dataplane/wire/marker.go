package wire

import (
	"encoding/binary"
	"time"
)

const (
	// MarkerSize is the size of a Marker frame with IsPaused. Any other has minMarkerSize, as before version 5.
	MarkerSize    = minMarkerSize + 3
	minMarkerSize = packetIDEnd + 12
)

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
	// IsPaused tells that the source has nothing to send.
	IsPaused bool
	// Delay is that of the primary tree from the source to the sender. Only a marker with IsPaused carries it.
	Delay time.Duration
}

// Append appends the encoded frame to buffer.
func (m Marker) Append(buffer []byte) []byte {
	frameType := FrameMarker
	if m.IsLate {
		frameType = FrameLateMarker
	}
	size := minMarkerSize
	if m.IsPaused {
		size = MarkerSize
	}
	buffer = binary.BigEndian.AppendUint32(m.Next.append(buffer, frameType, size), m.Generation)
	buffer = binary.BigEndian.AppendUint64(buffer, m.Serial)
	if !m.IsPaused {
		return buffer
	}
	return appendDuration(append(buffer, 1), m.Delay)
}

// ParseMarker decodes a Marker frame.
func ParseMarker(frame []byte) Marker {
	marker := Marker{
		Next:       parsePacketID(frame),
		Generation: binary.BigEndian.Uint32(frame[packetIDEnd:]),
		Serial:     binary.BigEndian.Uint64(frame[packetIDEnd+4:]),
		IsLate:     FrameType(frame[0]) == FrameLateMarker,
	}
	if len(frame) >= MarkerSize && frame[minMarkerSize] == 1 {
		marker.IsPaused = true
		marker.Delay = parseDuration(frame[minMarkerSize+1:])
	}
	return marker
}
