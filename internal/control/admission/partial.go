package admission

import (
	"cmp"
	"errors"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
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
		if request.AcceptsClosestRepair && planner.RepairsBypasses(reserved.Graph()) {
			if partial, fits := removeOverbookedReceivers(releaseHeld(reserved, request), refusal.Plan, request); fits {
				return partial, true, nil
			}
			request.AcceptsClosestRepair = false // No stream is refused without a search.
			return findPartialPlan(reserved, request, options)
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

// removeOverbookedReceivers returns closest without the receivers whose primary paths do not fit beside others,
// and without the detours that do not fit then, if any receiver remains.
func removeOverbookedReceivers(others *ledger.Ledger, closest *plan.Plan, request planner.Request) (partial *plan.Plan, fits bool) {
	if closest.RemoteBackup != nil {
		return nil, false
	}
	graph, shortfalls := others.Graph(), planner.ListShortfalls(others, closest, request)
	isShort := func(arc topology.ArcIndex) bool {
		return slices.ContainsFunc(shortfalls, func(shortfall ledger.Shortfall) bool { return shortfall.Arc == arc })
	}
	receivers := closest.ListReceivers(graph)
	omitted := slices.DeleteFunc(slices.Clone(receivers), func(receiver topology.NodeIndex) bool {
		node, _ := closest.FindNode(receiver)
		for node.PrimaryArc != topology.NoArc && !isShort(node.PrimaryArc) {
			node, _ = closest.FindNode(graph.Arc(node.PrimaryArc).From)
		}
		return node.PrimaryArc == topology.NoArc
	})
	if len(omitted) == len(receivers) {
		return nil, false
	}
	partial, fits = removeOverbookedDetours(others, closest.RemoveReceivers(graph, omitted), request)
	return partial, fits && partial.Validate(graph) == nil
}
