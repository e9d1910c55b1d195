package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// abandonChange ends a change that live nodes have not installed in time. The
// manager's own change is withdrawn. An acknowledged request cannot be, so it is
// planned again without the late relays where that is possible.
type abandonChange struct {
	streamID     string
	expected     state.Version
	pendingNodes []string
}

func (r abandonChange) decide(in Input) (Decision, error) {
	stream := in.State.FindStream(r.streamID)
	if stream == nil || stream.Version != r.expected || !stream.IsInTables() {
		return Decision{}, nil
	}
	change := state.StreamChange{ID: stream.ID, Expected: stream.Version, Retire: listWithdrawable(in.State, stream)}
	if len(change.Retire) == 0 {
		if change.Add = r.planReplacement(in.selectStream(stream), stream); len(change.Add) == 0 {
			return Decision{}, nil
		}
	}
	return commitWithEvent(state.Command{Streams: []state.StreamChange{change}}, in.newEvent(api.EventChangeAbandoned, stream.ID,
		"%s did not confirm generation %d within %v", formatIDs(r.pendingNodes), stream.Newest().Number, installTimeout)), nil
}

// listWithdrawable returns the numbers of the newest unconfirmed generations that
// no request asked for, unless one of them is the only path to some receiver.
func listWithdrawable(current *state.State, stream *state.Stream) []uint32 {
	var numbers []uint32
	for _, generation := range slices.Backward(stream.Generations[1:]) {
		if generation.Kind == state.Requested || generation.Number <= stream.ConfirmedGeneration {
			break
		}
		numbers = append(numbers, generation.Number)
	}
	withdrawn := new(*stream)
	withdrawn.Generations = stream.Generations[:len(stream.Generations)-len(numbers)]
	if len(current.ListUnreachedReceivers(withdrawn, current.Outage())) > len(current.ListUnreachedReceivers(stream, current.Outage())) {
		return nil
	}
	return numbers
}

func (r abandonChange) planReplacement(in Input, stream *state.Stream) []state.Generation {
	graph, base := in.State.Graph(), stream.Base()
	late := coverage.NewOutage(graph, r.pendingNodes...)
	// No plan avoids a late gateway.
	hasLateGateway := len(late.Failures()) < len(late.IDs())
	if hasLateGateway || base.Number <= stream.ConfirmedGeneration || !late.Intersects(base.Plan) || !canAddGenerations(stream) {
		return nil
	}
	replacement, refused := in.planAvoiding(stream, late.Union(in.State.Excluded()).Failures())
	if refused != nil || addsExposure(graph, base.Plan, replacement.Plan) || omitsGateway(graph, base.Plan, replacement.Plan) {
		return nil
	}
	return []state.Generation{replacement}
}
