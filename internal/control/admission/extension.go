package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// All generations of a stream are reserved for one period. So a stream on air whose plan is not free until a new end
// gets another plan first, and the new end once the old plan is retired. Both in one command would leave the old plan
// running without a reservation, if the managers died before they retired it.

// computeExtendedSpec returns the rate and the receivers for which the generations of previous need capacity during its extension to
// the selected stream. Each node gets the new end together with the rest of the patch, so after the old end it never exceeds that.
func (in Input) computeExtendedSpec(previous *state.Stream) (spec api.StreamSpec, isReduced bool) {
	spec = previous.Spec
	if in.subject.Period.GetReserved().End > previous.Period.GetReserved().End && in.State.HasClusterVersion(nodeapi.ClusterVersion3) {
		spec.RateMbps, spec.Receivers = min(spec.RateMbps, in.subject.Spec.RateMbps), intersectIDs(spec.Receivers, in.subject.Spec.Receivers)
	}
	return spec, len(describePlanChanges(previous.Spec, spec)) > 0
}

// fitsWhenReduced is fitsWithoutReplanning for an extension that also lowers the rate or removes receivers.
func (in Input) fitsWhenReduced(previous *state.Stream) bool {
	spec, isReduced := in.computeExtendedSpec(previous)
	graph, base := in.State.Graph(), previous.Base().Plan
	removed := subtractIDs(base.ListReceivers(graph), newPlanRequest(graph, in.subject).Receivers)
	removed = subtractIDs(removed, graph.FindGateways(findSiteID(graph, in.subject.Spec.BackupSource))) // It stays in the plans as a source.
	reduced := state.NewGeneration(state.Requested, base.RemoveReceivers(graph, removed), topology.ConvertMbpsToBps(spec.RateMbps))
	reduced.LimitsRateFrom = previous.Period.Reserved.End
	return isReduced && in.fitsWithoutReplanning(reduced)
}

// moveBeforeExtension gives the selected stream a plan that also fits in its new period, and continues r once that carries it.
func (r UpdateStream) moveBeforeExtension(in Input, previous *state.Stream) (Decision, error) {
	updated := in.subject
	spec, isReduced := in.computeExtendedSpec(previous)
	if len(subtractIDs(spec.Receivers, []string{spec.Source})) == 0 { // A plan needs a receiver.
		spec.Receivers = previous.Spec.Receivers
	}
	selected, move, refused := in.planMoveForExtension(previous, spec)
	if refused == nil && isReduced {
		if !in.completeReducedMove(previous, &move) {
			selected, move, refused = in.planMoveForExtension(previous, previous.Spec)
		}
	} else if refused != nil && updated.Spec.RateMbps > spec.RateMbps && len(describePlanChanges(previous.Spec, updated.Spec)) == 1 {
		spec.RateMbps = updated.Spec.RateMbps // One set of victims makes room for the whole patch.
		selected, move, refused = in.planMoveForExtension(previous, spec)
	}
	if refused != nil {
		return selected.defragmentOrRefuse(r, refused)
	}
	if in.retryCount > maxRetryCount+1 {
		return Decision{}, api.NewProblem(api.ProblemOverloaded, "stream %s has not yet moved to a plan that is free until the new end; retry later", r.ID)
	}
	decision := commitChanges(move)
	decision.Retry, decision.Await, decision.requesterID = in.newRetry(r, nil), []string{r.ID}, r.ID
	return decision, nil
}

// completeReducedMove adds to move the receivers that the patch removes. It reports whether
// the result carries all of previous until the patch is committed, and the patch then fits.
func (in Input) completeReducedMove(previous *state.Stream, move *state.StreamChange) bool {
	if omitsGateway(in.State.Graph(), previous.Base().Plan, move.Add[0].Plan) {
		untilOldEnd := in.selectStream(previous)
		untilOldEnd.clearedPlan = move.Add[0].Plan
		var refused *refusedPlan
		if move.Add, refused = untilOldEnd.planRequested(previous); refused != nil {
			return false
		}
		move.Add[0].Kind = state.Moved
	}
	moved, err := tryChanges(in.allTime, *move)
	if err != nil {
		return false
	}
	if in.allTime, err = tryChanges(moved, newConfirmation(moved.FindStream(previous.ID))); err != nil {
		return false
	}
	previous, in.subject = in.allTime.FindStream(previous.ID), new(*in.subject)
	in.subject.Generations = previous.Generations
	return in.fitsWhenReduced(previous)
}

// planMoveForExtension plans previous with spec for both its period and that of the selected stream. The move keeps the old rate.
func (in Input) planMoveForExtension(previous *state.Stream, spec api.StreamSpec) (selected Input, move state.StreamChange, refused *refusedPlan) {
	extended := new(*previous)
	if extended.Period = in.subject.Period; !extended.Period.IsPermanent() {
		extended.Period.Reserved.End = max(extended.Period.Reserved.End, previous.Period.GetReserved().End)
	}
	extended.Spec = spec
	extended.Spec.Priority = in.subject.Spec.Priority // The request pre-empts with the priority that it sets.
	selected, move = in.selectStream(extended), state.StreamChange{ID: previous.ID, Expected: previous.Version}
	if move.Add, refused = selected.planRequested(extended); refused == nil {
		move.Add[0].Kind = state.Moved
	}
	for offset := range move.Add {
		if rateBps := previous.Base().RateBps; move.Add[offset].RateBps != rateBps {
			move.Add[offset].RateBps, move.Add[offset].WireBps = rateBps, plan.ComputeReservedBps(rateBps)
		}
	}
	return selected, move, refused
}

// skipUntilFirstConflict returns the input whose subject starts when cleared first lacks capacity, if the request
// extends a stream, and those of victims that hold capacity from then on. Until then they all fit together.
func (in Input) skipUntilFirstConflict(cleared plan.Generation, victims []victim) (Input, []victim) {
	stored, reserved := in.allTime.FindStream(in.subject.ID), in.subject.Period.GetReserved()
	if stored == nil || !stored.Spec.StartAt.Equal(in.subject.Spec.StartAt) || reserved.End <= stored.Period.GetReserved().End {
		return in, victims
	}
	conflictAt, found := in.buildOthersLedger().FindFirstShortfall(in.subject.NewHolding(plan.ComputeReservations(in.State.Graph(), cleared)))
	if !found {
		return in, victims
	}
	in.subject = new(*in.subject)
	in.subject.Period.Reserved = ledger.Interval{Start: conflictAt, End: reserved.End}
	return in, slices.DeleteFunc(victims, func(v victim) bool { return v.Period.GetReserved().End <= conflictAt })
}
