package history

import (
	"cmp"
	"slices"
	"time"
)

// LocalMaxGap is a receiver's longest time between two messages within some hundred milliseconds.
type LocalMaxGap struct {
	Subscription uint32
	Interval
	// ReplayedAt is when the latency stopped falling after the gap. It is End if the gap left no backlog.
	ReplayedAt time.Duration
}

// GroupGaps returns, by subscription key, the local maxima of each receiver's gaps, every
// gap above MaxGap, and the gaps across restarts of its gateway. A gap can occur twice.
func (h *History) GroupGaps() map[uint32][]LocalMaxGap {
	gaps := map[uint32][]LocalMaxGap{}
	for _, gap := range h.LocalMaxGaps {
		gaps[gap.Subscription] = append(gaps[gap.Subscription], gap)
	}
	for key, receptions := range h.GroupReceptions() {
		for index, reception := range receptions {
			gaps[key] = append(gaps[key], reception.LatestMaxGap)
			intervals := append(slices.Clone(reception.LongGaps), reception.MaxGap)
			if index > 0 {
				intervals = append(intervals, Interval{Start: receptions[index-1].LastAt, End: reception.FirstAt})
			}
			for _, interval := range intervals {
				gaps[key] = append(gaps[key], LocalMaxGap{Subscription: key, Interval: interval, ReplayedAt: interval.End})
			}
		}
	}
	return gaps
}

// FindLongestGap returns the first of the longest gaps that isSelected accepts.
func FindLongestGap(gaps []LocalMaxGap, isSelected func(Interval) bool) (longest LocalMaxGap, isFound bool) {
	for _, gap := range gaps {
		if (!isFound || gap.Duration() > longest.Duration()) && isSelected(gap.Interval) {
			longest = gap
			isFound = true
		}
	}
	return longest, isFound
}

// SubtractIntervals returns the parts of interval that no element of removed contains, in order.
func SubtractIntervals(interval Interval, removed []Interval) (parts []Interval) {
	byStart := func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) }
	for _, member := range slices.SortedFunc(slices.Values(removed), byStart) {
		if !member.Overlaps(interval) {
			continue
		}
		if member.Start > interval.Start {
			parts = append(parts, Interval{Start: interval.Start, End: member.Start})
		}
		if member.End >= interval.End {
			return parts
		}
		interval.Start = member.End
	}
	return append(parts, interval)
}
