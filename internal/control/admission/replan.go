package admission

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ReplanStream is the Reconciler's request to give one stream a better
// generation: off a drained or derated relay or link, around a failure, within its limits
// on delay, or with less exposure. It runs the planner, and changes nothing if there is no better one.
type ReplanStream struct {
	ID string
	// IsCutOff tells that a receiver had no path when the request became due. Such a request precedes all others, and plans a reconnection.
	IsCutOff bool
	// IsOptional tells that the stream has a partial bypass, which the request only tries to complete. Such a request follows all others.
	IsOptional bool
	// Suggestion may be nil.
	Suggestion *PlanSuggestion
	// isRetry is set if the same relays and links were unavailable at the last attempt.
	isRetry bool
}

func (r ReplanStream) decide(in Input) (Decision, error) {
	stream := in.State.FindStream(r.ID)
	if stream == nil || !canAddGenerations(stream) {
		return Decision{}, nil
	}
	in = in.selectAllTime()
	in.State = in.Health.selectReplanConditions(in.State)
	in = in.selectStream(stream)
	in.searchesForBypass = r.isRetry && !r.IsCutOff // No search completes a bypass to a receiver that no reconnection reaches.
	in.suggestion = r.Suggestion
	if r.IsCutOff {
		// Protection waits for a later attempt, so that the other streams' reconnections get capacity first.
		if decision := in.reconnectReceivers(r); decision.Command != nil || !r.isRetry || in.retryCount > 0 {
			return decision, nil
		}
	}
	moved, refused := in.planMove(stream)
	if refused != nil && (stream.ReplanRefusal == "" || awaitsStableLink(stream)) {
		in.Options.DisableRateSearch = true
		if decision, err := in.defragmentOrRefuse(r, refused); err == nil {
			return decision, nil
		}
	}
	generations, err := r.addBypass(in, stream, moved)
	if cutOff := listDependentGateways(in.State, in.allTime.ListDrains(), in.Health, stream, generations); moved != nil && len(cutOff) > 0 {
		refused = &refusedPlan{err: fmt.Errorf("no other path to %s is up, stable and without a drained gateway", formatIDs(cutOff))}
		if len(listDependentGateways(in.State, in.allTime.ListDrains(), nil, stream, generations)) == 0 {
			refused.err = fmt.Errorf("%w on every other path to %s", errUnstableLink, formatIDs(cutOff))
		}
		generations, err = r.addBypass(in, stream, nil)
	} else if moved != nil && losesDrainedProtection(in.State, stream, generations) {
		generations, err = r.addBypass(in, stream, nil)
	}
	if refused != nil {
		err = refused.err
	}
	change := state.StreamChange{ID: r.ID, Expected: stream.Version, Add: generations}
	if len(generations) > 0 {
		return Decision{Command: &state.Command{Streams: []state.StreamChange{change}, Events: in.describeDeratingMove(stream, generations[0])}}, nil
	}
	// While other streams are moving or draining, the capacity that they release may yet be enough.
	isNewRefusal := stream.ReplanRefusal == "" || awaitsStableLink(stream) != errors.Is(err, errUnstableLink)
	// A failure waits for that only once, because on a busy network some stream is always draining.
	isOverdue := r.isRetry && refused == nil && !in.State.Excluded().Intersects(stream.Base().Plan)
	if err != nil && isNewRefusal && (isOverdue || (!slices.ContainsFunc(in.State.ListStreams(), isMoving) && !r.succeedsAfterDeletions(in))) {
		change.ReplanRefusal = err.Error()
		return commitChanges(change), nil
	}
	return Decision{}, nil
}

// losesDrainedProtection reports whether something drained protects stream during the outage, and generations alone would not.
func losesDrainedProtection(current *state.State, stream *state.Stream, generations []state.Generation) bool {
	base, outage := stream.Base().Plan, current.Outage()
	if !current.Excluded().Intersects(base) || usesDecommissioned(current, stream) || !outage.Intersects(generations[0].Plan) {
		return false
	}
	listExposed := func(generations []state.Generation) []topology.FailureIndex {
		return outage.ListExposedFailures(state.ListPlans(generations), base.ListReceivers(current.Graph()), nil)
	}
	return len(listExposed(generations)) > len(listExposed(stream.Generations))
}

