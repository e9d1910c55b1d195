package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

const (
	// transitTime bounds the time from sender to receiver. A failure can hit what was sent that much earlier.
	transitTime = time.Second
	// reprotectionTime is when a second failure must be covered. It is 100 ms less
	// than the promised 10 s, so that faults that a workload puts 10 s apart count.
	reprotectionTime = 9900 * time.Millisecond
	// drainTimePerBurst is how many times its own length a burst needs to drain on the repair headroom alone.
	drainTimePerBurst = 20
	defaultBurstMs    = 1000.0
)

// intervalSet is a union of intervals.
type intervalSet []history.Interval

// covers reports whether every time of interval is in the set.
func (s intervalSet) covers(interval history.Interval) bool {
	slices.SortFunc(s, func(a, b history.Interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, member := range s {
		if member.Covers(interval) {
			return true
		}
		if member.Contains(interval.Start) {
			interval.Start = member.End
		}
	}
	return false
}

func (s intervalSet) contains(at time.Duration) bool {
	return s.covers(history.Interval{Start: at, End: at})
}

// listing is one stream's entry in one snapshot.
type listing struct {
	at     time.Duration
	stream *api.Stream
}

// groupListings returns the entries of each stream id in order of time.
func (c *checker) groupListings() map[string][]listing {
	listings := map[string][]listing{}
	for _, snapshot := range slices.SortedFunc(slices.Values(c.Snapshots), func(a, b history.Snapshot) int { return cmp.Compare(a.End, b.End) }) {
		for index, stream := range snapshot.Streams {
			listings[stream.ID] = append(listings[stream.ID], listing{snapshot.End, &snapshot.Streams[index]})
		}
	}
	return listings
}

// listGatewayOutages returns the times in which a site's own failure suspends the promises for it.
func (c *checker) listGatewayOutages(site string) intervalSet {
	var outages intervalSet
	for _, failure := range c.timeline.Failures {
		if failure.ID == site {
			outages = append(outages, failure.Extent().Extend(transitTime, transitTime))
		}
	}
	return outages
}

// listPlanFailures returns the failures of relays and links that any plan of stream uses.
func (c *checker) listPlanFailures(stream *history.Stream, listings []listing) []history.Failure {
	plans := slices.Clone(stream.Plans)
	for _, entry := range listings {
		plans = append(plans, entry.stream.Plan)
	}
	return slices.DeleteFunc(slices.Clone(c.timeline.Failures), func(failure history.Failure) bool {
		return failure.Component == history.ComponentGateway ||
			!slices.ContainsFunc(plans, func(trees api.Plan) bool { return usesComponent(trees, failure.ID) })
	})
}

func usesComponent(trees api.Plan, id string) bool {
	a, b, isLink := strings.Cut(id, ":")
	for _, parents := range []map[string]string{trees.Primary, trees.Backup} {
		if (isLink && (parents[a] == b || parents[b] == a)) || parents[id] != "" {
			return true
		}
	}
	return false
}

// listUncoveredTimes returns the times in which a stream's failures exceed what
// P3 covers: one that it was admitted as exposed to, or two at once without re-protection.
func (c *checker) listUncoveredTimes(stream *history.Stream, failures []history.Failure, listings []listing) intervalSet {
	var uncovered intervalSet
	for index, failure := range failures {
		isCovered := wasListedAsCovered(listings, failure)
		if stream.Spec.AllowExposed && !isCovered {
			uncovered = append(uncovered, failure.Extent().Extend(transitTime, transitTime))
		}
		for _, earlier := range failures[:index] {
			between := history.Interval{Start: earlier.Start, End: failure.Start}
			isReprotected := isCovered && between.Duration() >= reprotectionTime && c.timeline.HasQuorum(between)
			if earlier.ID != failure.ID && earlier.RecoveredAt >= failure.Start && !isReprotected {
				overlap := history.Interval{Start: failure.Start, End: min(earlier.RecoveredAt, failure.RecoveredAt)}
				uncovered = append(uncovered, overlap.Extend(transitTime, transitTime))
			}
		}
	}
	return uncovered
}

// wasListedAsCovered reports whether the last listing before failure shows the stream without it in exposed_failures.
func wasListedAsCovered(listings []listing, failure history.Failure) bool {
	for _, entry := range slices.Backward(listings) {
		if entry.at <= failure.Start {
			return !slices.Contains(entry.stream.ExposedFailures, failure.ID)
		}
	}
	return false
}

// listSwitchovers returns the times in which failures may delay messages, and lose best-effort ones.
// A link that is only degraded can go down at any time, or never.
func listSwitchovers(failures []history.Failure) intervalSet {
	var switchovers intervalSet
	for _, failure := range failures {
		if failure.Cause.Impairment == (workload.Impairment{}) {
			failure.End = failure.Start
		}
		switchovers = append(switchovers, failure.Extend(transitTime, transitTime))
	}
	return switchovers
}

// listOverloadTimes returns the times in which a stream's sender exceeded its rate, or its backlog from that drained.
func listOverloadTimes(stream *history.Stream) intervalSet {
	burst := time.Duration(max(*cmp.Or(stream.Spec.BurstMs, new(0.0)), defaultBurstMs) * float64(time.Millisecond))
	var overloads intervalSet
	for _, overload := range stream.Overloads {
		overloads = append(overloads, overload.Extend(transitTime, drainTimePerBurst*burst))
	}
	return overloads
}
