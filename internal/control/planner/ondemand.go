package planner

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// OnDemandReceivers describes the receivers whose links another stream has reserved for this one.
type OnDemandReceivers struct {
	Gateways []topology.NodeIndex
	// Arcs holds the reserved arcs into Gateways. The plan uses no other arc into them.
	Arcs []topology.ArcIndex
}

// findOnDemandPlan is FindPlan for a request with on-demand receivers.
func findOnDemandPlan(l *ledger.Ledger, request Request, options Options) (*plan.Plan, error) {
	graph, onDemand := l.Graph(), request.OnDemand
	request.OnDemand = OnDemandReceivers{}
	request.onDemandGateways = onDemand.Gateways
	request.Avoid = slices.Clone(request.Avoid)
	for _, gateway := range onDemand.Gateways {
		for _, neighbor := range graph.Neighbors(gateway) {
			if !slices.Contains(onDemand.Arcs, neighbor.Arc.Reverse()) {
				request.Avoid = append(request.Avoid, graph.LinkFailure(neighbor.Arc.Link()))
			}
		}
	}
	return FindPlan(l.RemoveLimits(onDemand.Arcs), request, options)
}
