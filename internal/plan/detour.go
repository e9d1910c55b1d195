package plan

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Detour is the prefix of a node's backup path that it activates when it loses its primary parent.
type Detour struct {
	Node topology.NodeIndex
	// Origin is the node at the upstream end, which still has the stream.
	Origin topology.NodeIndex
	// Arcs starts with the arc into Node and ends with the arc out of Origin.
	Arcs []topology.ArcIndex
	// Delay is one way.
	Delay time.Duration
	// Failures holds what the detour protects against: those of its ListTriggers
	// that leave Arcs and the primary path to Origin intact. The link from the primary parent is first.
	Failures []topology.FailureIndex
}

// ListDetours returns the detour of each node that has one, in order of node index.
func (p *Plan) ListDetours(graph *topology.Graph) []Detour {
	return p.expandTrees(graph).detours
}

func (t *trees) traceDetours() []Detour {
	detours := t.traceDetourPaths()
	// All detours share one backing array.
	failures := make([]topology.FailureIndex, 2*len(detours))
	for offset := range detours {
		detours[offset].Failures = t.appendProtectedFailures(failures[2*offset:][:0:2], &detours[offset])
	}
	return detours
}

// traceDetourPaths omits Detour.Failures, which takes most of the time.
func (t *trees) traceDetourPaths() []Detour {
	arcCount := 0
	for _, node := range t.Nodes {
		arcCount += int(node.DetourHops)
	}
	// All detours share one backing array.
	arcs := make([]topology.ArcIndex, arcCount)
	detours := make([]Detour, 0, len(t.Nodes))
	for _, node := range t.Nodes {
		if node.DetourHops > 0 {
			detour := Detour{Node: node.Index, Arcs: arcs[:0:node.DetourHops]}
			arcs = arcs[node.DetourHops:]
			t.traceDetour(node, &detour)
			detours = append(detours, detour)
		}
	}
	return detours
}

func (t *trees) traceDetour(node Node, detour *Detour) {
	for arc, upstream := range t.walkPath(t.backup, node.Index) {
		detour.Arcs = append(detour.Arcs, arc)
		detour.Delay += t.graph.Arc(arc).Delay
		detour.Origin = upstream
		if len(detour.Arcs) == int(node.DetourHops) {
			break
		}
	}
}

// appendProtectedFailures appends the value of detour.Failures to failures.
func (t *trees) appendProtectedFailures(failures []topology.FailureIndex, detour *Detour) []topology.FailureIndex {
	needsElement := func(element topology.FailureIndex) bool { return t.needsElement(detour, element) }
	for _, failure := range t.root.ListTriggers(t.graph, t.primary[detour.Node]) {
		if !slices.ContainsFunc(t.graph.Elements(failure), needsElement) {
			failures = append(failures, failure)
		}
	}
	return failures
}

// needsElement reports whether a node or link is on detour, or on the primary path to its origin.
func (t *trees) needsElement(detour *Detour, element topology.FailureIndex) bool {
	if node, isNode := t.graph.FailedNode(element); isNode {
		if node == t.Source && t.HasBackupSource {
			return t.findExit(detour.Origin) == node
		}
		return t.primarySubtrees.containsNode(node, detour.Origin) ||
			slices.ContainsFunc(detour.Arcs, func(arc topology.ArcIndex) bool { return t.graph.Arc(arc).From == node })
	}
	link, _ := t.graph.FailedLink(element)
	if t.root.PairArc != topology.NoArc && link == t.root.PairArc.Link() {
		return t.needsPairLink(detour)
	}
	for _, arc := range link.Arcs() {
		head := t.graph.Arc(arc).To
		if slices.Contains(detour.Arcs, arc) || (t.primary[head] == arc && t.primarySubtrees.containsNode(head, detour.Origin)) {
			return true
		}
	}
	return false
}

// ListDependentReceivers returns the receivers whose primary path, or a detour on that path, uses arc.
func (p *Plan) ListDependentReceivers(graph *topology.Graph, arc topology.ArcIndex) []topology.NodeIndex {
	t := p.expandTrees(graph)
	primaryArcs := []topology.ArcIndex{arc}
	for _, detour := range t.detours {
		if slices.Contains(detour.Arcs, arc) {
			primaryArcs = append(primaryArcs, t.primary[detour.Node])
		}
	}
	return slices.DeleteFunc(p.ListReceivers(graph), func(receiver topology.NodeIndex) bool {
		for pathArc := range t.walkPath(t.primary, receiver) {
			if slices.Contains(primaryArcs, pathArc) {
				return false
			}
		}
		return true
	})
}
