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

	// minInterval is about the cost of a wake-up.
	minInterval = 20 * time.Microsecond
)

// moderator limits the rate of the event loop's iterations, as a network card moderates its
// interrupts. A loop that runs less than once in each batch interval handles every event at once.
// Above that rate, events wait for the end of the interval, and share one wake-up and its system calls.
type moderator struct {
	ContentionMonitor
	// period is Options.Period.
	period    time.Duration
	isGateway bool

	// hasLongBatches doubles the longest interval.
	hasLongBatches bool

	// nextAt is the earliest start of the next iteration.
	nextAt monotime.Time
}

func newModerator(period time.Duration, isGateway bool) moderator {
	return moderator{period: period, isGateway: isGateway}
}

func getMaxInterval(isGateway bool) time.Duration {
	if isGateway {
		return maxGatewayInterval
	}
	return maxRelayInterval
}

// recordIteration moves nextAt by interval. A loop that has been idle has credit for two further iterations.
func (m *moderator) recordIteration(startedAt monotime.Time, duration, interval time.Duration) {
	m.RecordIterationTime(duration)
	nextAt := min(max(m.nextAt.Add(interval), startedAt.Add(-interval)), startedAt.Add(interval))
	// Intervals end at their multiples on the host's clock, so the nodes of one host share timer interrupts.
	m.nextAt = nextAt.Add(-nextAt.ConvertToHostClock() % interval)
}

// computeInterval returns the batch interval, rounded down to period times a power of two.
func (m *moderator) computeInterval() time.Duration {
	maxInterval := getMaxInterval(m.isGateway)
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
