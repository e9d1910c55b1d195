package history

import (
	"context"
	"math"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
)

// readDrainTimes returns the times in which any of targets was drained, according to the events.
func readDrainTimes(ctx context.Context, store Store, targets []string) (intervalSet, error) {
	ranges := make([]archive.Range, len(targets))
	for index, target := range targets {
		ranges[index].Prefix = formatSubjectPrefix(target)
	}
	results, err := store.Scan(ctx, ranges)
	var drains []interval
	for _, entries := range results {
		isDrained := false
		for _, event := range decodeEntries[storedEvent](entries) {
			if event.Kind == api.EventDrained && !isDrained {
				isDrained, drains = true, append(drains, interval{event.Time, math.MaxInt64})
			} else if event.Kind == api.EventUndrained && isDrained {
				isDrained, drains[len(drains)-1].end = false, event.Time
			}
		}
	}
	return newIntervalSet(drains...), err
}

// selectPlannedOutages returns the outages that began in a drain, each up to the end of that drain.
// The carrier answers for a failure that made the operator drain the link, and for work that overruns its window.
func selectPlannedOutages(outages, drains intervalSet) (planned intervalSet) {
	for _, outage := range outages {
		if drained := drains.clip(outage); len(drained) > 0 && drained[0].start == outage.start {
			planned = append(planned, drained[0])
		}
	}
	return planned
}
