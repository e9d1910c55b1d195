// Package topology reads and validates topology files, and indexes a topology
// as an immutable graph with dense node, link, arc and failure indices.
package topology

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// NodeIndex identifies a node of a Graph. Relays come first, then sites, each in file order.
type NodeIndex int32

// LinkIndex identifies a link of a Graph, in file order.
type LinkIndex int32

// ArcIndex identifies one direction of a link.
type ArcIndex int32

// Values that stand for an absent node or arc.
const (
	NoNode NodeIndex = -1
	NoArc  ArcIndex  = -1
)

// Arcs returns the link's arc from a to b and its arc from b to a.
func (l LinkIndex) Arcs() [2]ArcIndex { return [2]ArcIndex{ArcIndex(2 * l), ArcIndex(2*l + 1)} }

// Link returns the link that the arc belongs to.
func (a ArcIndex) Link() LinkIndex { return LinkIndex(a >> 1) }

// Reverse returns the other arc of the same link.
func (a ArcIndex) Reverse() ArcIndex { return a ^ 1 }

// Arc is one direction of a link.
type Arc struct {
	From, To    NodeIndex
	CapacityBps int64
	Delay       time.Duration
	MTU         int
}

// Neighbor is one element of a node's adjacency list.
type Neighbor struct {
	Node NodeIndex
	// Arc leads to Node. Its reverse leads from Node.
	Arc ArcIndex
}

// Graph is a validated topology. It is immutable and safe for concurrent use.
// Callers must not modify the slices that its methods return.
type Graph struct {
	topology    api.Topology
	nodes       []api.TopologyNode
	nodeIndices map[string]NodeIndex
	arcs        []Arc
	neighbors   [][]Neighbor
}

// NewGraph validates and indexes a topology.
func NewGraph(topology api.Topology) (*Graph, error) {
	if err := Validate(topology); err != nil {
		return nil, err
	}
	g := &Graph{topology: cloneTopology(topology), nodes: slices.Concat(topology.Relays, topology.Sites)}
	g.nodeIndices = make(map[string]NodeIndex, len(g.nodes))
	for index, node := range g.nodes {
		g.nodeIndices[node.ID] = NodeIndex(index)
	}
	g.neighbors = make([][]Neighbor, len(g.nodes))
	for _, link := range topology.Links {
		a, b := g.nodeIndices[link.A], g.nodeIndices[link.B]
		g.addArc(a, b, link)
		g.addArc(b, a, link)
	}
	return g, nil
}

func (g *Graph) addArc(from, to NodeIndex, link api.TopologyLink) {
	arc := Arc{
		From: from, To: to, MTU: link.MTU,
		CapacityBps: ConvertMbpsToBps(link.CapacityMbps),
		Delay:       time.Duration(math.Round(link.DelayMs * float64(time.Millisecond))),
	}
	if arc.MTU == 0 {
		arc.MTU = DefaultMTU
	}
	g.neighbors[from] = append(g.neighbors[from], Neighbor{Node: to, Arc: ArcIndex(len(g.arcs))})
	g.arcs = append(g.arcs, arc)
}

// Topology returns a copy of the topology that the graph was built from.
func (g *Graph) Topology() api.Topology { return cloneTopology(g.topology) }

// NodeCount returns the number of relays and sites.
func (g *Graph) NodeCount() int { return len(g.nodes) }

// RelayCount returns the number of relays, which is also the index of the first site.
func (g *Graph) RelayCount() int { return len(g.topology.Relays) }

// LinkCount returns the number of backbone and access links.
func (g *Graph) LinkCount() int { return len(g.arcs) / 2 }

// ArcCount returns the number of arcs.
func (g *Graph) ArcCount() int { return len(g.arcs) }

// IsRelay reports whether node is a relay rather than a site.
func (g *Graph) IsRelay(node NodeIndex) bool { return int(node) < g.RelayCount() }

// IsBackbone reports whether arc joins two relays.
func (g *Graph) IsBackbone(arc ArcIndex) bool {
	return g.IsRelay(g.arcs[arc].From) && g.IsRelay(g.arcs[arc].To)
}

// Node returns the topology's entry for node.
func (g *Graph) Node(node NodeIndex) api.TopologyNode { return g.nodes[node] }

// NodeID returns the id of node.
func (g *Graph) NodeID(node NodeIndex) string { return g.nodes[node].ID }

// Arc returns the ends and properties of arc.
func (g *Graph) Arc(arc ArcIndex) Arc { return g.arcs[arc] }

// LinkID returns "a:b", with the ends in file order.
func (g *Graph) LinkID(link LinkIndex) string {
	return formatLinkID(g.topology.Links[link])
}

// Neighbors returns the adjacency list of node.
func (g *Graph) Neighbors(node NodeIndex) []Neighbor { return g.neighbors[node] }

// FindNode returns the node with the given id.
func (g *Graph) FindNode(id string) (NodeIndex, bool) {
	if node, found := g.nodeIndices[id]; found {
		return node, true
	}
	return NoNode, false
}

// FindArc returns the arc between two nodes.
func (g *Graph) FindArc(from, to NodeIndex) (ArcIndex, bool) {
	// The adjacency list of to is the shorter one for an arc to a site.
	for _, neighbor := range g.neighbors[to] {
		if neighbor.Node == from {
			return neighbor.Arc.Reverse(), true
		}
	}
	return NoArc, false
}

// FindLink returns the link named "a:b", with the ends in either order.
func (g *Graph) FindLink(id string) (LinkIndex, bool) {
	idA, idB, _ := strings.Cut(id, ":")
	a, foundA := g.FindNode(idA)
	b, foundB := g.FindNode(idB)
	if !foundA || !foundB {
		return NoArc.Link(), false
	}
	arc, found := g.FindArc(a, b)
	return arc.Link(), found
}

func formatLinkID(link api.TopologyLink) string { return link.A + ":" + link.B }

func cloneTopology(topology api.Topology) api.Topology {
	topology.Managers = slices.Clone(topology.Managers)
	topology.Relays = slices.Clone(topology.Relays)
	topology.Sites = slices.Clone(topology.Sites)
	topology.Links = slices.Clone(topology.Links)
	return topology
}
