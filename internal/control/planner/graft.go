package planner

import (
	"iter"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

// editPlan overwrites s with previous, pruned of the receivers that have left and
// with the new receivers grafted on. It leaves s invalid if what remains of previous
// uses an absent edge, or if a receiver cannot be grafted. scratch is overwritten.
func (ed *editor) editPlan(s, scratch *solution, previous *plan.Plan) {
	ed.loadPlan(s, previous)
	scratch.reset(ed.network)
	ed.evaluateSolution(s, nil, infinity)
	ed.startEditing(s)
	for receiver := ed.source + 1; receiver < ed.vertexCount() && s.isValid(); receiver++ {
		if s.primary.parents[receiver] == noEdge {
			ed.graftReceiver(receiver, scratch)
			*s, *scratch = *scratch, *s
		}
	}
}

// loadPlan overwrites s with the parents of previous that the network has. A receiver gets both or neither.
func (ed *editor) loadPlan(s *solution, previous *plan.Plan) {
	s.reset(ed.network)
	for v := range ed.vertexCount() {
		node, _ := previous.FindNode(ed.nodes[v])
		primary, backup := ed.findArcEdge(node.PrimaryArc, v), ed.findArcEdge(node.BackupArc, v)
		if second, found := previous.FindNode(ed.findSecondGateway(v)); found {
			primary, backup = max(primary, ed.findArcEdge(second.PrimaryArc, v)), max(backup, ed.findArcEdge(second.BackupArc, v))
		}
		if ed.isRelay(v) || (primary != noEdge && backup != noEdge) {
			s.primary.parents[v], s.backup.parents[v] = primary, backup
		}
	}
}

// graftReceiver overwrites best with the cheapest extension of the current solution to receiver.
func (ed *editor) graftReceiver(receiver vertex, best *solution) {
	best.cost = infinity
	for pair := range ed.iterateAccessPairs(receiver) {
		ed.startTrial()
		if ed.connectReceiver(pair, primarySide, 0) < infinity {
			ed.evaluateSolution(&ed.trial, nil, best.cost)
			best.keepCheaper(&ed.trial)
		}
	}
}

// accessPair holds a receiver's access edges, by side.
type accessPair [2]edgeIndex

func (n *network) iterateAccessPairs(receiver vertex) iter.Seq[accessPair] {
	return func(yield func(accessPair) bool) {
		for _, primary := range n.incoming[receiver] {
			for _, backup := range n.incoming[receiver] {
				if (primary != backup || n.edges[primary].isBridge) && !yield(accessPair{primary, backup}) {
					return
				}
			}
		}
	}
}

// connectReceiver stores in the trial two disjoint paths from the current trees to pair,
// starting with the path on side first. It returns their weight, or infinity if one is blocked.
func (ed *editor) connectReceiver(pair accessPair, first side, weightNoise noise) float64 {
	ed.search.workCount += len(pair)
	ed.loadAvoidablePath(ed.excluded, ed.current.getTree(first.getOpposite()), pair[first.getOpposite()])
	opposite := ed.current.getTree(first.getOpposite())
	ed.excludePathRisks(opposite, opposite.parents, pair[first.getOpposite()])
	total := 0.0
	for _, pathSide := range [...]side{first, first.getOpposite()} {
		t, other, parents := ed.current.getTree(pathSide), ed.current.getTree(pathSide.getOpposite()), ed.trial.getTree(pathSide).parents
		computeWeight := func(e edgeIndex) float64 {
			risk := 0.0
			if ed.hasRisks {
				risk = ed.weighPathRisk(e, t, other)
			}
			switch edge := &ed.edges[e]; {
			case other.parents[edge.to] == e && !edge.isBridge:
				return infinity
			case pathSide == primarySide:
				return ed.computeTreeWeight(e)*weightNoise.getFactor(e) + risk
			default:
				return (ed.getSparePrice(e, pair[primarySide])+ed.weighDelay(e))*weightNoise.getFactor(e) + risk
			}
		}
		e := pair[pathSide]
		if !ed.connectEdge(e, t, parents, computeWeight) {
			return infinity
		}
		clear(ed.excluded)
		for ; !t.isMember[ed.edges[e].from]; e = parents[ed.edges[e].from] {
			total += computeWeight(e)
			ed.excluded.add(ed.edges[e].from)
		}
		total += computeWeight(e)
		ed.excluded.addAll(t.paths.getSet(ed.edges[e].from))
		ed.removeDominators(ed.excluded, ed.edges[pair[pathSide]].to)
		ed.excludePathRisks(t, parents, pair[pathSide])
	}
	return total
}
