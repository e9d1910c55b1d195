package cluster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
)

// assignHosts maps each node to the index of a host. It orders the nodes along
// the network's longest axis, by link delay, and splits that order so that each
// host's share of the link capacity matches its share of the cores. Neighbours
// are close in that order, so few links cross hosts.
func assignHosts(network api.Topology, coreCounts []int) map[string]int {
	hostIndices := map[string]int{}
	for index, id := range listNodeIDs(network) {
		hostIndices[id] = index % len(coreCounts) // final for managers and for nodes without links
	}
	weights, totalWeight, totalCoreCount := map[string]float64{}, 0.0, 0
	for _, link := range network.Links {
		weights[link.A] += link.CapacityMbps
		weights[link.B] += link.CapacityMbps
		totalWeight += 2 * link.CapacityMbps
	}
	for _, coreCount := range coreCounts {
		totalCoreCount += coreCount
	}
	index, assignedWeight, coveredCoreCount := 0, 0.0, coreCounts[0]
	for _, id := range sortAlongLongestAxis(slices.Sorted(maps.Keys(weights)), network.Links) {
		if index+1 < len(coreCounts) && (assignedWeight+weights[id]/2)/totalWeight > float64(coveredCoreCount)/float64(totalCoreCount) {
			index++
			coveredCoreCount += coreCounts[index]
		}
		hostIndices[id] = index
		assignedWeight += weights[id]
	}
	return hostIndices
}

func sortAlongLongestAxis(ids []string, links []api.TopologyLink) []string {
	if len(ids) == 0 {
		return nil
	}
	findFarthest := func(delays map[string]float64) string {
		return slices.MaxFunc(ids, func(a, b string) int { return cmp.Compare(delays[a], delays[b]) })
	}
	fromFirstEnd := computeDelays(findFarthest(computeDelays(ids[0], links)), links)
	fromSecondEnd := computeDelays(findFarthest(fromFirstEnd), links)
	slices.SortStableFunc(ids, func(a, b string) int {
		return cmp.Compare(fromFirstEnd[a]-fromSecondEnd[a], fromFirstEnd[b]-fromSecondEnd[b])
	})
	return ids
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
