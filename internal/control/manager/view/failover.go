package view

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// listLinkFailures is indexed by link. For a link that is down or degraded, it has the id of
// an end that is down, or else the link's own id. For any other link it has an empty string.
func (v View) listLinkFailures() []string {
	graph := v.State.Graph()
	failures := make([]string, graph.LinkCount())
	for link := range topology.LinkIndex(graph.LinkCount()) {
		if health, _ := v.health.GetLinkHealth(link); health == api.HealthDown || v.health.GetDegradeReason(link) != "" {
			failures[link] = graph.LinkID(link)
		}
		for _, arc := range link.Arcs() {
			if end := graph.Arc(arc).From; v.health.GetNodeHealth(end) == api.HealthDown {
				failures[link] = graph.NodeID(end)
			}
		}
	}
	return failures
}

// findFailovers maps each site whose primary path crosses a failure to the id of that failure. It follows the
// base plan, because a receiver does not notice a detour upstream, and the newest plan may be a bypass.
func (v View) findFailovers(stream *state.Stream) map[string]string {
	graph, base, linkFailures := v.State.Graph(), stream.Base().Plan, v.getNetwork().linkFailures
	if !slices.ContainsFunc(base.Nodes, func(node plan.Node) bool {
		return node.PrimaryArc != topology.NoArc && linkFailures[node.PrimaryArc.Link()] != ""
	}) {
		return nil
	}
	primaryArcs := slices.Repeat([]topology.ArcIndex{topology.NoArc}, graph.NodeCount())
	for _, node := range base.Nodes {
		primaryArcs[node.Index] = node.PrimaryArc
	}
	failovers := map[string]string{}
	for _, receiver := range base.ListReceivers(graph) {
		var failure string
		for arc := primaryArcs[receiver]; arc != topology.NoArc && failure == ""; arc = primaryArcs[graph.Arc(arc).From] {
			failure = linkFailures[arc.Link()]
		}
		if failure != "" {
			site := graph.Site(graph.NodeSite(receiver)).ID
			failovers[site] = cmp.Or(failovers[site], failure)
		}
	}
	return failovers
}
