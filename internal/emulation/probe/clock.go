package probe

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Clock gives every process of an emulated cluster the same time: the time
// since the cluster started. Only measurements use it; nodes do not.
type Clock struct{ origin monotime.Time }

// NewClock returns the clock whose time is zero when monotime.ReadHostClock is hostOrigin.
func NewClock(hostOrigin time.Duration) Clock {
	return Clock{origin: monotime.Time(hostOrigin - monotime.Time(0).ConvertToHostClock())}
}

// Now returns the cluster's current time.
func (c Clock) Now() time.Duration { return c.ConvertTime(monotime.Now()) }

// ConvertTime returns the cluster's time at a time of this process.
func (c Clock) ConvertTime(local monotime.Time) time.Duration { return local.Sub(c.origin) }
