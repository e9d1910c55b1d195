package planner

import (
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// findUnprotectedPlan returns the tree of the cheapest paths as both trees of a plan without detours. An edge that
// does not fit costs more than any path that does, so a refusal names exactly the receivers that no path has capacity for.
func (s *solver) findUnprotectedPlan() (*plan.Plan, error) {
	s.loadShortestPaths(func(e edgeIndex) float64 { return s.primaryPrice[e] + s.getBackupOnlyPrice(e) })
	return s.exportSingleTree()
}

// loadShortestPaths overwrites the best solution with the lightest path to each vertex.
func (s *solver) loadShortestPaths(computeWeight weightFunc) {
	s.search.searchFromSource(computeWeight)
	s.best.reset(s.network)
	for v := range s.vertexCount() {
		if s.search.distance[v] < infinity {
			s.best.primary.parents[v] = s.search.via[v]
		}
	}
}

// exportSingleTree returns the primary tree of the best solution as a plan without detours, if it fits.
func (s *solver) exportSingleTree() (*plan.Plan, error) {
	primary := &s.best.primary
	primary.clearMembers(s.network)
	primary.traceReceivers(s.network)
	primary.pruneNonMembers()
	copy(s.best.backup.parents, primary.parents)
	s.isHitless = false
	s.isRelaxed = false
	found := s.exportPlan()
	shortfalls := s.listShortfalls(found)
	if len(shortfalls) == 0 {
		return found, nil
	}
	return nil, newRefusalOfAllShortfalls(s.graph, found, shortfalls)
}
