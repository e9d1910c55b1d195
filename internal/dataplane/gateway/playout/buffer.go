// Package playout releases a stream's messages at their ingest time plus a fixed
// latency, so that the output's spacing matches the input's and a failover does
// not show. It needs no shared clock, does no I/O and reads no clock.
package playout

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// The size limit is capacityFactor times what a policed stream can need, plus minCapacity.
	capacityFactor = 4
	minCapacity    = 4 << 20
	// maxBatchSize bounds the time that one Release takes from the event loop.
	maxBatchSize = 1024
)

// Config describes the stream of a Buffer.
type Config struct {
	// Latency is the time from ingest to release. Zero releases on arrival, with pacing only.
	Latency time.Duration
	// PathDelay is the planned delay from the source.
	PathDelay time.Duration
	RateBps   int64
	Burst     time.Duration
}

// Counters counts the messages that a Buffer could not release on time.
type Counters struct {
	// LateCount counts the messages that arrived after their playout time. They are still released.
	LateCount uint64
	// DropCount counts the messages that found the buffer full, which takes a source that is not policed.
	DropCount uint64
}

type timing struct {
	clock *sourceClock
	// ingestedAt is on the source's clock.
	ingestedAt, arrivedAt monotime.Time
}

// Buffer holds messages until their playout time. Call Configure before any other method.
type Buffer struct {
	config   Config
	capacity int
	queue    messagequeue.Queue[timing]
	clock    *sourceClock
	pacer    pacer
	// released is the timing of the latest message that left the buffer.
	released timing
	counters Counters
}

// Configure sets or changes the stream's parameters.
func (b *Buffer) Configure(config Config) {
	b.config = config
	maxBufferingTime := config.Latency + config.Burst + maxPacingDelay
	b.capacity = minCapacity + capacityFactor*int(float64(config.RateBps)/8*maxBufferingTime.Seconds())
	b.pacer.setRate(config.RateBps)
}

// ResetClock declares that later timestamps come from another clock. Stored messages keep their times.
func (b *Buffer) ResetClock() { b.clock = nil }

// Counters returns the buffer's counters.
func (b *Buffer) Counters() Counters { return b.counters }

// Push stores a copy of a message that arrives now.
func (b *Buffer) Push(now monotime.Time, ingest framing.Timestamp, message []byte) {
	if b.queue.Size() >= b.capacity {
		b.counters.DropCount++
		return
	}
	if b.clock == nil {
		b.clock = &sourceClock{}
	}
	entry := timing{clock: b.clock, ingestedAt: b.clock.observe(now, ingest, b.config.PathDelay), arrivedAt: now}
	if b.config.Latency > 0 && b.computePlayoutTime(entry) < now {
		b.counters.LateCount++
	}
	b.queue.Push(entry, message)
}

// Release appends the messages that are due to batch. They are valid until the
// next Push. It also returns when the next message is due, or monotime.Never.
func (b *Buffer) Release(now monotime.Time, batch [][]byte) ([][]byte, monotime.Time) {
	for b.queue.Len() > 0 {
		entry, message := b.queue.Peek()
		var spacing time.Duration
		if entry.clock == b.released.clock {
			spacing = entry.ingestedAt.Sub(b.released.ingestedAt)
		}
		readyAt := max(b.computePlayoutTime(entry), entry.arrivedAt)
		pacedAt := min(b.pacer.computeReleaseTime(spacing, len(message)), readyAt.Add(maxPacingDelay))
		if dueAt := max(readyAt, pacedAt); dueAt > now || len(batch) >= maxBatchSize {
			return batch, max(dueAt, now)
		}
		b.queue.Pop()
		b.pacer.recordRelease(now, pacedAt)
		b.released, entry.clock.isLocked = entry, true
		batch = append(batch, message)
	}
	return batch, monotime.Never
}

// computePlayoutTime limits the wait to twice the latency, whatever the timestamp says.
func (b *Buffer) computePlayoutTime(entry timing) monotime.Time {
	return min(entry.ingestedAt.Add(entry.clock.offset+b.config.Latency), entry.arrivedAt.Add(2*b.config.Latency))
}
