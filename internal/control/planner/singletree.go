package planner

import (
	"math"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

// findSingleTree plans a stream that waives protection. It takes the cheapest tree that it finds
// within the delay limits, and otherwise the shortest paths that have capacity.
func (s *solver) findSingleTree() (*plan.Plan, error) {
	s.growSingleTree()
	if s.checkPathDelays(s.computeTreeDelays(), "") == nil {
		return s.exportSingleTree()
	}
	s.loadShortestPaths(func(e edgeIndex) float64 { return s.edges[e].delayMs + s.computePenalty(s.loads[e].freeBps) })
	if s.request.MaxDelay > 0 && s.checkPathDelays(s.computeTreeDelays(), "") != nil {
		// The shortest paths meet the limit, so the refusal names the capacity that they lack.
		s.loadShortestPaths(func(e edgeIndex) float64 { return s.edges[e].delayMs })
	}
	return s.exportSingleTree()
}

// growSingleTree repeatedly adds the receiver with the cheapest path from the tree, which is the heuristic of Takahashi and Matsuyama.
func (s *solver) growSingleTree() {
	s.best.reset(s.network)
	parents := s.best.primary.parents
	s.search.startSearch()
	s.search.relaxVertex(s.source, 0, noEdge)
	for range s.vertexCount() - s.source - 1 {
		// Distances only fall as the tree grows, so each round continues the same search.
		s.search.searchDownstream(func(e edgeIndex) float64 { return s.primaryPrice[e] })
		best, bestDistance := noEdge, math.Inf(1)
		for receiver := s.source + 1; receiver < s.vertexCount(); receiver++ {
			if parents[receiver] != noEdge {
				continue
			}
			for _, e := range s.incoming[receiver] {
				if distance := s.search.distance[s.edges[e].from] + s.primaryPrice[e]; distance < bestDistance {
					best, bestDistance = e, distance
				}
			}
		}
		parents[s.edges[best].to] = best
		for relay := s.edges[best].from; relay != s.source && parents[relay] == noEdge; relay = s.edges[parents[relay]].from {
			parents[relay] = s.search.via[relay]
			s.search.relaxVertex(relay, 0, parents[relay])
		}
	}
}

// computeTreeDelays returns the delay of each receiver's primary path in the best solution, by vertex.
func (s *solver) computeTreeDelays() []float64 {
	delaysMs := s.best.pathDelayMs
	for receiver := s.source + 1; receiver < s.vertexCount(); receiver++ {
		delaysMs[receiver] = 0
		for e := s.best.primary.parents[receiver]; e != noEdge; e = s.best.primary.parents[s.edges[e].from] {
			delaysMs[receiver] += s.edges[e].delayMs
		}
	}
	return delaysMs
}
