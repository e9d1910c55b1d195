package planner

import (
	"math"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

func TestSlackTableApproximatesThePricesUnderRelayFailures(t *testing.T) {
	graph, requests := loadExample(t, workload.PalomarTopology, workload.PalomarPeak)
	l := ledger.New(graph)
	for _, request := range requests[:40] {
		l.Add(computeReservations(graph, requirePlan(t, l, request, Options{}), request.PayloadBps))
	}
	s := newSolver()
	if refusal := s.prepareRequest(l, requests[40], MethodAdaptive); refusal != nil {
		t.Fatal(refusal)
	}
	const fullEdge = 3
	s.loads[fullEdge].freeBps = 0
	s.loadSlacks()
	foundCount := 0
	for protected := range edgeIndex(len(s.edges)) {
		for backup := range edgeIndex(len(s.edges)) {
			actual, found := s.slackTable.findPrice(backup, protected)
			if !found {
				continue
			}
			foundCount++
			expected := s.computeSparePrice(backup, s.triggers[protected][1:])
			if backup == fullEdge || math.Abs(float64(actual)/expected-1) > 0.05 {
				t.Fatalf("edge %d costs %v as the backup of edge %d, expected %v", backup, actual, protected, expected)
			}
		}
	}
	if foundCount < len(s.edges)*len(s.edges)/4 {
		t.Errorf("the table has %d prices for %d edges, expected those of most pairs", foundCount, len(s.edges))
	}
}
