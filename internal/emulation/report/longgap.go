package report

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

// maxExplainedCount bounds the calls of explainGap. A run with saturated hosts can have millions of gaps, and each takes about 100 µs.
const maxExplainedCount = 100_000

// GapOrigin holds the gaps above history.MaxGap that have one cause and, if that is a stall or an overload, one most stalled node.
type GapOrigin struct {
	Cause  Cause  `json:"cause"`
	NodeID string `json:"node,omitempty"`
	Count  int    `json:"count"`
	// StartSeconds is the start of the first gap, and EndSeconds the end of the last.
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	// MaxStealPercent is that of the node's host in the worst period of that time.
	MaxStealPercent float64 `json:"max_steal_percent"`
	WorstGap        Gap     `json:"worst_gap"`

	extent history.Interval
}

// listLongGaps returns each gap above history.MaxGap once.
func (b builder) listLongGaps() (gaps []history.LocalMaxGap) {
	for _, key := range slices.Sorted(maps.Keys(b.receivers)) {
		isListed := map[history.Interval]bool{}
		for _, gap := range b.receivers[key].gaps {
			if gap.Duration() > history.MaxGap && !isListed[gap.Interval] {
				isListed[gap.Interval] = true
				gaps = append(gaps, gap)
			}
		}
	}
	return gaps
}

// traceLongGaps returns the origins of all long gaps, the most frequent first. Beyond maxExplainedCount, one gap stands for several.
func (b builder) traceLongGaps() []GapOrigin {
	origins := []GapOrigin{}
	gaps := b.listLongGaps()
	for group := range slices.Chunk(gaps, 1+len(gaps)/maxExplainedCount) {
		interval := group[0].Interval
		gap := b.explainGap(b.receivers[group[0].Subscription], interval)
		nodeID := ""
		if gap.Cause == CauseStall || gap.Cause == CauseOverload {
			nodeID = gap.MostStalledNodeID
		}
		index := slices.IndexFunc(origins, func(origin GapOrigin) bool { return origin.Cause == gap.Cause && origin.NodeID == nodeID })
		if index < 0 {
			index = len(origins)
			origins = append(origins, GapOrigin{Cause: gap.Cause, NodeID: nodeID, extent: interval})
		}
		origin := &origins[index]
		origin.Count += len(group)
		origin.extent.Start = min(origin.extent.Start, interval.Start)
		origin.extent.End = max(origin.extent.End, interval.End)
		if gap.DurationMs > origin.WorstGap.DurationMs {
			origin.WorstGap = gap
		}
	}
	for index := range origins {
		origin := &origins[index]
		origin.StartSeconds = b.ConvertToSeconds(origin.extent.Start)
		origin.EndSeconds = b.ConvertToSeconds(origin.extent.End)
		origin.MaxStealPercent = b.findMaxSteal(origin.NodeID, origin.extent)
	}
	slices.SortStableFunc(origins, func(x, y GapOrigin) int { return cmp.Compare(y.Count, x.Count) })
	return origins
}

func countGapsByCause(origins []GapOrigin) map[Cause]int {
	counts := map[Cause]int{}
	for _, origin := range origins {
		counts[origin.Cause] += origin.Count
	}
	return counts
}

// findMaxSteal returns the highest steal of the host of nodeID in the periods that overlap window, in percent.
func (b builder) findMaxSteal(nodeID string, window history.Interval) (maxPercent float64) {
	for index := 1; index < len(b.Samples); index++ {
		before, after := b.Samples[index-1], b.Samples[index]
		nodeIndex := slices.IndexFunc(after.Nodes, func(node history.NodeSample) bool { return node.ID == nodeID })
		if nodeIndex < 0 || !window.Overlaps(history.Interval{Start: before.At, End: after.At}) {
			continue
		}
		hostIndex := after.Nodes[nodeIndex].HostIndex
		_, stealPercent := MeasureHost(before.Hosts[hostIndex], after.Hosts[hostIndex])
		maxPercent = max(maxPercent, stealPercent)
	}
	return maxPercent
}
