package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// See journal/failure-detection.md for the measurements behind these constants.
const (
	// The timeout is detectMultiplier times the peer's advertised interval, plus the jitter.
	detectMultiplier = 2
	// A false suspicion costs only CPU time, so on a node that has enough, jitter at most doubles the timeout. A node
	// that lags allows for jitterPerLag times its mean lag, which is about the longest silence on a contended host.
	jitterPerLag = 12
	// The jitter that the timeout allows for falls by 1 ms in each jitterDecayFactor milliseconds.
	jitterDecayFactor = 1000
)

// suspicionTimer holds the silence after which a link is suspected.
type suspicionTimer struct {
	// interval is what the peer has advertised.
	interval time.Duration
	// receivedAt is the latest argument of observeArrival, and expectedAt is when the next datagram was then due.
	receivedAt, expectedAt monotime.Time
	// jitterEnd is when the jitter, the time by which a silence has exceeded interval, has decayed to zero.
	jitterEnd monotime.Time
	// meanLag is the argument of SetMeanLag.
	meanLag time.Duration
}

// SetMeanLag sets for how long datagrams have recently waited for the local node.
func (s *Session) SetMeanLag(lag time.Duration) { s.suspicion.meanLag = lag }

func (t *suspicionTimer) getJitterLimit() time.Duration {
	return max(detectMultiplier*t.interval, jitterPerLag*t.meanLag)
}

// observeArrival takes the time of the peer's latest sign of life. Only a silence that has ended affects the timeout.
func (t *suspicionTimer) observeArrival(now, receivedAt monotime.Time) {
	if receivedAt == t.receivedAt {
		return
	}
	if jitter := receivedAt.Sub(t.expectedAt); jitter > 0 && t.receivedAt != 0 {
		t.jitterEnd = max(t.jitterEnd, now.Add(jitterDecayFactor*min(jitter, t.getJitterLimit())))
	}
	t.receivedAt, t.expectedAt = receivedAt, receivedAt.Add(t.interval)
}

// discardSilence keeps the current silence from counting as jitter.
func (t *suspicionTimer) discardSilence() { t.receivedAt = 0 }

// getSuspicionTimeout allows for the ends' lag before it shows as jitter, because an end that lags sends and reads that much less often.
func (s *Session) getSuspicionTimeout(now monotime.Time) time.Duration {
	interval, lag := s.suspicion.interval, s.GetLag()
	jitter := min(max(0, s.suspicion.jitterEnd.Sub(now))/jitterDecayFactor, s.suspicion.getJitterLimit())
	return min(detectMultiplier*interval+max(detectMultiplier*lag, jitter), plan.DetectionTime)
}
