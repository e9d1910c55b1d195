package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// describeGatewayDrain fills the lists of a gateway's drain. No plan changes: the gateway hands its leases
// to its partner, and powering it off is then a failover that every plan covers.
func describeGatewayDrain(current *state.State, health *Health, gateway topology.NodeIndex, document *api.Drain) {
	graph := current.Graph()
	partner, _ := graph.FindPartner(gateway)
	poweredOff := current.Outage().Union(coverage.NewOutage(graph, document.Target))
	for _, stream := range current.ListStreams() {
		if _, isUsed := stream.Base().Plan.FindNode(gateway); !isUsed || !stream.IsInTables() {
			continue
		}
		unreached := subtractIDs(current.ListUnreachedReceivers(stream, poweredOff), append(current.ListUnreachedReceivers(stream, current.Outage()), document.Target))
		switch {
		case len(unreached) > 0 || current.Outage().ContainsNode(partner) || containsEndpoint(graph, graph.NodeFailure(gateway), stream):
			document.BlockedStreams = append(document.BlockedStreams, stream.ID)
		case health != nil && mayHoldLease(current, health, gateway, stream):
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		}
	}
	document.SafeToPowerOff = document.Drained && len(document.MovingStreams)+len(document.BlockedStreams) == 0
}

// mayHoldLease reports whether gateway may still act for stream. Its own measurements can be missing, or
// older than the handover that gave it the lease, so the partner must also report that it holds the lease.
func mayHoldLease(current *state.State, health *Health, gateway topology.NodeIndex, stream *state.Stream) bool {
	entry := current.ViewTable(current.Graph().NodeID(gateway)).BuildEntry(stream)
	if entry.Partner == nil || stream.Phase != state.PhaseStarted || current.Outage().ContainsNode(gateway) {
		return false
	}
	partner, _ := current.Graph().FindNode(entry.Partner.ID)
	return slices.Contains(health.GetMeasurements(gateway).LeasedStreams, stream.Number) ||
		!slices.Contains(health.GetMeasurements(partner).LeasedStreams, stream.Number)
}
