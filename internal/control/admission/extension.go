package admission

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// All generations of a stream are reserved for one period. So a stream on air whose plan is not free until a new end
// gets another plan first, and the new end once the old plan is retired. Both in one command would leave the old plan
// running without a reservation, if the managers died before they retired it.

// moveBeforeExtension gives the selected stream a plan that also fits in its new period, and continues r once that carries it.
func (r UpdateStream) moveBeforeExtension(in Input, previous *state.Stream, needsPlan bool) (Decision, error) {
	updated, extended := new(*in.subject), new(*previous)
	if !updated.Period.IsPermanent() {
		updated.Period.Reserved.End = max(updated.Period.Reserved.End, previous.Period.GetReserved().End)
	}
	extended.Period, extended.Spec.Priority = updated.Period, updated.Spec.Priority // The request pre-empts with the priority that it sets.
	in = in.selectStream(extended)
	generations, refused := in.planRequested(extended)
	switch {
	case refused != nil && needsPlan && !updated.Spec.EndAt.Equal(previous.Spec.EndAt):
		return r.updateBeforeExtension(in, updated)
	case refused != nil:
		return in.defragmentOrRefuse(r, refused)
	case in.retryCount > maxRetryCount+1:
		return Decision{}, api.NewProblem(api.ProblemOverloaded, "stream %s has not yet moved to a plan that is free until the new end; retry later", r.ID)
	}
	generations[0].Kind = state.Moved
	decision := commitChanges(state.StreamChange{ID: r.ID, Expected: previous.Version, Add: generations})
	decision.Retry, decision.Await, decision.requesterID = in.newRetry(r, in.clearedPlan), []string{r.ID}, r.ID
	return decision, nil
}

// updateBeforeExtension is for a stream whose old specification does not fit in the new period.
// It finds room for the new one in all of that period, and then commits the patch in two parts.
func (r UpdateStream) updateBeforeExtension(in Input, updated *state.Stream) (Decision, error) {
	base := updated.Base() // The old rate is never reserved until the new end.
	if rateBps := topology.ConvertMbpsToBps(updated.Spec.RateMbps); rateBps < base.RateBps {
		base.RateBps, base.WireBps = rateBps, plan.ComputeReservedBps(rateBps)
	}
	updated.Generations = []state.Generation{base}
	in = in.selectStream(updated)
	planned, refused := in.planBase(updated)
	if refused != nil {
		return in.defragmentOrRefuse(r, refused)
	}
	extension := r
	extension.IfMatch, extension.Patch = "", api.StreamPatch{EndAt: r.Patch.EndAt, OpenEnded: r.Patch.OpenEnded, BurstMs: r.Patch.BurstMs}
	r.Patch.EndAt, r.Patch.OpenEnded, r.Patch.BurstMs = time.Time{}, false, nil
	newPart := func(request Request) Request {
		return retriedRequest{request: request, clearedPlan: planned.Plan, topologyVersion: in.State.TopologyVersion()}
	}
	return splitUpdate{r.ID, newPart(r), newPart(extension)}.decide(in.selectAllTime())
}

// splitUpdate decides update, and then extension once the stream has settled. update is nil after its last command.
type splitUpdate struct {
	streamID          string
	update, extension Request
}

func (r splitUpdate) decide(in Input) (Decision, error) {
	if r.update != nil {
		decision, err := r.update.decide(in)
		if err != nil {
			return Decision{}, err
		}
		if r.update = decision.Retry; r.update == nil {
			decision.Await, decision.requesterID = []string{r.streamID}, r.streamID
		}
		decision.Retry = r
		return decision, nil
	}
	decision, err := r.extension.decide(in)
	if err != nil && !in.isSimulated {
		return Decision{}, api.NewProblem(api.ProblemUnknownOutcome, "stream %s has the patch without its new end_at and burst_ms; the request is safe to retry: %v", r.streamID, err)
	}
	if r.extension = decision.Retry; r.extension != nil {
		decision.Retry = r
	}
	return decision, err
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
