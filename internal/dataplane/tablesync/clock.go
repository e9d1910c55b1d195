package tablesync

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/clocksync"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// recoverySampleCount is the number of its neighbours' samples from which a restarted node takes the time.
	recoverySampleCount = 8
	// After that, a neighbour that has heard from a manager at least correctionInterval more recently
	// moves the clock by up to maxCorrection. That exceeds any drift, and limits what a compromised relay can do.
	correctionInterval = time.Minute
	maxCorrection      = 50 * time.Millisecond
)

// managerClock carries the managers' time on the monotonic clock, so the node's wall clock has no effect on bookings.
type managerClock struct {
	remote clocksync.RemoteClock
	// synchronizedAt is when a manager last gave the time to this node, or to the neighbour that passed it on.
	synchronizedAt      monotime.Time
	hasManagerSample    bool
	neighborSampleCount int
	latest              time.Time
}

// getTime returns the zero Time until the clock has a sample. It runs backward only if the managers' time has stepped.
func (c *managerClock) getTime(now monotime.Time) time.Time {
	if estimate := c.remote.GetTime(now); estimate.After(c.latest) || c.latest.Sub(estimate) > nodeapi.MaxClockError {
		c.latest = estimate
	}
	return c.latest
}

// addWatchSample lets only an agreed time step the clock, because any other may be that of one wrong clock.
func (c *managerClock) addWatchSample(now monotime.Time, update *nodeapi.WatchUpdate) {
	current := c.remote.GetTime(now)
	isStep := !current.IsZero() && time.Unix(0, update.UnixNano).Sub(current).Abs() > nodeapi.MaxClockError
	if update.UnixNano != 0 && (update.IsTimeAgreed || !isStep) {
		c.addManagerSample(now, update.UnixNano)
	}
}

func (c *managerClock) addManagerSample(now monotime.Time, unixNano int64) {
	c.remote.AddSample(now, unixNano)
	c.hasManagerSample, c.synchronizedAt = true, now
}

func (c *managerClock) addNeighborSample(now monotime.Time, received *status) {
	sample, current, synchronizedAt := received.UnixNano, c.remote.GetTime(now).UnixNano(), now.Add(-max(0, received.TimeAge))
	switch {
	case received.UnixNano == 0:
		return
	case !c.hasManagerSample && c.neighborSampleCount == 0:
	case !c.hasManagerSample && c.neighborSampleCount < recoverySampleCount:
		sample = max(sample, current)
	case synchronizedAt.Sub(c.synchronizedAt) >= correctionInterval:
		sample = min(max(sample, current-int64(maxCorrection)), current+int64(maxCorrection))
	default:
		return
	}
	c.remote.Set(now, sample)
	c.synchronizedAt = synchronizedAt
	c.neighborSampleCount++
}

func (c *managerClock) fillStatus(now monotime.Time, sent *status) {
	if current := c.getTime(now); !current.IsZero() {
		sent.UnixNano, sent.TimeAge = current.UnixNano(), now.Sub(c.synchronizedAt)
	}
}

// GetManagerTime returns the managers' time, or the zero Time while the node does not know it.
func (r *Replica) GetManagerTime(now monotime.Time) time.Time { return r.clock.getTime(now) }
