// Package coverage predicts what plans deliver while relays and links are down:
// which receivers they reach, which further failures would cut one off, and
// which detours no longer have capacity.
package coverage

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Outage is an immutable set of nodes and links that are out of service.
type Outage struct {
	graph     *topology.Graph
	ids       []string
	failures  []topology.FailureIndex
	downNodes []bool
	downLinks []bool
}

// NewOutage returns the outage of the given node ids and "a:b" links. It ignores ids that graph lacks.
func NewOutage(graph *topology.Graph, ids ...string) *Outage {
	o := &Outage{graph: graph, downNodes: make([]bool, graph.NodeCount()), downLinks: make([]bool, graph.LinkCount())}
	for _, id := range ids {
		if node, isNode := graph.FindNode(id); isNode {
			o.downNodes[node] = true
			o.ids = append(o.ids, id)
		} else if link, isLink := graph.FindLink(id); isLink {
			o.downLinks[link] = true
			o.ids = append(o.ids, graph.LinkID(link))
		}
		if failure, found := graph.FindFailure(id); found {
			o.failures = append(o.failures, failure)
		}
	}
	slices.Sort(o.ids)
	slices.Sort(o.failures)
	o.ids, o.failures = slices.Compact(o.ids), slices.Compact(o.failures)
	return o
}

// Union returns the outage of everything in o or other.
func (o *Outage) Union(other *Outage) *Outage {
	return NewOutage(o.graph, slices.Concat(o.ids, other.ids)...)
}

// IDs returns the sorted ids of the nodes and links. Callers must not modify it.
func (o *Outage) IDs() []string { return o.ids }

// Failures returns the relays and links, without sites, in order of index. Callers must not modify it.
func (o *Outage) Failures() []topology.FailureIndex { return o.failures }

// IsEmpty reports whether everything is in service.
func (o *Outage) IsEmpty() bool { return len(o.ids) == 0 }

// ContainsNode reports whether node is out of service.
func (o *Outage) ContainsNode(node topology.NodeIndex) bool { return o.downNodes[node] }

// ContainsLink reports whether link itself is out of service, whatever the state of its ends.
func (o *Outage) ContainsLink(link topology.LinkIndex) bool { return o.downLinks[link] }

// BlocksArc reports whether the link of arc, or one of its ends, is out of service.
func (o *Outage) BlocksArc(arc topology.ArcIndex) bool {
	ends := o.graph.Arc(arc)
	return o.downLinks[arc.Link()] || o.downNodes[ends.From] || o.downNodes[ends.To]
}

// Intersects reports whether either tree of p uses one of the outage's relays or links.
func (o *Outage) Intersects(p *plan.Plan) bool {
	return slices.ContainsFunc(o.failures, func(failure topology.FailureIndex) bool { return UsesFailure(o.graph, p, failure) })
}

// MarkReachable returns, by node index, whether a path from source avoids the
// outage's relays and links. A site that is down counts as reachable.
func (o *Outage) MarkReachable(source topology.NodeIndex) []bool {
	return o.graph.MarkReachable(source, func(arc topology.ArcIndex) bool {
		head := o.graph.Arc(arc).To
		return !o.downLinks[arc.Link()] && (!o.graph.IsRelay(head) || !o.downNodes[head])
	})
}

// UsesFailure reports whether the relay or link of failure is on either tree of p.
func UsesFailure(graph *topology.Graph, p *plan.Plan, failure topology.FailureIndex) bool {
	if relay, isRelay := graph.FailedRelay(failure); isRelay {
		_, found := p.FindNode(relay)
		return found
	}
	link, _ := graph.FailedLink(failure)
	return UsesArc(graph, p, link.Arcs()[0]) || UsesArc(graph, p, link.Arcs()[1])
}

// UsesArc reports whether arc is on either tree of p.
func UsesArc(graph *topology.Graph, p *plan.Plan, arc topology.ArcIndex) bool {
	ends := graph.Arc(arc)
	node, _ := p.FindNode(ends.To)
	return node.PrimaryParent == ends.From || node.BackupParent == ends.From
}
