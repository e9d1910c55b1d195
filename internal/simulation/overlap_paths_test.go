package simulation

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/emulation/arcload"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// streamArc identifies a branch.
type streamArc struct {
	stream uint32
	arc    topology.ArcIndex
}

// pathSample is what the restoration oracle reads from the network at one instant.
type pathSample struct {
	network *Network
	// isUsable and loads are indexed by arc.
	isUsable []bool
	loads    []arcload.Load
	branches map[streamArc]forwarding.BranchStatus
}

// takePathSample treats an arc as usable if its link has no fault, and is up at both ends.
func takePathSample(network *Network, hasFault func(topology.ArcIndex) bool) *pathSample {
	graph := network.graph
	sample := &pathSample{
		network: network, isUsable: make([]bool, graph.ArcCount()), loads: make([]arcload.Load, graph.ArcCount()),
		branches: map[streamArc]forwarding.BranchStatus{},
	}
	isUp := make([]bool, graph.ArcCount())
	for _, node := range network.nodes {
		if !node.isRunning() {
			continue
		}
		for _, status := range node.engine.ListLinks() {
			arc, _ := graph.FindArc(node.index, network.getNode(status.Peer).index)
			isUp[arc] = status.Up && !hasFault(arc)
		}
		node.visitBranches(func(branch forwarding.BranchStatus) {
			arc := node.outgoingArcs[branch.Peer]
			sample.loads[arc].AddBranch(branch)
			sample.branches[streamArc{branch.Stream, arc}] = branch
		})
	}
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		arcs := arc.Link().Arcs()
		sample.isUsable[arc] = isUp[arcs[0]] && isUp[arcs[1]]
	}
	return sample
}

// findTrees reports whether the arc is on a primary tree of generations, and whether it is on any of their trees.
func findTrees(graph *topology.Graph, generations []state.Generation, arc topology.ArcIndex) (isPrimary, isPlanned bool) {
	for _, generation := range generations {
		if node, isFound := generation.Plan.FindNode(graph.Arc(arc).To); isFound {
			isPrimary = isPrimary || node.PrimaryArc == arc || (node.BackupArc == arc && generation.Plan.Hitless)
			isPlanned = isPlanned || node.PrimaryArc == arc || node.BackupArc == arc
		}
	}
	return isPrimary, isPlanned
}

// markRestorable returns, by node, whether a path with a reservation or idle capacity leads there from the stream's source.
func (p *pathSample) markRestorable(s *stream) []bool {
	graph := p.network.graph
	request := arcload.Claim{Stream: s.number, Priority: s.spec.Priority, RateBps: s.committed.Newest().ReservedBps()}
	return graph.MarkReachable(s.source.index, func(arc topology.ArcIndex) bool {
		isPrimary, isPlanned := findTrees(graph, s.committed.Generations, arc)
		isAllowed := isPlanned || graph.IsBackbone(arc)
		isFed := isPrimary && p.branches[streamArc{s.number, arc}].Class == scheduler.Primary
		return p.isUsable[arc] && isAllowed && (isFed || p.loads[arc].HasRoom(request, p.network.getReservableBps(arc)))
	})
}

// markPlanned returns, by node, whether the arcs of the stream's trees still lead there.
func (p *pathSample) markPlanned(s *stream) []bool {
	return p.network.graph.MarkReachable(s.source.index, func(arc topology.ArcIndex) bool {
		_, isPlanned := findTrees(p.network.graph, s.committed.Generations, arc)
		return isPlanned && p.isUsable[arc]
	})
}

// markFed returns, by node, whether the stream's branches lead there from its source.
func (p *pathSample) markFed(s *stream) []bool {
	return p.network.graph.MarkReachable(s.source.index, func(arc topology.ArcIndex) bool {
		_, hasBranch := p.branches[streamArc{s.number, arc}]
		return hasBranch && p.isUsable[arc]
	})
}

// hasPrimaryPaths reports whether each generation that has the node reaches it over usable primary arcs.
func (p *pathSample) hasPrimaryPaths(s *stream, index topology.NodeIndex) bool {
	return !slices.ContainsFunc(s.committed.Generations, func(generation state.Generation) bool {
		return p.isPrimaryPathBroken(generation.Plan, index)
	})
}

func (p *pathSample) isPrimaryPathBroken(trees *plan.Plan, index topology.NodeIndex) bool {
	node, isFound := trees.FindNode(index)
	if !isFound || node.PrimaryArc == topology.NoArc {
		return false
	}
	return !p.isUsable[node.PrimaryArc] || p.isPrimaryPathBroken(trees, p.network.graph.Arc(node.PrimaryArc).From)
}

// isOutsidePlan reports whether no generation that the branch's node has installed includes its arc.
func (p *pathSample) isOutsidePlan(branch streamArc) bool {
	graph, s := p.network.graph, p.network.streams[branch.stream]
	var generations []state.Generation
	for _, number := range p.network.nodes[graph.Arc(branch.arc).From].installedGenerations[branch.stream] {
		generations = append(generations, s.generations[number])
	}
	_, isPlanned := findTrees(graph, generations, branch.arc)
	return !isPlanned
}

func (p *pathSample) isArcUsable(arc topology.ArcIndex) bool { return p.isUsable[arc] }
