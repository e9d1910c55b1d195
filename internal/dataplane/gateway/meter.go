package gateway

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

// meter measures the rate and the state of a sequence of messages.
type meter struct {
	byteCount     uint64
	lastMessageAt monotime.Time
	// isActive is set from a sender's first message to its explicit end.
	isActive bool
	// samples starts at the first message after a silence, oldest first.
	samples []meterSample
}

// record counts a message and returns the time since the sender's previous one.
func (m *meter) record(now monotime.Time, size int) (gap time.Duration) {
	if m.isActive {
		gap = now.Sub(m.lastMessageAt)
	}
	if len(m.samples) == 0 {
		m.samples = append(m.samples, meterSample{time: now, byteCount: m.byteCount})
	}
	m.byteCount += uint64(size)
	m.lastMessageAt, m.isActive = now, true
	return gap
}

func (m *meter) getState(now monotime.Time) api.EndpointState {
	switch {
	case !m.isActive:
		return api.EndpointWaiting
	case now.Sub(m.lastMessageAt) > lostTimeout:
		return api.EndpointLost
	default:
		return api.EndpointOnAir
	}
}

// sampleRate ends a sampling interval and returns the average rate in bit/s.
func (m *meter) sampleRate(now monotime.Time) int64 {
	if m.getState(now) != api.EndpointOnAir {
		m.samples = m.samples[:0]
		return 0
	}
	if len(m.samples) > rateIntervalCount {
		m.samples = slices.Delete(m.samples, 0, 1)
	}
	m.samples = append(m.samples, meterSample{time: now, byteCount: m.byteCount})
	return computeRate(m.samples[0], m.samples[len(m.samples)-1])
}

// getSustainedRate returns the lowest rate among the last rateIntervalCount intervals, or zero if there are fewer.
func (m *meter) getSustainedRate() int64 {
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

// runCounter counts the runs of consecutive drops. Each run is one discontinuity.
type runCounter struct {
	count      uint64
	isDropping bool
}

func (c *runCounter) record(isDropped bool) {
	if isDropped && !c.isDropping {
		c.count++
	}
	c.isDropping = isDropped
}

// takeIncrease stores count in previous, and returns by how much it has risen.
func takeIncrease(previous *uint64, count uint64) uint64 {
	increase := count - min(*previous, count)
	*previous = count
	return increase
}
