package admission

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// describeGatewayDrain fills the lists of a gateway's drain. No plan changes: the gateway hands its leases
// to its partner, and powering it off is then a failover that every plan covers.
func describeGatewayDrain(current *state.State, health *Health, drain state.Drain, document *api.Drain) {
	document.MovingStreams, document.BlockedStreams = []string{}, []string{}
	for _, stream := range current.ListStreams() {
		switch isMoving, isBlocked := assessGateways(current, health, drain, stream); {
		case isBlocked:
			document.BlockedStreams = append(document.BlockedStreams, stream.ID)
		case isMoving:
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		}
	}
	target, _ := current.Graph().FindFailure(drain.Target)
	gateway, _ := current.Graph().FailedNode(target)
	// New streams include a drained gateway too, so waiting for every deleted stream might never end.
	for _, stream := range current.ListDeletedStreams() {
		holdsLease := health != nil && slices.Contains(health.GetMeasurements(gateway).LeasedStreams, stream.Number)
		if (holdsLease || containsEndpoint(current, target, stream, listConcurrentTargets(current, drain)...)) && !slices.Contains(document.MovingStreams, stream.ID) {
			document.MovingStreams = append(document.MovingStreams, stream.ID)
		}
	}
	document.SafeToPowerOff = document.Drained && len(document.MovingStreams)+len(document.BlockedStreams) == 0
	document.Warnings = listDecoderWarnings(current, health, target, *document)
}

// listDecoderWarnings names, for each gateway in target, the pending streams of document whose decoders an operator must move.
func listDecoderWarnings(current *state.State, health *Health, target topology.FailureIndex, document api.Drain) (warnings []string) {
	graph := current.Graph()
	for _, element := range graph.Elements(target) {
		gateway, _ := graph.FailedNode(element)
		if !graph.IsGatewayFailure(element) || !graph.HasPartner(gateway) {
			continue
		}
		partner, _ := graph.FindPartner(gateway)
		ids := slices.DeleteFunc(slices.Concat(document.MovingStreams, document.BlockedStreams), func(id string) bool {
			stream := current.FindStream(id)
			if stream == nil { // It has been deleted.
				return true
			}
			_, lacksDecoders := health.assessPartnerOutputs(gateway, partner, stream)
			return !lacksDecoders
		})
		if len(ids) > 0 && !current.Outage().ContainsNode(partner) {
			warnings = append(warnings, fmt.Sprintf("%[1]s: more outputs reach a decoder at %[2]s than at %[3]s; connect the decoder to %[3]s, "+
				"or close the outputs at %[2]s with 'treecast stream update ID --remove-outputs %[2]s' and add them again after the undrain",
				formatIDs(ids), graph.NodeID(gateway), graph.NodeID(partner)))
		}
	}
	return warnings
}

// assessGateways reports whether a gateway in the target of drain has yet to hand stream over, and whether stream cannot do without one.
func assessGateways(current *state.State, health *Health, drain state.Drain, stream *state.Stream) (isMoving, isBlocked bool) {
	graph, inForce := current.Graph(), drain
	if inForce.IsPending = false; !state.IsAffectedByGatewayDrain(stream, inForce) {
		return false, false
	}
	target, _ := graph.FindFailure(drain.Target)
	for _, element := range graph.Elements(target) {
		gateway, _ := graph.FailedNode(element)
		if !graph.IsGatewayFailure(element) || !stream.Base().Plan.IncludesNode(gateway) {
			continue
		}
		if containsEndpoint(current, target, stream, listConcurrentTargets(current, drain)...) {
			return false, true
		} else if !stream.IsInTables() {
			continue
		}
		holdsLease, lacksStandby := assessHandover(current, health, gateway, stream)
		partner, isPaired := graph.FindPartner(gateway)
		// The relays and links of a risk group cut off receivers until the stream has left them.
		isEvacuated := !coverage.NewOutage(graph, state.ListEvacuatedIDs(graph, target)...).Intersects(stream.Newest().Plan)
		if lacksStandby || !isPaired || current.Outage().ContainsNode(partner) ||
			(isEvacuated && len(listDependentGateways(current, current.ListDrains(), health, stream, stream.Generations, graph.FailureID(target))) > 0) {
			return false, true
		}
		// A drain in progress waits for the decoders of a partner that has just started. A preview does not count on them.
		isAwaited, lacksDecoders := health.assessPartnerOutputs(gateway, partner, stream)
		if lacksDecoders && !drain.IsPending && !current.IsElementDrained(element) {
			return false, true
		}
		isMoving = isMoving || holdsLease || isAwaited || health.sendsMovedOutputs(gateway, partner, stream) || health.awaitsNativeReceivers(gateway, partner, stream)
	}
	return isMoving, false
}

