package admission

import (
	"errors"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Bounds on one round of defragmentation. See journal/defragmentation.md.
const (
	maxClosestPlanCount = 4
	maxMoveCount        = 8
	maxMoveTrialCount   = 16
	// maxPlanRelayCount bounds the closest plans times the graph's relays.
	maxPlanRelayCount = 400
	// maxTrialRelayCount bounds the trials times the graph's relays, because each trial runs the planner.
	maxTrialRelayCount = 1000
	maxExaminedCount   = 400
)

// defragmenter searches for moves of other streams after which a refused plan fits.
type defragmenter struct {
	Input
	random  *rand.Rand
	movable []*state.Stream
	// settled is the ledger with the refused plan and without the moved streams' old generations.
	settled *ledger.Ledger
	// transient is the ledger without the refused plan and with both generations of the moved streams.
	transient  *ledger.Ledger
	isExamined map[*state.Stream]bool
	trialCount int
	moves      []state.StreamChange
}

// iterateClosestPlans yields the refused plan, and then plans that also avoid each link
// that has blocked so far. The stream that can make room may be on any arc of a full cut.
func (in Input) iterateClosestPlans(request planner.Request, first *planner.Refusal) iter.Seq[*plan.Plan] {
	return func(yield func(*plan.Plan) bool) {
		graph := in.State.Graph()
		planLimit := min(maxClosestPlanCount, maxPlanRelayCount/graph.RelayCount())
		for refusal, planCount := first, 1; yield(refusal.Plan) && planCount < planLimit; planCount++ {
			request.Avoid = append(slices.Clip(request.Avoid), graph.LinkFailure(refusal.Shortfalls[0].Arc.Link()))
			_, err := planner.FindPlan(in.State.Ledger(), request, in.Options.Planner)
			if !errors.As(err, &refusal) || refusal.Plan == nil || addsExposure(graph, first.Plan, refusal.Plan) {
				return
			}
		}
	}
}

// defragment returns the moves that make room for closest. It moves nothing unless they are enough.
func (in Input) defragment(refused *refusedPlan, closest *plan.Plan) (Decision, bool) {
	graph := in.State.Graph()
	random := rand.New(rand.NewPCG(refused.request.Seed, 0))
	d := defragmenter{
		Input: in, random: random, movable: listMovableStreams(in.State, refused.streamID, random),
		settled: in.State.Ledger().Clone(), transient: in.State.Ledger().Clone(), isExamined: map[*state.Stream]bool{},
	}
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
		isInfeasible := slices.ContainsFunc(shortfalls, func(shortfall ledger.Shortfall) bool { return isForcedArc(d.State.Graph(), shortfall.Arc) })
		if isInfeasible || len(d.moves) == maxMoveCount || !d.moveOneHolder(shortfalls[0]) {
			return false
		}
	}
}

// isForcedArc reports whether arc belongs to a site with at most two links, which all its streams must reserve.
func isForcedArc(graph *topology.Graph, arc topology.ArcIndex) bool {
	site := max(graph.Arc(arc).From, graph.Arc(arc).To)
	return !graph.IsRelay(site) && len(graph.Neighbors(site)) <= 2
}

// moveOneHolder moves one stream off the shortfall's arc. Most holders of a full arc
// cannot leave it, and a saturated cut shows that far more cheaply than the planner.
func (d *defragmenter) moveOneHolder(shortfall ledger.Shortfall) bool {
	graph := d.State.Graph()
	for _, holder := range d.movable {
		if d.trialCount >= min(maxMoveTrialCount, 1+maxTrialRelayCount/graph.RelayCount()) || len(d.isExamined) == maxExaminedCount {
			break
		}
		if d.isExamined[holder] || !coverage.UsesArc(graph, holder.Base().Plan, shortfall.Arc) {
			continue
		}
		d.isExamined[holder] = true
		request := newPlanRequest(graph, holder)
		request.Avoid = d.State.Unavailable().Failures()
		if computeHeldBps(request.Held, shortfall) == 0 || planner.HasSaturatedCut(d.settled, request, shortfall.Failure) {
			continue
		}
		d.trialCount++
		if request.Seed = d.random.Uint64(); d.tryMove(holder, request, shortfall) {
			return true
		}
	}
	return false
}

// listMovableStreams returns the settled streams in a random order, so that
// the holders that one refusal failed to move do not stop the next.
func listMovableStreams(current *state.State, requesterID string, random *rand.Rand) []*state.Stream {
	streams := slices.DeleteFunc(slices.Clone(current.ListStreams()), func(stream *state.Stream) bool {
		return stream.ID == requesterID || !stream.IsActive || len(stream.Generations) > 1
	})
	random.Shuffle(len(streams), func(a, b int) { streams[a], streams[b] = streams[b], streams[a] })
	return streams
}

// tryMove replans holder on the overbooked ledger, where it no longer fits as it is.
func (d *defragmenter) tryMove(holder *state.Stream, request planner.Request, shortfall ledger.Shortfall) bool {
	graph, base := d.State.Graph(), holder.Base()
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
