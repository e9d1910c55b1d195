package plan

import (
	"iter"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Root describes where a stream starts.
type Root struct {
	Source topology.NodeIndex
	// PairArc leads from Source to its partner. It is topology.NoArc if the stream does not use that gateway.
	PairArc         topology.ArcIndex
	HasBackupSource bool
}

// GetRoot returns the plan's Root.
func (p *Plan) GetRoot(graph *topology.Graph) Root {
	pairArc, _ := p.FindSourcePairArc(graph)
	return Root{Source: p.Source, PairArc: pairArc, HasBackupSource: p.HasBackupSource}
}

// ListTriggers returns the failures that activate the detour of a node whose primary parent is arc.
// Reservations, exposure, the planner's prices and every prediction follow from this rule.
//
// The node starts its detour whenever it is alive and arc is silent. It cannot tell why, so that includes the
// failures that the detour does not get around. Under one that contains every source, no detour carries traffic. A gateway
// that loses the link from its sending partner uses its child's detour. The link's own failure is first. Callers must not modify the result.
func (r Root) ListTriggers(graph *topology.Graph, arc topology.ArcIndex) []topology.FailureIndex {
	if arc == r.PairArc {
		return nil
	}
	isFatal := func(failure topology.FailureIndex) bool { return r.IsFatal(graph, failure) }
	failures := graph.UpstreamFailures(arc)
	if slices.ContainsFunc(failures[1:], isFatal) {
		failures = slices.DeleteFunc(slices.Clone(failures), isFatal)
	}
	if r.PairArc == topology.NoArc {
		return failures
	}
	if ends := graph.Arc(arc); ends.From == graph.Arc(r.PairArc).To || (ends.From == r.Source && r.HasBackupSource) {
		for _, failure := range r.listPairLinkFailures(graph) {
			if !slices.Contains(failures, failure) && !graph.ContainsNode(failure, ends.To) {
				failures = append(slices.Clip(failures), failure)
			}
		}
	}
	return failures
}

// IsFatal reports whether failure contains every gateway that may originate the stream.
func (r Root) IsFatal(graph *topology.Graph, failure topology.FailureIndex) bool {
	return graph.ContainsNode(failure, r.Source) && (!r.HasBackupSource || graph.ContainsNode(failure, graph.Arc(r.PairArc).To))
}

// listPairLinkFailures returns the failures that cut PairArc and that both its gateways survive.
func (r Root) listPairLinkFailures(graph *topology.Graph) []topology.FailureIndex {
	return slices.DeleteFunc(slices.Clone(graph.UpstreamFailures(r.PairArc)), func(failure topology.FailureIndex) bool {
		return graph.ContainsNode(failure, r.Source)
	})
}

// IterateDetouredNodes yields the nodes whose detours failure activates, or would if they had one.
func (p *Plan) IterateDetouredNodes(graph *topology.Graph, failure topology.FailureIndex) iter.Seq[Node] {
	return func(yield func(Node) bool) {
		root := p.GetRoot(graph)
		for _, arc := range graph.DownstreamArcs(failure) {
			node, _ := p.FindNode(graph.Arc(arc).To)
			if node.PrimaryArc == arc && slices.Contains(root.ListTriggers(graph, arc), failure) && !yield(node) {
				return
			}
		}
	}
}
