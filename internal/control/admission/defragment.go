package admission

import (
	"cmp"
	"errors"
	"iter"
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
	// maxPlanRelayCount bounds the closest plans times the graph's relays.
	maxPlanRelayCount = 400
	maxMoveCount      = 12
	// maxChainCount bounds the blocked moves for which one shortfall tries to make room.
	maxChainCount = 8
	// Each trial runs the planner. maxTrialCount bounds those of a round, and maxMoveTrialCount those of one move.
	maxTrialCount     = 160
	maxMoveTrialCount = 24
	// maxUrgentTrialCount replaces maxTrialCount for a request that may pre-empt, because that must not wait for seconds.
	maxUrgentTrialCount = 24
	// maxTrialWork bounds the trials times the cube of the graph's relays.
	maxTrialWork = 135_000_000
	// maxExaminedPerTrial bounds the holders that a round examines, for each trial that it may make.
	maxExaminedPerTrial = 100
	// maxMoveWork bounds the moves that a round tries times the bookings that it sums again after each, while a client waits.
	maxMoveWork = 20_000
)

// defragmenter searches for a sequence of moves of other streams after which a refused plan fits.
type defragmenter struct {
	Input
	random  *rand.Rand
	movable []*state.Stream
	// isImmovable holds the holdings that were examined without a move.
	isImmovable            map[holding]bool
	trialCount, trialLimit int
	// moveWork grows by workPerMove with each move, also one that is rolled back.
	moveWork, workPerMove int
	arrangement
}

