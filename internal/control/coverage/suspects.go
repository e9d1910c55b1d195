package coverage

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// suspectFinder lists the further failures that may cut a node off from one plan. It traces each node's own
// failures once, where the receivers below that node would each trace them again.
type suspectFinder struct {
	tracer
	plan *plan.Plan
	root plan.Root
}

// suspects includes every further failure under which the plan does not reach a node, if it reaches the node now.
type suspects struct {
	isVisited, isReached bool
	failures             []topology.FailureIndex
}

// listSuspectFinders returns finders, newest first, for those of plans in which a node's path depends on its parent's alone.
func (o *Outage) listSuspectFinders(plans []*plan.Plan, uncoveredArcs []topology.ArcIndex) (finders []*suspectFinder) {
	for _, p := range slices.Backward(plans) {
		if !p.Hitless && !o.graph.HasPartner(p.Source) && p.Source == plans[0].Source {
			finders = append(finders, &suspectFinder{
				tracer: tracer{outage: o, uncoveredArcs: uncoveredArcs, unfed: topology.NoNode},
				plan:   p, root: p.GetRoot(o.graph),
			})
		}
	}
	return finders
}

// findSuspects returns the result of the first of finders whose plan reaches receiver.
func findSuspects(finders []*suspectFinder, receiver topology.NodeIndex) suspects {
	for _, finder := range finders {
		if result := finder.visitNode(receiver); result.isReached {
			return result
		}
	}
	return suspects{}
}

func (f *suspectFinder) indexNodes() {
	f.results = make([]suspects, 1+len(f.plan.Nodes)) // The first stands for every node that the plan lacks.
	f.nodeNumbers = numberNodes(f.outage.graph, f.plan)
}

func (f *suspectFinder) visitNode(index topology.NodeIndex) suspects {
	graph := f.outage.graph
	if f.plan.IsAtSource(graph, index) {
		return suspects{isReached: true}
	}
	if f.results == nil {
		f.indexNodes()
	}
	number := f.nodeNumbers[index]
	result := f.results[number]
	if result.isVisited {
		return result
	}
	var candidates []topology.FailureIndex
	f.nextFailure = topology.NoFailure
	if node := f.findNode(f.plan, index); node.PrimaryArc != topology.NoArc && !f.outage.BlocksArc(node.PrimaryArc) {
		result, candidates = f.visitNode(graph.Arc(node.PrimaryArc).From), f.root.ListTriggers(graph, node.PrimaryArc)
	} else if f.traceUpstreams(f.plan, index, 0) {
		result.isReached, candidates = true, f.listPathFailures(f.root)
	}
	for _, failure := range candidates {
		f.nextFailure = failure
		if result.isReached && !f.traceUpstreams(f.plan, index, 0) {
			result.failures = append(slices.Clip(result.failures), failure)
		}
	}
	result.isVisited = true
	f.results[number] = result
	return result
}
