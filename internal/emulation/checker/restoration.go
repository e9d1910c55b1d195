package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/arcload"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxRestorationGap is the limit of P5.
const maxRestorationGap = time.Second

// checkRestorationGap verifies P5 on a gap that P3 does not cover.
func (r *receiverChecker) checkRestorationGap(gap history.Interval) {
	limit := maxRestorationGap + r.getGapLimit() - history.MaxGap
	if gap.Duration() <= limit {
		return
	}
	excuses := slices.Concat(r.suspensions, r.cpuInterruptions, r.listTimesWithoutPath(gap))
	shortages := r.listShortages(gap)
	for _, part := range history.SubtractIntervals(gap, slices.Concat(excuses, shortages)) {
		if part.Duration() > limit {
			violation := r.newViolation("P5", NotRestored)
			violation.DurationSeconds = part.Duration().Round(time.Millisecond).Seconds()
			r.addViolation(violation, part.Start, "no message arrived for %d ms, although a path had idle capacity", part.Duration().Milliseconds())
			return
		}
	}
	isTooLong := func(part history.Interval) bool { return part.Duration() > limit }
	if slices.ContainsFunc(history.SubtractIntervals(gap, excuses), isTooLong) {
		r.isShortOfCapacity[r.subscription.Key] = true
	}
}

// isLossExcused reports whether P5 allows the loss of the reliable messages that were sent in an interval.
func (r *receiverChecker) isLossExcused(sent history.Interval) bool {
	affected := sent.Extend(transitTime, transitTime)
	excuses := slices.Concat(r.listTimesWithoutPath(affected), r.listShortages(affected))
	return slices.Concat(r.suspensions, excuses.addTransit()).covers(sent)
}

// listTimesWithoutPath returns the outages that overlap interval and leave the receiver no path for a restoration.
func (r *receiverChecker) listTimesWithoutPath(interval history.Interval) (times intervalSet) {
	for _, current := range r.healthyPaths.outages {
		if current.Overlaps(interval) && !r.hasRestorationPath(current, acceptAnyArc) {
			times = append(times, current.Interval)
		}
	}
	return times
}

// listShortages returns the times around the samples within interval in which the receiver had a path, but none with
// room for its stream. Each lasts from the sample before to the sample after.
func (r *receiverChecker) listShortages(interval history.Interval) (shortages intervalSet) {
	for index, sample := range r.Samples {
		current, isFound := r.healthyPaths.findOutage(sample.At)
		if !isFound || !interval.Contains(sample.At) {
			continue
		}
		hasPath := r.hasRestorationPath(current, acceptAnyArc)
		if hasPath && !r.hasRestorationPath(current, r.newRoomTest(sample)) {
			shortages = append(shortages, history.Interval{Start: r.Samples[max(index-1, 0)].At, End: r.getSampleTime(index + 1)})
		}
	}
	return shortages
}

func (c *checker) getSampleTime(index int) time.Duration {
	if index == len(c.Samples) {
		return history.Never
	}
	return c.Samples[index].At
}

// newRoomTest returns a function that reports whether the stream has a reservation or idle capacity on an arc.
func (r *receiverChecker) newRoomTest(sample history.Sample) func(topology.ArcIndex) bool {
	graph, listed := r.healthyPaths.graph, r.getListing(sample.At)
	request := arcload.Claim{Priority: r.stream.Spec.Priority, RateBps: listed.ReservedBps}
	loads := map[string]map[string]*arcload.Load{}
	for _, node := range sample.Nodes {
		loads[node.ID] = node.Loads
		request.Stream = max(request.Stream, node.StreamNumbers[r.stream.ID])
	}
	return func(index topology.ArcIndex) bool {
		isReserved := isOnTree(graph, index, listed.Plan.Primary, listed.Plan.PrimaryLinks) ||
			(listed.Protection == api.ProtectionHitless && isOnTree(graph, index, listed.Plan.Backup, listed.Plan.BackupLinks))
		load := cmp.Or(loads[graph.NodeID(graph.Arc(index).From)][graph.LinkKey(index)], &arcload.Load{})
		capacityBps := graph.Arc(index).CapacityBps
		return isReserved || load.HasRoom(request, capacityBps-plan.ComputeControlBps(capacityBps))
	}
}

// hasRestorationPath reports whether healthy arcs that hasRoom accepts lead from the source to the receiver.
// Outside the plan, a path uses only backbone links, and none with standby_feeds: false.
func (r *receiverChecker) hasRestorationPath(current outage, hasRoom func(topology.ArcIndex) bool) bool {
	graph, trees := r.healthyPaths.graph, r.getListing(current.Start).Plan
	source, _ := graph.FindNode(r.stream.Spec.Source)
	receiver, _ := graph.FindNode(r.subscription.Site)
	return graph.MarkReachable(source, func(index topology.ArcIndex) bool {
		isPlanned := isOnTree(graph, index, trees.Primary, trees.PrimaryLinks) || isOnTree(graph, index, trees.Backup, trees.BackupLinks)
		isAllowed := isPlanned || (graph.IsBackbone(index) && graph.AllowsStandbyFeeds(index.Link()))
		return isAllowed && !current.isUnusable[index.Link()] && hasRoom(index)
	})[receiver]
}

// getListing returns the stream as it was last listed before at, or else as it was first listed.
func (r *receiverChecker) getListing(at time.Duration) *api.Stream {
	if len(r.listings) == 0 {
		return &api.Stream{}
	}
	return cmp.Or(findListing(r.listings, at), r.listings[0].Stream)
}

func isOnTree(graph *topology.Graph, index topology.ArcIndex, parents, links map[string]string) bool {
	child, linkID := graph.NodeID(graph.Arc(index).To), graph.LinkID(index.Link())
	return parents[child] == graph.NodeID(graph.Arc(index).From) && cmp.Or(links[child], linkID) == linkID
}

// trackRestorationExercise looks for a time in which P5 applied to the receiver and P3 did not.
func (r *receiverChecker) trackRestorationExercise() {
	for _, current := range r.healthyPaths.outages {
		isBeyondP3 := len(current.isUnusable) > 0 && r.exemptions.covers(current.Interval) && !r.suspensions.contains(current.Start)
		if !r.isExercised["P5"] && isBeyondP3 && r.subscription.Active.Contains(current.Start) {
			r.isExercised["P5"] = r.hasRestorationPath(current, acceptAnyArc)
		}
	}
}

func acceptAnyArc(topology.ArcIndex) bool { return true }
