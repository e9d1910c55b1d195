package checker

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// mergeRelayIsolations gives the id of a relay to the failures of its links, if they start together and block all of
// its backbone links. That is one failure under P3.
func (c *checker) mergeRelayIsolations() {
	graph, failures := c.healthyPaths.graph, c.timeline.Failures
	for _, first := range failures {
		if first.Component != history.ComponentLink {
			continue
		}
		onset := history.Interval{Start: first.Start, End: first.Start + plan.DetectionTime}
		for _, end := range first.Arcs {
			isMember := func(failure history.Failure) bool {
				isOwn := slices.ContainsFunc(failure.Arcs, func(arc workload.Arc) bool { return arc.From == end.From })
				isTogether := onset.Contains(failure.Start) || (first.Cause.DueAt != 0 && failure.Cause.DueAt == first.Cause.DueAt)
				return isOwn && failure.Component == history.ComponentLink && failure.Cause.BlocksPackets() && isTogether
			}
			if !isIsolatedRelay(graph, end.From, failures, isMember) {
				continue
			}
			for index, failure := range failures {
				if isMember(failure) {
					failures[index].ID = end.From
				}
			}
		}
	}
}

// isIsolatedRelay reports whether nodeID is a relay, and each of its backbone links has a failure that isMember accepts.
func isIsolatedRelay(graph *topology.Graph, nodeID string, failures []history.Failure, isMember func(history.Failure) bool) bool {
	node, _ := graph.FindNode(nodeID)
	backboneCount := 0
	for _, neighbor := range graph.Neighbors(node) {
		if !graph.IsBackbone(neighbor.Arc) {
			continue
		}
		backboneCount++
		if !slices.ContainsFunc(failures, func(failure history.Failure) bool {
			return isMember(failure) && failure.AffectsLink(nodeID, graph.LinkKey(neighbor.Arc))
		}) {
			return false
		}
	}
	return backboneCount > 1 // The failure of an only link is a single one already.
}
