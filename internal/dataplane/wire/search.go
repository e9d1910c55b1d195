package wire

import (
	"encoding/binary"
	"time"
)

const (
	querySize = packetIDEnd + 7
	offerSize = packetIDEnd + 1 + grantSize
	grantSize = 30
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
}

// Append appends the encoded frame to buffer.
func (q Query) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(q.Position.append(buffer, FrameQuery, querySize), q.Generation)
	return appendDuration(append(buffer, q.HopLimit), q.MaxAge)
}

// ParseQuery decodes a Query frame.
func ParseQuery(frame []byte) Query {
	fields := frame[packetIDEnd:]
	return Query{
		Position: parsePacketID(frame), Generation: binary.BigEndian.Uint32(fields), HopLimit: fields[4], MaxAge: parseDuration(fields[5:]),
	}
}

// Grant is what a relay outside the plan needs to carry a stream. It comes from the table of the node that serves it.
type Grant struct {
	// MinGeneration is the stream's oldest generation, according to that table. A node that has only older ones may have left the stream.
	MinGeneration        uint32
	RateBps, ReservedBps int64
	Priority             int32
	Burst, BacklogAge    time.Duration
	MTU                  uint16
}

// IsValid reports whether a table can have been the origin of the grant.
func (g Grant) IsValid() bool {
	const maxReservedBps = 1 << 40
	return g.RateBps > 0 && g.RateBps <= g.ReservedBps && g.ReservedBps < maxReservedBps && g.BacklogAge > 0
}

func (g Grant) append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, g.MinGeneration)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(g.RateBps))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(g.ReservedBps))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(g.Priority))
	return binary.BigEndian.AppendUint16(appendDuration(appendDuration(buffer, g.Burst), g.BacklogAge), g.MTU)
}

func parseGrant(fields []byte) Grant {
	return Grant{
		MinGeneration: binary.BigEndian.Uint32(fields),
		RateBps:       int64(binary.BigEndian.Uint64(fields[4:])),
		ReservedBps:   int64(binary.BigEndian.Uint64(fields[12:])),
		Priority:      int32(binary.BigEndian.Uint32(fields[20:])),
		Burst:         parseDuration(fields[24:]),
		BacklogAge:    parseDuration(fields[26:]),
		MTU:           binary.BigEndian.Uint16(fields[28:]),
	}
}

// Offer answers a Query.
type Offer struct {
	// Next is the end of the log of the node that is ahead.
	Next PacketID
	// Distance counts the links between the sender and that node.
	Distance uint8
	Grant    Grant
}

// Append appends the encoded frame to buffer.
func (o Offer) Append(buffer []byte) []byte {
	return o.Grant.append(append(o.Next.append(buffer, FrameOffer, offerSize), o.Distance))
}

// ParseOffer decodes an Offer frame.
func ParseOffer(frame []byte) Offer {
	fields := frame[packetIDEnd:]
	return Offer{Next: parsePacketID(frame), Distance: fields[0], Grant: parseGrant(fields[1:])}
}
