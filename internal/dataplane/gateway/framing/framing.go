// Package framing packs messages into stream packets and unpacks them again. It
// joins small messages, splits large ones, and keeps each one's boundaries and
// ingest time. It does no I/O and reads no clock.
//
// A packet is a header and one or more records. All integers are big-endian.
//
//	header: version (8 bits), base timestamp in microseconds (32)
//	record: kind (3 bits), size (13), microseconds after the base (16), size bytes
//
// The widths are fixed so that equal messages make equal packets, which the
// kernel can send as one GSO batch.
package framing

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	version          = 1
	packetHeaderSize = 5
	recordHeaderSize = 4

	sizeBitCount      = 13
	maxRecordSize     = 1<<sizeBitCount - 1
	maxTimestampDelta = math.MaxUint16
)

type recordKind uint16

const (
	kindWhole recordKind = iota
	kindFirstFragment
	kindMiddleFragment
	kindLastFragment
	kindEnd
	kindAbort
)

// Timestamp is the source gateway's monotonic clock in microseconds. It wraps every 71 minutes.
type Timestamp uint32

// NewTimestamp truncates a time to a Timestamp.
func NewTimestamp(t monotime.Time) Timestamp { return Timestamp(time.Duration(t).Microseconds()) }
