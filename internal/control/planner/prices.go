package planner

import (
	"math"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// delayPricePerMs is charged for every use of an edge.
	delayPricePerMs = 0.05
	// heldDiscount is the share of the price waived on capacity that the stream holds already.
	heldDiscount = 0.9
	// addedArcPrice applies with Request.PrefersHeldArcs, in units of the typical price. See journal/reprotection.md.
	addedArcPrice = 100

	// minPrice keeps every price positive, so that no edge is used without need.
	minPrice = 0.01
	// maxPrice keeps the sum of the prices that fit below capacityPenalty.
	maxPrice = 1e14
	// capacityPenalty is below the price of any edge that does not fit. It is
	// finite, so that the local search can repair a solution step by step.
	capacityPenalty = 1e18
	// maxPenaltyFactor limits the multiple of capacityPenalty that an overbooked edge costs.
	maxPenaltyFactor = 12

	sparePriceCacheEntriesPerEdge = 4
	recentPriceCount              = 16
)

// pricer prices the edges of a network for one stream.
type pricer struct {
	*network
	// ledger holds the reservations of the other streams.
	ledger      *ledger.Ledger
	held        plan.Reservations
	reservedBps float64
	// isHitless prices backup edges like primary edges.
	isHitless bool
	// typicalPrice follows the median edge. It is the unit of the preferences for short detours and small trees.
	typicalPrice float64
	// forwardingPrice is charged for the CPU time that each primary edge takes.
	forwardingPrice float64
	// backupOnlyPrice is charged for each primary edge on a backup_only link.
	backupOnlyPrice float64
	// delayWeight is an extra weight for each ms, which biases path searches but is no part of the cost.
	delayWeight float64
	// searchHopMs is the delay that delayWeight counts for a hop, beside its link's.
	searchHopMs float64

	// These are indexed by edge.
	loads        []edgeLoad
	primaryPrice []float64
	// lookahead is the weighted estimate of the price of protecting each edge.
	lookahead []float64
	// primaryRiskWeights is the result of weighUnprotectableEdges.
	primaryRiskWeights []float64
	// tailPrices is the cache of computeLookahead.
	tailPrices []float32

	slackTable slackTable

	utilizations []float64 // a buffer of priceLoads
	// sparePriceCache is direct-mapped by a hash of the backup edge and the protected edge.
	sparePriceCache []cachedPrice
	// recentPrices holds the prices along each vertex's last detour, by hop. Most detours
	// are the same in the next evaluation, which then reads adjacent entries.
	recentPrices [][recentPriceCount]cachedPrice
}

// cachedPrice is empty at its zero value, because no edge is its own backup.
type cachedPrice struct {
	backup, protected edgeIndex
	price             float32
}

func (p *pricer) resetPrices(l *ledger.Ledger, request Request, method Method) {
	// A stream is sent once on an arc, so a plan that fits beside the other streams also fits beside its own old plan.
	if len(request.Held) > 0 && !request.IsHeldReleased {
		l = l.Clone()
		l.Remove(request.Held)
	}
	p.ledger, p.held = l, request.Held
	p.reservedBps = float64(request.ReservedBps())
	p.primaryPrice = resetSlice(p.primaryPrice, len(p.edges), 0)
	p.lookahead = resetSlice(p.lookahead, len(p.edges), 0)
	p.primaryRiskWeights = resetSlice(p.primaryRiskWeights, len(p.edges), 0)
	p.sparePriceCache = resetSlice(p.sparePriceCache, sparePriceCacheEntriesPerEdge*len(p.edges), cachedPrice{})
	p.recentPrices = resetSlice(p.recentPrices, len(p.nodes), [recentPriceCount]cachedPrice{})
	p.slackTable.rows = p.slackTable.rows[:0]
	p.priceLoads()
	p.priceThroughput(request.fullNodes)
	for e, edge := range p.edges {
		price := 1.0 // MethodGreedy counts hops
		if method != MethodGreedy {
			held, _ := p.held.FindArc(edge.arc)
			price = p.discountHeld(p.loads[e].price, held.PrimaryBps) + p.forwardingPrice + delayPricePerMs*edge.delayMs + minPrice
			if request.PrefersHeldArcs && held.PrimaryBps == 0 {
				price += addedArcPrice * p.typicalPrice
			}
		}
		p.primaryPrice[e] = price + p.computePenalty(p.loads[e].freeBps)
	}
}

func (p *pricer) discountHeld(price float64, heldBps int64) float64 {
	return price * (1 - heldDiscount*min(1, float64(heldBps)/p.reservedBps))
}

// computePenalty returns 0 if the stream fits freeBps, and otherwise a price that grows with the shortfall.
func (p *pricer) computePenalty(freeBps float64) float64 {
	if freeBps >= p.reservedBps {
		return 0
	}
	return capacityPenalty * min(3-freeBps/p.reservedBps, maxPenaltyFactor)
}

// computeTreeWeight returns the weight of e in searches for primary paths.
func (p *pricer) computeTreeWeight(e edgeIndex) float64 {
	return p.primaryPrice[e] + p.lookahead[e] + p.primaryRiskWeights[e] + p.getBackupOnlyPrice(e) + p.weighDelay(e)
}

// getSparePrice returns the price of backup as part of the detour around the primary edge protected.
func (p *pricer) getSparePrice(backup, protected edgeIndex) float64 {
	if p.isHitless {
		return p.primaryPrice[backup]
	}
	if price, found := p.slackTable.findPrice(backup, protected); found {
		return float64(price)
	}
	hash := (uint32(protected)*uint32(len(p.edges)) + uint32(backup)) * fibonacciMultiplier
	cached := &p.sparePriceCache[uint64(hash)*uint64(len(p.sparePriceCache))>>32]
	if cached.backup != backup || cached.protected != protected {
		*cached = cachedPrice{backup: backup, protected: protected, price: float32(p.computeSparePrice(backup, p.triggers[protected]))}
	}
	return float64(cached.price)
}

// refreshPrice is getSparePrice that also stores a shared plan's price in recent.
func (p *pricer) refreshPrice(recent *cachedPrice, backup, protected edgeIndex) float64 {
	price := p.getSparePrice(backup, protected)
	if !p.isHitless {
		*recent = cachedPrice{backup: backup, protected: protected, price: float32(price)}
	}
	return price
}

// computeSparePrice prices an edge of a detour that each of failures activates. It charges for the part of the
// rate that raises the edge's highest spare, and for how close the spare under those failures comes to that.
func (p *pricer) computeSparePrice(backup edgeIndex, failures []topology.FailureIndex) float64 {
	edge, load := &p.edges[backup], &p.loads[backup]
	var spareBps, heldBps int64
	for _, failure := range failures {
		spareBps = max(spareBps, p.ledger.SpareBps(edge.arc, failure))
	}
	slackBps := float64(p.ledger.MaxSpareBps(edge.arc) - spareBps)
	price := load.price * (max(0, 1-slackBps/p.reservedBps) + math.Exp(-loadExponent*slackBps/load.capacityBps)) / 2
	if len(p.held) > 0 {
		held, _ := p.held.FindArc(edge.arc)
		for _, failure := range failures {
			heldBps = max(heldBps, held.SpareBps(failure))
		}
		price = p.discountHeld(price, held.PrimaryBps+heldBps)
	}
	return price + delayPricePerMs*edge.delayMs + minPrice + p.computePenalty(load.freeBps+slackBps)
}
