package plan

import (
	"iter"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// tree holds, for each node of a graph, the arc from its parent or topology.NoArc.
type tree []topology.ArcIndex

// trees is a plan expanded for constant-time access by node index.
type trees struct {
	*Plan
	graph           *topology.Graph
	root            Root
	primary, backup tree
	primarySubtrees subtrees
	// detours is in order of node index.
	detours []Detour
}

// expandTrees requires a valid plan.
func (p *Plan) expandTrees(graph *topology.Graph) *trees {
	t := p.expandParents(graph)
	t.detours = t.traceDetours()
	return t
}

// expandParents omits the detours. It requires node and arc indices within the graph.
func (p *Plan) expandParents(graph *topology.Graph) *trees {
	t := p.expandArcs(graph)
	t.primarySubtrees = t.numberSubtrees(t.primary)
	return t
}

// expandArcs is expandParents without the subtrees.
func (p *Plan) expandArcs(graph *topology.Graph) *trees {
	arcs := make(tree, 2*graph.NodeCount())
	for index := range arcs {
		arcs[index] = topology.NoArc
	}
	t := &trees{Plan: p, graph: graph, root: p.GetRoot(graph), primary: arcs[:graph.NodeCount()], backup: arcs[graph.NodeCount():]}
	for _, node := range p.Nodes {
		t.primary[node.Index], t.backup[node.Index] = node.PrimaryArc, node.BackupArc
	}
	return t
}

// walkPath yields each arc from node toward the source, with the arc's upstream end.
func (t *trees) walkPath(parents tree, node topology.NodeIndex) iter.Seq2[topology.ArcIndex, topology.NodeIndex] {
	return func(yield func(topology.ArcIndex, topology.NodeIndex) bool) {
		// The bound ends the walk on a cycle.
		for range t.Nodes {
			arc := parents[node]
			if arc == topology.NoArc {
				return
			}
			node = t.graph.Arc(arc).From
			if !yield(arc, node) {
				return
			}
		}
	}
}

// walkPathFailures yields the failures that cut the path from the source to node. It may repeat one.
func (t *trees) walkPathFailures(parents tree, node topology.NodeIndex) iter.Seq[topology.FailureIndex] {
	return func(yield func(topology.FailureIndex) bool) {
		for arc := range t.walkPath(parents, node) {
			for _, failure := range t.graph.UpstreamFailures(arc) {
				if !yield(failure) {
					return
				}
			}
		}
	}
}
