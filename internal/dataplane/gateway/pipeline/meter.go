package pipeline

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// lostTimeout is the silence after which an input or a receiver is off air.
	lostTimeout = time.Second
	// rateIntervalCount is the number of sampling intervals in an average. Four
	// seconds span whole groups of pictures, so key frames do not distort it.
	rateIntervalCount = 4
	// minRateDuration keeps the first burst of a sender from showing as a huge rate.
	minRateDuration = 500 * time.Millisecond
)

type meterSample struct {
	time      monotime.Time
	byteCount uint64
}

// Meter measures the rate and the state of a sequence of messages.
type Meter struct {
	byteCount     uint64
	LastMessageAt monotime.Time
	// IsActive is set from a sender's first message to its explicit end.
	IsActive bool
	// samples starts at the first message after a silence, oldest first.
	samples []meterSample
}

// Record counts a message and returns the time since the sender's previous one.
func (m *Meter) Record(now monotime.Time, size int) (gap time.Duration) {
	if m.IsActive {
		gap = now.Sub(m.LastMessageAt)
	}
	if len(m.samples) == 0 {
		m.samples = append(m.samples, meterSample{time: now, byteCount: m.byteCount})
	}
	m.byteCount += uint64(size)
	m.LastMessageAt, m.IsActive = now, true
	return gap
}

// GetState returns whether the sender is on air.
func (m *Meter) GetState(now monotime.Time) api.EndpointState {
	switch {
	case !m.IsActive:
		return api.EndpointWaiting
	case now.Sub(m.LastMessageAt) > lostTimeout:
		return api.EndpointLost
	default:
		return api.EndpointOnAir
	}
}

// SampleRate ends a sampling interval and returns the average rate in bit/s.
func (m *Meter) SampleRate(now monotime.Time) int64 {
	if m.GetState(now) != api.EndpointOnAir {
		m.samples = m.samples[:0]
		return 0
	}
	if len(m.samples) > rateIntervalCount {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
	m.samples = append(m.samples, meterSample{time: now, byteCount: m.byteCount})
	return computeRate(m.samples[0], m.samples[len(m.samples)-1])
}

// GetSustainedRate returns the lowest rate among the last rateIntervalCount intervals, or zero if there are fewer.
func (m *Meter) GetSustainedRate() int64 {
	if len(m.samples) <= rateIntervalCount {
		return 0
	}
	lowest := int64(math.MaxInt64)
	for index := range rateIntervalCount {
		lowest = min(lowest, computeRate(m.samples[index], m.samples[index+1]))
	}
	return lowest
}

func computeRate(start, end meterSample) int64 {
	return int64(float64(end.byteCount-start.byteCount) * 8 / max(end.time.Sub(start.time), minRateDuration).Seconds())
}

// RunCounter counts the runs of consecutive drops. Each run is one discontinuity.
type RunCounter struct {
	Count      uint64
	isDropping bool
}

// Record takes the outcome of the next message.
func (c *RunCounter) Record(isDropped bool) {
	if isDropped && !c.isDropping {
		c.Count++
	}
	c.isDropping = isDropped
}

// TakeIncrease stores count in previous, and returns by how much it has risen.
func TakeIncrease(previous *uint64, count uint64) uint64 {
	increase := count - min(*previous, count)
	*previous = count
	return increase
}
