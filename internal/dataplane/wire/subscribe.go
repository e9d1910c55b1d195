package wire

import "encoding/binary"

const (
	subscribeSize    = packetIDEnd + 15 + priorityCount
	subscribeAckSize = frameHeaderSize + 16
	// These flags share the byte of Demand.Active, which earlier releases only compare with zero.
	joiningFlag  = 2
	receiverFlag = 4
)

// Tree selects a plan's primary or backup tree.
type Tree uint8

// Trees.
const (
	PrimaryTree Tree = iota
	BackupTree
)

// Priority is a detour's claim on spare capacity. A lower value outranks a higher one.
type Priority uint8

const (
	// PrioritySignalFail has the spare capacity that is reserved for the failure.
	PrioritySignalFail Priority = iota
	// PrioritySignalDegrade has the same capacity, unless a signal fail elsewhere needs it.
	PrioritySignalDegrade
	// PriorityRecovery is for a detour that is still needed, but has no reservation of its own.
	PriorityRecovery
	// PriorityPrecaution is for a detour beside a primary path that may well work. It gets idle capacity only.
	PriorityPrecaution

	priorityCount = iota
)

// Demand is what a child asks of one parent. The zero Demand cancels a subscription.
type Demand struct {
	Active bool
	// Hops, on the backup tree, holds the remaining length of the longest detour of
	// each priority, this arc included.
	Hops [priorityCount]uint8
	// StandbyRank, if not zero, asks for a standby feed. Higher ranks are served first.
	StandbyRank uint8
}

// GetPriority returns the best priority among the detours, and false if there is none.
func (d Demand) GetPriority() (priority Priority, hasDetour bool) {
	for index, hops := range d.Hops {
		if hops > 0 {
			return Priority(index), true
		}
	}
	return PriorityPrecaution, false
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
	// IsJoining tells that the detours in Demand need no backlog that an unsent standby feed has left.
	IsJoining bool
	// IsReceiver tells that the child has outputs, so no detour serves them while it is cut off.
	IsReceiver bool
}

// Append appends the encoded frame to buffer.
func (s Subscribe) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(s.From.append(buffer, FrameSubscribe, subscribeSize), s.Generation)
	buffer = binary.BigEndian.AppendUint64(buffer, s.Serial)
	flags := encodeBool(s.Demand.Active)
	if s.Demand.Active && s.IsJoining {
		flags |= joiningFlag
	}
	if s.Demand.Active && s.IsReceiver {
		flags |= receiverFlag
	}
	return append(append(buffer, byte(s.Tree), flags, s.Demand.StandbyRank), s.Demand.Hops[:]...)
}

// ParseSubscribe decodes a Subscribe frame.
func ParseSubscribe(frame []byte) Subscribe {
	fields := frame[packetIDEnd:]
	return Subscribe{
		From:       parsePacketID(frame),
		Generation: binary.BigEndian.Uint32(fields),
		Serial:     binary.BigEndian.Uint64(fields[4:]),
		Tree:       Tree(fields[12]),
		Demand:     Demand{Active: fields[13] != 0, StandbyRank: fields[14], Hops: [priorityCount]uint8(fields[15:])},
		IsJoining:  fields[13]&joiningFlag != 0,
		IsReceiver: fields[13]&receiverFlag != 0,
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
