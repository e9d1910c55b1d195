package capacity

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// cut is a set of relays under one failure. A stream must enter the set if the set
// holds every live home of one of its receivers and no live home of its source.
type cut struct {
	isMember []bool // by relay
	failure  topology.FailureIndex
	// capacityMbps sums the live backbone arcs into the set.
	capacityMbps float64
	// utilization is the peak wire rate of the streams that must enter, over capacityMbps.
	utilization float64
}

// cutEvaluator measures cuts against a demandLog.
type cutEvaluator struct {
	*demandLog
	// sentFlows and receivedFlows are indexed by site.
	sentFlows, receivedFlows []bitset.BitSet
	// peakMbps is the peak rate of all flows, which bounds the demand on any cut.
	peakMbps float64
	// severedFlows caches findSeveredFlows.
	severedFlows map[topology.FailureIndex]*bitset.BitSet
}

func newCutEvaluator(demand *demandLog) *cutEvaluator {
	e := &cutEvaluator{
		demandLog:     demand,
		sentFlows:     make([]bitset.BitSet, demand.graph.NodeCount()),
		receivedFlows: make([]bitset.BitSet, demand.graph.NodeCount()),
		severedFlows:  map[topology.FailureIndex]*bitset.BitSet{},
	}
	for index, f := range demand.flows {
		source, _ := e.graph.FindNode(f.sourceID)
		e.sentFlows[source].Set(uint(index))
		for _, id := range f.receiverIDs {
			if receiver, found := e.graph.FindNode(id); found {
				e.receivedFlows[receiver].Set(uint(index))
			}
		}
	}
	e.peakMbps, _ = demand.findPeak(func(uint) bool { return true })
	return e
}

// findWorstFailure returns the set's cut with the highest utilization, if that exceeds minUtilization.
func (e *cutEvaluator) findWorstFailure(isMember []bool, minUtilization float64) (cut, bool) {
	var entries []topology.ArcIndex
	for relay := range topology.NodeIndex(len(isMember)) {
		if !isMember[relay] {
			continue
		}
		for _, neighbor := range e.graph.Neighbors(relay) {
			if e.graph.IsRelay(neighbor.Node) && !isMember[neighbor.Node] {
				entries = append(entries, neighbor.Arc.Reverse())
			}
		}
	}
	worst := cut{utilization: minUtilization}
	for _, candidate := range e.listCuts(isMember, entries) {
		if candidate.computeUtilization(e.peakMbps) <= worst.utilization {
			continue
		}
		demandMbps, _ := e.findPeak(e.findEnteringFlows(candidate).Test)
		if candidate.utilization = candidate.computeUtilization(demandMbps); candidate.utilization > worst.utilization {
			worst = candidate
		}
	}
	worst.isMember = slices.Clone(worst.isMember)
	return worst, worst.isMember != nil
}

// listCuts returns the set's cuts under the failure of each entry's link and of each entry's tail.
func (e *cutEvaluator) listCuts(isMember []bool, entries []topology.ArcIndex) []cut {
	var totalBps int64
	relayBps := make([]int64, len(isMember))
	for _, entry := range entries {
		arc := e.graph.Arc(entry)
		totalBps += arc.CapacityBps
		relayBps[arc.From] += arc.CapacityBps
	}
	cuts := make([]cut, 0, 2*len(entries))
	addCut := func(failure topology.FailureIndex, lostBps int64) {
		if lostBps > 0 && lostBps < totalBps {
			cuts = append(cuts, cut{isMember: isMember, failure: failure, capacityMbps: topology.ConvertBpsToMbps(totalBps - lostBps)})
		}
	}
	for _, entry := range entries {
		arc := e.graph.Arc(entry)
		addCut(e.graph.RelayFailure(arc.From), relayBps[arc.From])
		addCut(e.graph.LinkFailure(entry.Link()), arc.CapacityBps)
		relayBps[arc.From] = 0 // list each relay once
	}
	return cuts
}

func (c cut) computeUtilization(payloadMbps float64) float64 {
	return payloadMbps * plan.OverheadFactor / c.capacityMbps
}

// findEnteringFlows returns the flows that must enter c.
func (e *cutEvaluator) findEnteringFlows(c cut) *bitset.BitSet {
	entering, exempt := bitset.New(uint(len(e.flows))), e.findSeveredFlows(c.failure).Clone()
	for site := topology.NodeIndex(e.graph.RelayCount()); int(site) < e.graph.NodeCount(); site++ {
		hasHomeInside, hasHomeOutside := false, false
		for _, home := range e.graph.Neighbors(site) {
			if c.isMember[home.Node] {
				hasHomeInside = true
			} else if e.graph.RelayFailure(home.Node) != c.failure {
				hasHomeOutside = true
			}
		}
		if hasHomeInside {
			exempt.InPlaceUnion(&e.sentFlows[site])
		}
		if hasHomeInside && !hasHomeOutside {
			entering.InPlaceUnion(&e.receivedFlows[site])
		}
	}
	entering.InPlaceDifference(exempt)
	return entering
}

// findSeveredFlows returns the flows whose source cannot reach every live relay under
// failure. They may be exposed to it, so leaving them out keeps the bound valid.
func (e *cutEvaluator) findSeveredFlows(failure topology.FailureIndex) *bitset.BitSet {
	if severed, found := e.severedFlows[failure]; found {
		return severed
	}
	components, componentCount := labelComponents(e.graph, failure)
	severed := bitset.New(uint(len(e.flows)))
	var reached []int
	for site := topology.NodeIndex(e.graph.RelayCount()); int(site) < e.graph.NodeCount(); site++ {
		reached = reached[:0]
		for _, home := range e.graph.Neighbors(site) {
			if component := components[home.Node]; component != 0 && !slices.Contains(reached, component) {
				reached = append(reached, component)
			}
		}
		if len(reached) < componentCount {
			severed.InPlaceUnion(&e.sentFlows[site])
		}
	}
	e.severedFlows[failure] = severed
	return severed
}

// labelComponents numbers the backbone's connected components under failure from 1. A failed relay gets 0.
func labelComponents(graph *topology.Graph, failure topology.FailureIndex) (components []int, componentCount int) {
	components = make([]int, graph.RelayCount())
	isUnlabeled := func(node topology.NodeIndex) bool {
		return graph.IsRelay(node) && components[node] == 0 && graph.RelayFailure(node) != failure
	}
	var labelFrom func(relay topology.NodeIndex)
	labelFrom = func(relay topology.NodeIndex) {
		components[relay] = componentCount
		for _, neighbor := range graph.Neighbors(relay) {
			if isUnlabeled(neighbor.Node) && graph.LinkFailure(neighbor.Arc.Link()) != failure {
				labelFrom(neighbor.Node)
			}
		}
	}
	for relay := range topology.NodeIndex(len(components)) {
		if isUnlabeled(relay) {
			componentCount++
			labelFrom(relay)
		}
	}
	return components, componentCount
}
