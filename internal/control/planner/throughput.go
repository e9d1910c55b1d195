package planner

import (
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// See journal/node-throughput.md for the measurements behind these constants.
const (
	// maxThroughputRoundCount bounds the searches for a plan that fits the nodes.
	maxThroughputRoundCount = 4
	// fullNodePrice is the price of an edge at a node without room, in units of the typical price. It is far above that
	// of any path, and far below capacityPenalty, so a plan uses as few such edges as the links allow.
	fullNodePrice = 1e4
)

// findPlanWithinThroughput is findPlanOnLinks for a graph with throughput limits. A node's limit couples the edges of a plan,
// which the searches price one by one. So this checks the finished plan, and searches again at a high price for each node that it exceeds.
func findPlanWithinThroughput(l *ledger.Ledger, request Request, options Options) (*plan.Plan, error) {
	others := l
	if len(request.Held) > 0 && !request.IsHeldReleased {
		others = l.Clone()
		others.Remove(request.Held)
	}
	request.IsHeldReleased = true
	var closest *Refusal
	for range maxThroughputRoundCount {
		found, err := findPlanOnLinks(others, request, options)
		if err != nil && closest == nil {
			return nil, err
		}
		if err != nil {
			break
		}
		shortfalls := ListShortfalls(others, found, request)
		if len(shortfalls) == 0 {
			return found, nil
		}
		if closest == nil || shortfalls[0].Bps < closest.Shortfalls[0].Bps {
			closest = newRefusalOfAllShortfalls(l.Graph(), found, shortfalls)
		}
		if !request.addFullNodes(shortfalls) {
			break
		}
	}
	return nil, closest
}

// listThroughputShortfalls checks generation against the nodes' limits, with all that the stream has beside it.
func listThroughputShortfalls(others *ledger.Ledger, generation plan.Generation, request Request) []ledger.Shortfall {
	if !others.Graph().HasThroughputLimits() {
		return nil
	}
	added := plan.ComputeReservations(others.Graph(), append(slices.Clip(request.Beside), generation)...)
	return others.CheckThroughput(added, request.Held, request.computeTolerated(others.Graph()))
}

// computeTolerated returns the load that the plan may keep on a node that is above its limit, as one can be during an outage.
func (r Request) computeTolerated(graph *topology.Graph) plan.Reservations {
	if r.IsBypass || !graph.HasThroughputLimits() {
		return r.Held
	}
	return plan.ComputeReservations(graph, r.AdmittedBases...)
}

// addFullNodes prepares the next search, and returns false if that would be the same as the last.
func (r *Request) addFullNodes(shortfalls []ledger.Shortfall) (isChanged bool) {
	for _, shortfall := range shortfalls {
		if !slices.Contains(r.fullNodes, shortfall.Throughput.Node) {
			r.fullNodes = append(slices.Clip(r.fullNodes), shortfall.Throughput.Node)
			isChanged = true
		}
	}
	if !isChanged && r.Previous != nil { // An edit keeps the paths of the previous plan at any price.
		r.Previous = nil
		return true
	}
	return isChanged
}

// priceThroughput adds the price of each edge's nodes to its load. It rises with their utilization,
// so that transit traffic leaves a relay before that lacks room for the sites that it is home to.
func (p *pricer) priceThroughput(fullNodes []topology.NodeIndex) {
	if !p.graph.HasThroughputLimits() {
		return
	}
	limits := p.graph.ListThroughputLimits()
	prices := make([]float64, len(limits))
	for index := range limits {
		limit := p.ledger.GetThroughputLimit(index)
		utilization := (float64(p.estimateNodeLoadBps(limit)) + p.reservedBps) / float64(limit.Bps)
		prices[index] = p.typicalPrice * math.Expm1(loadExponent*min(utilization, 1))
		if utilization > 1 || slices.Contains(fullNodes, limit.Node) {
			prices[index] = fullNodePrice * p.typicalPrice
		}
	}
	for e, edge := range p.edges {
		for _, index := range p.graph.ListArcLimits(edge.arc) {
			p.loads[e].price = min(maxPrice, p.loads[e].price+prices[index])
		}
	}
}

// estimateNodeLoadBps assumes that one failure activates the spare of only one arc.
func (p *pricer) estimateNodeLoadBps(limit topology.ThroughputLimit) int64 {
	var primaryBps, spareBps int64
	for _, arc := range limit.Arcs {
		primaryBps += p.ledger.PrimaryBps(arc)
		spareBps = max(spareBps, p.ledger.MaxSpareBps(arc))
	}
	return primaryBps + spareBps
}
