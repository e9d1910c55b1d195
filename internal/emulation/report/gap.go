package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
)

const (
	worstGapCount = 5
	// maxStallCount bounds Gap.Stalls.
	maxStallCount = 3
)

// Cause tells what explains a gap.
type Cause string

// Causes, in the order in which they are tried.
const (
	// CauseStall means that the longest stalls on the receiver's paths, Gap.Stalls, cover at least half of the gap.
	CauseStall Cause = "stall"
	// CauseFailure means that a failure was in effect on the receiver's primary path.
	// CauseOverload precedes it for a gap above history.MaxGap, which a failover does not explain.
	CauseFailure Cause = "failure"
	// CauseOverload means that the many short stalls of one node cover half of the gap, as if it lacks CPU time.
	CauseOverload Cause = "overload"
	// CauseSpacing means that the sender's own spacing is at least half of the gap.
	CauseSpacing Cause = "spacing"
	CauseUnknown Cause = "unknown"
)

// Gap is a time between two messages at one receiver, with what was measured on its path.
type Gap struct {
	DurationMs float64 `json:"gap_ms"`
	Stream     string  `json:"stream"`
	Receiver   string  `json:"receiver"`
	AtSeconds  float64 `json:"at_s"`
	// Fault is the latest fault that can have caused the gap, if a failure was in effect.
	Fault string `json:"fault,omitempty"`
	Cause Cause  `json:"cause"`
	// Path is the primary path from the source. Detour leads from the source to the node behind a failure on that path.
	Path   []string `json:"path"`
	Detour []string `json:"detour,omitempty"`
	// LaterPath is the primary path in the first listing after the gap, if it differs. It may have been in effect already.
	LaterPath []string `json:"later_path,omitempty"`
	// StalledMs is the time in which any node on those paths stalled, and Stalls holds the longest of these stalls.
	StalledMs float64 `json:"stalled_ms"`
	Stalls    []Stall `json:"stalls,omitempty"`
	// MostStalledNodeID is the node on those paths whose stalls cover the most of the gap, which is NodeStalledMs.
	MostStalledNodeID string  `json:"most_stalled_node,omitempty"`
	NodeStalledMs     float64 `json:"node_stalled_ms"`
}

// Stall is a time by which a node's event loop was late, or the transit of a bundle from the host FromHost to the node.
type Stall struct {
	Node       string  `json:"node"`
	AtSeconds  float64 `json:"at_s"`
	DurationMs float64 `json:"stall_ms"`
	FromHost   string  `json:"from_host,omitempty"`
}

// DescribePath returns the paths of the gap as text.
func (g Gap) DescribePath() string {
	text := strings.Join(g.Path, " > ")
	if len(g.Detour) > 0 {
		text += ", detour " + strings.Join(g.Detour, " > ")
	}
	if len(g.LaterPath) > 0 {
		text += ", later " + strings.Join(g.LaterPath, " > ")
	}
	return text
}

// DescribeCause returns the cause of the gap and its stalls as text.
func (g Gap) DescribeCause() string {
	parts := []string{string(g.Cause)}
	if g.StalledMs > 0 {
		parts = append(parts, fmt.Sprintf("stalls cover %.0f ms", g.StalledMs))
	}
	if g.Cause == CauseOverload {
		parts = append(parts, fmt.Sprintf("those of %s %.0f ms", g.MostStalledNodeID, g.NodeStalledMs))
	}
	for _, stall := range g.Stalls {
		if stall.FromHost != "" {
			parts = append(parts, fmt.Sprintf("a bundle from %s to %s took %.0f ms", stall.FromHost, stall.Node, stall.DurationMs))
		} else {
			parts = append(parts, fmt.Sprintf("%s for %.0f ms", stall.Node, stall.DurationMs))
		}
	}
	return strings.Join(parts, "; ")
}

// listLongestGaps returns the longest gap of each receiver that has one with its latest cause in window, longest first.
func (b builder) listLongestGaps(window history.Interval) []history.LocalMaxGap {
	var gaps []history.LocalMaxGap
	isInWindow := func(gap history.Interval) bool { return gap.Duration() > 0 && window.Contains(getLatestCause(gap)) }
	for _, current := range b.receivers {
		if gap, isFound := history.FindLongestGap(current.gaps, isInWindow); isFound {
			gaps = append(gaps, gap)
		}
	}
	slices.SortFunc(gaps, func(x, y history.LocalMaxGap) int {
		return cmp.Or(cmp.Compare(y.Duration(), x.Duration()), cmp.Compare(x.Subscription, y.Subscription))
	})
	return gaps
}

// GapSummary describes the longest gap of each receiver in some time.
type GapSummary struct {
	GapQuantilesMs Quantiles `json:"gap_quantiles_ms"`
	WorstGaps      []Gap     `json:"worst_gaps"`
}

func (b builder) summarizeGaps(window history.Interval) GapSummary {
	summary := GapSummary{WorstGaps: []Gap{}}
	var durations []time.Duration
	for index, gap := range b.listLongestGaps(window) {
		durations = append(durations, gap.Duration())
		if index < worstGapCount {
			summary.WorstGaps = append(summary.WorstGaps, b.explainGap(b.receivers[gap.Subscription], gap.Interval))
		}
	}
	summary.GapQuantilesMs = computeQuantiles(durations)
	return summary
}

// getLatestCause returns the latest time of a fault that can have caused gap. It excludes the repair that ends a long gap.
func getLatestCause(gap history.Interval) time.Duration {
	return min(gap.End, gap.Start+history.MaxGap)
}
