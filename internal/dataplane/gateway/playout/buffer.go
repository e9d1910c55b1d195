// Package playout releases a stream's messages at their ingest time plus a fixed
// latency, so that the output's spacing matches the input's and a failover does
// not show. It needs no shared clock, does no I/O and reads no clock.
package playout

import (
	"iter"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

const (
	// The size limit is capacityFactor times the payload that a policed stream can need, plus
	// minCapacity. The factor pays for the queue's entries, even for messages of one byte.
	capacityFactor = 8
	minCapacity    = 4 << 20

	// Streams share the event loop as a weighted round robin, in which one Release is a turn. A turn
	// has turnWriteCount writes to outputs, or more if turnDuration of the stream takes more in messages
	// of nominalMessageSize. A stream of tiny messages therefore needs many turns, and delays no other.
	turnWriteCount     = 1024
	turnDuration       = 50 * time.Millisecond
	nominalMessageSize = 1316
)

// Config describes the stream of a Buffer.
type Config struct {
	// Latency is the time from ingest to release. Zero releases on arrival, with pacing only.
	Latency time.Duration
	// PathDelay is the planned delay from the source.
	PathDelay time.Duration
	RateBps   int64
	Burst     time.Duration
	// OutputCount is the number of outputs that get each message.
	OutputCount int
}

// Counters counts the messages that a Buffer could not release on time.
type Counters struct {
	// LateCount counts the messages that arrived after their playout time. They are still released.
	LateCount uint64
	// DropCount counts the messages that found the buffer full.
	DropCount uint64
	// MaxTransitTime is the longest that a message has taken from its ingest to its arrival.
	MaxTransitTime time.Duration
}

// Header is what accompanies a message to the outputs.
type Header struct {
	Position streampos.Position
	Mark     nodeapi.Mark
	// Push sets Ingest.
	Ingest framing.Timestamp
}

// Message is a released message.
type Message struct {
	Header
	Data []byte
	// Pin can extend the validity of Data.
	Pin *messagequeue.Pin
}

type timing struct {
	clock  *sourceClock
	header Header
	// ingestedAt is on the source's clock.
	ingestedAt, arrivedAt monotime.Time
	// minSpacing is the message's duration at the pacer's peak rate. It is fixed on arrival, so a later change of rate does not affect it.
	minSpacing time.Duration
}

// Buffer holds messages until their playout time. Call Configure before any other method.
type Buffer struct {
	config Config
	// latency follows config.Latency gradually, so that a change neither stalls nor floods the decoder.
	latency  time.Duration
	pushedAt monotime.Time
	// latestPlayoutAt is the playout time of the latest pushed message.
	latestPlayoutAt monotime.Time
	capacity        int
	maxBatchSize    int
	queue           messagequeue.Queue[timing]
	clock           *sourceClock
	pacer           pacer
	// released is the timing of the latest message that left the buffer.
	released timing
	counters Counters
}

// Configure sets or changes the stream's parameters. The size limit never falls, because
// messages that were accepted under earlier parameters may be stored or still on their way.
func (b *Buffer) Configure(config Config) {
	if b.config = config; b.pushedAt == 0 {
		b.latency = config.Latency
	}
	maxBufferingTime := config.Latency + config.Burst + maxPacingDelay
	b.capacity = max(b.capacity, minCapacity+capacityFactor*int(float64(config.RateBps)/8*maxBufferingTime.Seconds()))
	nominalCount := int(float64(config.RateBps) / 8 * turnDuration.Seconds() / nominalMessageSize)
	b.maxBatchSize = max(turnWriteCount/max(config.OutputCount, 1), min(nominalCount, turnWriteCount))
	b.pacer.setRate(config.RateBps)
}

// ResetClock declares that later timestamps come from another clock. Stored messages keep their times.
func (b *Buffer) ResetClock() { b.clock = nil }

// Counters returns the buffer's counters.
func (b *Buffer) Counters() Counters { return b.counters }

// GetLatestPlayoutTime returns when the latest pushed message is due. It is zero for a buffer without latency.
func (b *Buffer) GetLatestPlayoutTime() monotime.Time {
	if b.config.Latency == 0 {
		return 0
	}
	return b.latestPlayoutAt
}

// GetLatestReleaseTime returns when the latest message left, to within pacerCredit.
func (b *Buffer) GetLatestReleaseTime() monotime.Time { return b.pacer.position }

// GetLatency returns the latency that now applies.
func (b *Buffer) GetLatency() time.Duration { return b.latency }

// GetOldestAge returns the time since the ingest of the oldest message, or zero.
func (b *Buffer) GetOldestAge(now monotime.Time) time.Duration {
	if b.queue.Len() == 0 {
		return 0
	}
	oldest, _ := b.queue.Peek()
	return now.Sub(oldest.ingestedAt) - oldest.clock.offset
}

// SetLatency changes the latency that now applies, at once. It then approaches Config.Latency again.
func (b *Buffer) SetLatency(latency time.Duration) { b.latency = latency }

// HasReleased reports whether any message has left the buffer.
func (b *Buffer) HasReleased() bool { return b.released.clock != nil }

// Len returns the number of stored messages.
func (b *Buffer) Len() int { return b.queue.Len() }

// PrefetchPush prepares for the Push of a message of the usual size.
func (b *Buffer) PrefetchPush() { b.queue.PrefetchPush(nominalMessageSize) }

// Push stores a copy of a message that arrives now. It returns false if the buffer is full.
func (b *Buffer) Push(now monotime.Time, ingest framing.Timestamp, header Header, message []byte) bool {
	if b.queue.Size() >= b.capacity {
		b.counters.DropCount++
		return false
	}
	if b.clock == nil {
		b.clock = &sourceClock{}
	}
	b.slewLatency(now)
	header.Ingest = ingest
	entry := timing{
		clock: b.clock, header: header,
		ingestedAt: b.clock.observe(now, ingest, b.config.PathDelay), arrivedAt: now, minSpacing: b.pacer.computeMinSpacing(len(message)),
	}
	b.counters.MaxTransitTime = max(b.counters.MaxTransitTime, now.Sub(entry.ingestedAt)-b.clock.offset)
	if b.latestPlayoutAt = b.computePlayoutTime(entry); b.config.Latency > 0 && b.latestPlayoutAt < now {
		b.counters.LateCount++
	}
	b.queue.Push(entry, message)
	return true
}

func (b *Buffer) slewLatency(now monotime.Time) {
	elapsed := now.Sub(b.pushedAt)
	if b.pushedAt = now; b.queue.Len() == 0 && elapsed > windowDuration {
		b.latency = b.config.Latency // the decoder has stalled anyway
	}
	b.latency = min(max(b.config.Latency, b.latency-elapsed/fastSlewDivisor), b.latency+elapsed/fastSlewDivisor)
}

// PrefetchRelease prepares for Release. Level 1 follows level 0.
func (b *Buffer) PrefetchRelease(level int) {
	b.queue.PrefetchHead(level)
	if level == 0 {
		prefetch.Value(b.clock)
	}
}

// Release appends the messages that are due to batch. They are valid until the
// next Push. It also returns when the next message is due, or monotime.Never.
func (b *Buffer) Release(now monotime.Time, batch []Message) ([]Message, monotime.Time) {
	for b.queue.Len() > 0 {
		entry, message := b.queue.Peek()
		var spacing time.Duration
		if entry.clock == b.released.clock {
			spacing = entry.ingestedAt.Sub(b.released.ingestedAt)
		}
		readyAt := max(b.computePlayoutTime(entry), entry.arrivedAt)
		pacedAt := min(b.pacer.computeReleaseTime(spacing, entry.minSpacing), readyAt.Add(maxPacingDelay))
		if dueAt := max(readyAt, pacedAt); dueAt > now || len(batch) >= b.maxBatchSize {
			return batch, max(dueAt, now)
		}
		batch = append(batch, Message{entry.header, message, b.queue.GetPin()})
		b.queue.Pop()
		b.pacer.recordRelease(now, pacedAt, readyAt)
		b.released, entry.clock.isLocked = entry, true
	}
	return batch, monotime.Never
}

// Clear discards every message.
func (b *Buffer) Clear() { b.queue = messagequeue.Queue[timing]{} }

// computePlayoutTime limits the wait to twice the latency, whatever the timestamp says.
func (b *Buffer) computePlayoutTime(entry timing) monotime.Time {
	return min(entry.ingestedAt.Add(entry.clock.offset+b.latency), entry.arrivedAt.Add(2*b.latency))
}

// IterateMessages yields each stored message, without a Pin, and its playout time.
func (b *Buffer) IterateMessages() iter.Seq2[Message, monotime.Time] {
	return func(yield func(Message, monotime.Time) bool) {
		for entry, data := range b.queue.All() {
			if !yield(Message{Header: entry.header, Data: data}, b.computePlayoutTime(entry)) {
				return
			}
		}
	}
}
