package wire

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	resumedSize     = packetIDEnd + 14
	starvedSize     = frameHeaderSize + 7
	detourProbeSize = packetIDEnd + 5
)

// Resumed travels from the source down the backup tree of one generation when a pause ends.
type Resumed struct {
	// First is the first packet after the pause.
	First      PacketID
	Generation uint32
	// MarkerSerial is the Serial of the pause's last Marker, which this frame may overtake.
	MarkerSerial uint64
	// Delay is that of the frame's path up to the sender.
	Delay time.Duration
}

// Append appends the encoded frame to buffer.
func (r Resumed) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(r.First.append(buffer, FrameResumed, resumedSize), r.Generation)
	return appendDuration(binary.BigEndian.AppendUint64(buffer, r.MarkerSerial), r.Delay)
}

// ParseResumed decodes a Resumed frame.
func ParseResumed(frame []byte) Resumed {
	fields := frame[packetIDEnd:]
	return Resumed{
		First: parsePacketID(frame), Generation: binary.BigEndian.Uint32(fields),
		MarkerSerial: binary.BigEndian.Uint64(fields[4:]), Delay: parseDuration(fields[12:]),
	}
}

// Starved tells a child that its parent gets no packet either.
type Starved struct {
	Stream uint32
	// HoldOff is how long the child should leave the remedy to the nodes above it.
	HoldOff time.Duration
	// IsLate tells that the packets only wait for a node that lags.
	IsLate bool
}

// Append appends the encoded frame to buffer.
func (s Starved) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(appendFrameHeader(buffer, FrameStarved, starvedSize), s.Stream)
	return append(appendDuration(buffer, s.HoldOff), encodeBool(s.IsLate))
}

// ParseStarved decodes a Starved frame.
func ParseStarved(frame []byte) Starved {
	fields := frame[frameHeaderSize:]
	return Starved{Stream: binary.BigEndian.Uint32(fields), HoldOff: parseDuration(fields[4:]), IsLate: fields[6] != 0}
}

// DetourProbe asks whether a node on the sender's detour is ahead. Such a node answers with the same frame.
type DetourProbe struct {
	// Position is the first packet that the asker lacks, or in an answer the end of the log of the node that is ahead.
	Position   PacketID
	Generation uint32
	// HopLimit counts the links that the probe may still cross, this one included. It is zero in an answer.
	HopLimit uint8
}

// Append appends the encoded frame to buffer.
func (p DetourProbe) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(p.Position.append(buffer, FrameDetourProbe, detourProbeSize), p.Generation)
	return append(buffer, p.HopLimit)
}

// ParseDetourProbe decodes a DetourProbe frame.
func ParseDetourProbe(frame []byte) DetourProbe {
	fields := frame[packetIDEnd:]
	return DetourProbe{Position: parsePacketID(frame), Generation: binary.BigEndian.Uint32(fields), HopLimit: fields[4]}
}

// appendDuration encodes whole milliseconds, and saturates.
func appendDuration(buffer []byte, duration time.Duration) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(min(max(duration.Milliseconds(), 0), math.MaxUint16)))
}

func parseDuration(fields []byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint16(fields)) * time.Millisecond
}
