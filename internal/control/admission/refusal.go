package admission

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	maxHolderCount    = 20
	maxRateProbeCount = 4
	// rateStepBps is the resolution of a refusal's highest rate, and equals MinRateMbps.
	rateStepBps = 1_000
)

// defragmentOrRefuse makes room for request if it can, and otherwise explains the refusal.
func (in Input) defragmentOrRefuse(request Request, refused *refusedPlan) (Decision, error) {
	refusal, isRefusal := errors.AsType[*planner.Refusal](refused.err)
	if !isRefusal {
		return Decision{}, fmt.Errorf("plan stream %s: %w", refused.streamID, refused.err)
	}
	if blocking := in.listBlockingDeletions(refused); len(blocking) > 0 {
		return in.awaitDeletions(request, blocking)
	}
	if releasing := listReleasingStreams(in.State, refusal.Shortfalls); len(releasing) > 0 && in.retryCount == 0 {
		return Decision{Retry: in.newRetry(request, nil), Await: releasing}, nil
	}
	if decision, isCutOff, err := in.preemptOrRefuseCutOff(request, refused); isCutOff {
		return decision, err
	}
	if refusal.Reason == planner.ReasonCapacity && !in.Options.DisableDefragmentation && in.retryCount < maxRetryCount &&
		!slices.ContainsFunc(refusal.Shortfalls, ledger.Shortfall.IsOfNode) {
		if cleared, moves := in.findMoves(refused, refusal, !IsPlanningRequest(request)); cleared != nil {
			decision, err := moveSequence{moves, in.State.TopologyVersion(), refused.streamID, in.newRetry(request, cleared)}.decide(in)
			if !IsPlanningRequest(request) {
				decision.requesterID = refused.streamID
			}
			return decision, err
		}
	}
	if refusal.Reason == planner.ReasonCapacity && in.mayPreempt && in.retryCount <= maxRetryCount {
		if cleared, victims := in.findPermittedVictims(refused, refusal); cleared != nil {
			in, victims = in.skipUntilFirstConflict(plan.Generation{Plan: cleared, ReservedBps: plan.ComputeReservedBps(refused.request.PayloadBps)}, victims)
			decision := in.stopVictims(request, cleared, victims)
			decision.requesterID = refused.streamID
			return decision, nil
		}
	}
	return Decision{}, in.explainRefusal(refused, refusal)
}

// listReleasingStreams returns the ids of the streams on the short arcs that are deleted
// or about to retire a generation, such as those that a former leader began to move.
func listReleasingStreams(current *state.State, shortfalls []ledger.Shortfall) []string {
	var ids []string
	for _, stream := range current.ListReservedStreams() {
		isReleasing := stream.IsDeleted || hasPendingTruncation(stream) || (stream.ConfirmedGeneration > 0 && len(stream.Generations) > len(stream.ListTargets()))
		if isReleasing && usesShortArc(current.Graph(), stream, shortfalls) {
			ids = append(ids, stream.ID)
		}
	}
	return ids
}

func usesShortArc(graph *topology.Graph, stream *state.Stream, shortfalls []ledger.Shortfall) bool {
	return slices.ContainsFunc(shortfalls, func(shortfall ledger.Shortfall) bool {
		return slices.ContainsFunc(stream.Generations, func(generation state.Generation) bool {
			return slices.ContainsFunc(shortfall.ListArcs(graph), func(arc topology.ArcIndex) bool { return coverage.UsesArc(graph, generation.Plan, arc) })
		})
	})
}

func (in Input) explainRefusal(refused *refusedPlan, refusal *planner.Refusal) *api.Problem {
	graph := in.State.Graph()
	document := &api.Refusal{Reason: string(refusal.Reason), Receivers: listNodeIDs(graph, refusal.Receivers)}
	problem := api.NewProblem(api.ProblemRefused, "stream %s: %s", refused.streamID, refusal.Message)
	problem.Refusal, document.Message = document, problem.Detail
	if len(refusal.Failures) > 0 {
		document.Failure = graph.FailureID(refusal.Failures[0])
	}
	if refusal.Reason == planner.ReasonLatency {
		document.MinLatencyMs = in.findLowestLatency(refused.request, refusal)
		problem.Detail += fmt.Sprintf("; the lowest max_latency_ms that fits is %v", document.MinLatencyMs)
	}
	if refusal.Reason != planner.ReasonCapacity {
		return problem
	}

	shortfall := refusal.Shortfalls[0]
	if arc := graph.Arc(shortfall.Arc); shortfall.IsOfNode() {
		document.Node = graph.NodeID(shortfall.Throughput.Node)
	} else {
		document.Link, document.From, document.To = graph.LinkID(shortfall.Arc.Link()), graph.NodeID(arc.From), graph.NodeID(arc.To)
	}
	document.Failure, document.ShortfallBps = graph.FailureID(shortfall.Failure), shortfall.Bps
	if derating, found := in.State.FindDerating(shortfall.Arc); found && !shortfall.IsOfNode() {
		problem.Detail += fmt.Sprintf("; the link is derated to %v Mbit/s", topology.ConvertBpsToMbps(derating.CapacityBps))
	}
	if graph.IsBackupOnly(shortfall.Arc.Link()) {
		const remedy = "; the link is backup_only, so a stream with protection none needs none of its capacity"
		problem.Detail += remedy
		document.Message += remedy
	}
	for _, holder := range listHolders(in.explainConflictTime(problem, shortfall), shortfall, refused.streamID) {
		document.BlockingStreams = append(document.BlockingStreams, holder.ID)
	}
	if len(document.BlockingStreams) > 0 {
		problem.Detail += "; the capacity is held by " + formatIDs(document.BlockingStreams)
	}
	if !in.Options.DisableRateSearch && !in.isCancelled() {
		in.limitSuggestions().suggestOtherTimes(problem, refused.request, refusal)
		in.limitSuggestions().suggestPreemption(problem, refused, refusal)
		document.MaxRateMbps = topology.ConvertBpsToMbps(in.findMaxRate(refused.request, refusal))
	}
	if document.MaxRateMbps > 0 {
		problem.Detail += fmt.Sprintf("; rate_mbps %v would fit", document.MaxRateMbps)
	}
	return problem
}

