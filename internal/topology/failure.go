package topology

import (
	"maps"
	"slices"
)

// FailureIndex identifies a failure, which is a set of elements that fail together. The order is each
// relay, each link, each risk group and each gateway. An element is the failure of one node or link.
type FailureIndex int32

// NoFailure stands for the state in which every node and link is up.
const NoFailure FailureIndex = -1

// failureTable relates failures and their elements.
type failureTable struct {
	riskGroupIDs      []string
	riskGroupFailures map[string]FailureIndex
	// elements and containers are indexed by failure. containers lists an element itself and then its risk groups.
	elements, containers [][]FailureIndex
	upstreamFailures     [][]FailureIndex // by arc
	downstreamArcs       [][]ArcIndex     // by failure
}

func (g *Graph) indexFailures() {
	g.riskGroupFailures = map[string]FailureIndex{}
	for _, node := range g.nodes {
		g.riskGroupIDs = append(g.riskGroupIDs, node.RiskGroups...)
	}
	for _, link := range g.topology.Links {
		g.riskGroupIDs = append(g.riskGroupIDs, link.RiskGroups...)
	}
	slices.Sort(g.riskGroupIDs)
	g.riskGroupIDs = slices.Compact(g.riskGroupIDs)
	for group, id := range g.riskGroupIDs {
		g.riskGroupFailures[id] = g.RiskGroupFailure(group)
	}

	g.elements, g.containers = make([][]FailureIndex, g.FailureCount()), make([][]FailureIndex, g.FailureCount())
	for index, node := range g.nodes {
		g.addElement(g.NodeFailure(NodeIndex(index)), node.RiskGroups)
	}
	for index, link := range g.topology.Links {
		g.addElement(g.LinkFailure(LinkIndex(index)), link.RiskGroups)
	}
	g.indexArcFailures()
}

func (g *Graph) indexArcFailures() {
	g.upstreamFailures, g.downstreamArcs = make([][]FailureIndex, g.ArcCount()), make([][]ArcIndex, g.FailureCount())
	for index, arc := range g.arcs {
		failures := slices.Concat(g.containers[g.LinkFailure(ArcIndex(index).Link())], g.containers[g.NodeFailure(arc.From)])
		slices.Sort(failures[1:])
		containsHead := func(failure FailureIndex) bool { return g.ContainsNode(failure, arc.To) }
		g.upstreamFailures[index] = slices.DeleteFunc(slices.Compact(failures), containsHead)
		for _, failure := range g.upstreamFailures[index] {
			g.downstreamArcs[failure] = append(g.downstreamArcs[failure], ArcIndex(index))
		}
	}
}

func (g *Graph) addElement(element FailureIndex, riskGroupIDs []string) {
	g.elements[element], g.containers[element] = []FailureIndex{element}, []FailureIndex{element}
	for _, id := range riskGroupIDs {
		if group := g.riskGroupFailures[id]; !slices.Contains(g.containers[element], group) {
			g.elements[group], g.containers[element] = append(g.elements[group], element), append(g.containers[element], group)
		}
	}
}

// RiskGroupCount returns the number of risk groups. They are numbered from 0, in order of id.
func (g *Graph) RiskGroupCount() int { return len(g.riskGroupIDs) }

// TransitFailureCount returns the number of relays, links and risk groups, whose failures precede those of the gateways.
func (g *Graph) TransitFailureCount() int { return g.RelayCount() + g.LinkCount() + g.RiskGroupCount() }

// FailureCount returns the number of nodes, links and risk groups.
func (g *Graph) FailureCount() int { return g.NodeCount() + g.LinkCount() + g.RiskGroupCount() }

// NodeFailure returns the failure of a relay or a gateway.
func (g *Graph) NodeFailure(node NodeIndex) FailureIndex {
	if g.IsRelay(node) {
		return FailureIndex(node)
	}
	return FailureIndex(int(node) + g.LinkCount() + g.RiskGroupCount())
}

// LinkFailure returns the failure of link.
func (g *Graph) LinkFailure(link LinkIndex) FailureIndex {
	return FailureIndex(g.RelayCount()) + FailureIndex(link)
}