// holding is a stream's reservation on one arc under one failure.
type holding struct {
	stream  *state.Stream
	arc     topology.ArcIndex
	failure topology.FailureIndex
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

// iterateClosestPlans yields the refused plan, and then plans that also avoid each shortfall
// that clearShortfalls has failed on. The stream that can make room may be on any arc of a full cut.
func (d *defragmenter) iterateClosestPlans(request planner.Request, refusal *planner.Refusal) iter.Seq[*plan.Plan] {
	return func(yield func(*plan.Plan) bool) {
		blocked, planLimit := d.State.Ledger(), min(maxClosestPlanCount, maxPlanRelayCount/d.State.Graph().RelayCount())
		for planCount := 1; yield(refusal.Plan) && planCount < planLimit; planCount++ {
			blocked = blockArc(blocked, d.overbooked.ComputePeak(d.subject.Period).ListShortfalls()[0])
			found, err := planner.FindPlan(blocked, request, d.Options.Planner)
			if err == nil {
				yield(found)
			}
			if !errors.As(err, &refusal) || !canUnblock(blocked, refusal) {
				return
			}
		}
	}
}

// findMoves returns a plan for the refused request and the moves that make room for it, in order.
// The plan is nil if no moves were found that are enough.
func (in Input) findMoves(refused *refusedPlan, refusal *planner.Refusal, hasClient bool) (*plan.Plan, []state.StreamChange) {
	graph, random := in.State.Graph(), rand.New(rand.NewPCG(refused.request.Seed, 0))
	d := defragmenter{
		Input: in, random: random, movable: listMovableStreams(in.allTime, refused.streamID, random), isImmovable: map[holding]bool{},
		trialLimit: min(maxTrialCount, max(1, maxTrialWork/graph.RelayCount()/graph.RelayCount()/graph.RelayCount())),
	}
	if in.mayPreempt {
		d.trialLimit = min(d.trialLimit, maxUrgentTrialCount)
	}
	if hasClient && !in.mayPreempt {
		d.workPerMove = countBookings(in.State)
	}
	requester, others := in.allTime.FindStream(refused.streamID), in.buildOthersLedger()
	for closest := range d.iterateClosestPlans(refused.request, refusal) {
		generations := []state.Generation{state.NewGeneration(state.Requested, closest, refused.request.PayloadBps)}
		if requester != nil && requester.Period == in.subject.Period {
			generations = append(generations, requester.Generations...)
		}
		requested := plan.ComputeReservations(graph, state.ListReservedPlans(generations)...)
		d.arrangement = arrangement{actual: in.allTime.Ledger(), overbooked: others.Replace(ledger.Holding{}, in.subject.NewHolding(requested))}
		needsDeratedArc := slices.ContainsFunc(replaceReservations(in.State.Ledger(), refused.request.Held, nil).CheckReplacement(requested, refused.request.Held), d.isDeratingExcess)
		if !needsDeratedArc && d.clearShortfalls() {
			return closest, d.moves
		}
		if d.trialCount == d.trialLimit || in.isCancelled() {
			break
		}
	}
	return nil, nil
}

func countBookings(selection *state.State) (bookingCount int) {
	for _, stream := range selection.ListStreams() {
		if !stream.Period.IsPermanent() {
			bookingCount++
		}
	}
	return bookingCount
}

// isDeratingExcess reports whether the arc of shortfall is overbooked without the request. The Reconciler moves its streams.
func (d *defragmenter) isDeratingExcess(shortfall ledger.Shortfall) bool {
	return d.allTime.Ledger().IsOverbooked(shortfall.Arc)
}

func (d *defragmenter) clearShortfalls() bool {
	for {
		shortfalls := slices.DeleteFunc(d.overbooked.ComputePeak(d.subject.Period).ListShortfalls(), d.isDeratingExcess)
		if len(shortfalls) == 0 {
			return true
		}
		if hasForcedArc(d.State.Graph(), shortfalls) || d.isCancelled() {
			return false
		}
		if isMoved, blocked := d.moveOneHolder(shortfalls[0], d.subject); !isMoved && !d.unblockOneMove(blocked) {
			return false
		}
	}
}

// replaceReservations returns a copy of l with added instead of removed.
func replaceReservations(l *ledger.Ledger, removed, added plan.Reservations) *ledger.Ledger {
	l = l.Clone()
	l.Remove(removed)
	l.Add(added)
	return l
}

// hasForcedArc reports whether a shortfall is at a site with at most two links, which all its streams must reserve.
// The moves do not clear the shortfall of a node either.
func hasForcedArc(graph *topology.Graph, shortfalls []ledger.Shortfall) bool {
	return slices.ContainsFunc(shortfalls, func(shortfall ledger.Shortfall) bool {
		return shortfall.IsOfNode() || isForcedArc(graph, shortfall.Arc)
	})
}

func isForcedArc(graph *topology.Graph, arc topology.ArcIndex) bool {
	site := max(graph.Arc(arc).From, graph.Arc(arc).To)
	return !graph.IsRelay(site) && len(graph.Neighbors(site)) <= 2
}

// moveOneHolder moves one stream off the arc on which beneficiary has shortfall. Most holders of a
// full arc cannot leave it, and a saturated cut shows that far more cheaply than the planner.
func (d *defragmenter) moveOneHolder(shortfall ledger.Shortfall, beneficiary *state.Stream) (isMoved bool, blocked []blockedMove) {
	graph, trialLimit := d.State.Graph(), min(d.trialCount+maxMoveTrialCount, d.trialLimit)
	peak := ledger.NewInstantPeriod(d.overbooked.FindPeakInstant(beneficiary.Period, shortfall))
	residual := planner.NewResidual(d.overbooked.ComputePeak(peak), shortfall.Failure, d.State.Unavailable().Failures())
	for _, holder := range d.movable {
		if d.trialCount == trialLimit || len(d.isImmovable) == maxExaminedPerTrial*d.trialLimit || len(d.moves) == maxMoveCount {
			break
		}
		key := holding{holder, shortfall.Arc, shortfall.Failure}
		if holder == beneficiary || !peak.CompetesWith(holder.Period) ||
			!coverage.UsesArc(graph, holder.Base().Plan, shortfall.Arc) || d.isImmovable[key] || d.isMoved(holder) {
			continue
		}
		d.isImmovable[key] = true
		if !mayReleaseArc(graph, residual, holder, shortfall) {
			continue
		}
		if d.trialCount++; d.isCancelled() {
			return false, nil
		}
		request := newPlanRequest(graph, holder)
		request.Avoid, request.Seed, request.IsOptional = d.allTime.SelectConditions(holder).Unavailable().Failures(), d.random.Uint64(), true
		request.AllowExposed = request.AllowExposed || holder.Base().IsExposed
		request.MaxReservedBps = holder.Base().ReservedBps()
		reserved := d.overbooked.ComputePeak(holder.Period)
		found, err := planner.FindPlan(blockArc(reserved, shortfall), request, d.Options.Planner)
		if err == nil && d.addMove(holder, found) {
			delete(d.isImmovable, key) // The move may be rolled back, and then be of use again.
			return true, nil
		}
		if refusal, isRefusal := errors.AsType[*planner.Refusal](err); isRefusal && canUnblock(reserved, refusal) {
			blocked = append(blocked, blockedMove{holder, refusal})
		}
	}
	return false, blocked
}

// mayReleaseArc reports whether holder loads the shortfall's arc, and no saturated cut keeps it there.
func mayReleaseArc(graph *topology.Graph, residual planner.Residual, holder *state.Stream, shortfall ledger.Shortfall) bool {
	base := holder.Base()
	getHeldBps := func(arc topology.ArcIndex) int64 {
		if base.Plan.ReservesArc(graph, arc, shortfall.Failure) {
			return base.ReservedBps()
		}
		return 0
	}
	return getHeldBps(shortfall.Arc) > 0 && !residual.HasSaturatedCutFunc(
		planner.Request{Source: base.Plan.Source, Receivers: base.Plan.ListReceivers(graph), PayloadBps: base.RateBps, MaxReservedBps: base.ReservedBps(), MTU: holder.MTU}, getHeldBps)
}

func (d *defragmenter) isMoved(stream *state.Stream) bool {
	return slices.ContainsFunc(d.moves, func(move state.StreamChange) bool { return move.ID == stream.ID })
}

// blockArc returns a copy of l in which shortfall is so large that the planner prefers any other shortfall to it.
func blockArc(l *ledger.Ledger, shortfall ledger.Shortfall) *ledger.Ledger {
	// The planner weighs a shortfall against the stream's rate, which can exceed the arc's capacity.
	const blockFactor = 10
	reservation := plan.ArcReservation{Arc: shortfall.Arc, PrimaryBps: blockFactor * (l.ReservableBps(shortfall.Arc) + shortfall.Bps)}
	if shortfall.Failure != topology.NoFailure {
		reservation.PrimaryBps, reservation.Spare = 0, []plan.SpareReservation{{Failure: shortfall.Failure, Bps: reservation.PrimaryBps}}
	}
	return replaceReservations(l, nil, plan.Reservations{reservation})
}

// canUnblock reports whether refusal lacks only capacity that other streams may release, on arcs that l does not overbook.
func canUnblock(l *ledger.Ledger, refusal *planner.Refusal) bool {
	isOverbooked := func(shortfall ledger.Shortfall) bool {
		return l.LoadBps(shortfall.Arc) > l.ReservableBps(shortfall.Arc)
	}
	return refusal.Plan != nil && !hasForcedArc(l.Graph(), refusal.Shortfalls) && !slices.ContainsFunc(refusal.Shortfalls, isOverbooked)
}

// unblockOneMove makes one of the blocked moves, after the moves of other streams that make room for it.
func (d *defragmenter) unblockOneMove(blocked []blockedMove) bool {
	slices.SortStableFunc(blocked, func(a, b blockedMove) int { return cmp.Compare(len(a.refusal.Shortfalls), len(b.refusal.Shortfalls)) })
	snapshot := d.arrangement
	for _, move := range blocked[:min(len(blocked), maxChainCount)] {
		if d.makeRoom(move) && d.addMove(move.holder, move.refusal.Plan) {
			return true
		}
		d.arrangement = snapshot
	}
	return false
}

func (d *defragmenter) makeRoom(move blockedMove) bool {
	graph := d.State.Graph()
	held := move.holder.ComputeHolding(graph)
	needed := plan.ComputeReservations(graph, plan.Generation{Plan: move.refusal.Plan, ReservedBps: move.holder.Base().ReservedBps()})
	for {
		shortfalls := d.overbooked.Replace(held, ledger.Holding{}).CheckHolding(move.holder.NewHolding(needed))
		if len(shortfalls) == 0 {
			return true
		}
		if isMoved, _ := d.moveOneHolder(shortfalls[0], move.holder); !isMoved {
			return false
		}
	}
}

// listMovableStreams returns the settled streams in a random order, so that
// the holders that one refusal failed to move do not stop the next.
func listMovableStreams(current *state.State, requesterID string, random *rand.Rand) []*state.Stream {
	streams := slices.DeleteFunc(slices.Clone(current.ListStreams()), func(stream *state.Stream) bool {
		return stream.ID == requesterID || !stream.IsActive || stream.IsPreempted() || len(stream.Generations) > 1
	})
	random.Shuffle(len(streams), func(a, b int) { streams[a], streams[b] = streams[b], streams[a] })
	return streams
}

// exposesReceiver reports whether some failure cuts a receiver off in target but not in base.
func exposesReceiver(graph *topology.Graph, base state.Generation, target *plan.Plan) bool {
	if isAdded := addsExposure(graph, base.Plan, target); isAdded || !base.IsExposed {
		return isAdded
	}
	intact := coverage.NewOutage(graph)
	return slices.ContainsFunc(target.ListReceivers(graph), func(receiver topology.NodeIndex) bool {
		listExposed := func(p *plan.Plan) []topology.FailureIndex {
			return intact.ListExposedFailures([]*plan.Plan{p}, []topology.NodeIndex{receiver}, nil)
		}
		return len(subtractIDs(listExposed(target), listExposed(base.Plan))) > 0
	})
}

// addMove appends the move of holder to target, unless that would harm holder or violate I3 before the later moves.
func (d *defragmenter) addMove(holder *state.Stream, target *plan.Plan) bool {
	graph, base := d.State.Graph(), holder.Base()
	moved := state.NewGeneration(state.Moved, target, base.RateBps)
	moved.WireBps = min(moved.WireBps, base.ReservedBps())
	if len(d.moves) == maxMoveCount || exposesReceiver(graph, base, target) || omitsGateway(graph, base.Plan, target) || holder.ComputeLatencyExcess(graph, moved) > 0 {
		return false
	}
	held, needed := holder.ComputeHolding(graph), holder.NewHolding(plan.ComputeReservations(graph, plan.Generation{Plan: target, ReservedBps: moved.ReservedBps()}))
	if len(d.actual.Replace(held, ledger.Holding{}).CheckHolding(needed)) > 0 {
		return false
	}
	d.actual, d.overbooked = d.actual.Replace(held, needed), d.overbooked.Replace(held, needed)
	d.moves = append(d.moves, state.StreamChange{ID: holder.ID, Expected: holder.Version, Add: []state.Generation{moved}})
	if d.moveWork += d.workPerMove; d.moveWork >= maxMoveWork {
		d.trialLimit = d.trialCount
	}
	return true
}