var errSuggestionOverdue = errors.New("the search for suggestions is overdue")

// limitSuggestions returns an input that is also cancelled by IsSuggestionOverdue. Each probe sums all the bookings of a period.
func (in Input) limitSuggestions() Input {
	limited := in
	limited.GetCancellation = func() error {
		if in.isCancelled() || (in.IsSuggestionOverdue != nil && in.IsSuggestionOverdue()) {
			return errSuggestionOverdue
		}
		return nil
	}
	return limited
}

// suggestPreemption adds to problem the lowest priority, from the request's own, with which pre-emption makes room.
func (in Input) suggestPreemption(problem *api.Problem, refused *refusedPlan, refusal *planner.Refusal) {
	document := problem.Refusal
	_, victims := in.withPriority(MaxPriority).findVictims(refused, refusal)
	priority := in.computeRequiredPriority(victims)
	if len(victims) > 0 {
		_, victims = in.withPriority(priority).findPermittedVictims(refused, refusal)
	}
	for _, v := range victims {
		document.PreemptibleStreams = append(document.PreemptibleStreams, v.ID)
	}
	if slices.Sort(document.PreemptibleStreams); len(victims) > 0 {
		document.PreemptPriority = priority
		problem.Detail += fmt.Sprintf("; with preempt and priority %d it would displace %s", priority, formatIDs(document.PreemptibleStreams))
	}
}

// listHolders returns the fastest streams, other than excludedID, that load the shortfall's arc or node under its failure.
func listHolders(current *state.State, shortfall ledger.Shortfall, excludedID string) []*state.Stream {
	arcs := shortfall.ListArcs(current.Graph())
	holdsArc := func(generation state.Generation) bool {
		return slices.ContainsFunc(arcs, func(arc topology.ArcIndex) bool {
			return generation.Plan.ReservesArc(current.Graph(), arc, shortfall.Failure)
		})
	}
	var holders []*state.Stream
	for _, stream := range current.ListStreams() {
		offset := sort.Search(len(holders), func(offset int) bool { return holders[offset].Spec.RateMbps < stream.Spec.RateMbps })
		if offset < maxHolderCount && stream.ID != excludedID && slices.ContainsFunc(stream.Generations, holdsArc) {
			holders = slices.Insert(holders[:min(len(holders), maxHolderCount-1)], offset, stream)
		}
	}
	return holders
}

// findMaxRate returns the highest payload rate at which the planner admitted
// request, or zero. Each plan, refused or not, shows the rate at which it would
// just fit, which is a far better next probe than the middle of the interval.
// If a cut refuses request, the rate that fills the cut is the first probe, and usually the only one.
func (in Input) findMaxRate(request planner.Request, refusal *planner.Refusal) int64 {
	others := replaceReservations(in.State.Ledger(), request.Held, nil)
	admittedBps, refusedBps, closest := int64(0), request.PayloadBps, refusal.Plan
	residual := planner.NewResidual(in.State.Ledger(), refusal.Shortfalls[0].Failure, request.Avoid)
	cutBps := findHighestRate(refusedBps, func(payloadBps int64) bool {
		request.PayloadBps = payloadBps
		return !residual.HasSaturatedCut(request)
	})
	for range maxRateProbeCount {
		if cutBps+rateStepBps < refusedBps {
			request.PayloadBps, refusedBps = cutBps, cutBps+rateStepBps
		} else if request.PayloadBps = computeFittingRate(others, closest, refusedBps); request.PayloadBps <= admittedBps {
			request.PayloadBps = (admittedBps + refusedBps) / 2 / rateStepBps * rateStepBps
		}
		if request.PayloadBps <= admittedBps {
			break
		}
		found, err := planner.FindPlan(in.State.Ledger(), request, in.Options.Planner)
		if err == nil {
			admittedBps, closest = request.PayloadBps, found
			continue
		}
		refusedBps = request.PayloadBps
		if refusal, isRefusal := errors.AsType[*planner.Refusal](err); isRefusal && refusal.Plan != nil {
			closest = refusal.Plan
		}
	}
	return admittedBps
}

// computeFittingRate returns the highest multiple of rateStepBps below limitBps at which p fits beside others.
func computeFittingRate(others *ledger.Ledger, p *plan.Plan, limitBps int64) int64 {
	freeBps := plan.ComputeReservedBps(limitBps)
	needed, excessBps := plan.ComputeReservations(others.Graph(), plan.Generation{Plan: p, ReservedBps: freeBps}), int64(0)
	for _, shortfall := range others.Check(needed) {
		excessBps = max(excessBps, shortfall.ComputeExcessOfEachArc(others.Graph(), needed))
	}
	freeBps -= excessBps
	return findHighestRate(limitBps, func(payloadBps int64) bool { return plan.ComputeReservedBps(payloadBps) <= freeBps })
}

// findHighestRate returns the highest multiple of rateStepBps below limitBps that fits, or zero.
func findHighestRate(limitBps int64, fits func(payloadBps int64) bool) int64 {
	return rateStepBps * int64(sort.Search(int((limitBps-1)/rateStepBps), func(stepCount int) bool { return !fits(int64(stepCount+1) * rateStepBps) }))
}
