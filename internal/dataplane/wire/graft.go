package wire

import (
	"encoding/binary"

	"github.com/palomar-broadcast/treecast/internal/grant"
)

const (
	graftSize      = packetIDEnd + 5 + grant.Size
	graftReplySize = frameHeaderSize + 9 + termsSize
)

// GraftGeneration is the Generation of a Marker that has crossed a graft. Such a marker proves nothing about the plan.
const GraftGeneration = 0

// Graft subscribes to the sender of an Offer, outside the plan. The child repeats it for as long as it needs the stream.
type Graft struct {
	// From is the first packet to send. With another epoch, the parent starts at its newest packet.
	From PacketID
	// Serial tells a child's grafts apart. A repetition keeps it.
	Serial uint32
	// Distance counts the links between the sender and the node that has the stream. Zero cancels the graft.
	Distance uint8
	// Grant is from the table of the node that needs the stream. It is zero in a cancellation.
	Grant grant.Grant
}

// Append appends the encoded frame to buffer.
func (g Graft) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(g.From.append(buffer, FrameGraft, graftSize), g.Serial)
	return g.Grant.Append(append(buffer, g.Distance))
}

// ParseGraft decodes a Graft frame.
func ParseGraft(frame []byte) Graft {
	fields := frame[packetIDEnd:]
	return Graft{
		From: parsePacketID(frame), Serial: binary.BigEndian.Uint32(fields), Distance: fields[4], Grant: grant.Parse(fields[5:]),
	}
}

// GraftReply accepts the Graft with the same Serial, or refuses or ends it.
type GraftReply struct {
	Stream, Serial uint32
	IsAccepted     bool
	Terms          Terms
}

// Append appends the encoded frame to buffer.
func (r GraftReply) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(appendFrameHeader(buffer, FrameGraftReply, graftReplySize), r.Stream)
	return r.Terms.append(append(binary.BigEndian.AppendUint32(buffer, r.Serial), encodeBool(r.IsAccepted)))
}

// ParseGraftReply decodes a GraftReply frame.
func ParseGraftReply(frame []byte) GraftReply {
	fields := frame[frameHeaderSize:]
	return GraftReply{
		Stream: binary.BigEndian.Uint32(fields), Serial: binary.BigEndian.Uint32(fields[4:]),
		IsAccepted: fields[8] != 0, Terms: parseTerms(fields[9:]),
	}
}
