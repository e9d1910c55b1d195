package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// An input has lost its signal after lossPauseFactor times its longest recent pause, within these limits.
	minLossTimeout  = 100 * time.Millisecond
	maxLossTimeout  = time.Second
	lossPauseFactor = 3
	// A pause is recent for one to two pauseWindows.
	pauseWindow = 5 * time.Second
	// qualificationTime is how long an input needs a signal before a stream changes to it, so an intermittent one never wins.
	qualificationTime = time.Second
)

// signalMonitor tells whether one of a stream's two inputs has a signal. The zero value has none.
type signalMonitor struct {
	// startedAt is the first arrival after the latest loss of the signal.
	startedAt, lastArrival monotime.Time
	// longestPauses holds the longest pause since windowStartedAt, and in the window before.
	longestPauses   [2]time.Duration
	windowStartedAt monotime.Time
}

func (m *signalMonitor) record(arrival monotime.Time) {
	pause := arrival.Sub(m.lastArrival)
	if pause > m.getTimeout() {
		m.startedAt = arrival
	}
	if arrival.Sub(m.windowStartedAt) >= pauseWindow {
		m.longestPauses, m.windowStartedAt = [2]time.Duration{0, m.longestPauses[0]}, arrival
	}
	if pause < maxLossTimeout {
		m.longestPauses[0] = max(m.longestPauses[0], pause)
	}
	m.lastArrival = arrival
}

func (m *signalMonitor) getTimeout() time.Duration {
	return min(max(lossPauseFactor*max(m.longestPauses[0], m.longestPauses[1]), minLossTimeout), maxLossTimeout)
}

// hasSignal is stricter for an input that is not in use. Two senders that stop together therefore cause no switch.
func (m *signalMonitor) hasSignal(now monotime.Time, isInUse bool) bool {
	silence := now.Sub(m.lastArrival)
	if isInUse {
		return silence <= m.getTimeout()
	}
	return silence <= m.getTimeout()/2 && now.Sub(m.startedAt) >= qualificationTime
}
