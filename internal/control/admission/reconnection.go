package admission

import (
	"errors"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A reconnection is a partial bypass without detours, to the receivers that failures have cut off from the base generation.
// It needs capacity only on the arcs that join them to the part of the tree that still has the stream, and takes one path search.
// So every stream gets one before any takes capacity for protection. A full bypass replaces it later.

// IsReconnection reports whether generation is a result of reconnection.findGeneration.
func IsReconnection(generation state.Generation) bool {
	return generation.IsPartial && !slices.ContainsFunc(generation.Plan.Nodes, func(node plan.Node) bool {
		return node.BackupArc != node.PrimaryArc
	})
}

// listCutOffReceivers returns the receivers of base that are up and have a path from a live source, but none in generations.
func listCutOffReceivers(current *state.State, base *plan.Plan, generations []state.Generation) []topology.NodeIndex {
	graph, outage := current.Graph(), current.Outage()
	if !outage.Intersects(base) {
		return nil
	}
	unreached := slices.DeleteFunc(base.ListReceivers(graph), outage.ContainsNode)
	for _, generation := range generations {
		unreached = outage.RemoveDelivered(generation.Plan, unreached)
	}
	var cutOff []topology.NodeIndex
	for _, origin := range base.ListOrigins(graph) {
		if len(unreached) > 0 && !outage.ContainsNode(origin) {
			isReachable := outage.Union(current.Excluded()).MarkReachable(origin)
			cutOff = append(cutOff, slices.DeleteFunc(slices.Clone(unreached), func(receiver topology.NodeIndex) bool { return !isReachable[receiver] })...)
		}
	}
	return subtractIDs(cutOff, nil)
}

// reconnection plans a reconnection for the selected stream.
type reconnection struct {
	Input
	base    state.Generation
	request planner.Request
	// others is the ledger, with its time axis, of the other streams.
	others *ledger.Ledger
}

// newReconnection returns false if no receiver that base fails to deliver has a path.
func (in Input) newReconnection(base state.Generation) (_ reconnection, isPossible bool) {
	in.State = in.State.SelectAvoidedLinks(nil) // A link that flaps is better than none.
	graph, stream := in.State.Graph(), in.subject
	request := in.newBypassRequest(stream, base)
	request.IsUnprotected = true
	isDelivered := func(gateway topology.NodeIndex) bool {
		return in.State.Outage().Delivers(base.Plan, gateway, stream.UncoveredArcs...)
	}
	if !in.State.Excluded().Intersects(base.Plan) { // Otherwise the drain relies on the bypass for every receiver.
		request.Receivers = slices.DeleteFunc(request.Receivers, func(receiver topology.NodeIndex) bool {
			partner, isPaired := graph.FindPartner(receiver)
			return isDelivered(receiver) && (!isPaired || isDelivered(partner) || in.State.Outage().ContainsNode(partner))
		})
	}
	isPossible = omitUnreachableGateways(in.State, stream, &request)
	return reconnection{Input: in, base: base, request: request, others: in.buildOthersLedger()}, isPossible
}

// buildLedger returns the ledger on which to plan r.request, given reserved, which is r.others without victims.
func (r reconnection) buildLedger(reserved *ledger.Ledger, victims []victim) (*ledger.Ledger, planner.Request) {
	return r.buildBypassLedger(reserved.ComputePeak(r.subject.Period), r.request, victims)
}

// findGeneration returns a reconnection to as many receivers as fit, if victims were displaced. Its Plan is nil if none fits.
// refusal is nil unless capacity is lacking for some receiver.
func (r reconnection) findGeneration(victims []victim) (generation state.Generation, refusal *planner.Refusal) {
	reserved, request := r.buildLedger(victimSearch{others: r.others}.buildLedgerWithout(victims), victims)
	generation = newBypassGeneration(r.base)
	generation.IsPartial = true
	for len(request.Receivers) > 0 {
		found, err := planner.FindPlan(reserved, request, r.Options.Planner)
		latest, isRefusal := errors.AsType[*planner.Refusal](err)
		if !isRefusal || latest.Reason != planner.ReasonCapacity {
			generation.Plan = found
			break
		}
		if refusal == nil {
			refusal = latest
		}
		remaining := subtractIDs(request.Receivers, latest.Receivers)
		if len(remaining) == len(request.Receivers) || r.State.Excluded().Intersects(r.base.Plan) {
			break
		}
		request.Receivers = remaining
	}
	return generation, refusal
}

// countCutOff returns the number of receivers that would be cut off if bypass were the only generation beside the base.
// A bypass without a plan, or one that omits a receiver of the stream's current bypass, counts as absent.
func (r reconnection) countCutOff(bypass state.Generation) int {
	generations := []state.Generation{r.base, bypass}
	isReplanned := len(r.subject.Generations) > 0 && r.base.Number != 0
	if bypass.Plan == nil || (isReplanned && omitsServedReceiver(r.State, r.subject.Newest(), bypass.Plan, r.listRequiredReceivers())) {
		generations = generations[:1]
		if isReplanned {
			generations = r.subject.Generations
		}
	}
	return len(listCutOffReceivers(r.State, r.base.Plan, generations))
}

func (r reconnection) listRequiredReceivers() []topology.NodeIndex {
	return slices.DeleteFunc(r.base.Plan.ListReceivers(r.State.Graph()), func(receiver topology.NodeIndex) bool {
		return r.State.Outage().Delivers(r.base.Plan, receiver, r.subject.UncoveredArcs...)
	})
}

// reconnectReceivers decides the reconnection of the selected stream. It has no command if that would reach no further receiver.
func (in Input) reconnectReceivers(request Request) Decision {
	stream := in.subject
	r, isPossible := in.newReconnection(stream.Base())
	if !isPossible {
		return Decision{}
	}
	bypass, refusal := r.findGeneration(nil)
	if refusal != nil && in.retryCount == 0 && stream.Phase == state.PhaseStarted {
		if victims := r.findVictims(r.countCutOff(bypass) - 1); len(victims) > 0 {
			return in.stopReconnectionVictims(request, nil, victims)
		}
	}
	if r.countCutOff(bypass) >= r.countCutOff(state.Generation{}) {
		return Decision{}
	}
	return commitChanges(state.StreamChange{ID: stream.ID, Expected: stream.Version, Add: []state.Generation{bypass}})
}
