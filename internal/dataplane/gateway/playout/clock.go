package playout

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// windowDuration is the length of each of the two windows of the minimum filter.
	// It exceeds the queueing after a burst or a failover.
	windowDuration = 5 * time.Second
	// slewDivisor limits corrections to 500 ppm, which exceeds the drift between any two working clocks.
	slewDivisor = 2000
	// fastSlewDivisor removes excess latency above fastSlewThreshold at 2%.
	fastSlewDivisor   = 50
	fastSlewThreshold = 50 * time.Millisecond
	// An excess above backlogThreshold means that the stream started with a backlog, which leaves at catchUpSpeed like any other.
	backlogThreshold = 300 * time.Millisecond
	// So does any excess above jitterThreshold, until the clock has had none for windowDuration.
	jitterThreshold = 3 * time.Millisecond
)

// sourceClock maps the clock of one run of the source gateway to the local one.
//
// A message's transit time, its arrival minus its timestamp, is the sum of the
// offset between the clocks, the path's delay and queueing. The fastest recent
// message did not queue, and the plan gives the path's delay.
type sourceClock struct {
	// offset converts a source time to local time.
	offset time.Duration
	// isLocked is set from the first release. Then offset only slews, which keeps the spacing.
	isLocked bool
	// settledAt is when jitterThreshold ceases to apply.
	settledAt monotime.Time

	lastTransit                     time.Duration
	currentMinimum, previousMinimum time.Duration
	windowStartedAt, updatedAt      monotime.Time
}

// observe takes a message that arrives now, and returns its timestamp without the wrap.
func (c *sourceClock) observe(now monotime.Time, ingest framing.Timestamp, pathDelay time.Duration) monotime.Time {
	// Transit times change slowly, so unwrapping them also works across hours of silence.
	change := int32(framing.NewTimestamp(now) - ingest - framing.Timestamp(c.lastTransit.Microseconds()))
	c.lastTransit += time.Duration(change) * time.Microsecond
	c.moveOffset(now, c.filterMinimum(now, c.lastTransit-pathDelay))
	return now.Add(-c.lastTransit)
}

func (c *sourceClock) filterMinimum(now monotime.Time, sample time.Duration) time.Duration {
	switch age := now.Sub(c.windowStartedAt); {
	case age >= 2*windowDuration || c.updatedAt == 0:
		c.previousMinimum, c.currentMinimum, c.windowStartedAt = sample, sample, now
	case age >= windowDuration:
		c.previousMinimum, c.currentMinimum, c.windowStartedAt = c.currentMinimum, sample, now
	default:
		c.currentMinimum = min(c.currentMinimum, sample)
	}
	return min(c.previousMinimum, c.currentMinimum)
}

func (c *sourceClock) moveOffset(now monotime.Time, target time.Duration) {
	elapsed := now.Sub(c.updatedAt)
	c.updatedAt = now
	switch {
	case !c.isLocked:
		c.offset, c.settledAt = target, now.Add(windowDuration)
	case c.offset-target > backlogThreshold || (now < c.settledAt && c.offset-target > jitterThreshold):
		c.offset, c.settledAt = max(target, c.offset-elapsed+elapsed/catchUpSpeed), now.Add(windowDuration)
	case c.offset-target > fastSlewThreshold:
		c.offset = max(target, c.offset-elapsed/fastSlewDivisor)
	default:
		c.offset = min(max(target, c.offset-elapsed/slewDivisor), c.offset+elapsed/slewDivisor)
	}
}
