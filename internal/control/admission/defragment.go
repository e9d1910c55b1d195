package admission

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Bounds on one round of defragmentation. See journal/defragmentation.md.
const (
	maxMoveCount      = 4
	maxMoveTrialCount = 12
)

// defragmenter searches for moves of other streams after which a refused plan fits.
type defragmenter struct {
	Input
	requesterID string
	// settled is the ledger with the refused plan and without the moved streams' old generations.
	settled *ledger.Ledger
	// transient is the ledger without the refused plan and with both generations of the moved streams.
	transient *ledger.Ledger
	tried     []*state.Stream
	moves     []state.StreamChange
}

// defragment returns the moves that make room for closest. It moves nothing unless they are enough.
func (in Input) defragment(refused *refusedPlan, closest *plan.Plan) (Decision, bool) {
	graph := in.State.Graph()
	d := defragmenter{Input: in, requesterID: refused.streamID, settled: in.State.Ledger().Clone(), transient: in.State.Ledger().Clone()}
	generations := []state.Generation{{Plan: closest, RateBps: refused.request.PayloadBps}}
	if requester := in.State.FindStream(refused.streamID); requester != nil {
		generations = append(generations, requester.Generations...)
	}
	d.settled.Remove(refused.request.Held)
	d.settled.Add(plan.ComputeReservations(graph, state.ListReservedPlans(generations)...))
	if !d.clearShortfalls() {
		return Decision{}, false
	}
	decision := commitChanges(d.moves...)
	for _, move := range d.moves {
		decision.Await = append(decision.Await, move.ID)
		decision.Command.Events = append(decision.Command.Events,
			in.newEvent(api.EventStreamReplanned, move.ID, "moved to make room for stream %s", refused.streamID))
	}
	return decision, true
}

func (d *defragmenter) clearShortfalls() bool {
	for {
		shortfalls := d.settled.ListShortfalls()
		if len(shortfalls) == 0 {
			return true
		}
		isHopeless := slices.ContainsFunc(shortfalls, func(shortfall ledger.Shortfall) bool { return isForcedArc(d.State.Graph(), shortfall.Arc) })
		if isHopeless || len(d.moves) == maxMoveCount || !d.moveOneHolder(shortfalls[0]) {
			return false
		}
	}
}

// isForcedArc reports whether arc belongs to a site with at most two links, which all its streams must reserve.
func isForcedArc(graph *topology.Graph, arc topology.ArcIndex) bool {
	site := max(graph.Arc(arc).From, graph.Arc(arc).To)
	return !graph.IsRelay(site) && len(graph.Neighbors(site)) <= 2
}

func (d *defragmenter) moveOneHolder(shortfall ledger.Shortfall) bool {
	for _, holder := range listHolders(d.State, shortfall, d.requesterID) {
		if len(d.tried) == maxMoveTrialCount {
			break
		}
		if holder.IsActive && len(holder.Generations) == 1 && !slices.Contains(d.tried, holder) {
			d.tried = append(d.tried, holder)
			if d.tryMove(holder, shortfall) {
				return true
			}
		}
	}
	return false
}

// tryMove replans holder on the overbooked ledger, where it no longer fits as it is.
func (d *defragmenter) tryMove(holder *state.Stream, shortfall ledger.Shortfall) bool {
	graph, base := d.State.Graph(), holder.Base()
	request := newPlanRequest(graph, holder)
	request.Avoid = d.State.Unavailable().Failures()
	found, err := planner.FindPlan(d.settled, request, d.Options.Planner)
	if err != nil || addsExposure(graph, base.Plan, found) {
		return false
	}
	moved := state.Generation{Kind: state.Moved, Plan: found, RateBps: base.RateBps}
	both := state.ListReservedPlans([]state.Generation{base, moved})
	after := plan.ComputeReservations(graph, both[1])
	if computeHeldBps(after, shortfall) > 0 || holder.ComputeLatencyExcess(graph, moved) > 0 {
		return false
	}
	transient, during := d.transient.Clone(), plan.ComputeReservations(graph, both...)
	transient.Remove(request.Held)
	if len(transient.Check(during)) > 0 {
		return false
	}
	transient.Add(during)
	d.transient = transient
	d.settled.Remove(request.Held)
	d.settled.Add(after)
	d.moves = append(d.moves, state.StreamChange{ID: holder.ID, Expected: holder.Version, Add: []state.Generation{moved}})
	return true
}
