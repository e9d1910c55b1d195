// Package clocksync derives the managers' time from samples of other hosts' clocks. It reads no clock itself.
package clocksync

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A sample counts for one to two sampleWindows, so a RemoteClock follows a backward step of its source.
const sampleWindow = 5 * time.Second

// RemoteClock carries another host's time on the local monotonic clock. A sample can only be late,
// so it follows the highest of the recent ones. The zero value has no sample.
type RemoteClock struct {
	// offsets holds the Unix time of the monotonic clock's origin in nanoseconds, by the samples since windowStartedAt and by those before.
	offsets         [2]int64
	windowStartedAt monotime.Time
	hasSample       bool
}

// AddSample records that a message with the source's time unixNano has arrived at now.
func (c *RemoteClock) AddSample(now monotime.Time, unixNano int64) {
	switch offset := unixNano - int64(now); {
	case !c.hasSample:
		*c = RemoteClock{[2]int64{offset, offset}, now, true}
	case now.Sub(c.windowStartedAt) >= sampleWindow:
		c.offsets, c.windowStartedAt = [2]int64{offset, c.offsets[0]}, now
	default:
		c.offsets[0] = max(c.offsets[0], offset)
	}
}

// Set replaces all samples by one.
func (c *RemoteClock) Set(now monotime.Time, unixNano int64) {
	c.hasSample = false
	c.AddSample(now, unixNano)
}

// GetTime returns the source's time at now, or the zero Time without a sample.
func (c *RemoteClock) GetTime(now monotime.Time) time.Time {
	if !c.hasSample {
		return time.Time{}
	}
	return time.Unix(0, int64(now)+max(c.offsets[0], c.offsets[1]))
}