// checkDrainedGateways refuses to give a drained gateway the only input or the only own outputs of stream, because it may be powered off at any time.
// previous is nil for a create. A stream that has not started is admitted with a warning, because the drain may end first.
func (in Input) checkDrainedGateways(previous, stream *state.Stream) error {
	graph := in.State.Graph()
	if stream.Phase != state.PhaseStarted || stream.Spec.AllowExposed {
		return nil
	}
	for _, gateway := range in.State.ListRequiredDrainedGateways(stream) {
		if previous == nil || state.DescribeGatewayDependency(graph, previous, gateway) == "" {
			return in.explainRefusal(&refusedPlan{streamID: stream.ID}, &planner.Refusal{
				Reason: planner.ReasonExposed, Failures: []topology.FailureIndex{graph.NodeFailure(gateway)}, Message: fmt.Sprintf(
					"gateway %s is drained, and would have %s; use its partner, or undrain it", graph.NodeID(gateway), state.DescribeGatewayDependency(graph, stream, gateway)),
			})
		}
	}
	return nil
}

// listConcurrentTargets returns what other drains allow to be powered off at the same time as the target of drain.
func listConcurrentTargets(current *state.State, drain state.Drain) (targets []topology.FailureIndex) {
	for _, other := range current.ListDrains() {
		isConcurrent := !other.IsPending
		if drain.IsPending {
			isConcurrent = ledger.NewInterval(drain.StartAt, drain.EndAt).Overlaps(ledger.NewInterval(other.StartAt, other.EndAt))
		}
		if target, found := current.Graph().FindFailure(other.Target); found && isConcurrent {
			targets = append(targets, target)
		}
	}
	return targets
}

// assessPartnerOutputs reports whether gateway may be sending stream to outputs of its own while partner is not known to do the same,
// and whether that is because too few of the partner's outputs have a decoder. h may be nil.
func (h *Health) assessPartnerOutputs(gateway, partner topology.NodeIndex, stream *state.Stream) (isAwaited, lacksDecoders bool) {
	if h == nil || stream.Phase != state.PhaseStarted || h.outage.ContainsNode(gateway) {
		return false, false
	}
	ownURLs, partnerURLs := state.GetOwnOutputs(h.graph, stream, gateway), state.GetOwnOutputs(h.graph, stream, partner)
	own := h.GetReceiver(gateway, stream.Number)
	isKnown := own.State != ""
	_, ownFailedCount := countOutputs(own, ownURLs)
	if ownFailedCount == len(ownURLs) || (isKnown && !isReceiving(own)) {
		return false, false
	}
	_, reportedAt := h.GetReport(partner)
	other := h.GetReceiver(partner, stream.Number)
	reportedCount, failedCount := countOutputs(other, partnerURLs)
	lacksDecoders = len(partnerURLs)-failedCount < min(len(partnerURLs), len(ownURLs)-ownFailedCount)
	return lacksDecoders || h.assessedAt.Sub(reportedAt) >= ReportTimeout || !isReceiving(other) || reportedCount < len(partnerURLs) ||
		slices.Contains(h.GetMeasurements(partner).BufferingStreams, stream.Number), lacksDecoders
}

