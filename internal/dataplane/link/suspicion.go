package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// See journal/failure-detection.md for the measurements behind these constants.
const (
	// The timeout is detectMultiplier times the peer's advertised interval, plus a margin. Jitter is the
	// time by which a silence has exceeded that interval.
	detectMultiplier = 2
	// The margin is the highest jitter of the last several seconds, up to maxJitterMargin.
	maxJitterMargin = 12 * time.Millisecond
	// It is at least stallFactor times the jitter or a local stall of the last
	// second. On an overloaded host these recur, and detours would add to the load.
	stallFactor = 2
	// Each false suspicion adds suspicionStep, so a noisy link converges on one in 2 s.
	suspicionStep = 4 * time.Millisecond

	jitterDecay    decayRate = 1000
	stallDecay     decayRate = 25
	suspicionDecay decayRate = 500
)

// decayRate is the time in which a duration falls by one unit. Such a duration is stored as the time when it reaches zero.
type decayRate time.Duration

func (r decayRate) getDuration(now, end monotime.Time) time.Duration {
	return max(0, end.Sub(now)) / time.Duration(r)
}

func (r decayRate) getEnd(now monotime.Time, duration time.Duration) monotime.Time {
	return now.Add(duration * time.Duration(r))
}

// suspicionTimer adapts the silence after which a link is suspected.
type suspicionTimer struct {
	// interval is what the peer has advertised.
	interval time.Duration
	// receivedAt is the latest argument of observeArrival, and expectedAt is when the next datagram was then due.
	receivedAt, expectedAt            monotime.Time
	jitterEnd, stallEnd, suspicionEnd monotime.Time
}

// observeArrival takes the time of the peer's latest sign of life. Only a silence that has ended affects the timeout.
// A stall delays datagrams and loses none, so a silence that ended with a loss, at lostAt, was an interruption of the link.
func (t *suspicionTimer) observeArrival(now, receivedAt, lostAt monotime.Time) {
	if receivedAt == t.receivedAt {
		return
	}
	if jitter := receivedAt.Sub(t.expectedAt); jitter > 0 && t.receivedAt != 0 {
		t.jitterEnd = max(t.jitterEnd, jitterDecay.getEnd(now, min(jitter, maxJitterMargin)))
		if lostAt <= t.receivedAt {
			t.recordStall(now, jitter)
		}
	}
	t.receivedAt, t.expectedAt = receivedAt, receivedAt.Add(t.interval)
}

// discardSilence keeps the current silence from counting as jitter.
func (t *suspicionTimer) discardSilence() { t.receivedAt = 0 }

func (t *suspicionTimer) recordStall(now monotime.Time, stall time.Duration) {
	t.stallEnd = max(t.stallEnd, stallDecay.getEnd(now, min(stall, plan.DetectionTime/stallFactor)))
}

func (t *suspicionTimer) recordFalseSuspicion(now monotime.Time) {
	t.suspicionEnd = suspicionDecay.getEnd(max(now, t.suspicionEnd), suspicionStep)
}

func (t *suspicionTimer) getTimeout(now monotime.Time) time.Duration {
	margin := max(jitterDecay.getDuration(now, t.jitterEnd), stallFactor*stallDecay.getDuration(now, t.stallEnd))
	timeout := detectMultiplier*t.interval + margin + suspicionDecay.getDuration(now, t.suspicionEnd)
	return min(timeout, plan.DetectionTime)
}
