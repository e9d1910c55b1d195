package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// A healthy event loop drains its socket at least once in each normalDrainInterval.
	normalDrainInterval = 7 * time.Millisecond
	// overloadLateness is the accumulated excess over that interval from which a node is
	// overloaded. maxLateness lets a few timely iterations end the overload after one long stall.
	overloadLateness = 20 * time.Millisecond
	maxLateness      = 40 * time.Millisecond
)

// overloadMonitor tells whether a node lacks the CPU time for its traffic. Neither
// it nor its neighbours then lend idle capacity on its links. Without that, the false
// suspicions and repairs that an overload causes would sustain it. See journal/overload.md.
type overloadMonitor struct {
	hasUnreadDatagrams, isOverloaded bool
	drainedAt                        monotime.Time
	lateness                         time.Duration
}

// SetUnreadDatagrams tells the engine whether datagrams still wait for Receive at the next Step.
func (e *Engine) SetUnreadDatagrams(hasUnreadDatagrams bool) {
	e.overload.hasUnreadDatagrams = hasUnreadDatagrams
}

func (m *overloadMonitor) update(now monotime.Time) {
	if m.drainedAt == 0 {
		m.drainedAt = now
	}
	lateness := min(max(0, m.lateness+now.Sub(m.drainedAt)-normalDrainInterval), maxLateness)
	// One stall is no overload, and what waited during it should leave at once.
	m.isOverloaded = lateness >= overloadLateness && (m.hasUnreadDatagrams || m.lateness > 0)
	if !m.hasUnreadDatagrams {
		m.drainedAt, m.lateness = now, lateness
	}
}

// isBehind reports whether a missing datagram may still wait in the socket, or was dropped there.
func (m *overloadMonitor) isBehind() bool { return m.isOverloaded && m.hasUnreadDatagrams }
