package forwarding

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// stallResolution merges the stalls of one episode, so that a stallLog covers many seconds.
	stallResolution = time.Second
	maxStallCount   = 8
	// maxStallAge is the longest time for which the managers remember a link's fault.
	maxStallAge = 30 * time.Second
)

// stallLog holds the times of the node's latest stalls, newest first. The managers use it to tell them from faults of the circuits.
type stallLog [maxStallCount]monotime.Time

func (l *stallLog) recordStall(now monotime.Time) {
	if l[0] == 0 || now.Sub(l[0]) >= stallResolution {
		copy(l[1:], l[:])
		l[0] = now
	}
}

// addLateness adds the stalls and the overload of this shard to report.
func (e *Engine) addLateness(report *nodeapi.Report) {
	report.IsOverloaded = report.IsOverloaded || e.load.isOverloaded()
	for _, stalledAt := range e.node.stalls {
		if age := e.steppedAt.Sub(stalledAt); stalledAt != 0 && age < maxStallAge {
			report.StallAges = append(report.StallAges, age)
		}
	}
}
