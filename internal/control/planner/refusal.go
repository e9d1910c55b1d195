package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Reason classifies a Refusal.
type Reason string

// Reasons for a refusal.
const (
	ReasonCapacity    Reason = "capacity"    // no plan that was found fits the ledger (I3)
	ReasonUnreachable Reason = "unreachable" // a receiver has no path
	ReasonExposed     Reason = "exposed"     // a receiver has no two disjoint paths (I1)
	ReasonDelay       Reason = "delay"       // a primary path exceeds the delay limit
	ReasonGap         Reason = "gap"         // the predicted gap is too long (I2)
	ReasonLatency     Reason = "latency"     // no plan that was found meets Request.MaxLatency
)

// Refusal explains why a valid request has no plan.
type Refusal struct {
	Reason  Reason
	Message string
	// Receivers lists the receivers that cause the refusal, except for ReasonGap and ReasonLatency.
	Receivers []topology.NodeIndex
	// Failures lists, for ReasonExposed, the relays, links and risk groups that no plan avoids.
	Failures []topology.FailureIndex
	// Plan is, for ReasonCapacity, the plan that came closest to fitting.
	Plan *plan.Plan
	// Shortfalls lists where Plan does not fit, largest first.
	Shortfalls []ledger.Shortfall
	// MinLatency is, for ReasonLatency, the plan.Timing.MaxLatency of the fastest plan that was found.
	MinLatency time.Duration
}

func (r *Refusal) Error() string { return r.Message }

// checkConnectivity refuses receivers that have no path or, unless allowExposed is set, no two disjoint paths.
func (n *network) checkConnectivity(allowExposed bool) *Refusal {
	unreachable, exposed := Refusal{Reason: ReasonUnreachable}, Refusal{Reason: ReasonExposed}
	for receiver := n.source + 1; receiver < n.vertexCount(); receiver++ {
		switch dominator := n.dominator[receiver]; {
		case dominator == noVertex:
			unreachable.Receivers = append(unreachable.Receivers, n.nodes[receiver])
		case !allowExposed:
			if failures := n.appendUnavoidableGroups(n.appendUnavoidableFailures(nil, receiver), receiver); len(failures) > 0 {
				exposed.Receivers, exposed.Failures = append(exposed.Receivers, n.nodes[receiver]), append(exposed.Failures, failures...)
			}
		}
	}
	sourceID := n.graph.NodeID(n.nodes[n.source])
	switch {
	case len(unreachable.Receivers) > 0:
		unreachable.Message = fmt.Sprintf("no usable path leads from source %s to receiver %s", sourceID, n.graph.NodeID(unreachable.Receivers[0]))
		return new(unreachable)
	case len(exposed.Receivers) > 0:
		kind := "relay"
		if _, isGroup := n.graph.FailedRiskGroup(exposed.Failures[0]); isGroup {
			kind = "risk group"
		}
		exposed.Message = fmt.Sprintf("every path from source %s to receiver %s crosses %s %s; add a link or set allow_exposed",
			sourceID, n.graph.NodeID(exposed.Receivers[0]), kind, n.graph.FailureID(exposed.Failures[0]))
		slices.Sort(exposed.Failures)
		exposed.Failures = slices.Compact(exposed.Failures)
		return new(exposed)
	}
	return nil
}

// appendUnavoidableFailures appends the relays and links on every path to v, starting with the nearest relay.
func (n *network) appendUnavoidableFailures(failures []topology.FailureIndex, v vertex) []topology.FailureIndex {
	for ; v != n.source; v = n.dominator[v] {
		if dominator := n.dominator[v]; dominator != n.source {
			failures = append(failures, n.graph.NodeFailure(n.nodes[dominator]))
		}
		if bridge := n.findBridge(v); bridge != noEdge {
			failures = append(failures, n.graph.LinkFailure(n.edges[bridge].arc.Link()))
		}
	}
	return failures
}

// checkPathDelays refuses the receivers whose element of delaysMs exceeds their limit.
func (ev *evaluator) checkPathDelays(delaysMs []float64, pathDescription string) *Refusal {
	var receivers []topology.NodeIndex
	worst := ev.source
	for receiver := ev.source + 1; receiver < ev.vertexCount(); receiver++ {
		if delaysMs[receiver] > ev.maxPathDelayMs[receiver]+delayToleranceMs {
			receivers = append(receivers, ev.nodes[receiver])
			if delaysMs[receiver] >= delaysMs[worst] {
				worst = receiver
			}
		}
	}
	if len(receivers) == 0 {
		return nil
	}
	return &Refusal{Reason: ReasonDelay, Receivers: receivers, Message: fmt.Sprintf(
		"receiver %s: the %s takes %.6g ms, above the limit of %.6g ms; raise max_delay_ms",
		ev.graph.NodeID(ev.nodes[worst]), pathDescription, delaysMs[worst], ev.maxPathDelayMs[worst])}
}

func newGapRefusal(timing plan.Timing) *Refusal {
	return &Refusal{Reason: ReasonGap, Message: fmt.Sprintf(
		"the delays of the primary and backup paths differ so much that the predicted gap is %.0f ms even with hitless protection; the limit is %.0f ms",
		convertToMs(timing.PredictedGap), convertToMs(plan.MaxGap))}
}

func newLatencyRefusal(timing plan.Timing, limit time.Duration) *Refusal {
	return &Refusal{Reason: ReasonLatency, MinLatency: timing.MaxLatency, Message: fmt.Sprintf(
		"even with hitless protection, the fastest plan found takes %.1f ms through a failure, and the limit leaves %.1f ms for that",
		convertToMs(timing.MaxLatency), convertToMs(limit))}
}

// newRefusalOfAllShortfalls names the receivers behind every shortfall, without which a partial plan may fit.
func newRefusalOfAllShortfalls(graph *topology.Graph, closest *plan.Plan, shortfalls []ledger.Shortfall) *Refusal {
	refusal := newCapacityRefusal(graph, closest, shortfalls)
	for _, shortfall := range shortfalls[1:] {
		refusal.Receivers = append(refusal.Receivers, closest.ListDependentReceivers(graph, shortfall.Arc)...)
	}
	slices.Sort(refusal.Receivers)
	refusal.Receivers = slices.Compact(refusal.Receivers)
	return refusal
}

// CheckCapacity returns the refusal that has p as its closest plan, or nil if p fits beside others.
func CheckCapacity(others *ledger.Ledger, p *plan.Plan, request Request) *Refusal {
	if shortfalls := ListShortfalls(others, p, request); len(shortfalls) > 0 {
		return newCapacityRefusal(others.Graph(), p, shortfalls)
	}
	return nil
}

func newCapacityRefusal(graph *topology.Graph, closest *plan.Plan, shortfalls []ledger.Shortfall) *Refusal {
	return &Refusal{
		Reason: ReasonCapacity, Message: shortfalls[0].Describe(graph),
		Receivers: closest.ListDependentReceivers(graph, shortfalls[0].Arc),
		Plan:      closest, Shortfalls: shortfalls,
	}
}
