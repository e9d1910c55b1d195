package topology

import (
	"slices"
	"time"
)

// RelayPath is a path between two gateways through the relays. The zero value means that there is none.
type RelayPath struct {
	// RelayIDs holds every node between the ends. Between two sites, that can include the partner of an end.
	RelayIDs []string
	Arcs     []ArcIndex
	Delay    time.Duration
}

// Equal reports whether two paths of one graph are the same.
func (p RelayPath) Equal(other RelayPath) bool { return slices.Equal(p.Arcs, other.Arcs) }

// AppendArc extends the path by arc.
func (p *RelayPath) AppendArc(graph *Graph, arc ArcIndex) {
	if len(p.Arcs) > 0 {
		p.RelayIDs = append(p.RelayIDs, graph.NodeID(graph.Arc(arc).From))
	}
	p.Arcs, p.Delay = append(p.Arcs, arc), p.Delay+graph.Arc(arc).Delay
}

// FindRelayPath returns the shortest RelayPath from the first gateway of a pair to the second that shares no risk group with their own link.
// Callers must not modify it.
func (g *Graph) FindRelayPath(site SiteIndex) RelayPath { return g.getRelayPaths[site]() }

func (g *Graph) searchDisjointRelayPath(site SiteIndex) RelayPath {
	gateways := g.Gateways(site)
	pairArc, _ := g.FindArc(gateways[0], gateways[1])
	return g.SearchRelayPath(site, func(arc ArcIndex) bool {
		return !slices.ContainsFunc(g.UpstreamFailures(pairArc), func(failure FailureIndex) bool {
			return !g.ContainsNode(failure, gateways[0]) && g.DisablesArc(failure, arc)
		})
	})
}

// SearchRelayPath returns the shortest RelayPath of usable arcs from the first gateway of a pair to the second.
func (g *Graph) SearchRelayPath(site SiteIndex, isUsable func(ArcIndex) bool) (path RelayPath) {
	first, second := g.Gateways(site)[0], g.Gateways(site)[1]
	delays, nextArcs := map[NodeIndex]time.Duration{second: 0}, map[NodeIndex]ArcIndex{}
	for queue := []NodeIndex{second}; len(queue) > 0; queue = queue[1:] {
		for _, neighbor := range g.neighbors[queue[0]] {
			arc, delay := neighbor.Arc.Reverse(), delays[queue[0]]+g.arcs[neighbor.Arc].Delay
			if known, isKnown := delays[neighbor.Node]; (isKnown && known <= delay) || g.IsPairArc(arc) || !isUsable(arc) {
				continue
			}
			if delays[neighbor.Node], nextArcs[neighbor.Node] = delay, arc; g.IsRelay(neighbor.Node) {
				queue = append(queue, neighbor.Node)
			}
		}
	}
	for arc, found := nextArcs[first]; found; arc, found = nextArcs[g.arcs[arc].To] {
		path.AppendArc(g, arc)
	}
	return path
}