// succeedsAfterDeletions reports whether only the reservations of deleted streams cause a refusal.
func (r ReplanStream) succeedsAfterDeletions(in Input) bool {
	if in = in.selectAllTime(); len(in.State.ListDeletedStreams()) == 0 {
		return false
	}
	in.State = buildDrainedState(in.State)
	decision, err := r.decide(in)
	return err == nil && !decision.isReplanRefusal()
}

// addBypass appends a bypass to the result of planMove if stream needs one. The error explains a missing one.
// The bypass crosses a flapping or degraded link only if the stream would otherwise have none, or would reach fewer receivers.
func (r ReplanStream) addBypass(in Input, stream *state.Stream, moved []state.Generation) ([]state.Generation, error) {
	preferred, err := r.addAvailableBypass(in, stream, slices.Clip(moved))
	withAllLinks := in
	if withAllLinks.State = in.State.SelectAvoidedLinks(nil); withAllLinks.State == in.State {
		return preferred, err
	}
	countUnreached := func(added []state.Generation) int {
		changed := new(*stream)
		changed.Generations = slices.Concat(stream.Generations, added)
		changed.Generations = changed.ListTargets()
		return len(in.State.ListUnreachedReceivers(changed, withAllLinks.State.Unavailable()))
	}
	if unreachedCount := countUnreached(preferred); err != nil || unreachedCount > 0 {
		if fallback, _ := r.addAvailableBypass(withAllLinks, stream, moved); err != nil || countUnreached(fallback) < unreachedCount {
			return fallback, err
		}
	}
	return preferred, err
}

// addAvailableBypass is addBypass that avoids all of in.State.Unavailable.
func (r ReplanStream) addAvailableBypass(in Input, stream *state.Stream, generations []state.Generation) ([]state.Generation, error) {
	base, replaced := stream.Base(), stream.Base()
	if len(generations) > 0 {
		base, replaced = generations[0], generations[0]
	} else if r.isRetry && !IsReconnection(stream.Newest()) {
		replaced = stream.Newest()
	}
	if !in.State.Unavailable().Intersects(replaced.Plan) && !needsCover(stream) {
		if replaced.IsPartial && !r.IsCutOff {
			return in.completeBypass(stream), nil
		}
		return generations, nil
	}
	bypass, err := in.planBypass(stream, base)
	if err == nil && (len(generations) > 0 || isImprovement(in.State, stream, bypass)) {
		generations = append(generations, bypass)
	}
	return generations, err
}

// needsCover reports whether other streams' failover has left stream with uncovered detours and no bypass.
func needsCover(stream *state.Stream) bool {
	return len(stream.UncoveredArcs) > 0 && stream.Newest().Kind != state.Bypass
}

func isMoving(stream *state.Stream) bool {
	base := stream.Base()
	return base.Kind == state.Moved && base.Number > stream.ConfirmedGeneration
}

func usesDecommissioned(current *state.State, stream *state.Stream) bool {
	return slices.ContainsFunc(listDecommissioned(current), func(failure topology.FailureIndex) bool {
		return coverage.UsesFailure(current.Graph(), stream.Base().Plan, failure)
	})
}

