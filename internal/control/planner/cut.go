package planner

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// HasSaturatedCut reports whether, under failure, every remaining path to some
// receiver lacks capacity for request. That proves that no plan fits l, at the
// cost of two graph traversals. failure may be topology.NoFailure.
func HasSaturatedCut(l *ledger.Ledger, request Request, failure topology.FailureIndex) bool {
	reservedBps := plan.ComputeReservedBps(request.PayloadBps)
	hasCapacity := markReachable(l.Graph(), request, failure, func(arc topology.ArcIndex) bool {
		freeBps := l.ReservableBps(arc) - l.PrimaryBps(arc) - l.SpareBps(arc, failure)
		if freeBps >= reservedBps {
			return true
		}
		held, _ := request.Held.FindArc(arc)
		return freeBps+held.PrimaryBps+held.SpareBps(failure) >= reservedBps
	})
	hasPath := markReachable(l.Graph(), request, failure, func(topology.ArcIndex) bool { return true })
	return slices.ContainsFunc(request.Receivers, func(receiver topology.NodeIndex) bool {
		return hasPath[receiver] && !hasCapacity[receiver]
	})
}

// markReachable returns, by node index, whether the request's source reaches the node under failure.
func markReachable(graph *topology.Graph, request Request, failure topology.FailureIndex, isUsable func(topology.ArcIndex) bool) []bool {
	failures := append(slices.Clip(request.Avoid), failure)
	return graph.MarkReachable(request.Source, func(arc topology.ArcIndex) bool {
		isDisabled := slices.ContainsFunc(failures, func(f topology.FailureIndex) bool { return graph.DisablesArc(f, arc) })
		return !isDisabled && graph.Arc(arc).MTU >= request.MTU && isUsable(arc)
	})
}
