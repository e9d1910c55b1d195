package admission

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// minPacedRate lets a cluster with few streams change them all at once. It is in streams a second.
	minPacedRate = 64
	// pacerBurstTime exceeds the time between two steps of the Reconciler.
	pacerBurstTime = 250 * time.Millisecond
)

// newPacer returns a full token bucket that spreads changes to many streams over time, which
// bounds the CPU that they take from forwarding. Only methods that take the time may be called on it.
func newPacer() *rate.Limiter { return rate.NewLimiter(minPacedRate, MaxStreamCount) }

// setPace gives pacer the rate that changes streamCount streams in duration.
func setPace(pacer *rate.Limiter, now time.Time, streamCount int, duration time.Duration) {
	streamRate := max(minPacedRate, float64(streamCount)/duration.Seconds())
	pacer.SetLimitAt(now, rate.Limit(streamRate))
	pacer.SetBurstAt(now, int(streamRate*pacerBurstTime.Seconds()))
}