// planMove returns a better base generation, if there is one. It returns a refusal only if the stream has to move, or lacks capacity for its protection.
func (in Input) planMove(stream *state.Stream) ([]state.Generation, *refusedPlan) {
	graph, base := in.State.Graph(), stream.Base()
	if in.State.Excluded().Intersects(base.Plan) {
		moved, refused := in.planPreferred(stream, in.State.Excluded().Failures())
		if refused == nil && !addsExposure(graph, base.Plan, moved.Plan) && leavesElement(graph, in.State.Excluded().Failures(), base.Plan, moved.Plan) {
			moved.Kind = state.Moved
			return []state.Generation{moved}, nil
		}
	}
	var request planner.Request
	if base.IsExposed || usesDecommissioned(in.State, stream) { // Most streams only need a bypass, and the request sums their reservations.
		request = newPlanRequest(graph, stream)
		request.Avoid, request.AllowExposed = listDecommissioned(in.State), true
		request.AllowLateTakeover = hasLateTakeover(graph, base)
	}
	if usesDecommissioned(in.State, stream) {
		request.Previous = cmp.Or(in.clearedPlan, request.Previous)
		moved, err := in.findGeneration(stream, state.Moved, request)
		if err != nil {
			return nil, &refusedPlan{streamID: stream.ID, request: request, err: err}
		}
		if leavesElement(graph, request.Avoid, base.Plan, moved.Plan) {
			return []state.Generation{moved}, nil
		}
	}
	if moved, refused := in.planDeratingMove(stream); moved != nil || refused != nil {
		return moved, refused
	}
	if moved := in.planBackupOnlyMove(stream); moved != nil {
		return moved, nil
	}
	if in.State.CheckTiming(stream, base).Exists() || len(in.State.ListOmittedGateways(base.Plan)) > 0 {
		moved, refused := in.planBase(stream)
		if refused == nil {
			moved.Kind = state.Moved
			return []state.Generation{moved}, nil
		}
		if lessExposed, _ := in.planLessExposure(stream, request); lessExposed != nil {
			return lessExposed, nil
		}
		return nil, refused
	}
	lessExposed, refused := in.planLessExposure(stream, request)
	if lessExposed != nil {
		return lessExposed, nil
	}
	if raised := in.planFullReservation(stream); raised != nil {
		return raised, nil
	}
	if refused == nil && base.IsExposedByDrain && hasAvoidableExposure(in.State, base.Plan) { // The recorded refusal ends the stream's recovery.
		refused = &refusedPlan{streamID: stream.ID, request: request, err: errors.New("no plan with fewer exposed failures was found")}
	}
	return nil, refused
}

// planFullReservation returns a generation for a stream for which an earlier release reserved too little, or nil.
func (in Input) planFullReservation(stream *state.Stream) []state.Generation {
	if graph, base := in.State.Graph(), stream.Base(); in.State.MustRaiseReservation(stream) {
		moved, refused := in.planBase(stream)
		if refused == nil && moved.ComputeMissingBps() == 0 && !addsExposure(graph, base.Plan, moved.Plan) {
			moved.Kind = state.Moved
			return []state.Generation{moved}
		}
	}
	return nil
}

// hasLateTakeover reports whether the sending pair of base already misses I2, as after an upgrade or
// a higher delay_ms. That must not keep the stream on a relay that is drained or down.
func hasLateTakeover(graph *topology.Graph, base state.Generation) bool {
	return base.Plan.HasBackupSource && base.Plan.ComputeTiming(graph, base.RateBps).TakeoverGap > plan.MaxGap
}

// planLessExposure returns a generation that fewer failures can interrupt than the base of stream, or a refusal if such a plan lacks only capacity.
func (in Input) planLessExposure(stream *state.Stream, request planner.Request) ([]state.Generation, *refusedPlan) {
	graph, base := in.State.Graph(), stream.Base()
	if !base.IsExposed {
		return nil, nil
	}
	isLessExposed := func(p *plan.Plan) bool {
		return len(p.ListExposedFailures(graph)) < len(base.Plan.ListExposedFailures(graph))
	}
	request.Previous = in.clearedPlan // an edit of base would keep the exposure
	moved, err := in.findGeneration(stream, state.Moved, request)
	if err == nil && isLessExposed(moved.Plan) {
		return []state.Generation{moved}, nil
	}
	refusal, isRefusal := errors.AsType[*planner.Refusal](err)
	if !isRefusal || refusal.Reason != planner.ReasonCapacity || !isLessExposed(refusal.Plan) {
		return nil, nil
	}
	// A refusal makes other streams move. A bypass must not wait for that, and a plan that is out of service is not worth it.
	if unavailable := in.State.Unavailable(); needsCover(stream) || unavailable.Intersects(base.Plan) || unavailable.Intersects(refusal.Plan) {
		return nil, nil
	}
	return nil, &refusedPlan{streamID: stream.ID, request: request, err: err}
}
