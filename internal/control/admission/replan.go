package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ReplanStream is the Reconciler's request to give one stream a better
// generation: off a drained relay or link, around a failure, or with less
// exposure. It runs the planner, and changes nothing if there is no better one.
type ReplanStream struct {
	ID string
}

func (r ReplanStream) decide(in Input) (Decision, error) {
	stream := in.State.FindStream(r.ID)
	if stream == nil || !canAddGenerations(stream) {
		return Decision{}, nil
	}
	change := state.StreamChange{ID: r.ID, Expected: stream.Version}
	base, isMoved := in.planMove(stream)
	if isMoved {
		change.Add = append(change.Add, base)
	}
	if in.State.Unavailable().Intersects(base.Plan) || len(stream.UncoveredArcs) > 0 {
		switch bypass, err := in.planBypass(stream, base); {
		case err == nil && (isMoved || isImprovement(in.State, stream, bypass)):
			change.Add = append(change.Add, bypass)
		case err != nil && stream.ReplanRefusal == "" && !slices.ContainsFunc(in.State.ListStreams(), isMoving):
			// While other streams are moving, the capacity that they release may yet be enough.
			change.ReplanRefusal = err.Error()
		}
	}
	if len(change.Add) == 0 && change.ReplanRefusal == "" {
		return Decision{}, nil
	}
	return commitChanges(change), nil
}

func isMoving(stream *state.Stream) bool {
	base := stream.Base()
	return base.Kind == state.Moved && base.Number > stream.ConfirmedGeneration
}

// planMove returns a better base generation, or the current one and false.
func (in Input) planMove(stream *state.Stream) (state.Generation, bool) {
	graph, base := in.State.Graph(), stream.Base()
	if in.State.Excluded().Intersects(base.Plan) {
		moved, refused := in.planPreferred(stream, in.State.Excluded().Failures())
		if refused == nil && !addsExposure(graph, base.Plan, moved.Plan) {
			moved.Kind = state.Moved
			return moved, true
		}
	}
	decommissioned := listDecommissioned(in.State)
	mustMove := slices.ContainsFunc(decommissioned, func(failure topology.FailureIndex) bool {
		return coverage.UsesFailure(graph, base.Plan, failure)
	})
	if !mustMove && !base.IsExposed {
		return base, false
	}
	request := newPlanRequest(graph, stream)
	request.Avoid, request.AllowExposed = decommissioned, true
	if !mustMove {
		request.Previous = nil // an edit would keep the exposure
	}
	moved, err := in.findGeneration(state.Moved, request)
	if err != nil || (!mustMove && len(moved.Plan.ListExposedFailures(graph)) >= len(base.Plan.ListExposedFailures(graph))) {
		return base, false
	}
	return moved, true
}
