package node

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// See journal/event-loop.md for the measurements behind these constants.
const (
	// The batch interval is loadFactor times the duration of an iteration, up to Options.Period. A wake-up
	// costs about as much as a short iteration, so batching starts at about 5% of a core.
	loadFactor = 40
	// It is at least contentionFactor times the time for which the loop waits for a core, up to a limit for each role.
	contentionFactor   = 8
	maxRelayInterval   = 2 * time.Millisecond
	maxGatewayInterval = MaxPeriod
	// From a mean lag of longBatchLag, a gateway batches twice as long. Gateways yield before relays
	// do, because a path has only two, and each hop of a detour waits for a relay's batch twice.
	longBatchLag = time.Millisecond

	// The host is contended if an iteration takes contendedLoadPercent of that limit, and the
	// wait for a core contendedWaitPercent. A lightly loaded node would have little to save.
	contendedLoadPercent = 10
	contendedWaitPercent = 20

	// Both times are averages over about smoothingCount samples.
	smoothingCount = 64
	// minInterval is about the cost of a wake-up.
	minInterval = 20 * time.Microsecond
)

// moderator limits the rate of the event loop's iterations, as a network card moderates its
// interrupts. A loop that runs less than once in each batch interval handles every event at once.
// Above that rate, events wait for the end of the interval, and share one wake-up and its system calls.
type moderator struct {
	// period is Options.Period, and maxInterval the limit for the node's role.
	period, maxInterval time.Duration

	// hasLongBatches doubles maxInterval.
	hasLongBatches bool

	iterationTime, wakeLatency time.Duration
	// nextAt is the earliest start of the next iteration.
	nextAt monotime.Time
}

func newModerator(period time.Duration, isGateway bool) moderator {
	if isGateway {
		return moderator{period: period, maxInterval: maxGatewayInterval}
	}
	return moderator{period: period, maxInterval: maxRelayInterval}
}

// updateAverage limits the sample, so that one stall does not lengthen many batches.
func updateAverage(average *time.Duration, sample time.Duration) {
	*average += (min(sample, maxRelayInterval) - *average) / smoothingCount
}

// recordWakeLatency takes the time from the expiration of the loop's timer until the loop ran.
func (m *moderator) recordWakeLatency(latency time.Duration) { updateAverage(&m.wakeLatency, latency) }

// recordIteration moves nextAt by interval. A loop that has been idle has credit for two further iterations.
func (m *moderator) recordIteration(startedAt monotime.Time, duration, interval time.Duration) {
	updateAverage(&m.iterationTime, duration)
	nextAt := min(max(m.nextAt.Add(interval), startedAt.Add(-interval)), startedAt.Add(interval))
	// Intervals end at their multiples on the host's clock, so the nodes of one host share timer interrupts.
	m.nextAt = nextAt.Add(-nextAt.ConvertToHostClock() % interval)
}

// isHostContended reports whether a busy loop waits for a core. That precedes any lag, because the loop still keeps up.
func (m *moderator) isHostContended() bool {
	return 100*m.iterationTime >= contendedLoadPercent*m.maxInterval && 100*m.wakeLatency >= contendedWaitPercent*m.maxInterval
}

// computeInterval returns the batch interval, rounded down to period times a power of two.
func (m *moderator) computeInterval() time.Duration {
	maxInterval := m.maxInterval
	if m.hasLongBatches {
		maxInterval *= 2
	}
	target := max(min(loadFactor*m.iterationTime, m.period), min(contentionFactor*m.wakeLatency, maxInterval), minInterval)
	interval := m.period
	for 2*interval <= target {
		interval *= 2
	}
	for interval > target {
		interval /= 2
	}
	return interval
}
