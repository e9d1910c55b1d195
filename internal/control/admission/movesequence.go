package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// moveSequence commits the moves of a defragmentation in batches, and then decides the refused request again.
// A move that needs the capacity of an earlier one's old generation starts the next batch.
type moveSequence struct {
	moves           []state.StreamChange
	topologyVersion uint64
	requesterID     string
	retry           Request
}

func (r moveSequence) decide(in Input) (Decision, error) {
	in = in.selectAllTime()
	batch := r.moves[:r.countReadyMoves(in.State)]
	if len(batch) == 0 {
		return r.retry.decide(in)
	}
	decision := commitChanges(batch...)
	for _, move := range batch {
		decision.Await = append(decision.Await, move.ID)
		decision.Command.Events = append(decision.Command.Events,
			in.newEvent(api.EventStreamReplanned, move.ID, "moved to make room for stream %s", r.requesterID))
	}
	r.moves = r.moves[len(batch):]
	decision.Retry = r
	return decision, nil
}

// countReadyMoves returns how many of the first moves are still valid in current, and fit it with both their generations.
func (r moveSequence) countReadyMoves(current *state.State) int {
	if r.topologyVersion != current.TopologyVersion() {
		return 0
	}
	graph, transient := current.Graph(), current.Ledger()
	for count, move := range r.moves {
		stream := current.FindStream(move.ID)
		if stream == nil || stream.Version != move.Expected || current.SelectConditions(stream).Unavailable().Intersects(move.Add[0].Plan) {
			return count
		}
		both := stream.NewHolding(plan.ComputeReservations(graph, state.ListReservedPlans(slices.Concat(stream.Generations, move.Add))...))
		transient = transient.Replace(stream.ComputeHolding(graph), ledger.Holding{})
		if len(transient.CheckHolding(both)) > 0 {
			return count
		}
		transient = transient.Replace(ledger.Holding{}, both)
	}
	return len(r.moves)
}
