package topology

import (
	"cmp"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/api"
)

func (g *Graph) indexPairs() {
	g.getRelayPaths = make([]func() RelayPath, g.SiteCount())
	for site, gateways := range g.siteGateways {
		if len(gateways) < 2 {
			continue
		}
		g.getRelayPaths[site] = sync.OnceValue(func() RelayPath { return g.searchDisjointRelayPath(SiteIndex(site)) })
		for _, gateway := range gateways {
			homes := slices.DeleteFunc(slices.Clone(g.neighbors[gateway]), func(neighbor Neighbor) bool { return !g.IsRelay(neighbor.Node) })
			g.hasMultihomedPair = g.hasMultihomedPair || len(homes) > 1
		}
	}
}

// ConvertToPairs returns a copy of description in which each of siteIDs, or else each site, has a pair, SITE-a
// and SITE-b, that share its access links. Their own link has ten times the capacity of the largest of those.
func ConvertToPairs(description api.Topology, siteIDs ...string) api.Topology {
	const capacityFactor, delayMs = 10, 0.1
	description.Sites, description.Links = slices.Clone(description.Sites), slices.Clone(description.Links)
	for index := range description.Sites {
		site := &description.Sites[index]
		if len(site.Gateways) > 0 || (len(siteIDs) > 0 && !slices.Contains(siteIDs, site.ID)) {
			continue
		}
		site.Gateways, site.Address = []api.TopologyNode{{ID: site.ID + "-a", Address: site.Address}, {ID: site.ID + "-b"}}, ""
		pairLink, accessCount := api.TopologyLink{A: site.Gateways[0].ID, B: site.Gateways[1].ID, DelayMs: delayMs}, 0
		for offset := range description.Links {
			link := &description.Links[offset]
			for _, end := range [...]*string{&link.A, &link.B} {
				if *end == site.ID {
					*end, pairLink.CapacityMbps = site.Gateways[accessCount%2].ID, max(pairLink.CapacityMbps, capacityFactor*link.CapacityMbps)
					accessCount++
				}
			}
		}
		description.Links = append(description.Links, pairLink)
	}
	return description
}

// FindGateways returns the gateway with the given id, or the gateways of the site with that id, or nil.
func (g *Graph) FindGateways(id string) []NodeIndex {
	if site, found := g.FindSite(id); found {
		return g.Gateways(site)
	}
	if node, found := g.FindNode(id); found && !g.IsRelay(node) {
		return []NodeIndex{node}
	}
	return nil
}

// ResolveSources returns the gateways that a stream's source and backup source name, or NoNode. Where an id
// names a pair, they get different gateways. Where that leaves a choice, the source gets the one with the lower id.
func (g *Graph) ResolveSources(sourceID, backupID string) (source, backup NodeIndex) {
	selectGateway := func(candidates, taken []NodeIndex) NodeIndex {
		if len(candidates) == 0 {
			return NoNode
		}
		if len(candidates) > 1 && len(taken) == 1 && slices.Contains(candidates, taken[0]) {
			partner, _ := g.FindPartner(taken[0])
			return partner
		}
		return slices.MinFunc(candidates, func(a, b NodeIndex) int { return cmp.Compare(g.NodeID(a), g.NodeID(b)) })
	}
	var backups []NodeIndex
	if backupID != "" {
		backups = g.FindGateways(backupID)
	}
	source = selectGateway(g.FindGateways(sourceID), backups)
	return source, selectGateway(backups, []NodeIndex{source})
}

// HasPartner reports whether node is one of the two gateways of a site.
func (g *Graph) HasPartner(node NodeIndex) bool {
	return g.nodeSites[node] != NoSite && len(g.siteGateways[g.nodeSites[node]]) > 1
}

// HasPairs reports whether some site has two gateways.
func (g *Graph) HasPairs() bool { return g.NodeCount() > g.RelayCount()+len(g.siteGateways) }

// IsOnlyGateway reports whether failure is that of a gateway without a partner.
func (g *Graph) IsOnlyGateway(failure FailureIndex) bool {
	node, _ := g.FailedNode(failure)
	return g.IsGatewayFailure(failure) && !g.HasPartner(node)
}

// HasMultihomedPair reports whether some gateway with a partner has several links to relays.
func (g *Graph) HasMultihomedPair() bool { return g.hasMultihomedPair }
