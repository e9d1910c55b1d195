package history

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
)

// readDrainTimes returns the times in which any of targets was drained, according to the events.
func readDrainTimes(ctx context.Context, store Store, targets []string) (intervalSet, error) {
	// The first range has the restores. Each ends every drain, and is followed by an event for each one that is then in force.
	ranges := []archive.Range{{Prefix: formatSubjectPrefix("")}}
	for _, target := range targets {
		a, b, _ := strings.Cut(target, ":") // A topology may have swapped a link's ends.
		ranges = append(ranges, archive.Range{Prefix: formatSubjectPrefix(target)}, archive.Range{Prefix: formatSubjectPrefix(b + ":" + a)})
	}
	results, err := store.Scan(ctx, ranges)
	if err != nil {
		return nil, err
	}
	restores := slices.DeleteFunc(decodeEntries[storedEvent](results[0]), func(event storedEvent) bool { return event.Kind != api.EventClusterRestored })
	var drains []interval
	for pair := range slices.Chunk(results[1:], 2) {
		events, isDrained := append(decodeEntries[storedEvent](slices.Concat(pair...)), restores...), false
		slices.SortFunc(events, func(a, b storedEvent) int {
			return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Sequence, b.Sequence))
		})
		for _, event := range events {
			if event.Kind == api.EventDrained && !isDrained {
				isDrained, drains = true, append(drains, interval{event.Time, math.MaxInt64})
			} else if (event.Kind == api.EventUndrained || event.Kind == api.EventClusterRestored) && isDrained {
				isDrained, drains[len(drains)-1].end = false, event.Time
			}
		}
	}
	return newIntervalSet(drains...), nil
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
