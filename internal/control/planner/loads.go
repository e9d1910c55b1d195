package planner

import (
	"math"
	"slices"
)

// See journal/arc-prices.md for the measurements behind these constants.
const (
	// loadExponent is the natural logarithm of the ratio between the prices of a full and an empty edge.
	loadExponent = 8
	// minPeakUtilization limits how steep prices become on a nearly empty network.
	minPeakUtilization = 0.4
	minTypicalPrice    = 0.06
	// forwardingWeight is the forwarding price of an empty network, in units of the typical price.
	forwardingWeight = 2
)

// edgeLoad is the state of an edge's arc in the ledger.
type edgeLoad struct {
	capacityBps float64
	// freeBps is what the primary rate and the highest spare rate leave of capacityBps.
	freeBps float64
	// price is charged for raising the load by the stream's reserved rate.
	price float64
}

// computeUtilization returns the share of the capacity in use after adding addedBps, at most 1.
func (l edgeLoad) computeUtilization(addedBps float64) float64 {
	return min(1, 1-(l.freeBps-addedBps)/l.capacityBps)
}

// priceLoads sets loads and typicalPrice. A price is the rise of an exponential of
// the utilization, which is what prevents fragmentation. The busiest edge costs about
// exp(loadExponent * its utilization). The others are priced against it as if all
// loads had grown until it is full, so a future bottleneck is avoided from the start.
func (p *pricer) priceLoads() {
	p.loads, p.utilizations = p.loads[:0], p.utilizations[:0]
	peakUtilization, totalCapacityBps := 0.0, 0.0
	for _, edge := range p.edges {
		load := edgeLoad{capacityBps: float64(max(p.ledger.ReservableBps(edge.arc), 1))}
		load.freeBps = load.capacityBps - float64(p.ledger.LoadBps(edge.arc))
		p.loads = append(p.loads, load)
		utilization := load.computeUtilization(p.reservedBps)
		peakUtilization = max(peakUtilization, utilization)
		if p.isRelay(edge.to) {
			totalCapacityBps += load.capacityBps
			p.utilizations = append(p.utilizations, utilization)
		}
	}
	if len(p.utilizations) == 0 {
		return
	}
	slices.Sort(p.utilizations)
	medianUtilization := p.utilizations[len(p.utilizations)/2]
	// Where a few edges are far busier than the rest, delay preferences must not use them up.
	evenness := medianUtilization / peakUtilization
	p.typicalPrice = max(minTypicalPrice, math.Exp(loadExponent*medianUtilization)*evenness*evenness)
	p.forwardingPrice = forwardingWeight * (1 - peakUtilization) * p.typicalPrice

	slope := loadExponent / max(peakUtilization, minPeakUtilization)
	meanCapacityBps := totalCapacityBps / float64(len(p.utilizations))
	for e := range p.loads {
		load := &p.loads[e]
		level := math.Exp(loadExponent*peakUtilization - slope*(peakUtilization-load.computeUtilization(0)))
		rise := level * math.Expm1(slope*min(1, p.reservedBps/load.capacityBps))
		load.price = min(maxPrice, rise*meanCapacityBps/(slope*p.reservedBps))
	}
}
