package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// maxSiteTakeCount bounds the takes of one stream's outputs at one site, which are in one table entry.
const maxSiteTakeCount = 64

// A timeline is the takes of one stream's outputs at one site. Those that have not ended do not overlap.

// endTake returns take as it is after a release at now. The record stays, because the gateways may still follow it.
func endTake(take state.Take, now time.Time) state.Take {
	if take.EndAt.IsZero() || take.EndAt.After(now) {
		take.EndAt = now
	}
	if take.StartAt.After(take.EndAt) {
		take.StartAt = take.EndAt
	}
	take.Phase = state.TakeEnded
	return take
}

// isLive reports whether take lasts at now, or is booked.
func isLive(take state.Take, now time.Time) bool {
	return take.Phase != state.TakeEnded && (take.EndAt.IsZero() || take.EndAt.After(now))
}

// insertTake returns timeline with added, which does not start before now. It replaces the takes of
// its own taker that it overlaps, and continues one that has started. It shortens or divides any other.
func insertTake(timeline []state.Take, added state.Take, now time.Time) (next []state.Take) {
	window := added.GetInterval()
	for _, take := range timeline {
		isOwn := take.TakerNumber == added.TakerNumber
		switch interval := take.GetInterval(); {
		case !isLive(take, now) || !interval.Overlaps(window):
			next = append(next, take)
		case isOwn && !take.StartAt.After(now):
			added.StartAt = take.StartAt
			added.Phase = take.Phase
		case isOwn && interval == window:
		case isOwn:
			next = append(next, endTake(take, now))
		default:
			next = append(next, subtractTake(take, window.Start.ToTime(), added.EndAt, now)...)
		}
	}
	return append(next, added)
}

// subtractTake returns the parts of take outside the period from startAt to endAt, which overlaps it.
func subtractTake(take state.Take, startAt, endAt, now time.Time) []state.Take {
	before := take
	before.EndAt = startAt
	if !startAt.After(now) || !take.StartAt.Before(startAt) {
		before = endTake(before, now)
	}
	if endAt.IsZero() || (!take.EndAt.IsZero() && !take.EndAt.After(endAt)) {
		return []state.Take{before}
	}
	take.StartAt = endAt
	take.Phase = state.TakeBooked
	return []state.Take{before, take}
}

// replaceTimelines returns takes with timelines, which are keyed by site, in place of their own.
func replaceTimelines(takes []state.Take, timelines map[string][]state.Take) []state.Take {
	takes = slices.DeleteFunc(slices.Clone(takes), func(take state.Take) bool { return timelines[take.Site] != nil })
	for _, timeline := range timelines {
		takes = append(takes, timeline...)
	}
	sortTakes(takes)
	return takes
}

func sortTakes(takes []state.Take) {
	slices.SortStableFunc(takes, func(a, b state.Take) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), a.StartAt.Compare(b.StartAt))
	})
}

// computeRetakeDelay returns how long after the end of a take its taker cannot start another at the site.
// It keeps the outputs until it has played out, so they would pause for the time between the two.
func computeRetakeDelay(taker *state.Stream) time.Duration {
	return state.ConvertMsToDuration(taker.LatencyMs()) + plan.MaxGap
}

// findEarliestStart returns now, or the later time from which taker can take the outputs of timeline again.
func findEarliestStart(timeline []state.Take, taker *state.Stream, now time.Time) time.Time {
	startAt := now
	for _, take := range timeline {
		if take.TakerNumber == taker.Number && !isLive(take, now) && take.EndAt.After(take.StartAt) {
			startAt = slices.MaxFunc([]time.Time{startAt, take.EndAt.Add(computeRetakeDelay(taker))}, time.Time.Compare)
		}
	}
	return startAt.Truncate(time.Microsecond)
}

// checkTimeline refuses a sorted timeline that is too long, or in which a live take is too close behind another of its taker.
func checkTimeline(current *state.State, timeline []state.Take, now time.Time) error {
	if len(timeline) > maxSiteTakeCount {
		return newInvalidProblem("site %s would have %d takes, must have at most %d", timeline[0].Site, len(timeline), maxSiteTakeCount)
	}
	endsByTaker := map[uint32]time.Time{}
	for _, take := range timeline {
		taker := current.FindTaker(take)
		if taker == nil || take.StartAt.Equal(take.EndAt) {
			continue
		}
		gap := take.StartAt.Sub(endsByTaker[take.TakerNumber])
		if delay := computeRetakeDelay(taker); take.StartAt.After(now) && gap > 0 && gap < delay-time.Millisecond {
			return newInvalidProblem("site %s would return to a taker %v after it left that stream; the time must be zero or at least %v, its latency plus %v",
				take.Site, gap.Round(time.Millisecond), delay.Round(time.Millisecond), plan.MaxGap)
		}
		endsByTaker[take.TakerNumber] = take.EndAt
	}
	return nil
}
