package probe

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Clock gives every process of an emulated cluster the same time: the time
// since the cluster started. Only measurements use it; nodes do not.
type Clock struct{ origin monotime.Time }

// ReadHostClock returns CLOCK_MONOTONIC, which all processes of a host share.
func ReadHostClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}

// NewClock returns the clock whose time is zero when ReadHostClock is hostOrigin.
func NewClock(hostOrigin time.Duration) Clock {
	// A delay between the two readings makes the estimate too late, so the earliest is the best.
	const readingCount = 8
	origin := monotime.Never
	for range readingCount {
		elapsed := ReadHostClock() - hostOrigin
		origin = min(origin, monotime.Now().Add(-elapsed))
	}
	return Clock{origin: origin}
}

// Now returns the cluster's current time.
func (c Clock) Now() time.Duration { return c.ConvertTime(monotime.Now()) }

// ConvertTime returns the cluster's time at a time of this process.
func (c Clock) ConvertTime(local monotime.Time) time.Duration { return local.Sub(c.origin) }
