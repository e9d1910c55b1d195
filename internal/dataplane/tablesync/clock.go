package tablesync

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// A manager's sample counts for one to two sampleWindows, so the clock follows a step of the managers' time.
	sampleWindow = 5 * time.Second
	// recoverySampleCount is the number of its neighbours' samples from which a restarted node takes the time.
	recoverySampleCount = 8
	// After that, a neighbour that has heard from a manager at least correctionInterval more recently
	// moves the clock by up to maxCorrection. That exceeds any drift, and limits what a compromised relay can do.
	correctionInterval = time.Minute
	maxCorrection      = 50 * time.Millisecond
)

// managerClock carries the managers' time on the monotonic clock, so the node's wall clock has no effect
// on bookings. A sample can only be late, so the clock follows the highest of the recent ones.
type managerClock struct {
	// offsets holds the Unix time of the monotonic clock's origin in nanoseconds, by the samples since windowStartedAt and by those before.
	offsets         [2]int64
	windowStartedAt monotime.Time
	// synchronizedAt is when a manager last gave the time to this node, or to the neighbour that passed it on.
	synchronizedAt      monotime.Time
	hasManagerSample    bool
	neighborSampleCount int
	latest              time.Time
}

// getTime returns the zero Time until the clock has a sample. It runs backward only if the managers' time has stepped.
func (c *managerClock) getTime(now monotime.Time) time.Time {
	if !c.hasManagerSample && c.neighborSampleCount == 0 {
		return time.Time{}
	}
	if estimate := time.Unix(0, int64(now)+max(c.offsets[0], c.offsets[1])); estimate.After(c.latest) || c.latest.Sub(estimate) > nodeapi.MaxClockError {
		c.latest = estimate
	}
	return c.latest
}

func (c *managerClock) addManagerSample(now monotime.Time, unixNano int64) {
	switch offset := unixNano - int64(now); {
	case unixNano == 0:
		return
	case !c.hasManagerSample:
		c.offsets, c.windowStartedAt = [2]int64{offset, offset}, now
	case now.Sub(c.windowStartedAt) >= sampleWindow:
		c.offsets, c.windowStartedAt = [2]int64{offset, c.offsets[0]}, now
	default:
		c.offsets[0] = max(c.offsets[0], offset)
	}
	c.hasManagerSample, c.synchronizedAt = true, now
}

func (c *managerClock) addNeighborSample(now monotime.Time, received *status) {
	offset, current, synchronizedAt := received.UnixNano-int64(now), max(c.offsets[0], c.offsets[1]), now.Add(-max(0, received.TimeAge))
	switch {
	case received.UnixNano == 0:
		return
	case !c.hasManagerSample && c.neighborSampleCount == 0:
	case !c.hasManagerSample && c.neighborSampleCount < recoverySampleCount:
		offset = max(offset, current)
	case synchronizedAt.Sub(c.synchronizedAt) >= correctionInterval:
		offset = min(max(offset, current-int64(maxCorrection)), current+int64(maxCorrection))
	default:
		return
	}
	c.offsets, c.synchronizedAt = [2]int64{offset, offset}, synchronizedAt
	c.neighborSampleCount++
}

func (c *managerClock) fillStatus(now monotime.Time, sent *status) {
	if current := c.getTime(now); !current.IsZero() {
		sent.UnixNano, sent.TimeAge = current.UnixNano(), now.Sub(c.synchronizedAt)
	}
}

// GetManagerTime returns the managers' time, or the zero Time while the node does not know it.
func (r *Replica) GetManagerTime(now monotime.Time) time.Time { return r.clock.getTime(now) }
