package admission

import (
	"errors"
	"iter"
	"cmp"
"math"
"github.com/palomar-broadcast/treecast/internal/zztune"
	"math/rand/v2"
	"slices"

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

// defragmenter searches for a sequence of moves of other streams after which a refused plan fits.
type defragmenter struct {
	Input
	random     *rand.Rand
	movable    []*state.Stream
	isExamined map[holding]bool
	trialCount int
	arrangement
}

// holding is a stream's reservation on one arc.
type holding struct {
	stream *state.Stream
	arc    topology.ArcIndex
}

// arrangement is the result of the moves so far. Its ledgers are replaced rather than modified, so a copy is a snapshot.
type arrangement struct {
	moves []state.StreamChange
	// actual is the ledger after moves.
	actual *ledger.Ledger
	// overbooked also holds the plans that still wait for capacity.
	overbooked *ledger.Ledger
}

// blockedMove is a plan that takes holder off a full arc, but lacks capacity elsewhere.
type blockedMove struct {
	holder  *state.Stream
	refusal *planner.Refusal
}
var (zChain=zztune.I("CHAIN",4); zTrials=zztune.I("TRIALS",16); zTotal=zztune.I("TOTAL",48); zMoves=zztune.I("MOVES",8); zEdit=zztune.I("EDIT",0); zRate=zztune.F("RATE",1))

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

// findMoves returns the moves that make room for closest, in order, if there are enough of them.
func (in Input) findMoves(refused *refusedPlan, closest *plan.Plan) ([]state.StreamChange, bool) {
	generations := []state.Generation{{Plan: closest, RateBps: refused.request.PayloadBps}}
	if requester := in.State.FindStream(refused.streamID); requester != nil {
		generations = append(generations, requester.Generations...)
	}
	requested := plan.ComputeReservations(in.State.Graph(), state.ListReservedPlans(generations)...)
	random := rand.New(rand.NewPCG(refused.request.Seed, uint64(len(closest.Nodes))))
	d := defragmenter{
		Input: in, random: random, movable: listMovableStreams(in.State, refused.streamID, random), isExamined: map[holding]bool{},
		arrangement: arrangement{actual: in.State.Ledger(), overbooked: replaceReservations(in.State.Ledger(), refused.request.Held, requested)},
	}
	for {
		shortfalls := d.overbooked.ListShortfalls()
		if len(shortfalls) == 0 {
			return d.moves, true
		}
		if d.hasForcedArc(shortfalls) {
			return nil, false
		}
		isMoved, blocked := d.moveOneHolder(shortfalls[0], nil)
		if !isMoved && !d.unblockOneMove(blocked) {
			return nil, false
		}
	}
}

// replaceReservations returns a copy of l.
func replaceReservations(l *ledger.Ledger, removed, added plan.Reservations) *ledger.Ledger {
	l = l.Clone()
	l.Remove(removed)
	l.Add(added)
	return l
}

func (d *defragmenter) hasForcedArc(shortfalls []ledger.Shortfall) bool {
	return slices.ContainsFunc(shortfalls, func(shortfall ledger.Shortfall) bool { return isForcedArc(d.State.Graph(), shortfall.Arc) })
}

// isForcedArc reports whether arc belongs to a site with at most two links, which all its streams must reserve.
func isForcedArc(graph *topology.Graph, arc topology.ArcIndex) bool {
	site := max(graph.Arc(arc).From, graph.Arc(arc).To)
	return !graph.IsRelay(site) && len(graph.Neighbors(site)) <= 2
}

// moveOneHolder moves one stream other than excluded off the shortfall's arc. Most holders of a
// full arc cannot leave it, and a saturated cut shows that far more cheaply than the planner.
func (d *defragmenter) moveOneHolder(shortfall ledger.Shortfall, excluded *state.Stream) (isMoved bool, blocked []blockedMove) {
	graph := d.State.Graph()
	trialLimit := min(d.trialCount+zTrials, zTotal, 1+zTotal*50/graph.RelayCount())
	for _, holder := range d.movable {
		if d.trialCount >= trialLimit || len(d.isExamined) == 2*maxExaminedCount || len(d.moves) >= zMoves {
			break
		}
		key := holding{holder, shortfall.Arc}
		if holder == excluded || d.isExamined[key] || !coverage.UsesArc(graph, holder.Base().Plan, shortfall.Arc) || d.isMoved(holder) {
			continue
		}
		d.isExamined[key] = true
		request := newPlanRequest(graph, holder)
		request.Avoid = d.State.Unavailable().Failures()
		if computeHeldBps(request.Held, shortfall) == 0 || planner.HasSaturatedCut(d.overbooked, request, shortfall.Failure) {
			continue
		}
		d.trialCount++
		zztune.Count["trial"]++
		request.Seed, request.EditOnly = d.random.Uint64(), zEdit > 0
		found, err := planner.FindPlan(blockArc(d.overbooked, shortfall), request, d.Options.Planner)
		if err == nil && d.addMove(holder, found) {
			return true, nil
		}
		if refusal, isRefusal := errors.AsType[*planner.Refusal](err); isRefusal && d.canUnblock(refusal) {
			blocked = append(blocked, blockedMove{holder, refusal})
		}
	}
	return false, blocked
}

func (d *defragmenter) isMoved(stream *state.Stream) bool {
	return slices.ContainsFunc(d.moves, func(move state.StreamChange) bool { return move.ID == stream.ID })
}

// blockArc returns a copy of l in which shortfall is so large that the planner prefers any other shortfall to it.
func blockArc(l *ledger.Ledger, shortfall ledger.Shortfall) *ledger.Ledger {
	reservation := plan.ArcReservation{Arc: shortfall.Arc, PrimaryBps: l.ReservableBps(shortfall.Arc)}
	if shortfall.Failure != topology.NoFailure {
		reservation.PrimaryBps, reservation.Spare = 0, []plan.SpareReservation{{Failure: shortfall.Failure, Bps: reservation.PrimaryBps}}
	}
	return replaceReservations(l, nil, plan.Reservations{reservation})
}

// canUnblock reports whether refusal lacks only capacity that other streams may release, on arcs that are not overbooked yet.
func (d *defragmenter) canUnblock(refusal *planner.Refusal) bool {
	isOverbooked := func(shortfall ledger.Shortfall) bool {
		return d.overbooked.LoadBps(shortfall.Arc) > d.overbooked.ReservableBps(shortfall.Arc)
	}
	return refusal.Plan != nil && !d.hasForcedArc(refusal.Shortfalls) && !slices.ContainsFunc(refusal.Shortfalls, isOverbooked)
}

// unblockOneMove makes one of the blocked moves, after the moves of other streams that make room for it.
func (d *defragmenter) unblockOneMove(blocked []blockedMove) bool {
	slices.SortStableFunc(blocked, func(a, b blockedMove) int { return cmp.Compare(len(a.refusal.Shortfalls), len(b.refusal.Shortfalls)) })
	snapshot := d.arrangement
	for _, move := range blocked[:min(len(blocked), zChain)] {
		zztune.Count["chain"]++
		if d.makeRoom(move) && d.addMove(move.holder, move.refusal.Plan) {
			zztune.Count["chainok"]++
			return true
		}
		d.arrangement = snapshot
	}
	return false
}

func (d *defragmenter) makeRoom(move blockedMove) bool {
	graph := d.State.Graph()
	held := move.holder.ComputeReservations(graph)
	needed := plan.ComputeReservations(graph, plan.Generation{Plan: move.refusal.Plan, ReservedBps: move.holder.Base().ReservedBps()})
	for {
		shortfalls := replaceReservations(d.overbooked, held, nil).Check(needed)
		if len(shortfalls) == 0 {
			return true
		}
		if isMoved, _ := d.moveOneHolder(shortfalls[0], move.holder); !isMoved {
			return false
		}
	}
}

// listMovableStreams returns the settled streams in a random order that favors high
// rates, so that the holders that one refusal failed to move do not stop the next.
func listMovableStreams(current *state.State, requesterID string, random *rand.Rand) []*state.Stream {
	streams := slices.DeleteFunc(slices.Clone(current.ListStreams()), func(stream *state.Stream) bool {
		return stream.ID == requesterID || !stream.IsActive || len(stream.Generations) > 1
	})
	keys := map[*state.Stream]float64{}
	for _, s := range streams { keys[s] = random.ExpFloat64()/math.Pow(s.Spec.RateMbps, zRate) }
	slices.SortFunc(streams, func(a, b *state.Stream) int { return cmp.Compare(keys[a], keys[b]) })
	return streams
}

// addMove appends the move of holder to target, unless that would harm holder or violate I3 before the later moves.
func (d *defragmenter) addMove(holder *state.Stream, target *plan.Plan) bool {
	graph, base := d.State.Graph(), holder.Base()
	moved := state.Generation{Kind: state.Moved, Plan: target, RateBps: base.RateBps}
	if len(d.moves) >= zMoves || addsExposure(graph, base.Plan, target) || holder.ComputeLatencyExcess(graph, moved) > 0 {
		return false
	}
	held, needed := holder.ComputeReservations(graph), plan.ComputeReservations(graph, plan.Generation{Plan: target, ReservedBps: moved.ReservedBps()})
	actual := replaceReservations(d.actual, held, nil)
	if len(actual.Check(needed)) > 0 {
		return false
	}
	actual.Add(needed)
	d.actual, d.overbooked = actual, replaceReservations(d.overbooked, held, needed)
	d.moves = append(d.moves, state.StreamChange{ID: holder.ID, Expected: holder.Version, Add: []state.Generation{moved}})
	return true
}
