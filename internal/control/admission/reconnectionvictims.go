package admission

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// findVictims returns preemptible streams without which the reconnection reaches as many receivers as it would without all of
// them, and none of which can be spared. It returns nil if more than maxCutOffCount receivers would still be cut off.
// It prefers low priorities, and then few victims.
func (r reconnection) findVictims(maxCutOffCount int) []victim {
	candidates := slices.DeleteFunc(victimSearch{Input: r.Input}.listCandidates(), func(v victim) bool { return v.Phase == state.PhaseStopping })
	if len(candidates) == 0 {
		return nil
	}
	slices.SortStableFunc(candidates, func(a, b victim) int {
		return cmp.Or(cmp.Compare(a.Spec.Priority, b.Spec.Priority), cmp.Compare(b.getCostBps(), a.getCostBps()))
	})
	best, _ := r.findGeneration(candidates)
	cutOffCount := r.countCutOff(best)
	if cutOffCount > maxCutOffCount {
		return nil
	}
	count := sort.Search(len(candidates), func(count int) bool {
		bypass, _ := r.findGeneration(candidates[:count])
		isSufficient := r.countCutOff(bypass) <= cutOffCount
		if isSufficient {
			best = bypass
		}
		return isSufficient
	})
	return r.spareVictims(best.Plan, candidates[:count])
}

// spareVictims returns those of victims that p needs. It spares the last ones first.
func (r reconnection) spareVictims(p *plan.Plan, victims []victim) []victim {
	listShortfalls := func(reserved *ledger.Ledger, victims []victim) []ledger.Shortfall {
		planning, request := r.buildLedger(reserved, victims)
		return planner.ListShortfalls(releaseHeld(planning, request), p, request)
	}
	shortfalls := listShortfalls(r.others, nil)
	victims = slices.DeleteFunc(victims, func(v victim) bool { return !usesShortArc(r.State.Graph(), v.Stream, shortfalls) })
	cleared := victimSearch{others: r.others}.buildLedgerWithout(victims)
	for offset := len(victims) - 1; offset >= 0 && !r.isCancelled(); offset-- {
		remaining := slices.Delete(slices.Clone(victims), offset, offset+1)
		if spared := cleared.Replace(victims[offset].after, victims[offset].before); len(listShortfalls(spared, remaining)) == 0 {
			cleared = spared
			victims = remaining
		}
	}
	return victims
}

// stopReconnectionVictims is stopVictims with a claim for the selected stream.
func (in Input) stopReconnectionVictims(request Request, cleared *plan.Plan, victims []victim) Decision {
	decision := in.stopVictims(request, cleared, victims)
	decision.requesterID = in.subject.ID
	return decision
}

// cutOffError refuses a request whose base generation fits, but does not reach some receiver during the outage.
type cutOffError struct {
	*planner.Refusal
	reconnection reconnection
}

// Unwrap returns the planner's refusal.
func (e cutOffError) Unwrap() error { return e.Refusal }

// reconnectRequested returns generations, which start with a new base of the selected stream, with a reconnection
// in place of their bypass if that reaches more receivers. It refuses them if a receiver that the request adds lacks only capacity.
func (in Input) reconnectRequested(generations []state.Generation) ([]state.Generation, *refusedPlan) {
	stream, base := in.subject, generations[0]
	cutOff := listCutOffReceivers(in.State, base.Plan, generations)
	if len(cutOff) == 0 {
		return generations, nil
	}
	r, isPossible := in.newReconnection(base)
	if !isPossible {
		return generations, nil
	}
	bypass, refusal := r.findGeneration(nil)
	if r.countCutOff(bypass) < len(cutOff) {
		generations = []state.Generation{base, bypass}
		cutOff = listCutOffReceivers(in.State, base.Plan, generations)
	}
	// A pre-empted stream returns as soon as it reaches one receiver.
	stored := in.allTime.FindStream(stream.ID)
	if stored != nil && (!stored.IsPreempted() || len(cutOff) < len(base.Plan.ListReceivers(in.State.Graph()))) {
		cutOff = subtractIDs(cutOff, stored.Base().Plan.ListReceivers(in.State.Graph()))
	}
	// The failure may end before a booking starts.
	if len(cutOff) == 0 || refusal == nil || stream.Phase != state.PhaseStarted {
		return generations, nil
	}
	refusal.Receivers = cutOff
	refusal.Message = fmt.Sprintf("no path to %s has capacity during the failure of %s: %s",
		formatIDs(listNodeIDs(in.State.Graph(), cutOff)), formatIDs(in.State.Outage().IDs()), refusal.Message)
	return nil, &refusedPlan{streamID: stream.ID, request: r.request, err: cutOffError{refusal, r}}
}

// preemptOrRefuseCutOff answers a request that reconnectRequested has refused. It returns false for any other refusal.
func (in Input) preemptOrRefuseCutOff(request Request, refused *refusedPlan) (_ Decision, isCutOff bool, _ error) {
	cause, isCutOff := errors.AsType[cutOffError](refused.err)
	if !isCutOff {
		return Decision{}, false, nil
	}
	if in.mayPreempt && in.retryCount <= maxRetryCount {
		if victims := cause.reconnection.findVictims(0); len(victims) > 0 {
			return in.stopReconnectionVictims(request, cause.reconnection.base.Plan, victims), true, nil
		}
	}
	in.Options.DisableRateSearch = true // The searches ignore the outage.
	return Decision{}, true, in.explainRefusal(refused, cause.Refusal)
}
