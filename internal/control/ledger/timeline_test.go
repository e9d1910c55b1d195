package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func drawHolding(random *rand.Rand, graph *topology.Graph, key uint32) ledger.Holding {
	holding := ledger.Holding{Key: key}
	if start := ledger.Instant(random.IntN(20)); random.IntN(5) > 0 {
		holding.Period.Reserved = ledger.Interval{Start: start, End: start + 1 + ledger.Instant(random.IntN(8))}
	}
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		reservation := plan.ArcReservation{Arc: arc, PrimaryBps: random.Int64N(2) * random.Int64N(100)}
		for failure := range topology.FailureIndex(graph.FailureCount()) {
			if random.IntN(4) == 0 {
				reservation.Spare = append(reservation.Spare, plan.SpareReservation{Failure: failure, Bps: 1 + random.Int64N(100)})
			}
		}
		if random.IntN(2) == 0 {
			holding.Reservations = append(holding.Reservations, reservation)
		}
	}
	return holding
}

func TestPeakIsTheHighestLoadAtAnyInstant(t *testing.T) {
	links := "S:r0 R:r0"
	for number := range 18 {
		links += fmt.Sprintf(" r%d:r%d", number, number+1)
	}
	graph, random := topologytest.BuildGraph(t, links), rand.New(rand.NewPCG(1, 0))
	reserved, holdings := ledger.New(graph), make([]ledger.Holding, 12)
	for range 30 {
		added := drawHolding(random, graph, random.Uint32N(uint32(len(holdings))))
		reserved, holdings[added.Key] = reserved.Replace(holdings[added.Key], added), added
		period, arc := drawHolding(random, graph, 0).Period, topology.ArcIndex(random.IntN(graph.ArcCount()))
		peak := reserved.ComputePeak(period)
		for failure := range topology.FailureIndex(graph.FailureCount()) {
			loadsBps := make([]int64, 30)
			for instant := range ledger.Instant(len(loadsBps)) {
				for _, holding := range holdings {
					if now := ledger.NewInstantPeriod(instant); now.CompetesWith(period) && now.CompetesWith(holding.Period) {
						reservation, _ := holding.Reservations.FindArc(arc)
						loadsBps[instant] += reservation.PrimaryBps + reservation.SpareBps(failure)
					}
				}
			}
			if actual, expected := peak.PrimaryBps(arc)+peak.SpareBps(arc, failure), slices.Max(loadsBps); actual != expected {
				t.Fatalf("arc %d has a peak of %d under failure %d during %+v, expected %d", arc, actual, failure, period, expected)
			}
		}
	}
}

func TestBoundHasTheShortfallsOfThePeakAndNoLowerLoad(t *testing.T) {
	graph, random := topologytest.BuildGraph(t, "S:a S:b a:b a:c b:c a:R c:R"), rand.New(rand.NewPCG(2, 0))
	reserved, holdings := ledger.New(graph), make([]ledger.Holding, 8)
	scaleRates := func(holding ledger.Holding) ledger.Holding {
		factor := reserved.ReservableBps(0) / 400
		for index := range holding.Reservations {
			holding.Reservations[index].PrimaryBps *= factor
			for offset := range holding.Reservations[index].Spare {
				holding.Reservations[index].Spare[offset].Bps *= factor
			}
		}
		return holding
	}
	var refusedCount, inexactCount int
	for range 300 {
		added := scaleRates(drawHolding(random, graph, random.Uint32N(uint32(len(holdings)))))
		reserved = reserved.Replace(holdings[added.Key], ledger.Holding{})
		peak, bound := reserved.ComputePeak(added.Period), reserved.ComputeBound(added)
		expected := peak.Check(added.Reservations)
		if actual := bound.Check(added.Reservations); !slices.Equal(actual, expected) {
			t.Fatalf("the shortfalls are %+v, expected %+v", actual, expected)
		}
		refusedCount += min(1, len(expected))
		for arc := range topology.ArcIndex(graph.ArcCount()) {
			for failure := range topology.FailureIndex(graph.FailureCount()) {
				excessBps := bound.PrimaryBps(arc) + bound.SpareBps(arc, failure) - peak.PrimaryBps(arc) - peak.SpareBps(arc, failure)
				if excessBps < 0 {
					t.Fatalf("the bound of arc %d under failure %d is %d bit/s below its peak", arc, failure, -excessBps)
				}
				inexactCount += int(min(1, excessBps))
			}
		}
		reserved, holdings[added.Key] = reserved.Replace(ledger.Holding{}, added), added
	}
	if refusedCount == 0 || refusedCount == 300 || inexactCount == 0 {
		t.Errorf("%d of 300 holdings do not fit and %d loads exceed the peak, so the test misses a case", refusedCount, inexactCount)
	}
}
