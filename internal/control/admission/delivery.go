package admission

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// delivery is a change of one node's table, which the log entry at position made.
type delivery struct {
	node     topology.NodeIndex
	position nodeapi.Position
	// plan is set for a new generation. Only a relay's neighbours in it hold a copy of the relay's entry.
	plan *plan.Plan
}

// listDeliveries returns the table changes that the unconfirmed changes of stream depend on.
func listDeliveries(graph *topology.Graph, stream *state.Stream) []delivery {
	deliveries := listScheduleDeliveries(stream)
	for _, generation := range stream.ListTargets() {
		if generation.Number > stream.ConfirmedGeneration && !stream.IsDeleted {
			for _, node := range generation.Plan.ListAllNodes() {
				deliveries = append(deliveries, delivery{node.Index, generation.CommittedAt, generation.Plan})
			}
		}
	}
	for _, removed := range listRemovedGateways(graph, stream) {
		deliveries = append(deliveries, delivery{node: removed, position: stream.Base().CommittedAt})
	}
	if stream.EndpointsChangedAt != (nodeapi.Position{}) {
		for _, gateway := range listGateways(graph, stream.Base().Plan) {
			deliveries = append(deliveries, delivery{node: gateway, position: stream.EndpointsChangedAt})
		}
	}
	return deliveries
}

func listScheduleDeliveries(stream *state.Stream) (deliveries []delivery) {
	if stream.ScheduleChangedAt == (nodeapi.Position{}) {
		return nil
	}
	for _, generation := range stream.Generations {
		for _, node := range generation.Plan.ListAllNodes() {
			deliveries = append(deliveries, delivery{node.Index, stream.ScheduleChangedAt, generation.Plan})
		}
	}
	return deliveries
}

func listGateways(graph *topology.Graph, p *plan.Plan) []topology.NodeIndex {
	return append(p.ListReceivers(graph), p.ListOrigins(graph)...)
}

// listRemovedGateways returns the receivers and backup sources that only the older generations of stream have.
func listRemovedGateways(graph *topology.Graph, stream *state.Stream) []topology.NodeIndex {
	var gateways []topology.NodeIndex
	for _, generation := range stream.Generations {
		if generation.Number < stream.Base().Number {
			gateways = append(gateways, listGateways(graph, generation.Plan)...)
		}
	}
	if len(gateways) == 0 {
		return nil
	}
	return subtractIDs(gateways, listGateways(graph, stream.Base().Plan))
}

// listHolders returns the neighbours that get a copy of the change for d.node.
func (d delivery) listHolders(graph *topology.Graph) []topology.Neighbor {
	return slices.DeleteFunc(slices.Clone(graph.Neighbors(d.node)), func(neighbor topology.Neighbor) bool {
		return d.plan != nil && graph.IsRelay(d.node) && !coverage.UsesFailure(graph, d.plan, graph.LinkFailure(neighbor.Arc.Link()))
	})
}

// isDelivered reports whether d needs no manager any more: its node has installed
// it or is not live, or the node has live neighbours and they all hold its copy.
func (h *Health) isDelivered(d delivery) bool {
	if !h.isLagging(d.node, d.position) || !h.getLiveNodes()[d.node] {
		return true
	}
	holders := slices.DeleteFunc(d.listHolders(h.graph), func(holder topology.Neighbor) bool { return !h.mayBeUp(holder.Arc) })
	return len(holders) > 0 && h.getNodeKey(h.graph.NodeID(d.node)) != nil && !slices.ContainsFunc(holders, func(holder topology.Neighbor) bool {
		report, _ := h.GetReport(holder.Node)
		return report.NeighborCopies.Compare(d.position) < 0
	})
}

// isKnownDown reports whether node is down, or has never joined: it has reached no leader, and no link to it is up.
func (h *Health) isKnownDown(node topology.NodeIndex) bool {
	hasJoined := h.records[node] != nil || h.nodes[node] == api.HealthUp || h.getNodeKey(h.graph.NodeID(node)) != nil
	return h.outage.ContainsNode(node) || !hasJoined
}

// mayBeUp reports whether no report and no recorded outage says that arc carries nothing.
func (h *Health) mayBeUp(arc topology.ArcIndex) bool {
	link := h.links[arc.Link()]
	return !h.outage.BlocksArc(arc) && (link.state == api.HealthUp || !link.isStarting)
}

// markLiveNodes returns, by node index, whether a node may be part of the running network: it has a recent
// report, or links that may be up connect it to a node that has. A new leader lacks reports, so until
// hasAllReports is true, every node that is not known to be down counts as live.
func (h *Health) markLiveNodes(now time.Time, hasAllReports bool) []bool {
	isLive := make([]bool, len(h.records))
	var visit func(node topology.NodeIndex)
	visit = func(node topology.NodeIndex) {
		isLive[node] = true
		for _, neighbor := range h.graph.Neighbors(node) {
			if !isLive[neighbor.Node] && h.mayBeUp(neighbor.Arc) {
				visit(neighbor.Node)
			}
		}
	}
	for node := range topology.NodeIndex(len(h.records)) {
		isReporting := h.records[node] != nil && now.Sub(h.records[node].receivedAt) < ReportTimeout
		if (isReporting || !hasAllReports) && !h.isKnownDown(node) {
			visit(node)
		}
	}
	return isLive
}
