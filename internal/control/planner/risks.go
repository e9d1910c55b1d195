package planner

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Paths that share no risk group are NP-hard to find. The searches therefore only add riskWeight to
// an edge that shares a group with the edge that it protects, and the evaluator verifies every group.
// See journal/risk-groups.md.

// riskWeight exceeds the price of any overbooked edge.
const riskWeight = 2 * maxPenaltyFactor * capacityPenalty

// riskTable holds the risk groups as one request sees them.
type riskTable struct {
	hasRisks bool
	// edgeRisks holds the groups among the triggers of each edge.
	edgeRisks riskSets
	// fatalRisks holds, for each receiver, the groups that contain it or cut every path to it.
	fatalRisks riskSets
	// avoidableRisks holds the groups that leave every live receiver a path.
	avoidableRisks riskSet
	isReached      []bool // a buffer of findFatalRisks
}

func (r *riskTable) getEdgeRisks(e edgeIndex) riskSet { return r.edgeRisks.getSet(vertex(e)) }

func (n *network) resetRisks() {
	n.hasRisks = countRisks(n.graph) > 0
	n.edgeRisks.reset(len(n.edges), n.graph)
	n.fatalRisks.reset(len(n.nodes), n.graph)
	n.avoidableRisks = n.resetRiskSet(n.avoidableRisks)
	if !n.hasRisks {
		return
	}
	for e, triggers := range n.triggers {
		for _, failure := range triggers {
			if group, isGroup := n.graph.FailedRiskGroup(failure); isGroup {
				n.getEdgeRisks(edgeIndex(e)).add(group)
			}
		}
	}
	if n.graph.HasMultihomedPair() {
		n.addGatewayRisks()
	}
	for group := range countRisks(n.graph) {
		n.findFatalRisks(group)
	}
}

// resetRiskSet returns an empty set in the memory of buffer.
func (r *riskTable) resetRiskSet(buffer riskSet) riskSet {
	return resetSlice(buffer, r.edgeRisks.wordCount, 0)
}

// findFatalRisks records the receivers that no plan can protect against group.
func (n *network) findFatalRisks(group int) {
	n.isReached = resetSlice(n.isReached, len(n.nodes), false)
	n.markReached(n.source, group)
	carriesStream := func(e edgeIndex) bool { return n.isReached[n.edges[e].from] && !n.getEdgeRisks(e).contains(group) }
	isAvoidable := true
	for receiver := n.source + 1; receiver < n.vertexCount(); receiver++ {
		isDown := group < n.graph.RiskGroupCount() && n.graph.ContainsNode(n.graph.RiskGroupFailure(group), n.nodes[receiver])
		if isDown || !slices.ContainsFunc(n.incoming[receiver], carriesStream) {
			n.fatalRisks.getSet(receiver).add(group)
			isAvoidable = isAvoidable && isDown
		}
	}
	if isAvoidable {
		n.avoidableRisks.add(group)
	}
}

func (n *network) markReached(v vertex, group int) {
	n.isReached[v] = true
	for _, e := range n.outgoing[v] {
		if head := n.edges[e].to; !n.isReached[head] && !n.getEdgeRisks(e).contains(group) {
			n.markReached(head, group)
		}
	}
}

// appendUnavoidableGroups appends the groups that receiver survives, and that cut every path to it.
func (n *network) appendUnavoidableGroups(failures []topology.FailureIndex, receiver vertex) []topology.FailureIndex {
	for group := range n.graph.RiskGroupCount() {
		if failure := n.graph.RiskGroupFailure(group); n.fatalRisks.getSet(receiver).contains(group) && !n.graph.ContainsNode(failure, n.nodes[receiver]) {
			failures = append(failures, failure)
		}
	}
	return failures
}

// sharesRisk reports whether an avoidable group triggers both edges. second may be noEdge.
func (r *riskTable) sharesRisk(first, second edgeIndex) bool {
	if second == noEdge {
		return false
	}
	secondRisks := r.getEdgeRisks(second)
	for index, word := range r.getEdgeRisks(first) {
		if word&secondRisks[index]&r.avoidableRisks[index] != 0 {
			return true
		}
	}
	return false
}

// weighSharedRisk returns the search weight of two edges of which one is primary and the other is on its detour.
// A hitless plan needs no detour to work. second may be noEdge.
func (p *pricer) weighSharedRisk(first, second edgeIndex) float64 {
	if p.hasRisks && !p.isHitless && p.sharesRisk(first, second) {
		return riskWeight
	}
	return 0
}

// weighUnprotectableEdges keeps primary paths off each edge that shares a group with every other edge into its head.
func (p *pricer) weighUnprotectableEdges() {
	if !p.hasRisks {
		return
	}
	for e := range edgeIndex(len(p.edges)) {
		p.primaryRiskWeights[e] = p.weighSharedRisk(e, e)
		for _, backup := range p.incoming[p.edges[e].to] {
			p.primaryRiskWeights[e] = min(p.primaryRiskWeights[e], p.weighSharedRisk(backup, e))
		}
	}
}

// loadPathRisks overwrites set with the groups that cut e, or the path in t to its tail.
func (n *network) loadPathRisks(set riskSet, t *tree, e edgeIndex) {
	set.setUnion(t.risks.getSet(n.edges[e].from), n.getEdgeRisks(e))
}

// excludePathRisks sets excludedRisks to the groups on a receiver's path, which ends with
// the edge last, follows parents upstream to a member of t, and then t.
func (ed *editor) excludePathRisks(t *tree, parents []edgeIndex, last edgeIndex) {
	if !ed.hasRisks {
		return
	}
	ed.loadPathRisks(ed.excludedRisks, t, last)
	for tail := ed.edges[last].from; !t.isMember[tail] && parents[tail] != noEdge; {
		ed.excludedRisks.setUnion(ed.excludedRisks, ed.getEdgeRisks(parents[tail]))
		tail = ed.edges[parents[tail]].from
		ed.excludedRisks.setUnion(ed.excludedRisks, t.risks.getSet(tail))
	}
	ed.excludedRisks.setDifference(ed.excludedRisks, ed.fatalRisks.getSet(ed.edges[last].to))
}

// weighPathRisk returns the search weight of e as an extension of t, given excludedRisks and the other tree.
func (ed *editor) weighPathRisk(e edgeIndex, t, other *tree) float64 {
	edge := &ed.edges[e]
	if ed.excludedRisks.intersects(ed.getEdgeRisks(e)) || ed.excludedRisks.intersects(t.risks.getSet(edge.from)) {
		return riskWeight
	}
	return ed.weighSharedRisk(e, other.parents[edge.to])
}

// isShortUnderRiskGroup reports whether closest lacks capacity on arc because of the detours of some group.
func (p *pricer) isShortUnderRiskGroup(closest *plan.Plan, arc topology.ArcIndex) bool {
	isShort := func(failure topology.FailureIndex) bool {
		freeBps := p.ledger.ReservableBps(arc) - p.ledger.PrimaryBps(arc) - p.ledger.SpareBps(arc, failure)
		return float64(freeBps) < p.reservedBps && closest.ReservesArc(p.graph, arc, failure)
	}
	for group := range p.graph.RiskGroupCount() {
		if isShort(p.graph.RiskGroupFailure(group)) {
			return !isShort(topology.NoFailure)
		}
	}
	return false
}
