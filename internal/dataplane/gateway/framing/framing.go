// Package framing packs messages into stream packets and unpacks them again. It
// joins small messages, splits large ones, and keeps each one's boundaries and
// ingest time. It does no I/O and reads no clock.
//
// A packet is a header and one or more records. All integers are big-endian.
//
//	header: version (8 bits), base timestamp in microseconds (32)
//	record: kind (3 bits), size (13), microseconds after the base (16), size bytes
//
// The first record is always at the base time. Its time field instead holds the number of messages that
// earlier packets have completed, modulo 65,536, from which a receiver counts the messages that it has lost.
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
	version          = 2
	packetHeaderSize = 5
	recordHeaderSize = 4
	markSize         = 8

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
	// kindSignal holds one Signal.
	kindSignal
	// kindMark holds the nodeapi.Mark of the packet's messages. An Unpacker skips the kinds above it, so that a later version can add some.
	kindMark
)

// Signal is something that happened at the source, at one position in the sequence of
// messages. It travels inside the stream, so it is ordered and repaired like a message.
type Signal uint8

// Signals.
const (
	// SignalSenderFinished follows the last message of a sender that had no more to send.
	SignalSenderFinished Signal = iota + 1
	// SignalSenderAborted follows the last message of a sender that may have had more.
	SignalSenderAborted
	// SignalInputLoss replaces messages that reached the source gateway but not the stream.
	SignalInputLoss
	// SignalStreamEnded follows the last message of a deleted stream.
	SignalStreamEnded
	// SignalSourceSwitched precedes the first message from the source gateway's other input.
	SignalSourceSwitched
	// SignalReplayStarted opens an epoch that continues the previous one's RTP flow and clock, and repeats its end.
	SignalReplayStarted
	// SignalSenderStarted precedes the first message of a native sender.
	SignalSenderStarted
	// SignalInputBuffering replaces messages that the input passes on after the stream's start, and had received before it.
	SignalInputBuffering
)

// Timestamp is the source gateway's monotonic clock in microseconds. It wraps every 71 minutes.
type Timestamp uint32

// NewTimestamp truncates a time to a Timestamp.
func NewTimestamp(t monotime.Time) Timestamp { return Timestamp(time.Duration(t).Microseconds()) }
