package health

import (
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

// longestPauses holds the two longest of some pauses.
type longestPauses struct{ first, second time.Duration }

func (p *longestPauses) addPause(pause time.Duration) {
	p.first, p.second = max(p.first, pause), max(p.second, min(p.first, pause))
}

// pauseTracker learns how long one sender pauses when it works: an encoder sends each picture in a burst.
type pauseTracker struct {
	// windows holds the pauses since windowStartedAt, and those of each window before.
	windows         [4]longestPauses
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
	if t.windows[0].addPause(pause); arrival.Sub(t.windowStartedAt) >= pauseWindow {
		t.pauseLimit = min(t.pauseLimit, max(pauseFactor*t.windows[0].first, plan.MaxGap))
		copy(t.windows[1:], t.windows[:])
		t.windows[0], t.windowStartedAt = longestPauses{}, arrival
	}
}

// getSignalTimeout returns the silence after which the sender has probably failed. It follows
// only a pause that has recurred, so one outage does not delay the detection of the next.
func (t *pauseTracker) getSignalTimeout() time.Duration {
	var recent longestPauses
	for _, window := range t.windows {
		recent.addPause(window.first)
		recent.addPause(window.second)
	}
	return min(max(pauseFactor*recent.second, minSignalTimeout), LossTimeout)
}
