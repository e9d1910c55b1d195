package report

import (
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
	laterPlan := b.findPlans(b.findNextListingTime(interval.End))[affected.stream.Key]
	if laterPath := tracePath(laterPlan.Primary, affected.Site); !slices.Equal(laterPath, gap.Path) {
		gap.LaterPath = laterPath
	}
	// A stall near the source precedes its gap by up to the path's latency.
	reach := interval.Extend(affected.minLatency, 0)
	stalls := b.stalls.listStalls(reach, gap.Path, gap.Detour, gap.LaterPath)
	longestStalls := selectLongestStalls(stalls)
	gap.StalledMs = convertToMs(min(measureCoverage(reach, stalls), interval.Duration()))
	nodeID, nodeStalledTime := findMostStalledNode(reach, stalls)
	gap.MostStalledNodeID = nodeID
	gap.NodeStalledMs = convertToMs(min(nodeStalledTime, interval.Duration()))
	isOverloaded := 2*nodeStalledTime >= interval.Duration()
	for _, stall := range longestStalls {
		gap.Stalls = append(gap.Stalls, Stall{stall.Node, b.ConvertToSeconds(stall.Start), convertToMs(stall.Duration()), stall.FromHost})
	}
	switch {
	case 2*measureCoverage(reach, longestStalls) >= interval.Duration():
		gap.Cause = CauseStall
	case hasFailedPath && (interval.Duration() <= history.MaxGap || !isOverloaded):
		gap.Cause = CauseFailure
	case isOverloaded:
		gap.Cause = CauseOverload
	case 2*affected.maxSpacing >= interval.Duration():
		gap.Cause = CauseSpacing
	default:
		gap.Cause = CauseUnknown
	}
	return gap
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
