package node

import "time"

const (
	// The host is contended if an iteration takes contendedLoadPercent of the longest batch interval, and
	// the wait for a core contendedWaitPercent. A lightly loaded node would have little to save.
	contendedLoadPercent = 10
	contendedWaitPercent = 20

	// Both times are averages over about smoothingCount samples.
	smoothingCount = 64
)

// ContentionMonitor measures for how long an event loop works, and for how long it waits for a core.
type ContentionMonitor struct {
	iterationTime, wakeLatency time.Duration
}

// updateAverage limits the sample, so that one stall does not lengthen many batches.
func updateAverage(average *time.Duration, sample time.Duration) {
	*average += (min(sample, maxRelayInterval) - *average) / smoothingCount
}

// RecordWakeLatency takes the time from the expiration of the loop's timer until the loop ran.
func (m *ContentionMonitor) RecordWakeLatency(latency time.Duration) {
	updateAverage(&m.wakeLatency, latency)
}

// RecordIterationTime takes the duration of an iteration.
func (m *ContentionMonitor) RecordIterationTime(duration time.Duration) {
	updateAverage(&m.iterationTime, duration)
}

// IsHostContended reports whether a busy loop waits for a core. That precedes any lag, because the loop still keeps up.
func (m *ContentionMonitor) IsHostContended(isGateway bool) bool {
	maxInterval := getMaxInterval(isGateway)
	return 100*m.iterationTime >= contendedLoadPercent*maxInterval && 100*m.wakeLatency >= contendedWaitPercent*maxInterval
}
