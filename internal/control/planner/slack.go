package planner

import (
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// slackUnitCount is the number of units in an edge's capacity.
	slackUnitCount = math.MaxUint16
	// slackFactors has one element for 2^slackFactorShift units.
	slackFactorShift = 6
)

// slackFactors holds exp(-loadExponent * slack / capacity).
var slackFactors = func() (factors [slackUnitCount>>slackFactorShift + 1]float32) {
	for index := range factors {
		factors[index] = float32(math.Exp(-loadExponent * float64(index<<slackFactorShift) / slackUnitCount))
	}
	return factors
}()

// slackTable holds how far each edge's spare under the failure of each relay is below its highest. On a large network nearly every
// spare price takes several cache misses in the ledger, whereas one search reads one row of this table. Its prices ignore the failure
// of the protected link, so an edge that is too full for the stream under some failure keeps the ledger's. See journal/managers-at-growth.md.
type slackTable struct {
	// slacks has a row for each relay, with an element for each edge into a relay.
	slacks []uint16
	// rows holds, by edge, the row of the relay at its tail, unless more than that relay and the link activate its detour.
	// It is empty while the table is not in use.
	rows  [][]uint16
	edges []slackEdge
}

// slackEdge holds the terms of an edge's spare price that are the same under each failure.
type slackEdge struct {
	// halfPrice is negative if the edge lacks capacity under some failure.
	halfPrice, basePrice float32
	// sharePerUnit is the share of the stream's rate that one unit of slack covers.
	sharePerUnit float32
}

// loadSlacks takes as long as a tenth of a search for new trees.
func (p *pricer) loadSlacks() {
	t := &p.slackTable
	edgeCount := slices.IndexFunc(p.edges, func(e edge) bool { return !p.isRelay(e.to) }) // The edges into receivers are last.
	if edgeCount <= 0 || len(p.held) > 0 {
		return
	}
	t.slacks = slices.Grow(t.slacks[:0], edgeCount*int(p.source))[:edgeCount*int(p.source)]
	t.edges = t.edges[:0]
	for e, load := range p.loads[:edgeCount] {
		terms := slackEdge{
			halfPrice: float32(load.price / 2), basePrice: float32(delayPricePerMs*p.edges[e].delayMs + minPrice),
			sharePerUnit: float32(load.capacityBps / slackUnitCount / p.reservedBps),
		}
		if load.freeBps < p.reservedBps {
			terms.halfPrice = -1
		}
		t.edges = append(t.edges, terms)
		t.slacks[e] = convertToUnits(p.ledger.MaxSpareBps(p.edges[e].arc), slackUnitCount/load.capacityBps)
	}
	for relay := 1; relay < int(p.source); relay++ {
		copy(t.slacks[relay*edgeCount:], t.slacks[:edgeCount])
	}
	for e := range edgeCount {
		p.loadSlackColumn(e, edgeCount)
	}
	for e, edge := range p.edges {
		var row []uint16
		if triggers := p.triggers[e]; p.isRelay(edge.from) && len(triggers) == 2 && triggers[1] == topology.FailureIndex(edge.from) {
			row = t.slacks[int(edge.from)*edgeCount:][:edgeCount]
		}
		t.rows = append(t.rows, row)
	}
}

// loadSlackColumn sets the elements of edge e for the relays under whose failure it has spare.
func (p *pricer) loadSlackColumn(e, edgeCount int) {
	arc, unitsPerBps := p.edges[e].arc, slackUnitCount/p.loads[e].capacityBps
	maxSpareBps := p.ledger.MaxSpareBps(arc)
	failures, ratesBps := p.ledger.GetSpareRates(arc)
	for offset, failure := range failures {
		if !p.isRelay(vertex(failure)) { // A relay's failure has the relay's index.
			return
		}
		p.slackTable.slacks[int(failure)*edgeCount+e] = convertToUnits(maxSpareBps-ratesBps[offset], unitsPerBps)
	}
}

func convertToUnits(rateBps int64, unitsPerBps float64) uint16 {
	return uint16(min(int64(float64(rateBps)*unitsPerBps), slackUnitCount))
}

func (t *slackTable) isLoaded() bool { return len(t.rows) > 0 }

// findPrice returns an approximation of pricer.computeSparePrice, if t has one.
func (t *slackTable) findPrice(backup, protected edgeIndex) (price float32, found bool) {
	if int(protected) >= len(t.rows) || int(backup) >= len(t.rows[protected]) || t.edges[backup].halfPrice < 0 {
		return 0, false
	}
	slack, terms := t.rows[protected][backup], &t.edges[backup]
	return terms.halfPrice*(max(0, 1-float32(slack)*terms.sharePerUnit)+slackFactors[slack>>slackFactorShift]) + terms.basePrice, true
}
