package wire

import "encoding/binary"

const (
	subscribeSize    = packetIDEnd + 17
	subscribeAckSize = frameHeaderSize + 16
)

// Tree selects a plan's primary or backup tree.
type Tree uint8

// Trees.
const (
	PrimaryTree Tree = iota
	BackupTree
)

// Demand is what a child asks of one parent. The zero Demand cancels a subscription.
type Demand struct {
	Active bool
	// Dependent, on the primary tree, means that a receiver has no other working
	// path than through the parent. A reversion subscription leaves it unset.
	Dependent bool
	// Hops, on the backup tree, is the remaining detour length, this arc included.
	Hops uint8
	// GuaranteedHops is the part of Hops that serves a detected failure and may
	// use reserved spare capacity. The rest serves a suspicion.
	GuaranteedHops uint8
}

// Subscribe sets a child's Demand on one arc of one generation.
type Subscribe struct {
	// From is the first packet to send. With another epoch, the parent starts at its newest packet.
	From       PacketID
	Generation uint32
	// Serial orders a child's requests. A parent ignores all but the highest.
	Serial uint64
	Tree   Tree
	Demand Demand
}

// Append appends the encoded frame to buffer.
func (s Subscribe) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(s.From.append(buffer, FrameSubscribe, subscribeSize), s.Generation)
	buffer = binary.BigEndian.AppendUint64(buffer, s.Serial)
	demand := s.Demand
	return append(buffer, byte(s.Tree), encodeBool(demand.Active), encodeBool(demand.Dependent), demand.Hops, demand.GuaranteedHops)
}

// ParseSubscribe decodes a Subscribe frame.
func ParseSubscribe(frame []byte) Subscribe {
	fields := frame[packetIDEnd:]
	return Subscribe{
		From:       parsePacketID(frame),
		Generation: binary.BigEndian.Uint32(fields),
		Serial:     binary.BigEndian.Uint64(fields[4:]),
		Tree:       Tree(fields[12]),
		Demand:     Demand{Active: fields[13] != 0, Dependent: fields[14] != 0, Hops: fields[15], GuaranteedHops: fields[16]},
	}
}

// SubscribeAck confirms the Subscribe with the same Serial.
type SubscribeAck struct {
	Stream     uint32
	Generation uint32
	Serial     uint64
}

// Append appends the encoded frame to buffer.
func (a SubscribeAck) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(appendFrameHeader(buffer, FrameSubscribeAck, subscribeAckSize), a.Stream)
	buffer = binary.BigEndian.AppendUint32(buffer, a.Generation)
	return binary.BigEndian.AppendUint64(buffer, a.Serial)
}

// ParseSubscribeAck decodes a SubscribeAck frame.
func ParseSubscribeAck(frame []byte) SubscribeAck {
	fields := frame[frameHeaderSize:]
	return SubscribeAck{
		Stream:     binary.BigEndian.Uint32(fields),
		Generation: binary.BigEndian.Uint32(fields[4:]),
		Serial:     binary.BigEndian.Uint64(fields[8:]),
	}
}
