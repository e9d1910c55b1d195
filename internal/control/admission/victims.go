package admission

import (
	"cmp"
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// maxPivotCount bounds the orders in which the victims of one plan are chosen.
	maxPivotCount = 6
	// maxSparingTrialCount bounds the planner runs that try to spare a victim.
	maxSparingTrialCount = 4
)

// victim is a stream that a request may displace, with its holding before and after that.
type victim struct {
	*state.Stream
	before, after ledger.Holding
}

// getCostBps returns the rate that the pre-emption takes off air.
func (v victim) getCostBps() int64 {
	if v.Phase == state.PhaseStopping {
		return 0
	}
	return v.Base().RateBps
}

// compareCosts orders sets of victims by their highest priority, then their total rate, their number and their receivers.
func compareCosts(a, b []victim) int {
	computeCost := func(victims []victim) []int64 {
		priority, rateBps, receiverCount := int64(math.MinInt64), int64(0), 0
		for _, v := range victims {
			priority, rateBps, receiverCount = max(priority, int64(v.Spec.Priority)), rateBps+v.getCostBps(), receiverCount+len(v.Spec.Receivers)
		}
		return []int64{priority, rateBps, int64(len(victims)), int64(receiverCount)}
	}
	return slices.Compare(computeCost(a), computeCost(b))
}

// victimSearch looks for the cheapest set of streams without which a refused request fits.
type victimSearch struct {
	Input
	request planner.Request
	others  *ledger.Ledger
}

// findPermittedVictims is findVictims that also tries the search behind a refusal's suggestion.
// The planner is a heuristic, so with more candidates it may find a plan that needs only permitted ones.
func (in Input) findPermittedVictims(refused *refusedPlan, refusal *planner.Refusal) (*plan.Plan, []victim) {
	if found, victims := in.findVictims(refused, refusal); found != nil {
		return found, victims
	}
	if found, victims := in.withPriority(MaxPriority).findVictims(refused, refusal); in.computeRequiredPriority(victims) == in.subject.Spec.Priority {
		return found, victims
	}
	return nil, nil
}

func (in Input) withPriority(priority int) Input {
	in.subject = new(*in.subject)
	in.subject.Spec.Priority = priority
	return in
}

// computeRequiredPriority returns the lowest priority, from that of the selected stream, that may displace victims.
func (in Input) computeRequiredPriority(victims []victim) int {
	priority := in.subject.Spec.Priority
	for _, v := range victims {
		priority = max(priority, v.Spec.Priority+1)
	}
	return priority
}

// findVictims returns a plan for the refused request and the streams that it displaces, or a nil plan.
func (in Input) findVictims(refused *refusedPlan, refusal *planner.Refusal) (*plan.Plan, []victim) {
	if in.isCancelled() {
		return nil, nil
	}
	s := victimSearch{Input: in, request: refused.request, others: in.buildOthersLedger()}
	s.request.Held = nil
	found, candidates := s.findLowestPriorities(s.listCandidates())
	if found == nil {
		return nil, nil
	}
	victims, _ := s.selectVictims(found, candidates)
	if fewer, fits := s.selectVictims(refusal.Plan, candidates); fits && compareCosts(fewer, victims) < 0 {
		found, victims = refusal.Plan, fewer
	}
	// Another plan may need only some of these victims.
	for _, spared := range victims[:min(len(victims), maxSparingTrialCount)] {
		remaining := slices.DeleteFunc(slices.Clone(victims), func(v victim) bool { return v.Stream == spared.Stream })
		if len(remaining) == 0 {
			break
		}
		if other := s.planWithout(remaining); other != nil {
			found, victims = other, remaining
		}
	}
	if in.isCancelled() {
		return nil, nil
	}
	return found, victims
}

// listCandidates returns the streams that the request may displace, lowest priority first.
func (s victimSearch) listCandidates() (candidates []victim) {
	for _, stream := range s.State.ListStreams() {
		if mayDisplace(s.subject, stream) && s.Scope.ControlsStream(stream.ID, &stream.Definition) {
			displaced, candidate := new(*stream), victim{Stream: stream, before: stream.ComputeHolding(s.State.Graph())}
			displaced.Schedule = s.buildStoppingSchedule(stream)
			if displaced.Schedule = buildReleasedSchedule(displaced); !displaced.IsPreempted() {
				candidate.after = displaced.NewHolding(candidate.before.Reservations)
			}
			candidates = append(candidates, candidate)
		}
	}
	slices.SortStableFunc(candidates, func(a, b victim) int { return cmp.Compare(a.Spec.Priority, b.Spec.Priority) })
	return candidates
}

