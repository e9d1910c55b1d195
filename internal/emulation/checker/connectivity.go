package checker

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// connectivity tells when the failures of a run left no path between two gateways.
type connectivity struct {
	graph *topology.Graph
	// outages divides the time with failures into intervals in which the same links are unusable.
	outages []outage
}

type outage struct {
	history.Interval
	isUnusable map[topology.LinkIndex]bool
	// isReachable caches the result of Graph.MarkReachable by source.
	isReachable map[topology.NodeIndex][]bool
}

// newConnectivity takes the targets of the faults that isOutage accepts as unusable, in both directions.
func newConnectivity(h *history.History, failures []history.Failure, isOutage func(workload.Fault) bool) connectivity {
	graph, err := topology.NewGraph(h.Topology)
	if err != nil {
		return connectivity{} // No run has an invalid topology.
	}
	failures = slices.DeleteFunc(slices.Clone(failures), func(failure history.Failure) bool {
		return !isOutage(failure.Cause.Fault)
	})
	var times []time.Duration
	for _, failure := range failures {
		times = append(times, failure.Start, failure.GetOutageEnd())
	}
	slices.Sort(times)
	times = slices.Compact(times)
	result := connectivity{graph: graph}
	for index := 1; index < len(times); index++ {
		interval := history.Interval{Start: times[index-1], End: times[index]}
		result.outages = append(result.outages, newOutage(graph, interval, failures))
	}
	return result
}

func newOutage(graph *topology.Graph, interval history.Interval, failures []history.Failure) outage {
	isUnusable := map[topology.LinkIndex]bool{}
	for _, failure := range failures {
		if interval.Start < failure.Start || interval.End > failure.GetOutageEnd() {
			continue
		}
		for _, arc := range failure.Arcs {
			link, _ := graph.FindLink(arc.LinkID)
			isUnusable[link] = true
		}
	}
	return outage{Interval: interval, isUnusable: isUnusable, isReachable: map[topology.NodeIndex][]bool{}}
}

func (c connectivity) findOutage(at time.Duration) (found outage, isFound bool) {
	index := slices.IndexFunc(c.outages, func(current outage) bool { return current.Contains(at) })
	if index < 0 {
		return outage{}, false
	}
	return c.outages[index], true
}

// listDisconnections returns the times without a path between two gateways.
func (c connectivity) listDisconnections(sourceID, receiverID string) (disconnections intervalSet) {
	for _, current := range c.outages {
		source, _ := c.graph.FindNode(sourceID)
		receiver, _ := c.graph.FindNode(receiverID)
		if current.isReachable[source] == nil {
			isUsable := func(arc topology.ArcIndex) bool { return !current.isUnusable[arc.Link()] }
			current.isReachable[source] = c.graph.MarkReachable(source, isUsable)
		}
		if !current.isReachable[source][receiver] {
			disconnections = append(disconnections, current.Interval)
		}
	}
	return disconnections
}

// measureConnectedGaps takes the parts of the receiver's gaps in which it had a path to the source.
func (r *receiverChecker) measureConnectedGaps(gaps []history.LocalMaxGap) {
	for _, gap := range gaps {
		if gap.Duration() <= r.result.MaxConnectedGap {
			continue
		}
		for _, part := range history.SubtractIntervals(gap.Interval, slices.Concat(r.suspensions, r.disconnections)) {
			r.result.MaxConnectedGap = max(r.result.MaxConnectedGap, part.Duration())
		}
	}
}

// recordFinalSilence takes the time from a receiver's last message to the end of its subscription, if it lacks later messages.
func (r *receiverChecker) recordFinalSilence(silence history.Interval) {
	for _, part := range history.SubtractIntervals(silence, slices.Concat(r.suspensions, r.disconnections)) {
		r.result.MaxConnectedGap = max(r.result.MaxConnectedGap, part.Duration())
		gap := history.LocalMaxGap{Subscription: r.subscription.Key, Interval: part, ReplayedAt: part.End}
		r.result.FinalSilences = append(r.result.FinalSilences, gap)
	}
}
