package replica

import (
	"sync/atomic"
	"time"
)

// Go has no priorities, so in a busy manager each step of a heartbeat or of a witness request waits for the scheduler. An election
// would not help: the next leader gets the same load, and the cost of the change besides (I14). So each replica measures
// that wait and announces it, and the timeouts for its silence grow by it. See journal/elections-under-load.md.
const (
	// latenessSampleCount is the number of recent ticks whose lateness adds up.
	latenessSampleCount = 40
	// normalLateness is the scheduler's time slice. It does not count.
	normalLateness = 10 * time.Millisecond
	// maxSampleLateness keeps one pause of the process from counting as lasting load.
	maxSampleLateness = 100 * time.Millisecond
	maxLateness       = latenessSampleCount * maxSampleLateness
	// Witnesses announce nothing, so the slowest round of the last roundMemory, times roundFactor, stands for their lateness.
	roundMemory = 5 * time.Second
	roundFactor = 3
)

// lateness holds how long the recent ticks have waited for the scheduler. The node's mutex guards it, except for extension.
type lateness struct {
	samples   [latenessSampleCount]time.Duration
	nextIndex int
	sum       time.Duration
	// slowestRound ended at slowestRoundAt.
	slowestRound   time.Duration
	slowestRoundAt time.Time
	// extension is the time.Duration that getTimeoutExtension returns.
	extension atomic.Int64
}

func (l *lateness) addSample(delay time.Duration) {
	sample := min(max(0, delay-normalLateness), maxSampleLateness)
	l.sum += sample - l.samples[l.nextIndex]
	l.samples[l.nextIndex] = sample
	l.nextIndex = (l.nextIndex + 1) % len(l.samples)
}

// addRound records the duration of a round on the witnesses that has succeeded.
func (l *lateness) addRound(now time.Time, duration time.Duration) {
	if duration >= l.getSlowestRound(now) {
		l.slowestRound = duration
		l.slowestRoundAt = now
	}
}

func (l *lateness) getSlowestRound(now time.Time) time.Duration {
	if now.Sub(l.slowestRoundAt) > roundMemory {
		return 0
	}
	return l.slowestRound
}

// getTimeoutExtension returns the highest lateness of this replica, of those that it hears from, and of the witnesses. It needs no mutex.
func (l *lateness) getTimeoutExtension() time.Duration { return time.Duration(l.extension.Load()) }

// recordLateness is called after each tick, with the time that the tick took from its due time through the scheduler's queue.
func (n *node) recordLateness(delay time.Duration) {
	n.lateness.addSample(delay)
	extension := max(n.lateness.sum, min(roundFactor*n.lateness.getSlowestRound(time.Now()), maxLateness))
	for _, other := range n.peers {
		if n.hasContact(other) {
			extension = max(extension, other.getLateness())
		}
	}
	n.lateness.extension.Store(int64(extension))
}

// getLateness returns what the peer has announced, unless its connection has closed, as it does when its process ends.
func (p *peer) getLateness() time.Duration {
	if p.source == nil || p.source.lifetime.Err() != nil {
		return 0
	}
	return min(p.state.Lateness, maxLateness)
}

// getSilenceAllowance returns how much longer than usual other may be silent, because it or this replica is late.
func (n *node) getSilenceAllowance(other *peer) time.Duration {
	if other == nil || other.source == nil || other.source.lifetime.Err() != nil {
		return 0
	}
	return max(n.lateness.sum, other.getLateness())
}

func (n *node) hasContact(other *peer) bool {
	return time.Since(other.receivedAt) < contactTimeout+n.getSilenceAllowance(other)
}
