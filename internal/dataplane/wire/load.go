package wire

import (
	"encoding/binary"
	"math"
)

// loadSize is the size of an encoded Load.
const loadSize = 11

// Precedence orders the streams of an overloaded node, which defers the lowest first.
type Precedence uint64

// NewPrecedence ranks a stream by its priority, and among equals by its age.
func NewPrecedence(priority int32, streamNumber uint32) Precedence {
	return Precedence(int64(priority)-math.MinInt32)<<32 | Precedence(^streamNumber)
}

// Load is a node's lag, and the traffic that it has no CPU time for. The zero value is that of a node that keeps up.
type Load struct {
	LagMs uint16
	// YieldedFeedRank asks the peer to send no standby feed of this rank or a lower one.
	YieldedFeedRank uint8
	// MinPrecedence asks the peer to leave the streams below it in their logs.
	MinPrecedence Precedence
}

// Combine returns the higher value of each field.
func (l Load) Combine(other Load) Load {
	return Load{
		LagMs: max(l.LagMs, other.LagMs), YieldedFeedRank: max(l.YieldedFeedRank, other.YieldedFeedRank),
		MinPrecedence: max(l.MinPrecedence, other.MinPrecedence),
	}
}

func (l Load) append(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint16(buffer, l.LagMs), l.YieldedFeedRank)
	return binary.BigEndian.AppendUint64(buffer, uint64(l.MinPrecedence))
}

func parseLoad(fields []byte) Load {
	return Load{LagMs: binary.BigEndian.Uint16(fields), YieldedFeedRank: fields[2], MinPrecedence: Precedence(binary.BigEndian.Uint64(fields[3:]))}
}
