package admission

import (
	"errors"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// refusedPlan is the planner's error together with what was asked of it.
type refusedPlan struct {
	streamID string
	request  planner.Request
	err      error
}

func (r *refusedPlan) hasReason(reason planner.Reason) bool {
	refusal, isRefusal := errors.AsType[*planner.Refusal](r.err)
	return isRefusal && refusal.Reason == reason
}

// newPlanRequest asks for stream.Spec, as an edit of the base generation if there is one.
func newPlanRequest(graph *topology.Graph, stream *state.Stream) planner.Request {
	// The same request gets the same plan, so a dry run and a refusal's highest rate are exact.
	seed := fnv.New64a()
	_, _ = seed.Write([]byte(stream.ID))
	request := planner.Request{
		PayloadBps: topology.ConvertMbpsToBps(stream.Spec.RateMbps), MTU: stream.MTU, Seed: seed.Sum64(),
		Hitless: stream.Spec.Protection == api.ProtectionHitless, AllowExposed: stream.Spec.AllowExposed || stream.WaivesProtection(),
		WaivesProtection: stream.WaivesProtection(),
		MaxLatency:       stream.GetLatencyBudget(),
	}
	source, backup := graph.ResolveSources(stream.Spec.Source, stream.Spec.BackupSource)
	switch request.Source = source; {
	case backup == topology.NoNode:
	case graph.NodeSite(backup) == graph.NodeSite(source):
		request.HasBackupSource = backup != source
	default:
		request.RemoteBackup = &planner.RemoteBackup{
			Source: backup, NeedsContribution: stream.Spec.SourceMode == api.SourceModeMerge, Generations: state.ListReservedPlans(stream.Generations),
		}
	}
	request.OnDemand = describeOnDemandReceivers(graph, stream)
	for _, id := range stream.ListAllReceivers() {
		if gateways := graph.FindGateways(id); !slices.Contains(gateways, source) { // The source feeds its own outputs.
			request.Receivers = append(request.Receivers, gateways...)
		}
	}
	if stream.Spec.MaxDelayMs != nil {
		request.MaxDelay = state.ConvertMsToDuration(*stream.Spec.MaxDelayMs)
	}
	if len(stream.Generations) > 0 {
		request.Previous, request.Held = stream.Base().Plan, stream.ComputeReservations(graph)
		if request.Previous.CheckSourceSites(graph) != nil {
			request.Previous = nil
		}
	}
	return request
}

// planRequested returns the generations that implement stream.Spec: a base, and
// a bypass if the base uses anything that is drained or down, other than briefly during churn.
func (in Input) planRequested(stream *state.Stream) ([]state.Generation, *refusedPlan) {
	base, refused := in.planBase(stream)
	if refused != nil {
		return nil, refused
	}
	base.IsExposedByDrain = stream.Spec.AllowExposed && in.State.HasClusterVersion(nodeapi.ClusterVersion3) && isExposedByDrain(in.State, base.Plan)
	generations := []state.Generation{base}
	damped := in
	damped.State = in.Health.dampOutage(in.State)
	if in.State.Excluded().Intersects(base.Plan) || (damped.State.Outage().Intersects(base.Plan) && !in.defersBypass(stream)) {
		if bypass, err := damped.planBypass(stream, base); err == nil {
			generations = append(generations, bypass)
		}
	}
	if generations, refused = damped.reconnectRequested(generations); refused != nil {
		return nil, refused
	}
	return generations, in.checkHigherRate(stream, generations)
}

// defersBypass reports whether stream is new, and starts on its detours like the streams that wait for their bypasses.
func (in Input) defersBypass(stream *state.Stream) bool {
	return in.HasReplanBacklog && len(stream.Generations) == 0
}

// checkHigherRate refuses generations with a higher rate if the outage leaves a receiver only on the older ones, which are not reserved for it.
func (in Input) checkHigherRate(stream *state.Stream, generations []state.Generation) *refusedPlan {
	base, outage := generations[0], in.State.Outage()
	if len(stream.Generations) == 0 || outage.IsEmpty() || base.RateBps <= stream.Base().RateBps {
		return nil
	}
	cutOff := listCutOffGateways(in.State.Graph(), base.Plan, routing{stream.Generations, outage}, routing{generations, outage})
	if len(cutOff) == 0 {
		return nil
	}
	return &refusedPlan{streamID: stream.ID, request: newPlanRequest(in.State.Graph(), stream), err: &planner.Refusal{Reason: planner.ReasonUnreachable, Message: fmt.Sprintf(
		"no path to %s has capacity for rate_mbps %v during the failure of %s", formatIDs(cutOff), stream.Spec.RateMbps, formatIDs(outage.IDs()))}}
}

// planBase plans on the full topology, whatever is down, and gives up its preferences one at a time.
func (in Input) planBase(stream *state.Stream) (state.Generation, *refusedPlan) {
	excluded := in.State.Excluded().Failures()
	base, refused := in.planPreferred(stream, excluded)
	if refused == nil || len(excluded) == 0 {
		return base, refused
	}
	avoided := excluded
	if refused.hasReason(planner.ReasonExposed) {
		// A drained relay or link still protects the sites that have no alternative to it.
		avoided = listDecommissioned(in.State)
	}
	if len(stream.Generations) > 0 {
		// A stream that could not leave a drained relay or link can still be changed.
		avoided = slices.DeleteFunc(slices.Clone(avoided), func(failure topology.FailureIndex) bool {
			return coverage.UsesFailure(in.State.Graph(), stream.Base().Plan, failure)
		})
	}
	if len(avoided) == len(excluded) {
		return base, refused
	}
	return in.planPreferred(stream, avoided)
}

// planPreferred is planAvoiding that also avoids churning links or stalled relays where it can.
func (in Input) planPreferred(stream *state.Stream, avoided []topology.FailureIndex) (state.Generation, *refusedPlan) {
	if base, found := in.planAroundChurn(stream, avoided); found {
		return base, nil
	}
	base, refused := in.planAvoiding(stream, avoided)
	if refused != nil || in.Health == nil || len(in.Health.stalledRelays) == 0 {
		return base, refused
	}
	if stalled := coverage.NewOutage(in.State.Graph(), in.Health.stalledRelays...); stalled.Intersects(base.Plan) {
		preferred, refused := in.planAvoiding(stream, slices.Concat(avoided, stalled.Failures()))
		if refused == nil && !addsExposure(in.State.Graph(), base.Plan, preferred.Plan) {
			return preferred, nil
		}
	}
	return base, nil
}

// planAvoiding returns a Requested generation. Exposure that an operator has
// already accepted for the stream, by a drain or a revocation, does not refuse it.
func (in Input) planAvoiding(stream *state.Stream, avoided []topology.FailureIndex) (state.Generation, *refusedPlan) {
	request := newPlanRequest(in.State.Graph(), stream)
	request.Avoid = avoided
	request.StopsAtSaturatedCut = in.defersBypass(stream) && planner.RepairsBypasses(in.State.Graph())
	if stored := in.State.FindStream(stream.ID); stored != nil && !stored.IsPreempted() && stored.Period.GetReserved().Covers(stream.Period.GetReserved()) {
		request.AdmittedBases = stored.ListBasePlans()
	}
	if in.clearedPlan != nil {
		request.Previous = in.clearedPlan
	}
	base, err := in.findGeneration(stream, state.Requested, request)
	if err == nil {
		return base, nil
	}
	refused := &refusedPlan{streamID: stream.ID, request: request, err: err}
	if !refused.hasReason(planner.ReasonExposed) || len(stream.Generations) == 0 || !stream.Base().IsExposed {
		return base, refused
	}
	request.AllowExposed = true
	if base, err = in.findGeneration(stream, state.Requested, request); err != nil {
		return base, &refusedPlan{streamID: stream.ID, request: request, err: err}
	}
	if addsExposure(in.State.Graph(), stream.Base().Plan, base.Plan) {
		return base, refused
	}
	return base, nil
}

// findGeneration plans request. If an earlier release reserved less for the same rate of stream, and more does not fit, it keeps that reservation.
func (in Input) findGeneration(stream *state.Stream, kind state.GenerationKind, request planner.Request) (state.Generation, error) {
	found, err := in.findPlan(request)
	if err != nil && len(stream.Generations) > 0 {
		if base := stream.Base(); base.RateBps == request.PayloadBps && base.ReservedBps() < request.ReservedBps() {
			request.MaxReservedBps = base.ReservedBps()
			if limited, limitedErr := in.findPlan(request); limitedErr == nil {
				found, err = limited, nil
			}
		}
	}
	generation := state.NewGeneration(kind, found, request.PayloadBps)
	generation.WireBps = request.ReservedBps()
	return generation, err
}

func addsExposure(graph *topology.Graph, before, after *plan.Plan) bool {
	return len(subtractIDs(after.ListExposedFailures(graph), before.ListExposedFailures(graph))) > 0
}

// listDecommissioned returns what no plan may use even as a last resort:
// revoked relays, and the relays and links of drains with AllowExposed.
func listDecommissioned(current *state.State) []topology.FailureIndex {
	graph := current.Graph()
	return slices.DeleteFunc(slices.Clone(current.Excluded().Failures()), func(element topology.FailureIndex) bool {
		return !current.IsRevoked(graph.FailureID(element)) && !slices.ContainsFunc(current.ListDrains(), func(drain state.Drain) bool {
			target, _ := graph.FindFailure(drain.Target)
			return drain.AllowExposed && !drain.IsPending && graph.ContainsElement(target, element)
		})
	})
}
