package workload

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Arc is one direction of a link of a topology.
type Arc struct {
	From, To string
	// LinkID is the id that the API shows, and TableID the nodeapi.Link.ID.
	LinkID, TableID string
	CapacityMbps    float64
}

// Key returns the key by which the node From names the link.
func (a Arc) Key() string { return nodeapi.FormatLinkKey(a.To, a.TableID) }

// ReverseKey returns the key by which the node To names the link.
func (a Arc) ReverseKey() string { return nodeapi.FormatLinkKey(a.From, a.TableID) }

// Name returns the target of a cut that starts with this direction: "from:to", or "from:to/id" for a link with an id.
func (a Arc) Name() string { return a.From + ":" + a.Key() }

// IsOnTree reports whether a plan's tree, given as its parents and their links, has the arc. A missing link matches any.
func (a Arc) IsOnTree(parents, links map[string]string) bool {
	return parents[a.To] == a.From && cmp.Or(links[a.To], a.LinkID) == a.LinkID
}

// ListArcs returns the arc from a to b and then the arc from b to a of each link.
func ListArcs(links ...api.TopologyLink) []Arc {
	arcs := make([]Arc, 0, 2*len(links))
	for _, link := range links {
		id, tableID := topology.FormatLinkID(link), topology.GetExplicitID(link)
		arcs = append(arcs,
			Arc{From: link.A, To: link.B, LinkID: id, TableID: tableID, CapacityMbps: link.CapacityMbps},
			Arc{From: link.B, To: link.A, LinkID: id, TableID: tableID, CapacityMbps: *cmp.Or(link.ReverseCapacityMbps, &link.CapacityMbps)},
		)
	}
	return arcs
}

// Scope is what a fault's target takes out of service.
type Scope struct {
	// NodeIDs holds the relays and gateways.
	NodeIDs []string
	// Arcs holds both directions of each link, also of those of NodeIDs. The direction of a one-way cut is first.
	Arcs []Arc
	// IsLink is set if the target names one link.
	IsLink bool
}

// FindScope resolves a node id, a link id, the Name of an arc, a risk group or TargetNodes.
// The result is empty for any other target.
func FindScope(network api.Topology, target string) Scope {
	var scope Scope
	for _, node := range topology.ListNodes(network) {
		if node.ID == target || target == TargetNodes || slices.Contains(node.RiskGroups, target) {
			scope.NodeIDs = append(scope.NodeIDs, node.ID)
		}
	}
	for _, link := range network.Links {
		switch arcs := ListArcs(link); {
		case target == arcs[1].Name():
			return Scope{Arcs: []Arc{arcs[1], arcs[0]}, IsLink: true}
		case target == arcs[0].Name() || target == arcs[0].LinkID:
			return Scope{Arcs: arcs, IsLink: true}
		case slices.Contains(link.RiskGroups, target) || slices.Contains(scope.NodeIDs, link.A) || slices.Contains(scope.NodeIDs, link.B):
			scope.Arcs = append(scope.Arcs, arcs...)
		}
	}
	return scope
}

// IsCutTarget reports whether target names a link or a risk group of network.
func IsCutTarget(network api.Topology, target string) bool {
	scope := FindScope(network, target)
	return len(scope.Arcs) > 0 && target != TargetNodes && !slices.Contains(scope.NodeIDs, target)
}

// IsOnTree reports whether one of the arcs is on a plan's tree.
func (s Scope) IsOnTree(parents, links map[string]string) bool {
	return slices.ContainsFunc(s.Arcs, func(arc Arc) bool { return arc.IsOnTree(parents, links) })
}
