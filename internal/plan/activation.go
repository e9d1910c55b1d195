package plan

import (
	"iter"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ListTriggers returns the failures that activate the detour of a node whose primary parent is arc, in a
// stream from source. Reservations, exposure, the planner's prices and every prediction follow from this rule.
//
// The node starts its detour whenever it is alive and arc is silent. It cannot tell why, so that
// includes the failures that the detour does not get around. Under one that contains the source,
// no detour carries traffic. The link's own failure is first. Callers must not modify the result.
func ListTriggers(graph *topology.Graph, source topology.NodeIndex, arc topology.ArcIndex) []topology.FailureIndex {
	containsSource := func(failure topology.FailureIndex) bool { return graph.ContainsNode(failure, source) }
	failures := graph.UpstreamFailures(arc)
	if slices.ContainsFunc(failures[1:], containsSource) {
		return slices.DeleteFunc(slices.Clone(failures), containsSource)
	}
	return failures
}

// IterateDetouredNodes yields the nodes whose detours failure activates, or would if they had one.
func (p *Plan) IterateDetouredNodes(graph *topology.Graph, failure topology.FailureIndex) iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for _, arc := range graph.DownstreamArcs(failure) {
			node, _ := p.FindNode(graph.Arc(arc).To)
			if node.PrimaryArc == arc && slices.Contains(ListTriggers(graph, p.Source, arc), failure) && !yield(node) {
				return
			}
		}
	}
}
