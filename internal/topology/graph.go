// Package topology reads and validates topology files, and indexes a topology
// as an immutable graph with dense node, site, link, arc and failure indices.
package topology

import (
	"cmp"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// NodeIndex identifies a node of a Graph. Relays come first, then gateways, each in file order.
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
	linkIDs     []string
	linkIndices map[string]LinkIndex
	// backupOnlyLinkIDs is the result of ListBackupOnlyLinks.
	backupOnlyLinkIDs []string
	// linkKeys is indexed by arc.
	linkKeys    []string
	nodesByPort map[uint16][]NodeIndex
	siteTable
	failureTable
	throughputLimits []ThroughputLimit
	// arcLimits is indexed by arc. It is nil without throughputLimits.
	arcLimits [][]int
}

// NewGraph validates and indexes a topology.
func NewGraph(topology api.Topology) (*Graph, error) {
	if err := Validate(topology); err != nil {
		return nil, err
	}
	g := &Graph{topology: cloneTopology(topology), nodes: ListNodes(topology), nodesByPort: map[uint16][]NodeIndex{}}
	g.nodeIndices = make(map[string]NodeIndex, len(g.nodes))
	for index, node := range g.nodes {
		g.nodeIndices[node.ID] = NodeIndex(index)
		_, portText, _ := net.SplitHostPort(node.Address)
		if port, err := strconv.ParseUint(portText, 10, 16); err == nil {
			g.nodesByPort[uint16(port)] = append(g.nodesByPort[uint16(port)], NodeIndex(index))
		}
	}
	g.neighbors = make([][]Neighbor, len(g.nodes))
	g.linkIndices = make(map[string]LinkIndex, len(topology.Links))
	for _, link := range topology.Links {
		g.addLink(link)
	}
	g.indexSites()
	g.indexFailures()
	g.indexPairs()
	g.indexThroughputLimits()
	return g, nil
}

func (g *Graph) addLink(link api.TopologyLink) {
	g.linkIndices[FormatLinkID(link)] = LinkIndex(len(g.linkIDs))
	g.linkIDs = append(g.linkIDs, FormatLinkID(link))
	if link.BackupOnly {
		g.backupOnlyLinkIDs = append(g.backupOnlyLinkIDs, FormatLinkID(link))
	}
	a, b := g.nodeIndices[link.A], g.nodeIndices[link.B]
	g.addArc(a, b, link.CapacityMbps, link)
	g.addArc(b, a, *cmp.Or(link.ReverseCapacityMbps, &link.CapacityMbps), link)
}

func (g *Graph) addArc(from, to NodeIndex, capacityMbps float64, link api.TopologyLink) {
	arc := Arc{
		From: from, To: to, MTU: link.MTU,
		CapacityBps: ConvertMbpsToBps(capacityMbps),
		Delay:       time.Duration(math.Round(link.DelayMs * float64(time.Millisecond))),
	}
	if arc.MTU == 0 {
		arc.MTU = DefaultMTU
	}
	g.neighbors[from] = append(g.neighbors[from], Neighbor{Node: to, Arc: ArcIndex(len(g.arcs))})
	g.arcs = append(g.arcs, arc)
	g.linkKeys = append(g.linkKeys, nodeapi.FormatLinkKey(g.NodeID(to), GetExplicitID(link)))
}

// Topology returns a copy of the topology that the graph was built from.
func (g *Graph) Topology() api.Topology { return cloneTopology(g.topology) }

// ListNodesWithPort returns the nodes whose address has port. The caller must not modify the result.
func (g *Graph) ListNodesWithPort(port uint16) []NodeIndex { return g.nodesByPort[port] }

// NodeCount returns the number of relays and gateways.
func (g *Graph) NodeCount() int { return len(g.nodes) }

// RelayCount returns the number of relays, which is also the index of the first gateway.
func (g *Graph) RelayCount() int { return len(g.topology.Relays) }

// LinkCount returns the number of backbone and access links.
func (g *Graph) LinkCount() int { return len(g.arcs) / 2 }

// ArcCount returns the number of arcs.
func (g *Graph) ArcCount() int { return len(g.arcs) }

// IsRelay reports whether node is a relay rather than a gateway.
func (g *Graph) IsRelay(node NodeIndex) bool { return int(node) < g.RelayCount() }

// IsBackbone reports whether arc joins two relays.
func (g *Graph) IsBackbone(arc ArcIndex) bool {
	return g.IsRelay(g.arcs[arc].From) && g.IsRelay(g.arcs[arc].To)
}

// Node returns the entry of ListNodes for node.
func (g *Graph) Node(node NodeIndex) api.TopologyNode { return g.nodes[node] }

// NodeID returns the id of node.
func (g *Graph) NodeID(node NodeIndex) string { return g.nodes[node].ID }

// Arc returns the ends and properties of arc.
func (g *Graph) Arc(arc ArcIndex) Arc { return g.arcs[arc] }

// Link returns the topology's entry for link.
func (g *Graph) Link(link LinkIndex) api.TopologyLink { return g.topology.Links[link] }

// LinkID returns the id of link.
func (g *Graph) LinkID(link LinkIndex) string { return g.linkIDs[link] }

// Neighbors returns the adjacency list of node.
func (g *Graph) Neighbors(node NodeIndex) []Neighbor { return g.neighbors[node] }

// FindNode returns the node with the given id.
func (g *Graph) FindNode(id string) (NodeIndex, bool) {
	if node, found := g.nodeIndices[id]; found {
		return node, true
	}
	return NoNode, false
}

// FindArc returns the arc of the first link between two nodes.
func (g *Graph) FindArc(from, to NodeIndex) (ArcIndex, bool) {
	// The adjacency list of to is the shorter one for an arc to a site.
	for _, neighbor := range g.neighbors[to] {
		if neighbor.Node == from {
			return neighbor.Arc.Reverse(), true
		}
	}
	return NoArc, false
}

// FindLink returns the link with the given id. A default id may have its ends in either order.
func (g *Graph) FindLink(id string) (LinkIndex, bool) {
	link, found := g.linkIndices[id]
	if a, b, isDefault := strings.Cut(id, ":"); isDefault && !found {
		link, found = g.linkIndices[b+":"+a]
	}
	if !found {
		return NoArc.Link(), false
	}
	return link, true
}

// FindLinkArc returns the arc of the link with the given id that leads from one node to another.
func (g *Graph) FindLinkArc(id string, from, to NodeIndex) (ArcIndex, bool) {
	if link, found := g.FindLink(id); found {
		for _, arc := range link.Arcs() {
			if g.arcs[arc].From == from && g.arcs[arc].To == to {
				return arc, true
			}
		}
	}
	return NoArc, false
}

func cloneTopology(topology api.Topology) api.Topology {
	topology.Managers = slices.Clone(topology.Managers)
	topology.Relays = slices.Clone(topology.Relays)
	topology.Sites = slices.Clone(topology.Sites)
	for index, site := range topology.Sites {
		topology.Sites[index].Gateways = slices.Clone(site.Gateways)
	}
	topology.Links = slices.Clone(topology.Links)
	return topology
}
