package admission

import (
	"errors"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A rearrangement is the rest of a create whose plan lacks capacity: the wait for deleted streams, the moves of other
// streams, and the searches for what a refusal suggests. On a large network it takes twenty times as long as the plan.
// So the caller runs it apart from other requests, or answers with Decision.Refusal. See journal/creates-on-a-full-network.md.

// rearrangement decides a create again, and may make room for it.
type rearrangement struct {
	create CreateStream
}

func (r rearrangement) decide(in Input) (Decision, error) {
	in.mayRearrange = true
	return r.create.decide(in)
}

// defersRearrangement reports whether this decision must not itself make room for r. A retry with a cleared plan has a claim.
func (r CreateStream) defersRearrangement(in Input) bool {
	return in.Options.DefersRearrangement && planner.RepairsBypasses(in.State.Graph()) &&
		!in.mayRearrange && !in.isSimulated && !r.Preempt && in.clearedPlan == nil
}

// deferRearrangement returns a Decision with a Refusal, or false if refused lacks more than capacity.
func (r CreateStream) deferRearrangement(in Input, refused *refusedPlan) (_ Decision, isDeferred bool) {
	refusal, isRefusal := errors.AsType[*planner.Refusal](refused.err)
	if !isRefusal || refusal.Reason != planner.ReasonCapacity {
		return Decision{}, false
	}
	in.Options.DisableRateSearch = true
	problem := in.explainRefusal(refused, refusal)
	problem.Detail += "; the managers are too busy to make room by moving other streams, so a later attempt may succeed"
	retry := retriedRequest{rearrangement{r}, in.retryCount, nil, in.State.TopologyVersion(), in.awaitedDeletions}
	return Decision{Retry: retry, Refusal: problem}, true
}

// suggestRefusedPlan returns the closest plan of refused, or nil if that lacks more than capacity.
func (in Input) suggestRefusedPlan(refused *refusedPlan) *PlanSuggestion {
	refusal, isRefusal := errors.AsType[*planner.Refusal](refused.err)
	if !isRefusal || refusal.Reason != planner.ReasonCapacity || refusal.Plan == nil || !slices.Equal(refused.request.Avoid, in.State.Excluded().Failures()) {
		return nil
	}
	return &PlanSuggestion{TopologyVersion: in.State.TopologyVersion(), Plan: refusal.Plan, IsRefused: true}
}

// checkRefusedPlan returns the refusal of the selected stream if closest, the result of a search
// that has failed during this request, still lacks capacity.
func (in Input) checkRefusedPlan(stream *state.Stream, closest *plan.Plan) *refusedPlan {
	graph := in.State.Graph()
	request := newPlanRequest(graph, stream)
	request.Avoid = in.State.Excluded().Failures()
	if closest.Validate(graph) != nil || closest.Source != request.Source || in.State.Excluded().Intersects(closest) {
		return nil
	}
	if refusal := planner.CheckCapacity(in.State.Ledger(), closest, request); refusal != nil {
		return &refusedPlan{streamID: stream.ID, request: request, err: refusal}
	}
	return nil
}
