package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// See journal/failure-detection.md for the measurements behind these constants.
const (
	// The base of the timeout is jitterFactor times the longest silence of the last
	// several seconds, within these limits.
	minSuspicionTime     = 12 * time.Millisecond
	maxBaseSuspicionTime = 24 * time.Millisecond
	jitterFactor         = 2
	// Above that, the timeout is stallFactor times a silence or a local stall of the last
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
	// silence is the latest argument of observeSilence.
	silence                           time.Duration
	jitterEnd, stallEnd, suspicionEnd monotime.Time
}

// observeSilence takes the current silence. Only one that has ended affects the timeout.
func (t *suspicionTimer) observeSilence(now monotime.Time, silence time.Duration) {
	if silence < t.silence {
		t.jitterEnd = max(t.jitterEnd, jitterDecay.getEnd(now, min(t.silence, maxBaseSuspicionTime)))
		t.recordStall(now, t.silence)
	}
	t.silence = silence
}

func (t *suspicionTimer) recordStall(now monotime.Time, stall time.Duration) {
	t.stallEnd = max(t.stallEnd, stallDecay.getEnd(now, min(stall, plan.DetectionTime/stallFactor)))
}

func (t *suspicionTimer) recordFalseSuspicion(now monotime.Time) {
	t.suspicionEnd = suspicionDecay.getEnd(max(now, t.suspicionEnd), suspicionStep)
}

func (t *suspicionTimer) getTimeout(now monotime.Time) time.Duration {
	base := min(max(jitterFactor*jitterDecay.getDuration(now, t.jitterEnd), minSuspicionTime), maxBaseSuspicionTime)
	timeout := max(base, stallFactor*stallDecay.getDuration(now, t.stallEnd)) + suspicionDecay.getDuration(now, t.suspicionEnd)
	return min(timeout, plan.DetectionTime)
}
