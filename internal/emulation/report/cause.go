package report

import (
	"cmp"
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
		if !isOnPath || !failure.Extent().Overlaps(interval) {
			continue
		}
		hasFailedPath = true
		if plan.Backup[arc.To] != "" {
			gap.Detour = tracePath(plan.Backup, arc.To)
		}
	}
	// A stall near the source precedes its gap by up to the path's latency.
	reach := interval.Extend(b.getMinLatency(affected), 0)
	stalls := b.listStalls(reach, slices.Concat(gap.Path, gap.Detour))
	stalledTime := min(measureCoverage(reach, stalls), interval.Duration())
	gap.StalledMs = convertToMs(stalledTime)
	for _, stall := range stalls[:min(len(stalls), maxStallCount)] {
		gap.Stalls = append(gap.Stalls, Stall{stall.Node, b.ConvertToSeconds(stall.Start), convertToMs(stall.Duration()), stall.FromHost})
	}
	switch {
	case 2*stalledTime >= interval.Duration():
		gap.Cause = CauseStall
	case hasFailedPath:
		gap.Cause = CauseFailure
	case 2*b.MergeTransmissions()[affected.stream.Key].MaxSpacing >= interval.Duration():
		gap.Cause = CauseSpacing
	default:
		gap.Cause = CauseUnknown
	}
	return gap
}

func (b builder) getMinLatency(affected receiver) time.Duration {
	for _, reception := range b.Receptions {
		if reception.Subscription == affected.Key && reception.MessageCount > 0 {
			return max(0, reception.MinLatency)
		}
	}
	return 0
}

// listStalls returns the stalls of nodeIDs that overlap interval, longest first.
func (b builder) listStalls(interval history.Interval, nodeIDs []string) []history.Stall {
	var stalls []history.Stall
	for _, stall := range b.Stalls {
		if stall.Overlaps(interval) && slices.Contains(nodeIDs, stall.Node) {
			stalls = append(stalls, stall)
		}
	}
	slices.SortStableFunc(stalls, func(x, y history.Stall) int { return cmp.Compare(y.Duration(), x.Duration()) })
	return stalls
}

// measureCoverage returns the part of interval that lies in any of stalls.
func measureCoverage(interval history.Interval, stalls []history.Stall) time.Duration {
	var stalled []history.Interval
	for _, stall := range stalls {
		stalled = append(stalled, stall.Interval)
	}
	covered := interval.Duration()
	for _, part := range history.SubtractIntervals(interval, stalled) {
		covered -= part.Duration()
	}
	return covered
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
