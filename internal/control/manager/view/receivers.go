package view

import (
	"cmp"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The verdicts that apply only to receivers.
var (
	verdictOutputFailed = Verdict{"output-failed", SeverityCritical}
	verdictNotConnected = Verdict{"not-connected", SeverityWarning}
	verdictNoOutput     = Verdict{"no-output", SeverityWarning}
	verdictLost         = Verdict{"lost", SeverityCritical}
	verdictGatewayDown  = Verdict{"gateway-down", SeverityCritical}
	verdictOneGateway   = Verdict{"one-gateway", SeverityWarning}
	verdictStandby      = Verdict{"standby", SeverityNeutral}
	verdictSuspended    = Verdict{"suspended", SeverityNeutral}
)

// pairPrecedence decides which gateway of a pair represents its site: the one whose verdict is listed first.
var pairPrecedence = []Verdict{
	verdictOnAir, verdictOutputFailed, verdictNotConnected, verdictUnknown, verdictLost, verdictWaiting, verdictGatewayDown, verdictNoOutput, verdictStandby,
}

// assessor holds what the assessments of all streams in one view share.
type assessor struct {
	View
	// measurements is indexed by node.
	measurements []nodeapi.Measurements
	// linkFailures is the result of listLinkFailures.
	linkFailures []string
}

func (v View) newAssessor() *assessor {
	var nodes []topology.NodeIndex
	for node := range topology.NodeIndex(v.State.Graph().NodeCount()) {
		nodes = append(nodes, node)
	}
	// A report's measurements are decoded at their first use.
	return &assessor{View: v, measurements: convertInParallel(nodes, v.getMeasurements), linkFailures: v.listLinkFailures()}
}

// assessSite returns the condition of a receiver and, at a pair, that of the gateway that does not represent it.
// It also stores the conditions in receivers, unless that is nil.
func (a *assessor) assessSite(stream *state.Stream, site string, receivers map[string]Condition) (condition, partner Condition) {
	graph := a.State.Graph()
	for offset, gateway := range graph.FindGateways(site) {
		if partner = verdictSuspended.withReason(""); !slices.Contains(stream.SuspendedReceivers, site) {
			partner = a.assessGateway(stream, gateway)
		}
		if receivers != nil {
			receivers[graph.NodeID(gateway)] = partner
		}
		if offset == 0 || slices.Index(pairPrecedence, partner.Verdict) < slices.Index(pairPrecedence, condition.Verdict) {
			condition, partner = partner, condition
		}
	}
	if receivers != nil {
		receivers[site] = condition
	}
	return condition, partner
}

func (a *assessor) assessGateway(stream *state.Stream, gateway topology.NodeIndex) Condition {
	if a.health.GetNodeHealth(gateway) == api.HealthDown {
		return verdictGatewayDown.withReason(gatewayDownError)
	}
	if status, isReported := a.measurements[gateway].Receivers[stream.Number]; isReported {
		return assessReceiverStatus(&status)
	}
	return verdictUnknown.withReason("no recent report")
}

// assessReceiverStatus is stricter than status.State, which says only that messages reach the gateway.
func assessReceiverStatus(status *api.ReceiverStatus) Condition {
	delivery := verdictNoOutput.withReason("no output and no native receiver")
	for _, output := range status.Outputs {
		isUnconnected := output.ConnectionCount == 0
		switch {
		case output.Error != "":
			return verdictOutputFailed.withReason(output.Error)
		case delivery.Verdict == verdictNotConnected, isUnconnected && output.URL == endpoint.SchemeNative:
		case output.IsStandby:
			if delivery.Verdict == verdictNoOutput {
				delivery = verdictStandby.withReason("")
			}
		case isUnconnected && strings.HasPrefix(strings.ToLower(output.URL), endpoint.SchemeSRT):
			delivery = verdictNotConnected.withReason("an SRT output has no peer")
		default:
			delivery = verdictOnAir.withReason("")
		}
	}
	switch status.State {
	case api.EndpointOnAir:
		return delivery
	case api.EndpointFailed:
		return verdictOutputFailed.withReason(status.Error)
	case api.EndpointLost:
		return verdictLost.withReason(cmp.Or(status.Error, "no messages arrive"))
	case api.EndpointWaiting:
	}
	return verdictWaiting.withReason("")
}
