package planner

import (
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A price of 1 is an empty arc of the mean backbone capacity.
var (
	// loadExponent sets how fast the price rises with utilization.
	loadExponent = tune("EXP", 8)
	// delayPricePerMs is charged for every use of an edge.
	delayPricePerMs = tune("DELAY", 0.2)
	// lookaheadWeight is the share of an edge's expected protection price that tree building charges.
	lookaheadWeight = tune("LOOK", 0.4)
	uFloor          = tune("UF", 0.3)
	hardShare       = tune("HARD", 0.5)
	softShare       = tune("SOFT", 0.5)
	slackExp        = tune("SEXP", 8)
	capPower        = tune("CAPP", 0)
)

const (
	// lookaheadRelayCount is how many relays the search for that price settles.
	lookaheadRelayCount = 4
	// heldDiscount is the share of the price waived on capacity that the stream holds already.
	heldDiscount = 0.9

	// maxPrice keeps the sum of the prices that fit below capacityPenalty.
	maxPrice = 1e14
	// capacityPenalty is the least price of an edge that does not fit. It is
	// finite, so that the local search can repair a solution step by step.
	capacityPenalty = 1e18

	sparePriceCacheEntriesPerEdge = 32
)

// pricer prices the edges of a network for one stream.
type pricer struct {
	*network
	// ledger holds the reservations of the other streams.
	ledger      *ledger.Ledger
	held        plan.Reservations
	reservedBps float64
	// isHitless prices backup edges like primary edges.
	isHitless   bool
	medianPrice float64
	// delayWeight is an extra weight for each ms, which steers path searches when a delay limit binds.
	delayWeight float64

	// These are indexed by edge.
	loads        []edgeLoad
	primaryPrice []float64
	// lookahead is the weighted estimate of the price of protecting each edge.
	lookahead []float64

	// sparePriceCache is direct-mapped by a hash of the backup edge and the protected edge.
	sparePriceCache []cachedPrice
}

type edgeLoad struct {
	capacityBps float64
	// freeBps is what the primary rate and the highest spare rate leave of capacityBps.
	freeBps float64
	// price is charged for raising the load by the stream's reserved rate.
	price float64
}

// cachedPrice is empty at its zero value, because no edge is its own backup.
type cachedPrice struct {
	backup, protected edgeIndex
	price             float32
}

func (p *pricer) reset(l *ledger.Ledger, request Request, method Method) {
	// A stream is sent once on an arc, so a plan that fits beside the other streams also fits beside its own old plan.
	if len(request.Held) > 0 {
		l = l.Clone()
		l.Remove(request.Held)
	}
	p.ledger, p.held = l, request.Held
	p.reservedBps = float64(plan.ComputeReservedBps(request.PayloadBps))
	p.loads = resetSlice(p.loads, len(p.edges), edgeLoad{})
	p.primaryPrice = resetSlice(p.primaryPrice, len(p.edges), 0)
	p.lookahead = resetSlice(p.lookahead, len(p.edges), 0)
	p.sparePriceCache = resetSlice(p.sparePriceCache, sparePriceCacheEntriesPerEdge*len(p.edges), cachedPrice{})

	meanCapacityBps := p.computeMeanBackboneCapacity()
	um := 0.0
	for _, edge := range p.edges {
		if p.isRelay(edge.to) && p.isRelay(edge.from) {
			um = max(um, float64(l.LoadBps(edge.arc))/float64(l.ReservableBps(edge.arc)))
		}
	}
	um = min(1, um)
	k := loadExponent / max(um, uFloor)
	for e, edge := range p.edges {
		load := edgeLoad{capacityBps: float64(max(l.ReservableBps(edge.arc), 1)), price: 1}
		load.freeBps = load.capacityBps - float64(l.LoadBps(edge.arc))
		if method != MethodGreedy {
			rise := math.Exp(loadExponent*um+k*(load.computeUtilization(0)-um)) * math.Expm1(k*min(1, p.reservedBps/load.capacityBps))
			load.price = min(maxPrice, rise*meanCapacityBps/(k*p.reservedBps)*math.Pow(meanCapacityBps/load.capacityBps, capPower))
		}
		p.loads[e] = load
		held, _ := p.held.FindArc(edge.arc)
		p.primaryPrice[e] = p.discountHeld(load.price, held.PrimaryBps) + p.computePenalty(load.freeBps)
		if method != MethodGreedy {
			p.primaryPrice[e] += delayPricePerMs * edge.delayMs
		}
	}
	var ps []float64
	for e, edge := range p.edges {
		if p.isRelay(edge.to) {
			ps = append(ps, p.loads[e].price+1)
		}
	}
	slices.Sort(ps)
	p.medianPrice = ps[len(ps)/2]
}

func (p *pricer) computeMeanBackboneCapacity() float64 {
	var totalBps, count float64
	for _, edge := range p.edges {
		// Without a backbone, the source's access links set the scale.
		if p.isRelay(edge.to) && (p.isRelay(edge.from) || len(p.outgoing[edge.to]) == 0) {
			totalBps += float64(p.ledger.ReservableBps(edge.arc))
			count++
		}
	}
	return totalBps / max(count, 1)
}

// computeUtilization returns the share of the capacity in use after adding addedBps, at most 1.
func (l edgeLoad) computeUtilization(addedBps float64) float64 {
	return min(1, 1-(l.freeBps-addedBps)/l.capacityBps)
}

func (p *pricer) discountHeld(price float64, heldBps int64) float64 {
	return price * (1 - heldDiscount*min(1, float64(heldBps)/p.reservedBps))
}

// computePenalty returns 0 if the stream fits freeBps, and otherwise a price that grows with the shortfall.
func (p *pricer) computePenalty(freeBps float64) float64 {
	if freeBps >= p.reservedBps {
		return 0
	}
	return capacityPenalty * (2 - max(0, freeBps)/p.reservedBps)
}

// computeTreeWeight returns the weight of e in searches for primary paths.
func (p *pricer) computeTreeWeight(e edgeIndex) float64 {
	return p.primaryPrice[e] + p.lookahead[e] + p.delayWeight*p.edges[e].delayMs
}

// getSparePrice returns the price of backup as part of the detour around the primary edge protected.
func (p *pricer) getSparePrice(backup, protected edgeIndex) float64 {
	if p.isHitless {
		return p.primaryPrice[backup]
	}
	const fibonacciMultiplier = 0x9e3779b1
	hash := (uint32(protected)*uint32(len(p.edges)) + uint32(backup)) * fibonacciMultiplier
	cached := &p.sparePriceCache[uint64(hash)*uint64(len(p.sparePriceCache))>>32]
	if cached.backup != backup || cached.protected != protected {
		*cached = cachedPrice{backup: backup, protected: protected, price: float32(p.computeSparePrice(backup, protected))}
	}
	return float64(cached.price)
}

// computeSparePrice charges for the part of the rate that raises the arc's highest
// spare, and for how close the activating failures come to that highest spare.
func (p *pricer) computeSparePrice(backup, protected edgeIndex) float64 {
	arc, load := p.edges[backup].arc, p.loads[backup]
	failure := p.graph.LinkFailure(p.edges[protected].arc.Link())
	spareBps := p.ledger.SpareBps(arc, failure)
	if parent := p.edges[protected].from; p.isRelay(parent) {
		failure = p.graph.RelayFailure(p.nodes[parent])
		spareBps = max(spareBps, p.ledger.SpareBps(arc, failure))
	}
	slackBps := float64(p.ledger.MaxSpareBps(arc) - spareBps)
	price := load.price * (hardShare*max(0, 1-slackBps/p.reservedBps) + softShare*math.Exp(-slackExp*slackBps/load.capacityBps))
	if held, found := p.held.FindArc(arc); found {
		price = p.discountHeld(price, held.PrimaryBps+held.SpareBps(failure))
	}
	return price + delayPricePerMs*p.edges[backup].delayMs + p.computePenalty(load.freeBps+slackBps)
}

// computeLookahead estimates the price of protecting each backbone edge as the
// highest spare price on a short path into its head that avoids its tail.
func (p *pricer) computeLookahead(search *pathSearch) {
	for index, protected := range p.edges {
		if !p.isRelay(protected.to) || protected.from == p.dominator[protected.to] {
			continue
		}
		computeWeight := func(e edgeIndex) float64 {
			if p.edges[e].from == protected.from {
				return infinity
			}
			// The tail's failure dominates the price, so its edges share one set of cached prices.
			return p.getSparePrice(e, p.outgoing[protected.from][0])
		}
		last, settledCount := noVertex, 0
		search.searchUpstream(protected.to, computeWeight, func(v vertex) bool {
			last = v
			settledCount++
			return v == p.source || settledCount > lookaheadRelayCount
		})
		highestPrice := 0.0
		for e := search.via[last]; e != noEdge; e = search.via[p.edges[e].to] {
			highestPrice = max(highestPrice, computeWeight(e))
		}
		p.lookahead[index] = lookaheadWeight * highestPrice
	}
}
