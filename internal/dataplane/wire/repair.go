package wire

import "encoding/binary"

const repairRequestSize = packetIDEnd + 5

// RepairRequest asks an upstream to send Count packets again.
type RepairRequest struct {
	From  PacketID
	Count uint32
	// WasUnreadable asks the parent to verify its copies and to send their key.
	WasUnreadable bool
}

// Append appends the encoded frame to buffer.
func (r RepairRequest) Append(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint32(r.From.append(buffer, FrameRepairRequest, repairRequestSize), r.Count), encodeBool(r.WasUnreadable))
}

// ParseRepairRequest decodes a RepairRequest frame.
func ParseRepairRequest(frame []byte) RepairRequest {
	return RepairRequest{From: parsePacketID(frame), Count: binary.BigEndian.Uint32(frame[packetIDEnd:]), WasUnreadable: frame[packetIDEnd+4] != 0}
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
