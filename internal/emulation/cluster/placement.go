package cluster

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

const (
	// axisCount is about how many directions a bisection tries.
	axisCount = 32
	// crossingCost weighs the load that a bisection cuts against the load by which it is unbalanced.
	crossingCost = 2
	// Imbalance beyond toleratedImbalance costs imbalanceCost more, or a dense network would be cut around one node.
	toleratedImbalance = 0.05
	imbalanceCost      = 10
	// The launcher and each manager need a core for each nodesPerControlCore nodes, which is eight at the growth target.
	nodesPerControlCore = 160
)

// placement divides a network between hosts.
type placement struct {
	links []api.TopologyLink
	// linkLoads holds the load between each node and each of its neighbours.
	linkLoads   map[string]map[string]float64
	weights     map[string]float64
	hostIndices map[string]int
}

// assignHosts maps each node to the index of a host. The managers get the hosts after the launcher's. The others are divided
// by recursive bisection: each host's share of the load matches its share of the cores, and little of it crosses hosts.
func assignHosts(network api.Topology, load Load, coreCounts []int) map[string]int {
	p := placement{links: network.Links, linkLoads: map[string]map[string]float64{}, weights: load.Nodes, hostIndices: map[string]int{}}
	for index, id := range listNodeIDs(network) {
		p.hostIndices[id] = (index + 1) % len(coreCounts) // final for managers and for nodes without links
		p.linkLoads[id] = map[string]float64{}
	}
	for ends, linkLoad := range load.Links {
		p.linkLoads[ends[0]][ends[1]] = linkLoad
	}
	controlHostCount := countControlHosts(network, coreCounts)
	p.assignRegion(slices.Sorted(maps.Keys(p.weights)), controlHostCount, coreCounts[controlHostCount:])
	return p.hostIndices
}

// countControlHosts returns how many of the first hosts get no relay or gateway. The launcher and each manager
// have a host of their own if they need half of its cores, and if most hosts remain for the other nodes.
func countControlHosts(network api.Topology, coreCounts []int) int {
	hostCount := 1 + len(network.Managers)
	neededCoreCount := len(listNodeIDs(network)) / nodesPerControlCore
	if len(coreCounts) <= 2*hostCount || 2*neededCoreCount < slices.Max(coreCounts[:hostCount]) {
		return 0
	}
	return hostCount
}

func (p placement) assignRegion(ids []string, firstHostIndex int, coreCounts []int) {
	if len(coreCounts) == 1 || len(ids) < 2 {
		for _, id := range ids {
			p.hostIndices[id] = firstHostIndex
		}
		return
	}
	middle, firstCoreCount, totalCoreCount := len(coreCounts)/2, 0, 0
	for index, coreCount := range coreCounts {
		if totalCoreCount += coreCount; index < middle {
			firstCoreCount += coreCount
		}
	}
	first, second := p.bisectRegion(ids, float64(firstCoreCount)/float64(totalCoreCount))
	p.assignRegion(first, firstHostIndex, coreCounts[:middle])
	p.assignRegion(second, firstHostIndex+middle, coreCounts[middle:])
}

// bisectRegion returns the cheapest cut across any of several axes. first has about firstShare of the weight.
func (p placement) bisectRegion(ids []string, firstShare float64) (first, second []string) {
	minCost, firstWeight := math.Inf(1), 0.0
	for _, id := range ids {
		firstWeight += firstShare * p.weights[id]
	}
	links := slices.DeleteFunc(slices.Clone(p.links), func(link api.TopologyLink) bool {
		return !slices.Contains(ids, link.A) && !slices.Contains(ids, link.B)
	})
	for endIndex := 0; endIndex < len(ids); endIndex += max(1, len(ids)/axisCount) {
		sorted := sortAlongAxis(ids, ids[endIndex], links)
		if firstCount, cost := p.findCheapestCut(sorted, firstWeight); cost < minCost {
			minCost, first, second = cost, sorted[:firstCount], sorted[firstCount:]
		}
	}
	return first, second
}

// findCheapestCut splits ids into two non-empty parts, the first with about firstWeight.
func (p placement) findCheapestCut(ids []string, firstWeight float64) (firstCount int, minCost float64) {
	// A node's sign is -1 before the cut, 1 after it and 0 outside the region.
	signs := map[string]float64{}
	for _, id := range ids {
		signs[id] = 1
	}
	minCost = math.Inf(1)
	excessWeight, crossingLoad := -firstWeight, 0.0
	for index, id := range ids[:len(ids)-1] {
		for neighbour, linkLoad := range p.linkLoads[id] {
			crossingLoad += signs[neighbour] * linkLoad
		}
		signs[id] = -1
		excessWeight += p.weights[id]
		imbalance := math.Abs(excessWeight)
		if cost := crossingCost*crossingLoad + imbalance + imbalanceCost*max(0, imbalance-toleratedImbalance*firstWeight); cost < minCost {
			firstCount, minCost = index+1, cost
		}
	}
	return firstCount, minCost
}

// sortAlongAxis returns ids in order from end to the node that is farthest from it, by link delay.
func sortAlongAxis(ids []string, end string, links []api.TopologyLink) []string {
	fromEnd := computeDelays(end, links)
	fromOtherEnd := computeDelays(slices.MaxFunc(ids, func(a, b string) int { return cmp.Compare(fromEnd[a], fromEnd[b]) }), links)
	return slices.SortedStableFunc(slices.Values(ids), func(a, b string) int {
		return cmp.Compare(fromEnd[a]-fromOtherEnd[a], fromEnd[b]-fromOtherEnd[b])
	})
}

// computeDelays returns the lowest delay in ms from origin to each reachable node (Bellman-Ford).
func computeDelays(origin string, links []api.TopologyLink) map[string]float64 {
	const hopDelayMs = 0.1 // separates nodes whose links have no delay
	delays := map[string]float64{origin: 0}
	for isChanged := true; isChanged; {
		isChanged = false
		for _, link := range links {
			for _, ends := range [2][2]string{{link.A, link.B}, {link.B, link.A}} {
				upstream, isReached := delays[ends[0]]
				candidate := upstream + link.DelayMs + hopDelayMs
				if current, isKnown := delays[ends[1]]; isReached && (!isKnown || candidate < current) {
					delays[ends[1]], isChanged = candidate, true
				}
			}
		}
	}
	return delays
}
