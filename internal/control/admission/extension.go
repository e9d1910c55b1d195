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

// computeExtendedRate returns the payload rate for which the generations of previous need capacity during its extension to
// the selected stream. A source gets the new end together with the new rate, so after the old end it never exceeds that.
func (in Input) computeExtendedRate(previous *state.Stream) (rateMbps float64) {
	if in.subject.Period.GetReserved().End <= previous.Period.GetReserved().End || !in.State.HasClusterVersion(nodeapi.ClusterVersion3) {
		return previous.Spec.RateMbps
	}
	return min(previous.Spec.RateMbps, in.subject.Spec.RateMbps)
}

// fitsAtLowerRate is fitsWithoutReplanning for an extension that also lowers the rate.
func (in Input) fitsAtLowerRate(previous *state.Stream) bool {
	rateMbps := in.computeExtendedRate(previous)
	slower := state.NewGeneration(state.Requested, previous.Base().Plan, topology.ConvertMbpsToBps(rateMbps))
	slower.LimitsRateFrom = previous.Period.Reserved.End
	return rateMbps < previous.Spec.RateMbps && in.fitsWithoutReplanning(slower)
}

// moveBeforeExtension gives the selected stream a plan that also fits in its new period, and continues r once that carries it.
func (r UpdateStream) moveBeforeExtension(in Input, previous *state.Stream) (Decision, error) {
	updated, rateMbps := in.subject, in.computeExtendedRate(previous)
	selected, move, refused := in.planMoveForExtension(previous, rateMbps)
	if refused == nil && rateMbps < previous.Spec.RateMbps {
		if _, err := tryChanges(in.allTime, move); err != nil { // The plan must carry the old rate until the patch is committed.
			selected, move, refused = in.planMoveForExtension(previous, previous.Spec.RateMbps)
		}
	} else if refused != nil && updated.Spec.RateMbps > rateMbps && len(describePlanChanges(previous.Spec, updated.Spec)) == 1 {
		selected, move, refused = in.planMoveForExtension(previous, updated.Spec.RateMbps) // One set of victims makes room for the whole patch.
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

// planMoveForExtension plans previous with rateMbps for both its period and that of the selected stream. The move keeps the old rate.
func (in Input) planMoveForExtension(previous *state.Stream, rateMbps float64) (selected Input, move state.StreamChange, refused *refusedPlan) {
	extended := new(*previous)
	if extended.Period = in.subject.Period; !extended.Period.IsPermanent() {
		extended.Period.Reserved.End = max(extended.Period.Reserved.End, previous.Period.GetReserved().End)
	}
	extended.Spec.RateMbps, extended.Spec.Priority = rateMbps, in.subject.Spec.Priority // The request pre-empts with the priority that it sets.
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
