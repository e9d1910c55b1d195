package planner

import (
	"math"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

func TestRegionSearchImprovesLocalOptima(t *testing.T) {
	const requestCount = 30
	graph, requests := loadExample(t, workload.PalomarTopology, workload.PalomarPeak)
	l, s, improvedCount := ledger.New(graph), newSolver(), 0
	for _, request := range requests[:requestCount] {
		if refusal := s.prepareRequest(l, request, MethodAdaptive); refusal != nil {
			t.Fatal(refusal)
		}
		s.builder.buildCandidate(&s.best, 0)
		localCost := infinity
		for s.best.cost < localCost {
			localCost = s.best.cost
			s.editor.runLocalSearch(&s.best, math.MaxInt)
		}

		s.regions.rebuildRegions(&s.best, math.MaxInt)
		if s.best.cost > localCost {
			t.Fatalf("seed %d: the cost rose from %v to %v", request.Seed, localCost, s.best.cost)
		}
		if s.best.cost < 0.99*localCost {
			improvedCount++
		}
		l.Add(computeReservations(graph, s.exportPlan(), request.PayloadBps))
	}
	if improvedCount < requestCount/5 {
		t.Errorf("%d of %d local optima improved by 1%%, expected at least a fifth", improvedCount, requestCount)
	}
}
