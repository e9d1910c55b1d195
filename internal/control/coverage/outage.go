// Package coverage predicts what plans deliver while relays and links are down:
// which receivers they reach, which further failures would cut one off, and
// which detours no longer have capacity.
package coverage

import (
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Outage is an immutable set of nodes and links that are out of service.
type Outage struct {
	graph    *topology.Graph
	ids      []string
	failures []topology.FailureIndex
	// causes holds failures without a common element, whose union is the outage.
	causes []topology.FailureIndex
	// isDown is indexed by element.
	isDown []bool
	// isBlocked is indexed by link, and holds the results of BlocksArc.
	isBlocked []bool
	// contained holds the failures for which ContainsFailure is true, and isContained is indexed by failure.
	contained   []topology.FailureIndex
	isContained []bool
	// containedGroups holds the risk groups in contained.
	containedGroups []topology.FailureIndex

	// These fields are computed on first use.
	emptyOnce, pairsOnce sync.Once
	empty                *Outage
	pairProtections      map[topology.SiteIndex]PairProtection
}

// NewOutage returns the outage of the nodes, links and risk groups with the given ids. It ignores ids that graph lacks.
func NewOutage(graph *topology.Graph, ids ...string) *Outage {
	o := &Outage{graph: graph, isDown: make([]bool, graph.FailureCount()), isBlocked: make([]bool, graph.LinkCount())}
	var elements []topology.FailureIndex
	for _, id := range ids {
		if failure, found := graph.FindFailure(id); found {
			o.ids, elements = append(o.ids, graph.FailureID(failure)), append(elements, graph.Elements(failure)...)
		}
	}
	slices.Sort(o.ids)
	slices.Sort(elements)
	o.ids, elements = slices.Compact(o.ids), slices.Compact(elements)
	for _, element := range elements {
		o.isDown[element] = true
		o.blockLinks(element)
	}
	o.failures = slices.DeleteFunc(slices.Clone(elements), graph.IsOnlyGateway)
	groups := o.listContainedGroups()
	o.containedGroups = slices.Clone(groups)
	o.contained, o.isContained = slices.Concat(elements, groups), slices.Clone(o.isDown)
	for _, group := range groups {
		o.isContained[group] = true
	}
	o.causes = o.mergeRiskGroups(groups, elements)
	return o
}

func (o *Outage) blockLinks(element topology.FailureIndex) {
	if link, isLink := o.graph.FailedLink(element); isLink {
		o.isBlocked[link] = true
	} else if node, isNode := o.graph.FailedNode(element); isNode {
		for _, neighbor := range o.graph.Neighbors(node) {
			o.isBlocked[neighbor.Arc.Link()] = true
		}
	}
}

func (o *Outage) listContainedGroups() (groups []topology.FailureIndex) {
	for group := range o.graph.RiskGroupCount() {
		if failure := o.graph.RiskGroupFailure(group); o.areElementsDown(failure) {
			groups = append(groups, failure)
		}
	}
	return groups
}

// mergeRiskGroups replaces the elements of each risk group that is down by that group, largest group first.
// Nodes report a cut duct link by link, but the ledger holds the exact load of its detours under the group.
func (o *Outage) mergeRiskGroups(candidates, elements []topology.FailureIndex) (causes []topology.FailureIndex) {
	slices.SortStableFunc(candidates, func(a, b topology.FailureIndex) int { return len(o.graph.Elements(b)) - len(o.graph.Elements(a)) })
	isMerged := map[topology.FailureIndex]bool{}
	for _, failure := range append(candidates, elements...) {
		if !slices.ContainsFunc(o.graph.Elements(failure), func(element topology.FailureIndex) bool { return isMerged[element] }) {
			causes = append(causes, failure)
			for _, element := range o.graph.Elements(failure) {
				isMerged[element] = true
			}
		}
	}
	return causes
}

// areElementsDown reports whether every element of failure is down. A link counts as down with an end that failure contains.
func (o *Outage) areElementsDown(failure topology.FailureIndex) bool {
	return !slices.ContainsFunc(o.graph.Elements(failure), func(element topology.FailureIndex) bool {
		if link, isLink := o.graph.FailedLink(element); isLink && !o.isDown[element] {
			ends := o.graph.Arc(link.Arcs()[0])
			return !o.graph.ContainsNode(failure, ends.From) && !o.graph.ContainsNode(failure, ends.To)
		}
		return !o.isDown[element]
	})
}

// Union returns the outage of everything in o or other.
func (o *Outage) Union(other *Outage) *Outage {
	return NewOutage(o.graph, slices.Concat(o.ids, other.ids)...)
}

// GetEmpty returns an outage of nothing in the same graph. It is the same one in each call, so that its results are cached.
func (o *Outage) GetEmpty() *Outage {
	o.emptyOnce.Do(func() { o.empty = NewOutage(o.graph) })
	return o.empty
}

// IDs returns the sorted ids that the outage was built from. Callers must not modify it.
func (o *Outage) IDs() []string { return o.ids }

// Failures returns the relays, links and gateways of pairs, also those of a risk group, in order of index. Callers must not modify it.
func (o *Outage) Failures() []topology.FailureIndex { return o.failures }

// IsEmpty reports whether everything is in service.
func (o *Outage) IsEmpty() bool { return len(o.ids) == 0 }

// ContainsFailure reports whether every element of failure is out of service.
func (o *Outage) ContainsFailure(failure topology.FailureIndex) bool { return o.isContained[failure] }

// ContainsNode reports whether node is out of service.
func (o *Outage) ContainsNode(node topology.NodeIndex) bool {
	return o.isDown[o.graph.NodeFailure(node)]
}

// ContainsLink reports whether link itself is out of service, whatever the state of its ends.
func (o *Outage) ContainsLink(link topology.LinkIndex) bool {
	return o.isDown[o.graph.LinkFailure(link)]
}

// BlocksArc reports whether the link of arc, or one of its ends, is out of service.
func (o *Outage) BlocksArc(arc topology.ArcIndex) bool { return o.isBlocked[arc.Link()] }

// Intersects reports whether either tree of p uses one of the outage's relays or links.
func (o *Outage) Intersects(p *plan.Plan) bool {
	// One search of p costs about as much as a visit of nodesPerSearch of its nodes.
	const nodesPerSearch = 16
	if len(o.failures)*nodesPerSearch <= len(p.Nodes) {
		return slices.ContainsFunc(o.failures, func(failure topology.FailureIndex) bool { return UsesFailure(o.graph, p, failure) })
	}
	isLinkDown := func(arc topology.ArcIndex) bool { return arc != topology.NoArc && o.ContainsLink(arc.Link()) }
	return len(o.failures) > 0 && slices.ContainsFunc(p.ListAllNodes(), func(node plan.Node) bool {
		isNodeDown := o.ContainsNode(node.Index) && !o.graph.IsOnlyGateway(o.graph.NodeFailure(node.Index))
		return isNodeDown || isLinkDown(node.PrimaryArc) || isLinkDown(node.BackupArc)
	})
}

// DiffersOnPlan reports whether o and other, which must have the same graph, may affect p differently.
func (o *Outage) DiffersOnPlan(other *Outage, p *plan.Plan) bool {
	if !slices.Equal(o.containedGroups, other.containedGroups) {
		return true
	}
	differsOnArc := func(arc topology.ArcIndex) bool {
		return arc != topology.NoArc && o.ContainsLink(arc.Link()) != other.ContainsLink(arc.Link())
	}
	return slices.ContainsFunc(p.ListAllNodes(), func(node plan.Node) bool {
		return o.ContainsNode(node.Index) != other.ContainsNode(node.Index) || differsOnArc(node.PrimaryArc) || differsOnArc(node.BackupArc)
	})
}

// MarkReachable returns, by node index, whether a path from source avoids the
// outage's Failures. A site's only gateway always counts as reachable.
func (o *Outage) MarkReachable(source topology.NodeIndex) []bool {
	return o.graph.MarkReachable(source, func(arc topology.ArcIndex) bool {
		head := o.graph.Arc(arc).To
		return !o.ContainsLink(arc.Link()) && (o.graph.IsOnlyGateway(o.graph.NodeFailure(head)) || !o.ContainsNode(head))
	})
}

// UsesFailure reports whether a node or link of failure is on either tree of p.
func UsesFailure(graph *topology.Graph, p *plan.Plan, failure topology.FailureIndex) bool {
	return slices.ContainsFunc(graph.Elements(failure), func(element topology.FailureIndex) bool {
		if node, isNode := graph.FailedNode(element); isNode {
			return p.IncludesNode(node)
		}
		link, _ := graph.FailedLink(element)
		return UsesArc(graph, p, link.Arcs()[0]) || UsesArc(graph, p, link.Arcs()[1])
	})
}

// UsesArc reports whether arc is on either tree of any part of p.
func UsesArc(graph *topology.Graph, p *plan.Plan, arc topology.ArcIndex) bool {
	return slices.ContainsFunc(p.ListParts(), func(part *plan.Plan) bool {
		node, _ := part.FindNode(graph.Arc(arc).To)
		return node.PrimaryArc == arc || node.BackupArc == arc
	})
}
