package admission

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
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
		isMoving, isBlocked := assessHandover(current, health, gateway, stream)
		switch {
		case isBlocked || len(unreached) > 0 || current.Outage().ContainsNode(partner) || containsEndpoint(graph, graph.NodeFailure(gateway), stream):
			document.BlockedStreams = append(document.BlockedStreams, stream.ID)
		case isMoving:
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		}
	}
	document.SafeToPowerOff = document.Drained && len(document.MovingStreams)+len(document.BlockedStreams) == 0
}

// assessHandover reports whether gateway may still hold the lease of stream, and whether its partner lacks the input to take it. The
// gateway's own measurements can be missing, or older than the handover that gave it the lease, so the partner must report the lease too.
func assessHandover(current *state.State, health *Health, gateway topology.NodeIndex, stream *state.Stream) (isMoving, isBlocked bool) {
	gatewayID := current.Graph().NodeID(gateway)
	entry := current.ViewTable(gatewayID).BuildEntry(stream)
	if health == nil || entry.Partner == nil || stream.Phase != state.PhaseStarted || current.Outage().ContainsNode(gateway) {
		return false, false
	}
	partner, _ := current.Graph().FindNode(entry.Partner.ID)
	own, other := health.GetMeasurements(gateway), health.GetMeasurements(partner)
	isMoving = slices.Contains(own.LeasedStreams, stream.Number) || !slices.Contains(other.LeasedStreams, stream.Number)

	getInputState := func(measurements nodeapi.Measurements) api.EndpointState {
		return cmp.Or(measurements.Inputs[stream.Number].State, measurements.BackupInputs[stream.Number].State)
	}
	// A drain in progress waits for the first message at a partner that has just started. A preview does not count on it.
	standby := getInputState(other)
	lacksSignal := standby == api.EndpointLost || standby == api.EndpointFailed || (standby == api.EndpointWaiting && !current.IsDrained(gatewayID))
	return isMoving, lacksSignal && getInputState(own) == api.EndpointOnAir
}

// newLeaseExposureCheck returns a function that reports whether a stream's lease loses protection when target is powered off after the other drained targets.
func newLeaseExposureCheck(current *state.State, target string) func(*state.Stream) bool {
	graph := current.Graph()
	before := current.Outage().Union(coverage.NewOutage(graph, subtractIDs(current.Excluded().IDs(), []string{target})...))
	after := before.Union(coverage.NewOutage(graph, target))
	return func(stream *state.Stream) bool {
		return len(subtractIDs(current.ListLeaseExposures(stream, after), current.ListLeaseExposures(stream, before))) > 0
	}
}
