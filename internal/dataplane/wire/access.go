package wire

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	accessPointSize = packetIDEnd + 2
	accessQuerySize = frameHeaderSize + 5

	// MaxAccessPointAge is the highest AccessPoint.Age, and that of a stream without access points.
	MaxAccessPointAge = math.MaxUint16 * time.Millisecond
)

// AccessPoint tells the children of a node, subscribed or not, the latest packet from which a decoder can start.
type AccessPoint struct {
	From PacketID
	// Age is how long the sender has known of it, in whole milliseconds.
	Age time.Duration
}

// Append appends the encoded frame to buffer.
func (a AccessPoint) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint16(a.From.append(buffer, FrameAccessPoint, accessPointSize), uint16(min(a.Age, MaxAccessPointAge).Milliseconds()))
}

// ParseAccessPoint decodes an AccessPoint frame.
func ParseAccessPoint(frame []byte) AccessPoint {
	return AccessPoint{From: parsePacketID(frame), Age: time.Duration(binary.BigEndian.Uint16(frame[packetIDEnd:])) * time.Millisecond}
}

// AccessQuery asks a parent for an AccessPoint.
type AccessQuery struct {
	Stream uint32
	// HasCut instead tells the parent of a stream that this one replaces that the sender has switched.
	HasCut bool
}

// Append appends the encoded frame to buffer.
func (q AccessQuery) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(appendFrameHeader(buffer, FrameAccessQuery, accessQuerySize), q.Stream)
	return append(buffer, encodeBool(q.HasCut))
}

// ParseAccessQuery decodes an AccessQuery frame.
func ParseAccessQuery(frame []byte) AccessQuery {
	return AccessQuery{Stream: binary.BigEndian.Uint32(frame[frameHeaderSize:]), HasCut: frame[accessQuerySize-1] != 0}
}
