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
	// Failures holds what the detour protects against: the link from the primary
	// parent, and then the parent itself if the detour bypasses that relay.
	Failures []topology.FailureIndex
}

// ListDetours returns the detour of each node that has one, in order of node index.
func (p *Plan) ListDetours(graph *topology.Graph) []Detour {
	return p.expandTrees(graph).detours
}

func (t *trees) traceDetours() []Detour {
	arcCount := 0
	for _, node := range t.Nodes {
		arcCount += int(node.DetourHops)
	}
	// All detours share two backing arrays.
	arcs := make([]topology.ArcIndex, arcCount)
	failures := make([]topology.FailureIndex, 2*len(t.Nodes))
	detours := make([]Detour, 0, len(t.Nodes))
	for _, node := range t.Nodes {
		if node.DetourHops > 0 {
			detour := Detour{Node: node.Index, Arcs: arcs[:0:node.DetourHops], Failures: failures[:0:2]}
			arcs, failures = arcs[node.DetourHops:], failures[2:]
			t.traceDetour(node, &detour)
			detours = append(detours, detour)
		}
	}
	return detours
}

func (t *trees) traceDetour(node Node, detour *Detour) {
	crossesParent := false
	for arc, upstream := range t.walkPath(t.backup, node.Index) {
		detour.Arcs = append(detour.Arcs, arc)
		detour.Delay += t.graph.Arc(arc).Delay
		detour.Origin = upstream
		crossesParent = crossesParent || upstream == node.PrimaryParent
		if len(detour.Arcs) == int(node.DetourHops) {
			break
		}
	}
	detour.Failures = append(detour.Failures, t.graph.LinkFailure(t.primary[node.Index].Link()))
	if !crossesParent && !t.primarySubtrees.containsNode(node.PrimaryParent, detour.Origin) {
		detour.Failures = append(detour.Failures, t.graph.RelayFailure(node.PrimaryParent))
	}
}

// ListExposedFailures returns, in order of index, the single failures that would cut off a receiver.
func (p *Plan) ListExposedFailures(graph *topology.Graph) []topology.FailureIndex {
	return p.expandTrees(graph).listExposedFailures()
}

func (t *trees) listExposedFailures() []topology.FailureIndex {
	var exposed []topology.FailureIndex
	detours := t.detours
	for _, node := range t.Nodes {
		if node.PrimaryParent == topology.NoNode {
			continue
		}
		var protected []topology.FailureIndex
		if node.DetourHops > 0 {
			protected, detours = detours[0].Failures, detours[1:]
		} else {
			exposed = append(exposed, t.graph.LinkFailure(t.primary[node.Index].Link()))
		}
		if parent := t.graph.RelayFailure(node.PrimaryParent); node.PrimaryParent != t.Source && !slices.Contains(protected, parent) {
			exposed = append(exposed, parent)
		}
	}
	slices.Sort(exposed)
	exposed = slices.Compact(exposed)
	if t.Hitless {
		exposed = slices.DeleteFunc(exposed, t.reachesAllReceivers)
	}
	return exposed
}

// reachesAllReceivers reports whether every receiver gets the stream under failure when both trees are live.
func (t *trees) reachesAllReceivers(failure topology.FailureIndex) bool {
	reached := make([]bool, t.graph.NodeCount())
	reached[t.Source] = true
	carriesStream := func(arc topology.ArcIndex) bool {
		return arc != topology.NoArc && reached[t.graph.Arc(arc).From] && t.graph.LinkFailure(arc.Link()) != failure
	}
	failedRelay, isRelayFailure := t.graph.FailedRelay(failure)
	for changed := true; changed; {
		changed = false
		for _, node := range t.Nodes {
			if reached[node.Index] || (isRelayFailure && node.Index == failedRelay) {
				continue
			}
			if carriesStream(t.primary[node.Index]) || carriesStream(t.backup[node.Index]) {
				reached[node.Index], changed = true, true
			}
		}
	}
	return !slices.ContainsFunc(t.Nodes, func(node Node) bool { return !t.graph.IsRelay(node.Index) && !reached[node.Index] })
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
