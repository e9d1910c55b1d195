package planner

import (
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The planner treats a pair of gateways as one vertex with the access links of both, so a pair
// needs the backbone of one dual-homed gateway. The plan then gives each gateway its own node.

// With one access link at each gateway, disjoint paths use different gateways. With more, the gateways are
// further risks: two for the source's pair, and two that all receivers share, because each is only on its own paths.
const gatewayRiskCount = 4

// countRisks returns the number of bits in a riskSet. Those of the gateways follow those of the risk groups.
func countRisks(graph *topology.Graph) int {
	if graph.HasMultihomedPair() {
		return graph.RiskGroupCount() + gatewayRiskCount
	}
	return graph.RiskGroupCount()
}

// addGatewayVertices appends the source and the receivers. It leaves out an avoided gateway whose partner can replace it.
func (n *network) addGatewayVertices(request Request) {
	isAvoided := func(node topology.NodeIndex) bool { return n.isAvoided[n.graph.NodeFailure(node)] }
	source := request.Source
	if partner, _ := n.graph.FindPartner(source); request.HasBackupSource && isAvoided(source) {
		source = partner
	}
	pairArc := n.findPairArc(source, request.MTU)
	n.sourceRoot = plan.Root{Source: source, PairArc: pairArc, HasBackupSource: request.HasBackupSource && pairArc != topology.NoArc}
	n.nodes, n.pairArcs = append(n.nodes, source), append(resetSlice(n.pairArcs, len(n.nodes), topology.NoArc), pairArc)
	for _, receiver := range request.Receivers {
		partner, _ := n.graph.FindPartner(receiver)
		pairArc = topology.NoArc
		if _, isPair := slices.BinarySearch(request.Receivers, partner); isPair {
			pairArc = n.findPairArc(receiver, request.MTU)
			if (pairArc != topology.NoArc && partner < receiver) || (isAvoided(receiver) && !isAvoided(partner)) {
				continue
			}
		}
		n.nodes, n.pairArcs = append(n.nodes, receiver), append(n.pairArcs, pairArc)
	}
}

// findPairArc returns a usable arc from gateway to its partner, or topology.NoArc.
func (n *network) findPairArc(gateway topology.NodeIndex, mtu int) topology.ArcIndex {
	for _, neighbor := range n.graph.Neighbors(gateway) {
		if n.graph.IsPairArc(neighbor.Arc) && n.graph.Arc(neighbor.Arc).MTU >= mtu && !n.isAvoided[n.graph.LinkFailure(neighbor.Arc.Link())] &&
			!n.isAvoided[n.graph.NodeFailure(gateway)] && !n.isAvoided[n.graph.NodeFailure(neighbor.Node)] {
			return neighbor.Arc
		}
	}
	return topology.NoArc
}

func (n *network) hasPairs() bool {
	return slices.ContainsFunc(n.pairArcs[n.source:], func(arc topology.ArcIndex) bool { return arc != topology.NoArc })
}

// findSecondGateway returns the partner of a vertex's node, or topology.NoNode unless the vertex is a pair.
func (n *network) findSecondGateway(v vertex) topology.NodeIndex {
	if n.pairArcs[v] == topology.NoArc {
		return topology.NoNode
	}
	return n.graph.Arc(n.pairArcs[v]).To
}

// includePairLinks adds to the latest edge what the links of the pairs at its ends mean for it.
func (n *network) includePairLinks(request *Request) {
	last := len(n.edges) - 1
	added := &n.edges[last]
	for _, end := range [...]vertex{added.from, added.to} {
		if arc := n.pairArcs[end]; arc != topology.NoArc {
			if added.delayMs += convertToMs(n.graph.Arc(arc).Delay); request.MaxLatency > 0 {
				added.delayMs += hopMs
			}
		}
	}
	if arc := n.findOnwardArc(added.to, added.arc); arc != topology.NoArc {
		// The partner's detour is the vertex's own. A group that cuts only the pair's link is no risk of this edge.
		for index, failure := range n.sourceRoot.ListTriggers(n.graph, arc) {
			if index == 0 || n.graph.ContainsNode(failure, n.graph.Arc(arc).From) {
				n.triggers[last] = append(slices.Clip(n.triggers[last]), failure)
			}
		}
	}
}

// findOnwardArc returns the arc that continues accessArc to the other gateway of receiver, or topology.NoArc.
func (n *network) findOnwardArc(receiver vertex, accessArc topology.ArcIndex) topology.ArcIndex {
	if n.graph.Arc(accessArc).To == n.findSecondGateway(receiver) {
		return n.pairArcs[receiver].Reverse()
	}
	return n.pairArcs[receiver]
}

func (n *network) addGatewayRisks() {
	for e, edge := range n.edges {
		ends := n.graph.Arc(edge.arc)
		for offset, isAtRisk := range [gatewayRiskCount]bool{
			ends.From == n.sourceRoot.Source && n.sourceRoot.HasBackupSource, ends.From == n.findSecondGateway(n.source),
			ends.To == n.nodes[edge.to] && n.pairArcs[edge.to] != topology.NoArc, ends.To == n.findSecondGateway(edge.to),
		} {
			if isAtRisk {
				n.getEdgeRisks(edgeIndex(e)).add(n.graph.RiskGroupCount() + offset)
			}
		}
	}
}

// appendPairNodes appends the two gateways of a receiver, whose access arcs and detour site has.
func (n *network) appendPairNodes(nodes []plan.Node, receiver vertex, site plan.Node) []plan.Node {
	onward := n.findOnwardArc(receiver, site.PrimaryArc)
	site.Index = n.graph.Arc(onward).From
	partner := plan.Node{Index: n.graph.Arc(onward).To, PrimaryArc: onward, BackupArc: onward}
	if n.graph.Arc(site.BackupArc).To == partner.Index {
		partner.BackupArc, partner.DetourHops = site.BackupArc, site.DetourHops
		site.BackupArc, site.DetourHops = onward.Reverse(), site.DetourHops+1
	}
	return append(nodes, site, partner)
}

// appendSourcePartner appends the source's partner, if it has the backup input or a child.
func (n *network) appendSourcePartner(nodes []plan.Node) []plan.Node {
	partner := n.findSecondGateway(n.source)
	leavesPartner := func(arc topology.ArcIndex) bool { return arc != topology.NoArc && n.graph.Arc(arc).From == partner }
	isChild := func(node plan.Node) bool { return leavesPartner(node.PrimaryArc) || leavesPartner(node.BackupArc) }
	if partner != topology.NoNode && (n.sourceRoot.HasBackupSource || slices.ContainsFunc(nodes, isChild)) {
		return append(nodes, plan.Node{Index: partner, PrimaryArc: n.sourceRoot.PairArc, BackupArc: n.sourceRoot.PairArc})
	}
	return nodes
}

// checkPairExposure refuses p if it has an exposure that the vertices of its pairs have hidden.
func (n *network) checkPairExposure(p *plan.Plan) *Refusal {
	exposed := p.ListExposedFailures(n.graph)
	if len(exposed) == 0 {
		return nil
	}
	return &Refusal{Reason: ReasonExposed, Failures: exposed, Message: fmt.Sprintf(
		"no plan was found that covers the failure of %s; give each gateway of a pair its own link to a relay, or set allow_exposed",
		n.graph.FailureID(exposed[len(exposed)-1]))}
}

// checkTakeoverGap refuses p if its sending pair would take over too late (I2).
func checkTakeoverGap(graph *topology.Graph, p *plan.Plan, payloadBps int64) *Refusal {
	if !p.HasBackupSource {
		return nil
	}
	if gap := p.ComputeTiming(graph, payloadBps).TakeoverGap; gap > plan.MaxGap {
		return &Refusal{Reason: ReasonGap, Message: fmt.Sprintf(
			"the path through the relays from source %s to its partner is so long that the predicted gap of a takeover is %.0f ms; the limit is %.0f ms",
			graph.NodeID(p.Source), convertToMs(gap), convertToMs(plan.MaxGap))}
	}
	return nil
}
