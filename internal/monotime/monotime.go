// Package monotime defines the monotonic timestamp that the data plane passes
// as an argument, so that the same logic runs in real and in virtual time.
package monotime

import (
	"math"
	"time"
)

// Time is a count of nanoseconds from an arbitrary origin. Values from
// different processes are not comparable.
type Time int64

// Never is later than every real timestamp. It means "no deadline".
const Never Time = math.MaxInt64

// origin precedes process start, so the zero Time is always in the distant past.
var origin = time.Now().Add(-time.Hour)

// Now reads the monotonic clock. Packages without I/O must not call it.
func Now() Time { return Time(time.Since(origin)) }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Truncate rounds t down to a multiple of duration.
func (t Time) Truncate(duration time.Duration) Time { return t - t%Time(duration) }

// Sub returns t-earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }
