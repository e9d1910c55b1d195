package admission

import (
	"cmp"
	"errors"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// maxPartialPlanCount bounds the runs of the planner for one bypass.
const maxPartialPlanCount = 3

// findPartialPlan is planner.FindPlan for a bypass. If the plan lacks capacity, it omits the detours
// that do not fit, or else the receivers behind the full arc. The base generation still serves those.
func findPartialPlan(reserved *ledger.Ledger, request planner.Request, options planner.Options) (found *plan.Plan, isPartial bool, err error) {
	var firstErr error
	for planCount := 0; planCount < maxPartialPlanCount && len(request.Receivers) > 0; planCount++ {
		found, err = planner.FindPlan(reserved, request, options)
		refusal, isRefusal := errors.AsType[*planner.Refusal](err)
		if !isRefusal || refusal.Reason != planner.ReasonCapacity {
			return found, planCount > 0, err
		}
		if partial, fits := removeOverbookedDetours(releaseHeld(reserved, request), refusal.Plan, request); fits {
			return partial, true, nil
		}
		firstErr, request.Receivers = cmp.Or(firstErr, err), subtractIDs(request.Receivers, refusal.Receivers)
	}
	return nil, false, firstErr
}

// removeOverbookedDetours returns closest without the detours that do not fit beside others, if the rest fits.
func removeOverbookedDetours(others *ledger.Ledger, closest *plan.Plan, request planner.Request) (partial *plan.Plan, fits bool) {
	graph, partial := others.Graph(), new(*closest)
	partial.Nodes = slices.Clone(closest.Nodes)
	for !partial.Hitless {
		shortfalls := planner.ListShortfalls(others, partial, request)
		if len(shortfalls) == 0 {
			return partial, true
		}
		detours := partial.ListDetours(graph)
		offset := slices.IndexFunc(detours, func(detour plan.Detour) bool {
			return slices.Contains(detour.Arcs, shortfalls[0].Arc) && slices.Contains(detour.Failures, shortfalls[0].Failure)
		})
		if offset < 0 {
			break
		}
		partial.Nodes[slices.IndexFunc(partial.Nodes, func(node plan.Node) bool { return node.Index == detours[offset].Node })].DetourHops = 0
	}
	return nil, false
}
