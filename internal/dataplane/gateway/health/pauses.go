package health

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// Both limits of a pauseTracker are pauseFactor times a measured pause.
	pauseFactor      = 3
	minSignalTimeout = 100 * time.Millisecond
	// pauseWindow spans a group of pictures.
	pauseWindow = 2500 * time.Millisecond
)

// pauseTracker learns how long one sender pauses when it works: an encoder sends each picture in a burst.
type pauseTracker struct {
	// longestPauses holds the longest pause since windowStartedAt, and in each of the windows before.
	longestPauses   [4]time.Duration
	windowStartedAt monotime.Time
	// pauseLimit follows the sender's steadiest window. It never rises, so pauses that grow slowly exceed it too.
	pauseLimit time.Duration
}

// recordPause takes a pause that has ended at arrival. After one above LossTimeout, the sender may have other settings.
func (t *pauseTracker) recordPause(arrival monotime.Time, pause time.Duration) {
	if pause > LossTimeout {
		*t = pauseTracker{windowStartedAt: arrival, pauseLimit: LossTimeout}
		return
	}
	if t.longestPauses[0] = max(t.longestPauses[0], pause); arrival.Sub(t.windowStartedAt) >= pauseWindow {
		t.pauseLimit = min(t.pauseLimit, max(pauseFactor*t.longestPauses[0], plan.MaxGap))
		copy(t.longestPauses[1:], t.longestPauses[:])
		t.longestPauses[0], t.windowStartedAt = 0, arrival
	}
}

// getSignalTimeout returns the silence after which the sender has probably failed.
func (t *pauseTracker) getSignalTimeout() time.Duration {
	return min(max(pauseFactor*slices.Max(t.longestPauses[:]), minSignalTimeout), LossTimeout)
}