// RiskGroupFailure returns the failure of the risk group with the given number.
func (g *Graph) RiskGroupFailure(group int) FailureIndex {
	return FailureIndex(g.RelayCount() + g.LinkCount() + group)
}

// FailedNode reverses NodeFailure.
func (g *Graph) FailedNode(failure FailureIndex) (NodeIndex, bool) {
	if int(failure) >= g.TransitFailureCount() {
		return NodeIndex(int(failure) - g.LinkCount() - g.RiskGroupCount()), true
	}
	return NodeIndex(failure), failure >= 0 && int(failure) < g.RelayCount()
}

// FailedLink reverses LinkFailure.
func (g *Graph) FailedLink(failure FailureIndex) (LinkIndex, bool) {
	link := int(failure) - g.RelayCount()
	return LinkIndex(link), link >= 0 && link < g.LinkCount()
}

// FailedRiskGroup reverses RiskGroupFailure.
func (g *Graph) FailedRiskGroup(failure FailureIndex) (int, bool) {
	group := int(failure - g.RiskGroupFailure(0))
	return group, group >= 0 && group < g.RiskGroupCount()
}

// IsGatewayFailure reports whether failure is the NodeFailure of a gateway.
func (g *Graph) IsGatewayFailure(failure FailureIndex) bool {
	return int(failure) >= g.TransitFailureCount()
}

// FailureID returns the id of a node, a link or a risk group. It returns "" for NoFailure.
func (g *Graph) FailureID(failure FailureIndex) string {
	if node, isNode := g.FailedNode(failure); isNode {
		return g.NodeID(node)
	}
	if link, isLink := g.FailedLink(failure); isLink {
		return g.LinkID(link)
	}
	if group, isGroup := g.FailedRiskGroup(failure); isGroup {
		return g.riskGroupIDs[group]
	}
	return ""
}

// FindFailure reverses FailureID.
func (g *Graph) FindFailure(id string) (FailureIndex, bool) {
	if node, found := g.FindNode(id); found {
		return g.NodeFailure(node), true
	}
	if link, found := g.FindLink(id); found {
		return g.LinkFailure(link), true
	}
	if failure, found := g.riskGroupFailures[id]; found {
		return failure, true
	}
	return NoFailure, false
}

// Elements returns the nodes and links of failure. Only a risk group has others than itself.
func (g *Graph) Elements(failure FailureIndex) []FailureIndex { return g.elements[failure] }

// ContainsElement reports whether element is among the Elements of failure, which may be NoFailure.
func (g *Graph) ContainsElement(failure, element FailureIndex) bool {
	return slices.Contains(g.containers[element], failure)
}

// ContainsNode reports whether node is down under failure.
func (g *Graph) ContainsNode(failure FailureIndex, node NodeIndex) bool {
	return g.ContainsElement(failure, g.NodeFailure(node))
}

// UpstreamFailures returns the failures that contain the link or the tail of arc, but not its head. The link's own is first.
func (g *Graph) UpstreamFailures(arc ArcIndex) []FailureIndex { return g.upstreamFailures[arc] }

// DisablesArc reports whether failure contains the link of arc or one of its ends.
func (g *Graph) DisablesArc(failure FailureIndex, arc ArcIndex) bool {
	return slices.Contains(g.upstreamFailures[arc], failure) || g.ContainsNode(failure, g.arcs[arc].To)
}

// DownstreamArcs returns the arcs whose UpstreamFailures include failure, which may be NoFailure.
func (g *Graph) DownstreamArcs(failure FailureIndex) []ArcIndex {
	if failure == NoFailure {
		return nil
	}
	return g.downstreamArcs[failure]
}

// HasEqualRiskGroups reports whether other has risk groups with the same ids and the same elements.
func (g *Graph) HasEqualRiskGroups(other *Graph) bool {
	return maps.EqualFunc(g.riskGroupFailures, other.riskGroupFailures, func(group, otherGroup FailureIndex) bool {
		return slices.EqualFunc(g.elements[group], other.elements[otherGroup], func(element, otherElement FailureIndex) bool {
			return g.FailureID(element) == other.FailureID(otherElement)
		})
	})
}