// findLowestPriorities returns the candidates up to the lowest priority that is enough, and a plan that fits without them.
func (s victimSearch) findLowestPriorities(candidates []victim) (found *plan.Plan, sufficient []victim) {
	var counts []int
	for offset, candidate := range candidates {
		if offset+1 == len(candidates) || candidates[offset+1].Spec.Priority != candidate.Spec.Priority {
			counts = append(counts, offset+1)
		}
	}
	for len(counts) > 0 {
		middle := len(counts) / 2
		if trial := s.planWithout(candidates[:counts[middle]]); trial != nil {
			found, sufficient, counts = trial, candidates[:counts[middle]], counts[:middle]
		} else {
			counts = counts[middle+1:]
		}
	}
	return found, sufficient
}

func (s victimSearch) buildLedgerWithout(victims []victim) *ledger.Ledger {
	editor := ledger.NewEditor(s.others)
	for _, v := range victims {
		editor.RemoveHolding(v.before)
		editor.AddHolding(v.after)
	}
	return editor.Result
}

// planWithout returns nil if the request does not fit without victims.
func (s victimSearch) planWithout(victims []victim) *plan.Plan {
	if s.isCancelled() {
		return nil
	}
	found, _ := planner.FindPlan(s.buildLedgerWithout(victims).ComputePeak(s.subject.Period), s.request, s.Options.Planner)
	return found
}

// selectVictims returns a set of candidates without which p fits, and of which none can be spared. It spares one candidate after
// another, highest priority first. Within a priority it spares those above a pivot rate from the fastest, and then the others from the slowest.
func (s victimSearch) selectVictims(p *plan.Plan, candidates []victim) (cheapest []victim, fits bool) {
	needed := s.subject.NewHolding(plan.ComputeReservations(s.State.Graph(), plan.Generation{Plan: p, ReservedBps: plan.ComputeReservedBps(s.request.PayloadBps)}))
	shortfalls := s.others.CheckHolding(needed)
	needed.Reservations = slices.DeleteFunc(needed.Reservations, func(reservation plan.ArcReservation) bool {
		return !slices.ContainsFunc(shortfalls, func(shortfall ledger.Shortfall) bool { return shortfall.HasArc(reservation.Arc) })
	})
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(v victim) bool {
		return !slices.ContainsFunc(shortfalls, func(shortfall ledger.Shortfall) bool { return shortfall.IsLoadedBy(v.before.Reservations) })
	})
	cleared := s.buildLedgerWithout(candidates)
	if cheapest = slices.Clone(candidates); len(cleared.CheckHolding(needed)) > 0 {
		return nil, false
	}
	for _, pivotBps := range listPivots(candidates) {
		getRank := func(v victim) int64 {
			if v.getCostBps() > pivotBps {
				return -v.getCostBps()
			}
			return v.getCostBps()
		}
		slices.SortStableFunc(candidates, func(a, b victim) int {
			return cmp.Or(cmp.Compare(b.Spec.Priority, a.Spec.Priority), cmp.Compare(getRank(a), getRank(b)), len(b.Spec.Receivers)-len(a.Spec.Receivers))
		})
		if victims := s.spareInOrder(cleared, needed, candidates); compareCosts(victims, cheapest) < 0 {
			cheapest = victims
		}
	}
	return cheapest, true
}

// listPivots returns zero and the distinct rates of candidates, thinned out to about maxPivotCount.
func listPivots(candidates []victim) []int64 {
	var ratesBps []int64
	for _, candidate := range candidates {
		ratesBps = append(ratesBps, candidate.getCostBps())
	}
	slices.Sort(ratesBps)
	ratesBps, pivotsBps := slices.Compact(ratesBps), []int64{0}
	for group := range slices.Chunk(ratesBps, 1+len(ratesBps)/(maxPivotCount+1)) {
		pivotsBps = append(pivotsBps, slices.Max(group))
	}
	return pivotsBps
}

// spareInOrder returns each of candidates to cleared unless needed would no longer fit, and returns the others.
func (s victimSearch) spareInOrder(cleared *ledger.Ledger, needed ledger.Holding, candidates []victim) (victims []victim) {
	for _, candidate := range candidates {
		if s.isCancelled() {
			return candidates
		}
		if spared := cleared.Replace(candidate.after, candidate.before); len(spared.CheckHolding(needed)) == 0 {
			cleared = spared
		} else {
			victims = append(victims, candidate)
		}
	}
	return victims
}
