package capacity

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// LowerBound is a backbone scale below which no scheme that survives every single
// failure can carry the workload, with the cut that proves it. The search for cuts
// is heuristic, so the bound is valid but a higher one may exist.
type LowerBound struct {
	// BackboneScale applies if every request is admitted.
	BackboneScale float64 `json:"backbone_scale"`
	// BackboneScaleWithRefusals applies if 1% of the demand may be refused.
	BackboneScaleWithRefusals float64 `json:"backbone_scale_refusing_1_percent"`
	// Relays is the set that the streams must enter while Failure is down.
	Relays  []string `json:"relays"`
	Failure string   `json:"failure"`
}

const (
	toleratedRefusalFraction = 0.01
	// maxGrownSetSize limits the sets that grow from each relay. Their complements are tried too.
	maxGrownSetSize = 150
	// refinedCutCount is how many of the tightest cuts get a local search.
	refinedCutCount = 8
	// minRelativeUtilization drops the cuts that are far from the tightest found so far.
	minRelativeUtilization = 0.75
)

// findLowerBound returns nil if no flow has to cross the backbone. The graph of demand has backboneScale applied.
func findLowerBound(demand *demandLog, backboneScale, totalWeight float64) *LowerBound {
	e := newCutEvaluator(demand)
	cuts := e.findTightCuts()
	if len(cuts) == 0 {
		return nil
	}
	bound := &LowerBound{BackboneScale: backboneScale * cuts[0].utilization, Failure: e.graph.FailureID(cuts[0].failure)}
	for relay, isMember := range cuts[0].isMember {
		if isMember {
			bound.Relays = append(bound.Relays, e.graph.NodeID(topology.NodeIndex(relay)))
		}
	}
	for _, c := range cuts {
		utilization := e.computeUtilizationAfterRefusals(c, toleratedRefusalFraction*totalWeight)
		bound.BackboneScaleWithRefusals = max(bound.BackboneScaleWithRefusals, backboneScale*utilization)
	}
	return bound
}

// findTightCuts returns cuts with a high utilization, highest first.
func (e *cutEvaluator) findTightCuts() []cut {
	var cuts []cut
	highestUtilization := 0.0
	for seed := range topology.NodeIndex(e.graph.RelayCount()) {
		if grown, found := e.growCut(seed, minRelativeUtilization*highestUtilization); found {
			cuts = append(cuts, grown)
			highestUtilization = max(highestUtilization, grown.utilization)
		}
	}
	cuts = sortDistinctCuts(cuts)
	for _, c := range cuts[:min(len(cuts), refinedCutCount)] {
		cuts = append(cuts, e.refineCut(c))
	}
	return sortDistinctCuts(cuts)
}

func sortDistinctCuts(cuts []cut) []cut {
	slices.SortStableFunc(cuts, func(a, b cut) int { return cmp.Compare(b.utilization, a.utilization) })
	return slices.CompactFunc(cuts, func(a, b cut) bool { return slices.Equal(a.isMember, b.isMember) })
}

// growCut grows a set from seed, each time by the neighbor with the largest share
// of its capacity toward the set, and returns the tightest cut on the way.
func (e *cutEvaluator) growCut(seed topology.NodeIndex, minUtilization float64) (cut, bool) {
	isMember := make([]bool, e.graph.RelayCount())
	isOutside := slices.Repeat([]bool{true}, len(isMember))
	memberShares := make([]float64, len(isMember))
	best := cut{utilization: minUtilization}
	memberShares[seed] = 1
	for range maxGrownSetSize {
		next := slices.Index(memberShares, slices.Max(memberShares))
		if memberShares[next] == 0 {
			break
		}
		isMember[next], isOutside[next], memberShares[next] = true, false, 0
		for _, neighbor := range e.graph.Neighbors(topology.NodeIndex(next)) {
			if e.graph.IsRelay(neighbor.Node) && isOutside[neighbor.Node] {
				memberShares[neighbor.Node] += computeCapacityShare(e.graph, neighbor.Arc)
			}
		}
		for _, set := range [][]bool{isMember, isOutside} {
			if tighter, found := e.findWorstFailure(set, best.utilization); found {
				best = tighter
			}
		}
	}
	return best, best.isMember != nil
}

// computeCapacityShare returns the share of arc in the backbone capacity into its head.
func computeCapacityShare(graph *topology.Graph, arc topology.ArcIndex) float64 {
	var totalBps int64
	for _, neighbor := range graph.Neighbors(graph.Arc(arc).To) {
		if graph.IsRelay(neighbor.Node) {
			totalBps += graph.Arc(neighbor.Arc.Reverse()).CapacityBps
		}
	}
	return float64(graph.Arc(arc).CapacityBps) / float64(totalBps)
}

// refineCut moves single relays into or out of the set while that makes the cut tighter.
func (e *cutEvaluator) refineCut(best cut) cut {
	isMember := slices.Clone(best.isMember)
	for isImproved := true; isImproved; {
		isImproved = false
		for relay := range isMember {
			isMember[relay] = !isMember[relay]
			if tighter, found := e.findWorstFailure(isMember, best.utilization); found {
				best, isImproved = tighter, true
			} else {
				isMember[relay] = !isMember[relay]
			}
		}
	}
	return best
}

// computeUtilizationAfterRefusals returns the lowest utilization of c at its peak if
// streams of a total weight of refusableWeight are refused. It allows a fraction of a stream.
func (e *cutEvaluator) computeUtilizationAfterRefusals(c cut, refusableWeight float64) float64 {
	entering := e.findEnteringFlows(c)
	demandMbps, changeCount := e.findPeak(entering.Test)
	flows := e.listLiveFlows(entering.Test, changeCount)
	slices.SortFunc(flows, func(a, b flow) int { return cmp.Compare(a.weight/a.rateMbps, b.weight/b.rateMbps) })
	for _, f := range flows {
		refusedShare := min(1, refusableWeight/f.weight)
		demandMbps -= refusedShare * f.rateMbps
		refusableWeight -= refusedShare * f.weight
	}
	return c.computeUtilization(demandMbps)
}
