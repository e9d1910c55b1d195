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
	var leased []uint32
	if health != nil && !current.Outage().ContainsNode(gateway) {
		leased = health.GetMeasurements(gateway).LeasedStreams
	}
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
		case slices.Contains(leased, stream.Number):
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		}
	}
	document.SafeToPowerOff = document.Drained && len(document.MovingStreams)+len(document.BlockedStreams) == 0
}
