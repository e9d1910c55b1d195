package wire

import (
	"encoding/binary"
	"time"

	"github.com/palomar-broadcast/treecast/internal/grant"
)

const (
	querySize = packetIDEnd + 8
	offerSize = packetIDEnd + 1 + termsSize
	termsSize = 26
)

// Query asks a neighbour, and through it others, for a node that is ahead of Position.
type Query struct {
	// Position is the first packet that the asker lacks. Its epoch is zero if the asker has none.
	Position PacketID
	// Generation is the newest one in the table of the node that needs the stream.
	Generation uint32
	// HopLimit counts the links that the query may still cross, this one included.
	HopLimit uint8
	// MaxAge is the age up to which another asker's query can replace this one.
	MaxAge time.Duration
	// FollowsFailure is set if the asker has lost a parent's link, so that lateness cannot explain its silence.
	FollowsFailure bool
}

// Append appends the encoded frame to buffer.
func (q Query) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(q.Position.append(buffer, FrameQuery, querySize), q.Generation)
	return append(appendDuration(append(buffer, q.HopLimit), q.MaxAge), encodeBool(q.FollowsFailure))
}

// ParseQuery decodes a Query frame.
func ParseQuery(frame []byte) Query {
	fields := frame[packetIDEnd:]
	return Query{
		Position: parsePacketID(frame), Generation: binary.BigEndian.Uint32(fields), HopLimit: fields[4], MaxAge: parseDuration(fields[5:]),
		FollowsFailure: fields[7] != 0,
	}
}

// Terms says which grants a node accepts for a stream, and which links have room for it. It has no signature, and permits nothing.
type Terms struct {
	// MinGeneration is the stream's oldest generation. A node that has only older ones may have left the stream.
	MinGeneration uint32
	// End is that of a current grant.Claims.
	End         int64
	ReservedBps int64
	Priority    int32
	MTU         uint16
}

// Accepts reports whether claims is neither for a retired generation nor for an earlier end.
func (t Terms) Accepts(claims grant.Claims) bool {
	return claims.Generation >= t.MinGeneration && claims.End >= t.End
}

func (t Terms) append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, t.MinGeneration)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(t.End))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(t.ReservedBps))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(t.Priority))
	return binary.BigEndian.AppendUint16(buffer, t.MTU)
}

func parseTerms(fields []byte) Terms {
	return Terms{
		MinGeneration: binary.BigEndian.Uint32(fields),
		End:           int64(binary.BigEndian.Uint64(fields[4:])),
		ReservedBps:   int64(binary.BigEndian.Uint64(fields[12:])),
		Priority:      int32(binary.BigEndian.Uint32(fields[20:])),
		MTU:           binary.BigEndian.Uint16(fields[24:]),
	}
}

// Offer answers a Query.
type Offer struct {
	// Next is the end of the log of the node that is ahead.
	Next PacketID
	// Distance counts the links between the sender and that node.
	Distance uint8
	Terms    Terms
}

// Append appends the encoded frame to buffer.
func (o Offer) Append(buffer []byte) []byte {
	return o.Terms.append(append(o.Next.append(buffer, FrameOffer, offerSize), o.Distance))
}

// ParseOffer decodes an Offer frame.
func ParseOffer(frame []byte) Offer {
	fields := frame[packetIDEnd:]
	return Offer{Next: parsePacketID(frame), Distance: fields[0], Terms: parseTerms(fields[1:])}
}
