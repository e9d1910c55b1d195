package topology

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

// SiteIndex identifies a site of a Graph, in file order.
type SiteIndex int32

// NoSite is the site of a relay.
const NoSite SiteIndex = -1

// siteTable relates sites and gateways.
type siteTable struct {
	siteIndices  map[string]SiteIndex
	siteGateways [][]NodeIndex
	nodeSites    []SiteIndex
	// getRelayPaths holds, for each site with a pair, the path from its first gateway.
	getRelayPaths     []func() RelayPath
	hasMultihomedPair bool
}

// ListNodes returns the relays and then the gateways.
func ListNodes(topology api.Topology) []api.TopologyNode {
	return slices.Concat(topology.Relays, ListGateways(topology.Sites...))
}

// ListGateways returns the gateways of sites. Each inherits its site's position, labels and risk groups.
func ListGateways(sites ...api.TopologyNode) []api.TopologyNode {
	gateways := make([]api.TopologyNode, 0, len(sites))
	for _, site := range sites {
		if len(site.Gateways) == 0 {
			gateways = append(gateways, site)
		}
		for _, gateway := range site.Gateways {
			gateway.Latitude, gateway.Longitude = cmp.Or(gateway.Latitude, site.Latitude), cmp.Or(gateway.Longitude, site.Longitude)
			gateway.Labels, gateway.RiskGroups = site.Labels, slices.Concat(site.RiskGroups, gateway.RiskGroups)
			gateway.ThroughputMbps = cmp.Or(gateway.ThroughputMbps, site.ThroughputMbps)
			gateways = append(gateways, gateway)
		}
	}
	return gateways
}

// CloneNodes returns a copy of relays or sites in which the result of ListProcesses may be modified.
func CloneNodes(nodes []api.TopologyNode) []api.TopologyNode {
	nodes = slices.Clone(nodes)
	for index := range nodes {
		nodes[index].Gateways = slices.Clone(nodes[index].Gateways)
	}
	return nodes
}

// ListProcesses returns the entries in lists of relays and sites that have an address of their own.
func ListProcesses(lists ...[]api.TopologyNode) (entries []*api.TopologyNode) {
	for _, nodes := range lists {
		for index := range nodes {
			if node := &nodes[index]; len(node.Gateways) > 0 {
				entries = append(entries, ListProcesses(node.Gateways)...)
			} else {
				entries = append(entries, node)
			}
		}
	}
	return entries
}

func (g *Graph) indexSites() {
	g.siteIndices = make(map[string]SiteIndex, g.SiteCount())
	g.siteGateways = make([][]NodeIndex, g.SiteCount())
	g.nodeSites = slices.Repeat([]SiteIndex{NoSite}, g.NodeCount())
	for index, site := range g.topology.Sites {
		g.siteIndices[site.ID] = SiteIndex(index)
		for _, gateway := range ListGateways(site) {
			node := g.nodeIndices[gateway.ID]
			g.siteGateways[index], g.nodeSites[node] = append(g.siteGateways[index], node), SiteIndex(index)
		}
	}
}

// SiteCount returns the number of sites.
func (g *Graph) SiteCount() int { return len(g.topology.Sites) }

// Site returns the topology's entry for site.
func (g *Graph) Site(site SiteIndex) api.TopologyNode { return g.topology.Sites[site] }

// FindSite returns the site with the given id.
func (g *Graph) FindSite(id string) (SiteIndex, bool) {
	if site, found := g.siteIndices[id]; found {
		return site, true
	}
	return NoSite, false
}

// Gateways returns the one or two gateways of site.
func (g *Graph) Gateways(site SiteIndex) []NodeIndex { return g.siteGateways[site] }

// NodeSite returns the site of a gateway, or NoSite for a relay.
func (g *Graph) NodeSite(node NodeIndex) SiteIndex { return g.nodeSites[node] }

// FindPartner returns the other gateway of a pair.
func (g *Graph) FindPartner(node NodeIndex) (NodeIndex, bool) {
	if site := g.nodeSites[node]; site != NoSite {
		for _, gateway := range g.siteGateways[site] {
			if gateway != node {
				return gateway, true
			}
		}
	}
	return NoNode, false
}

// IsPairArc reports whether arc joins the two gateways of a site.
func (g *Graph) IsPairArc(arc ArcIndex) bool {
	return !g.IsRelay(g.arcs[arc].From) && !g.IsRelay(g.arcs[arc].To)
}

// MayCarry reports whether arc may carry a stream from the gateway source. A gateway
// forwards to its partner, and to a relay only what its own site sends.
func (g *Graph) MayCarry(arc ArcIndex, source NodeIndex) bool {
	tail := g.arcs[arc].From
	return g.IsRelay(tail) || g.nodeSites[tail] == g.nodeSites[source] || g.IsPairArc(arc)
}

// MarkReachable returns, by node index, whether a path of usable arcs that MayCarry a stream leads from source to the node.
func (g *Graph) MarkReachable(source NodeIndex, isUsable func(ArcIndex) bool) []bool {
	isReachable := make([]bool, g.NodeCount())
	isReachable[source] = true
	for queue := append(make([]NodeIndex, 0, g.RelayCount()+1), source); len(queue) > 0; queue = queue[1:] {
		isRelay := g.IsRelay(queue[0])
		for _, neighbor := range g.neighbors[queue[0]] {
			if isReachable[neighbor.Node] || (!isRelay && !g.MayCarry(neighbor.Arc, source)) || !isUsable(neighbor.Arc) {
				continue
			}
			isReachable[neighbor.Node] = true
			if g.IsRelay(neighbor.Node) || len(g.siteGateways[g.nodeSites[neighbor.Node]]) > 1 {
				queue = append(queue, neighbor.Node)
			}
		}
	}
	return isReachable
}