// sendsMovedOutputs reports whether gateway still sends an output that an update has moved to partner or to their site. h may be nil.
func (h *Health) sendsMovedOutputs(gateway, partner topology.NodeIndex, stream *state.Stream) bool {
	if h == nil || h.outage.ContainsNode(gateway) {
		return false
	}
	var surplus []string
	for _, output := range h.GetReceiver(gateway, stream.Number).Outputs {
		if !output.IsStandby {
			surplus = append(surplus, output.URL)
		}
	}
	// URLs that differ only in a secret are equal in a report, so each that gateway should send explains one entry.
	for _, url := range state.GetOwnOutputs(h.graph, stream, gateway) {
		if index := slices.Index(surplus, endpoint.Redact(url)); index >= 0 {
			surplus = slices.Delete(surplus, index, index+1)
		}
	}
	otherURLs := slices.Concat(state.GetOwnOutputs(h.graph, stream, partner), stream.Spec.Outputs[findSiteID(h.graph, h.graph.NodeID(gateway))])
	return slices.ContainsFunc(otherURLs, func(url string) bool { return slices.Contains(surplus, endpoint.Redact(url)) })
}

// isReceiving reports whether messages arrive. One output that cannot open sets api.EndpointFailed, which hides that state.
func isReceiving(status api.ReceiverStatus) bool {
	return status.State == api.EndpointOnAir || (status.State == api.EndpointFailed && status.RateBps > 0)
}

// countOutputs returns how many of urls are in status, and how many of those reach no decoder. A status from before an update lacks the added ones.
func countOutputs(status api.ReceiverStatus, urls api.URLList) (reportedCount, failedCount int) {
	for _, url := range urls {
		redactedURL := endpoint.Redact(url)
		if index := slices.IndexFunc(status.Outputs, func(output api.OutputStatus) bool { return output.URL == redactedURL }); index >= 0 {
			reportedCount++
			if output := status.Outputs[index]; output.TakenBy == "" && (output.Error != "" || verdict.LacksSRTPeer(output)) {
				failedCount++
			}
		}
	}
	return reportedCount, failedCount
}

// containsSourcePairLink reports whether target contains the link between the two sources of stream, which every base plan needs.
func containsSourcePairLink(graph *topology.Graph, target topology.FailureIndex, stream *state.Stream) bool {
	arc, isPaired := stream.Base().Plan.FindSourcePairArc(graph)
	return isPaired && stream.Base().Plan.HasBackupSource && graph.ContainsElement(target, graph.LinkFailure(arc.Link()))
}

// checkSourcePairLink refuses a request that avoids the link between its two sources, for which the planner would omit the backup source.
func checkSourcePairLink(graph *topology.Graph, request planner.Request) error {
	isAvoided := func(node topology.NodeIndex) bool { return slices.Contains(request.Avoid, graph.NodeFailure(node)) }
	var refusal error
	for _, neighbor := range graph.Neighbors(request.Source) {
		if !request.HasBackupSource || !graph.IsPairArc(neighbor.Arc) || isAvoided(request.Source) || isAvoided(neighbor.Node) {
			continue
		}
		link := graph.LinkFailure(neighbor.Arc.Link())
		if !slices.Contains(request.Avoid, link) {
			return nil
		}
		refusal = &planner.Refusal{Reason: planner.ReasonExposed, Failures: []topology.FailureIndex{link}, Message: fmt.Sprintf(
			"backup source %s needs link %s, which is drained; undrain the link or remove backup_source", graph.NodeID(neighbor.Node), graph.FailureID(link))}
	}
	return refusal
}

// assessHandover reports whether gateway may still hold the lease of stream, and whether its partner lacks the input to take it. The
// gateway's own measurements can be missing, or older than the handover that gave it the lease, so the partner must report the lease too.
func assessHandover(current *state.State, health *Health, gateway topology.NodeIndex, stream *state.Stream) (isMoving, isBlocked bool) {
	gatewayID := current.Graph().NodeID(gateway)
	if current.IsRevoked(gatewayID) { // It has no table.
		return false, false
	}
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
	failure, _ := graph.FindFailure(target)
	before := current.Outage().Union(coverage.NewOutage(graph, subtractIDs(current.Excluded().IDs(), state.ListEvacuatedIDs(graph, failure))...))
	after := before.Union(coverage.NewOutage(graph, target))
	return func(stream *state.Stream) bool {
		return len(subtractIDs(current.ListLeaseExposures(stream, after), current.ListLeaseExposures(stream, before))) > 0
	}
}
