package wire

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	accessPointSize = packetIDEnd + 11
	accessQuerySize = frameHeaderSize + 13

	// MaxAccessPointAge is the highest AccessPoint.Age, and that of a stream without access points.
	MaxAccessPointAge = math.MaxUint16 * time.Millisecond
)

// AccessPoint tells the children of a node, subscribed or not, the latest packet from which a decoder can start.
type AccessPoint struct {
	From PacketID
	// Age is how long the sender has known of it, in whole milliseconds.
	Age time.Duration
	// Start is the highest nodeapi.Mark that the source has given to that packet or an earlier one.
	Start int64
	// IsPicture is false for a stream without random-access points, in which a take can start at any packet.
	IsPicture bool
}

// Append appends the encoded frame to buffer.
func (a AccessPoint) Append(buffer []byte) []byte {
	buffer = a.From.append(buffer, FrameAccessPoint, accessPointSize)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(min(a.Age, MaxAccessPointAge).Milliseconds()))
	return append(binary.BigEndian.AppendUint64(buffer, uint64(a.Start)), encodeBool(a.IsPicture))
}

// ParseAccessPoint decodes an AccessPoint frame.
func ParseAccessPoint(frame []byte) AccessPoint {
	return AccessPoint{
		From: parsePacketID(frame), Age: time.Duration(binary.BigEndian.Uint16(frame[packetIDEnd:])) * time.Millisecond,
		Start: int64(binary.BigEndian.Uint64(frame[packetIDEnd+2:])), IsPicture: frame[accessPointSize-1] != 0,
	}
}

// AccessQuery asks a parent for an AccessPoint.
type AccessQuery struct {
	Stream uint32
	// Start, unless zero, is the AccessPoint.Start for which a gateway waits.
	Start int64
	// HasCut instead tells the parent of a stream that this one replaces that the sender has switched.
	HasCut bool
}

// Append appends the encoded frame to buffer.
func (q AccessQuery) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(appendFrameHeader(buffer, FrameAccessQuery, accessQuerySize), q.Stream)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(q.Start)), encodeBool(q.HasCut))
}

// ParseAccessQuery decodes an AccessQuery frame.
func ParseAccessQuery(frame []byte) AccessQuery {
	return AccessQuery{
		Stream: binary.BigEndian.Uint32(frame[frameHeaderSize:]), Start: int64(binary.BigEndian.Uint64(frame[frameHeaderSize+4:])),
		HasCut: frame[accessQuerySize-1] != 0,
	}
}
