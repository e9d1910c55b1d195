package monotime

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// hostOrigin is the zero Time on CLOCK_MONOTONIC.
var hostOrigin = measureHostOrigin()

// ReadHostClock returns CLOCK_MONOTONIC, which all processes of a host share.
func ReadHostClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}

// measureHostOrigin returns the earliest of several estimates, because a delay between the two readings makes one too late.
func measureHostOrigin() time.Duration {
	const readingCount = 8
	estimate := time.Duration(math.MaxInt64)
	for range readingCount {
		now := Now()
		estimate = min(estimate, ReadHostClock()-now.Sub(0))
	}
	return estimate
}

// ConvertToHostClock returns a value of ReadHostClock at which t has just passed. t must not be Never.
func (t Time) ConvertToHostClock() time.Duration { return hostOrigin + t.Sub(0) }
