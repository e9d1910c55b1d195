package report

import (
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// explainGap describes one gap of a receiver with the failures and the stalls on its paths.
func (b builder) explainGap(affected receiver, interval history.Interval) Gap {
	plan := b.findPlans(interval.Start)[affected.stream.Key]
	gap := Gap{
		DurationMs: convertToMs(interval.Duration()), AtSeconds: b.ConvertToSeconds(interval.Start),
		Stream: affected.stream.ID, Receiver: affected.Site, Path: tracePath(plan.Primary, affected.Site),
	}
	for _, fault := range b.Faults {
		if fault.At <= getLatestCause(interval) && b.timeline.HasFailure(interval) {
			gap.Fault = fault.Describe(fault.Op)
		}
	}
	hasFailedPath := false
	for _, failure := range b.timeline.Failures {
		arc, isOnPath := findFailedArc(plan, affected.Site, failure.Scope)
		if !isOnPath || !failure.Extent().Overlaps(history.Interval{Start: interval.Start, End: getLatestCause(interval)}) {
			continue
		}
		hasFailedPath = true
		if plan.Backup[arc.To] != "" {
			gap.Detour = tracePath(plan.Backup, arc.To)
		}
	}
	// A stall near the source precedes its gap by up to the path's latency.
	reach := interval.Extend(affected.minLatency, 0)
	stalls := b.stalls.listStalls(reach, gap.Path, gap.Detour)
	longestStalls := selectLongestStalls(stalls)
	stalledTime := min(measureCoverage(reach, stalls), interval.Duration())
	gap.StalledMs = convertToMs(stalledTime)
	gap.MostStalledNodeID = findMostStalledNode(stalls)
	for _, stall := range longestStalls {
		gap.Stalls = append(gap.Stalls, Stall{stall.Node, b.ConvertToSeconds(stall.Start), convertToMs(stall.Duration()), stall.FromHost})
	}
	switch {
	case 2*measureCoverage(reach, longestStalls) >= interval.Duration():
		gap.Cause = CauseStall
	case hasFailedPath:
		gap.Cause = CauseFailure
	case 2*stalledTime >= interval.Duration():
		gap.Cause = CauseOverload
	case 2*affected.maxSpacing >= interval.Duration():
		gap.Cause = CauseSpacing
	default:
		gap.Cause = CauseUnknown
	}
	return gap
}

// countLongGaps counts the gaps above history.MaxGap by their cause. Beyond maxExplainedCount, one gap stands for several.
func (b builder) countLongGaps() map[Cause]int {
	// A run with saturated hosts can have millions, and each takes about 100 µs.
	const maxExplainedCount = 100_000
	var gaps []history.LocalMaxGap
	for _, key := range slices.Sorted(maps.Keys(b.receivers)) {
		isCounted := map[history.Interval]bool{}
		for _, gap := range b.receivers[key].gaps {
			if gap.Duration() > history.MaxGap && !isCounted[gap.Interval] {
				isCounted[gap.Interval] = true
				gaps = append(gaps, gap)
			}
		}
	}
	counts := map[Cause]int{}
	for group := range slices.Chunk(gaps, 1+len(gaps)/maxExplainedCount) {
		counts[b.explainGap(b.receivers[group[0].Subscription], group[0].Interval).Cause] += len(group)
	}
	return counts
}

// findMaxStall returns the longest stall of any node that overlaps window.
func (b builder) findMaxStall(window history.Interval) (longest time.Duration) {
	for _, stall := range b.Stalls {
		if window.Overlaps(stall.Interval) {
			longest = max(longest, stall.Duration())
		}
	}
	return longest
}
