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
	// effects caches getEffect.
	effects map[topology.FailureIndex]*failureEffect
	// lostBps is a buffer of listCuts, by failure. It holds zeros between calls.
	lostBps []int64
}

// failureEffect is what remains of the network under one failure.
type failureEffect struct {
	// homes holds, by site, the relays to which it has a live link.
	homes [][]topology.NodeIndex
	// severedFlows holds the flows whose source cannot reach every live relay. They
	// may be exposed to the failure, so leaving them out keeps the bound valid.
	severedFlows *bitset.BitSet
}

func newCutEvaluator(demand *demandLog) *cutEvaluator {
	e := &cutEvaluator{
		demandLog:     demand,
		sentFlows:     make([]bitset.BitSet, demand.graph.SiteCount()),
		receivedFlows: make([]bitset.BitSet, demand.graph.SiteCount()),
		effects:       map[topology.FailureIndex]*failureEffect{},
		lostBps:       make([]int64, demand.graph.FailureCount()),
	}
	for index, f := range demand.flows {
		source, _ := findSite(e.graph, f.sourceID)
		e.sentFlows[source].Set(uint(index))
		for _, id := range f.receiverIDs {
			if receiver, found := findSite(e.graph, id); found {
				e.receivedFlows[receiver].Set(uint(index))
			}
		}
	}
	e.peakMbps, _ = demand.findPeak(func(uint) bool { return true })
	return e
}

// findSite returns the site with the given id, or that of the gateway with it.
func findSite(graph *topology.Graph, id string) (topology.SiteIndex, bool) {
	if node, found := graph.FindNode(id); found {
		return graph.NodeSite(node), !graph.IsRelay(node)
	}
	return graph.FindSite(id)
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

// listCuts returns the set's cuts under each failure that is upstream of an entry.
func (e *cutEvaluator) listCuts(isMember []bool, entries []topology.ArcIndex) []cut {
	var totalBps int64
	for _, entry := range entries {
		totalBps += e.graph.Arc(entry).CapacityBps
		for _, failure := range e.graph.UpstreamFailures(entry) {
			e.lostBps[failure] += e.graph.Arc(entry).CapacityBps
		}
	}
	cuts := make([]cut, 0, 2*len(entries))
	for _, entry := range entries {
		for _, failure := range slices.Backward(e.graph.UpstreamFailures(entry)) {
			if lostBps := e.lostBps[failure]; lostBps > 0 && lostBps < totalBps {
				cuts = append(cuts, cut{isMember: isMember, failure: failure, capacityMbps: topology.ConvertBpsToMbps(totalBps - lostBps)})
			}
			e.lostBps[failure] = 0 // list each failure once
		}
	}
	return cuts
}

func (c cut) computeUtilization(payloadMbps float64) float64 {
	return payloadMbps * plan.OverheadFactor / c.capacityMbps
}

// findEnteringFlows returns the flows that must enter c.
func (e *cutEvaluator) findEnteringFlows(c cut) *bitset.BitSet {
	effect := e.getEffect(c.failure)
	entering, exempt := bitset.New(uint(len(e.flows))), effect.severedFlows.Clone()
	for site, homes := range effect.homes {
		insideCount := 0
		for _, home := range homes {
			if c.isMember[home] {
				insideCount++
			}
		}
		if insideCount > 0 {
			exempt.InPlaceUnion(&e.sentFlows[site])
		}
		if insideCount > 0 && insideCount == len(homes) {
			entering.InPlaceUnion(&e.receivedFlows[site])
		}
	}
	entering.InPlaceDifference(exempt)
	return entering
}

func (e *cutEvaluator) getEffect(failure topology.FailureIndex) *failureEffect {
	if effect, found := e.effects[failure]; found {
		return effect
	}
	effect := &failureEffect{homes: make([][]topology.NodeIndex, e.graph.SiteCount()), severedFlows: bitset.New(uint(len(e.flows)))}
	components, componentCount := labelComponents(e.graph, failure)
	homes := make([]topology.NodeIndex, 0, e.graph.LinkCount()) // one backing array for all sites
	var reached []int
	for site := range topology.SiteIndex(e.graph.SiteCount()) {
		homes = appendLiveHomes(homes[len(homes):], e.graph, site, failure)
		effect.homes[site], reached = homes, reached[:0]
		for _, home := range homes {
			if !slices.Contains(reached, components[home]) {
				reached = append(reached, components[home])
			}
		}
		if len(reached) < componentCount {
			effect.severedFlows.InPlaceUnion(&e.sentFlows[site])
		}
	}
	e.effects[failure] = effect
	return effect
}

func appendLiveHomes(homes []topology.NodeIndex, graph *topology.Graph, site topology.SiteIndex, failure topology.FailureIndex) []topology.NodeIndex {
	for _, gateway := range graph.Gateways(site) {
		for _, home := range graph.Neighbors(gateway) {
			if graph.IsRelay(home.Node) && !graph.DisablesArc(failure, home.Arc) {
				homes = append(homes, home.Node)
			}
		}
	}
	return homes
}

// labelComponents numbers the backbone's connected components under failure from 1. A failed relay gets 0.
func labelComponents(graph *topology.Graph, failure topology.FailureIndex) (components []int, componentCount int) {
	components = make([]int, graph.RelayCount())
	isUnlabeled := func(node topology.NodeIndex) bool {
		return graph.IsRelay(node) && components[node] == 0 && !graph.ContainsNode(failure, node)
	}
	var labelFrom func(relay topology.NodeIndex)
	labelFrom = func(relay topology.NodeIndex) {
		components[relay] = componentCount
		for _, neighbor := range graph.Neighbors(relay) {
			if isUnlabeled(neighbor.Node) && !graph.DisablesArc(failure, neighbor.Arc) {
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
