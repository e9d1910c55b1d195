package lease

import (
	"encoding/binary"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// A heartbeat is the size of its header (1) and of each claim (1), the header, and the claims.
// A later version may append fields to either.
const (
	minHeaderSize = 2 + 8 + 8 + 4 + 1
	headerSize    = minHeaderSize + 1
	minClaimSize  = 4 + 4 + 1 + 4 + streampos.Size
	claimSize     = minClaimSize + 2
	// outputClaimSize applies to a heartbeat in which any claim has an Output.
	outputClaimSize = claimSize + 4 + 4 + 1

	flagHearsDirectly = 1 << 0
	flagNeedsClaims   = 1 << 1

	// defaultRerouteTimeMs applies to a header of minHeaderSize.
	defaultRerouteTimeMs = 64
)

// Heartbeat is the message between two partners.
type Heartbeat struct {
	Header
	Claims []Claim
}

// Header is the part of a Heartbeat that is about the gateway.
type Header struct {
	// Serial numbers the sender's heartbeats, and Echo is the latest Serial that it has received.
	Serial, Echo uint64
	// Timestamp is the sender's clock in microseconds.
	Timestamp uint32
	// HearsDirectly is set while the pair's link works for the sender.
	HearsDirectly bool
	// NeedsClaims asks for a Claim for every stream.
	NeedsClaims bool
	// RerouteTimeMs bounds the time from the last heartbeat that a failing path delivers to the next on another path.
	RerouteTimeMs uint8
}

// Claim is a gateway's state of one lease.
type Claim struct {
	Stream, Term uint32
	Rank         Rank
	// ClockOffset and Progress are what the partner needs to continue the holder's work. This package does not interpret them.
	ClockOffset uint32
	Progress    streampos.Position
	// LatencyMs is the latency with which the gateway now plays the stream, or the age of a merge's Progress, or zero.
	// A claim of minClaimSize has none.
	LatencyMs uint16
	// Output is zero for the lease of the whole stream. Revision identifies the table's latest change of that output.
	Output, Revision uint32
	// SkipsBacklog asks the next holder of an output to omit the messages that precede that change.
	SkipsBacklog bool
}

func getClaimSize(claims []Claim) int {
	if slices.ContainsFunc(claims, func(claim Claim) bool { return claim.Output|claim.Revision != 0 || claim.SkipsBacklog }) {
		return outputClaimSize
	}
	return claimSize
}

// Append appends the encoded heartbeat to buffer.
func (h *Heartbeat) Append(buffer []byte) []byte {
	var flags byte
	if h.HearsDirectly {
		flags |= flagHearsDirectly
	}
	if h.NeedsClaims {
		flags |= flagNeedsClaims
	}
	order := binary.BigEndian
	size := getClaimSize(h.Claims)
	buffer = order.AppendUint64(order.AppendUint64(append(buffer, headerSize, byte(size)), h.Serial), h.Echo)
	buffer = append(order.AppendUint32(buffer, h.Timestamp), flags, h.RerouteTimeMs)
	for _, claim := range h.Claims {
		buffer = append(order.AppendUint32(order.AppendUint32(buffer, claim.Stream), claim.Term), byte(claim.Rank))
		buffer = order.AppendUint16(claim.Progress.Append(order.AppendUint32(buffer, claim.ClockOffset)), claim.LatencyMs)
		if size == outputClaimSize {
			buffer = order.AppendUint32(order.AppendUint32(buffer, claim.Output), claim.Revision)
			buffer = append(buffer, 0)
			if claim.SkipsBacklog {
				buffer[len(buffer)-1] = 1
			}
		}
	}
	return buffer
}

// Parse replaces h with the heartbeat in data, and reuses the memory of its Claims. It reports whether data is valid.
func (h *Heartbeat) Parse(data []byte) bool {
	if len(data) < minHeaderSize || data[0] < minHeaderSize || data[1] < minClaimSize || len(data) < int(data[0]) || (len(data)-int(data[0]))%int(data[1]) != 0 {
		return false
	}
	order, flags := binary.BigEndian, data[22]
	h.Header = Header{
		Serial: order.Uint64(data[2:]), Echo: order.Uint64(data[10:]), Timestamp: order.Uint32(data[18:]),
		HearsDirectly: flags&flagHearsDirectly != 0, NeedsClaims: flags&flagNeedsClaims != 0, RerouteTimeMs: defaultRerouteTimeMs,
	}
	if data[0] >= headerSize {
		h.RerouteTimeMs = data[minHeaderSize]
	}
	h.Claims = h.Claims[:0]
	for fields := range slices.Chunk(data[data[0]:], int(data[1])) {
		claim := Claim{
			Stream: order.Uint32(fields), Term: order.Uint32(fields[4:]), Rank: Rank(fields[8]),
			ClockOffset: order.Uint32(fields[9:]), Progress: streampos.Parse(fields[13:]),
		}
		if len(fields) >= claimSize {
			claim.LatencyMs = order.Uint16(fields[minClaimSize:])
		}
		if len(fields) >= outputClaimSize {
			claim.Output = order.Uint32(fields[claimSize:])
			claim.Revision = order.Uint32(fields[claimSize+4:])
			claim.SkipsBacklog = fields[claimSize+8] != 0
		}
		h.Claims = append(h.Claims, claim)
	}
	return true
}
