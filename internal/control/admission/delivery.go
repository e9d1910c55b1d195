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
	// stream is nil for a change that concerns every node.
	stream *state.Stream
}

// listDeliveries returns the table changes that the unconfirmed changes of stream depend on.
func listDeliveries(graph *topology.Graph, stream *state.Stream) []delivery {
	deliveries := listScheduleDeliveries(stream)
	for _, generation := range stream.ListTargets() {
		if generation.Number > stream.ConfirmedGeneration && !stream.IsDeleted {
			for _, node := range generation.Plan.ListAllNodes() {
				deliveries = append(deliveries, delivery{node.Index, generation.CommittedAt, generation.Plan, stream})
			}
		}
	}
	for _, removed := range listRemovedGateways(graph, stream) {
		deliveries = append(deliveries, delivery{node: removed, position: stream.Base().CommittedAt, stream: stream})
	}
	if stream.EndpointsChangedAt != (nodeapi.Position{}) {
		for _, gateway := range listGateways(graph, stream.Base().Plan) {
			deliveries = append(deliveries, delivery{node: gateway, position: stream.EndpointsChangedAt, stream: stream})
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
			deliveries = append(deliveries, delivery{node.Index, stream.ScheduleChangedAt, generation.Plan, stream})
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

// isDelivered reports whether d needs no manager any more: its node has installed it or cannot
// be carrying the stream, or the node has live neighbours and they all hold its copy.
func (h *Health) isDelivered(d delivery) bool {
	if !h.isLagging(d.node, d.position) {
		return true
	}
	if !h.getLiveNodes()[d.node] {
		return d.stream == nil || !h.mayCarryInIsolation(d.node, d.stream)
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

// mayCarryInIsolation reports whether the component of node includes a source and a receiver of stream.
// The managers cannot tell a component that is dead from one that is cut off and still on air.
func (h *Health) mayCarryInIsolation(node topology.NodeIndex, stream *state.Stream) bool {
	components := h.getComponents()
	isConnected := func(other topology.NodeIndex) bool {
		return components[other] == components[node] && !h.isKnownDown(other)
	}
	return isConnected(node) && slices.ContainsFunc(stream.Generations, func(generation state.Generation) bool {
		return slices.ContainsFunc(generation.Plan.ListOrigins(h.graph), isConnected) && slices.ContainsFunc(generation.Plan.ListReceivers(h.graph), isConnected)
	})
}

// labelComponents returns, by node index, the lowest node to which links that may be up connect each node.
func (h *Health) labelComponents() []topology.NodeIndex {
	components := slices.Repeat([]topology.NodeIndex{topology.NoNode}, len(h.records))
	var visit func(node, root topology.NodeIndex)
	visit = func(node, root topology.NodeIndex) {
		if components[node] != topology.NoNode {
			return
		}
		components[node] = root
		for _, neighbor := range h.graph.Neighbors(node) {
			if h.mayBeUp(neighbor.Arc) {
				visit(neighbor.Node, root)
			}
		}
	}
	for node := range topology.NodeIndex(len(components)) {
		visit(node, node)
	}
	return components
}

// markLiveNodes returns, by node index, whether a node may be part of the running network: it has a recent
// report, or links that may be up connect it to a node that has. Only a report shows that a node is cut off. So every node
// that is not known to be down counts as live while no node reports, and on a new leader until hasAllReports is true.
func (h *Health) markLiveNodes(now time.Time, hasAllReports bool) []bool {
	isReporting := func(record *nodeRecord) bool { return record != nil && now.Sub(record.receivedAt) < ReportTimeout }
	lacksReports := !hasAllReports || !slices.ContainsFunc(h.records, isReporting)
	components, isLive := h.getComponents(), make([]bool, len(h.records))
	for node := range topology.NodeIndex(len(isLive)) {
		if (lacksReports || isReporting(h.records[node])) && !h.isKnownDown(node) {
			isLive[components[node]] = true
		}
	}
	for node, root := range components {
		isLive[node] = isLive[root]
	}
	return isLive
}
