package wire

import "encoding/binary"

const repairRequestSize = packetIDEnd + 6

// RepairPurpose tells a parent whether a repair may delay the stream's new packets.
type RepairPurpose uint8

const (
	// RepairLoss is for packets that a receiver still needs in time. They go first.
	RepairLoss RepairPurpose = iota
	// RepairCatchUp is for what a gateway missed during its own outage. These packets
	// also go first, because no other receiver depends on the link.
	RepairCatchUp
	// RepairSharedCatchUp is RepairCatchUp on a link that also feeds other receivers. New packets go first.
	RepairSharedCatchUp
)

// RepairRequest asks an upstream to send Count packets again.
type RepairRequest struct {
	From  PacketID
	Count uint32
	// WasUnreadable asks the parent to verify its copies and to send their key.
	WasUnreadable bool
	Purpose       RepairPurpose
}

// Append appends the encoded frame to buffer.
func (r RepairRequest) Append(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint32(r.From.append(buffer, FrameRepairRequest, repairRequestSize), r.Count), encodeBool(r.WasUnreadable), byte(r.Purpose))
}

// ParseRepairRequest decodes a RepairRequest frame.
func ParseRepairRequest(frame []byte) RepairRequest {
	return RepairRequest{
		From: parsePacketID(frame), Count: binary.BigEndian.Uint32(frame[packetIDEnd:]),
		WasUnreadable: frame[packetIDEnd+4] != 0, Purpose: RepairPurpose(frame[packetIDEnd+5]),
	}
}

// Expired tells a child that the packets before Floor can no longer be repaired.
type Expired struct {
	Floor PacketID
}

// Append appends the encoded frame to buffer.
func (e Expired) Append(buffer []byte) []byte {
	return e.Floor.append(buffer, FrameExpired, packetIDEnd)
}

// ParseExpired decodes an Expired frame.
func ParseExpired(frame []byte) Expired { return Expired{Floor: parsePacketID(frame)} }
