package history

import (
	"cmp"
	"time"
)

const (
	// MaxGap is the limit of P3. A probe records each longer gap, and each latency
	// that exceeds the receiver's lowest by more.
	MaxGap = 300 * time.Millisecond
	// MaxMessageSpacing is the spacing above which a probe sends smaller messages.
	MaxMessageSpacing = 60 * time.Millisecond
	// BucketDuration is the resolution of the delivery timeline.
	BucketDuration = 50 * time.Millisecond
)

// Position numbers a message of a stream.
type Position struct {
	// Epoch is positive, and is higher after each restart of the sender.
	Epoch    uint32
	Sequence uint64
}

// Compare orders positions by epoch, then sequence.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Sequence, other.Sequence))
}

// ProbeRecords holds what senders sent and what receivers got. A probe whose
// gateway restarts has one record for each process.
type ProbeRecords struct {
	Transmissions []Transmission
	Receptions    []Reception
}

// Append adds the records of other.
func (r *ProbeRecords) Append(other ProbeRecords) {
	r.Transmissions = append(r.Transmissions, other.Transmissions...)
	r.Receptions = append(r.Receptions, other.Receptions...)
}

// Transmission is the record of one sender. A message that the policer drops takes no position.
type Transmission struct {
	Stream uint32
	Next   Position
	// CompliantDropCount counts the policer's drops while the sender was within its rate.
	CompliantDropCount uint64
	OverloadDropCount  uint64
	// MaxSpacing is the longest scheduled time between two messages.
	MaxSpacing time.Duration
}

// Reception is the record of one receiver.
type Reception struct {
	Subscription uint32
	// IsOutside is true for a receiver on a UDP socket, which cannot learn of discontinuities.
	IsOutside bool

	// MessageCount counts the messages that arrived in order. If it is zero, so are the positions and times.
	MessageCount           uint64
	First, Next            Position
	FirstAt, LastAt        time.Duration
	MinLatency, MaxLatency time.Duration
	MaxGap                 Interval
	// LatestMaxGap is the local maximum that Observations.LocalMaxGaps does not have yet.
	LatestMaxGap LocalMaxGap
	// LastSentAt is the send time of the message that arrived at LastAt.
	LastSentAt time.Duration

	DuplicateCount, ReorderedCount, CorruptCount uint64
	// ForeignCount counts the intact messages of other streams.
	ForeignCount uint64
	// SilentGapCount counts the losses and new epochs that no discontinuity announced.
	SilentGapCount uint64

	// LongGaps holds the times between two messages that exceed MaxGap.
	LongGaps []Interval
	Losses   []Loss
	Delays   []Delay
}

// Loss is a range of messages that were skipped.
type Loss struct {
	// First is the first skipped position, and End is the position after the last.
	First, End Position
	// Count is the number of messages in the range that never arrived.
	Count uint64
	// Sent lasts from the send time of the message before the range to that of the message after it.
	Sent Interval
}

// Delay is a time in which the latency exceeded the receiver's lowest by more than MaxGap.
type Delay struct {
	Interval
	MaxExtraLatency time.Duration
}

// Bucket summarizes the deliveries to the receivers of one process in one BucketDuration.
type Bucket struct {
	Start          time.Duration
	DeliveredBytes uint64
	// MaxGap is the longest gap that ended in the bucket.
	MaxGap Interval
	// MaxExtraLatency is the highest latency above a receiver's lowest, over senders within their rate.
	MaxExtraLatency time.Duration
}
