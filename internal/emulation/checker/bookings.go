package checker

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// endListingTime is how long after its end a booking may still be listed.
const endListingTime = 15 * time.Second

// listConcurrentSets returns, for each time at which one of streams starts, those that are on air then.
func listConcurrentSets(streams []api.Stream) (sets [][]api.Stream) {
	var startTimes []time.Time
	for _, stream := range streams {
		startTimes = append(startTimes, stream.StartAt)
	}
	slices.SortFunc(startTimes, time.Time.Compare)
	for _, at := range slices.CompactFunc(startTimes, time.Time.Equal) {
		hasPassed := func(t time.Time) bool { return !t.IsZero() && !t.After(at) }
		sets = append(sets, slices.DeleteFunc(slices.Clone(streams), func(stream api.Stream) bool {
			return stream.State == api.StreamPreempted || stream.StartAt.After(at) || hasPassed(stream.EndAt) || hasPassed(stream.PreemptAt)
		}))
	}
	return sets
}

// checkPreemptions verifies that stream was displaced only as it allowed (P1). It returns the times in which it was then off air.
func (c *checker) checkPreemptions(stream *history.Stream, listings []history.Listing) (offAir intervalSet) {
	for _, request := range c.Requests {
		if !slices.Contains(request.VictimKeys, stream.Key) {
			continue
		}
		if !stream.Spec.Preemptible || stream.Spec.Priority >= request.Priority {
			c.addViolation(Violation{Promise: "P1", Kind: WronglyPreempted, Stream: stream.ID}, request.End,
				"stream %s with priority %d displaced it, but it has priority %d and preemptible %v", request.StreamID, request.Priority, stream.Spec.Priority, stream.Spec.Preemptible)
			continue
		}
		interval := history.Interval{Start: request.Start, End: history.Never}
		if index := slices.IndexFunc(listings, func(entry history.Listing) bool {
			return entry.At > request.End+transitTime && entry.Stream.State == api.StreamActive && entry.Stream.PreemptedBy == ""
		}); index >= 0 {
			interval.End = listings[index].At
		}
		offAir = append(offAir, interval.Extend(transitTime, transitTime))
	}
	return offAir
}
