package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// The reference gives each booking another start, before any period that is asked for, so no two are in one group.
func TestBookingsWithEqualTimesHaveThePeakOfSeparateOnes(t *testing.T) {
	graph, random := topologytest.BuildGraph(t, "S:a S:b a:b a:R b:R"), rand.New(rand.NewPCG(1, 0))
	grouped, separate := ledger.New(graph), ledger.New(graph)
	var groupedHoldings, separateHoldings [12]ledger.Holding
	for range 500 {
		key := random.Uint32N(uint32(len(groupedHoldings)))
		added := drawHolding(random, graph, key)
		onAir := ledger.Interval{Start: -100, End: ledger.Instant(10 * (1 + random.IntN(3)))}
		added.Period = ledger.Period{OnAir: onAir, Reserved: ledger.Interval{Start: -100, End: onAir.End + 2}, HandoverKey: fmt.Sprint(key)}
		grouped = grouped.Replace(groupedHoldings[key], added)
		groupedHoldings[key] = added
		added.Period.Reserved.Start -= ledger.Instant(key)
		separate = separate.Replace(separateHoldings[key], added)
		separateHoldings[key] = added

		start := ledger.Instant(10 * random.IntN(4))
		successor := ledger.Period{
			OnAir: ledger.Interval{Start: start, End: 50}, Reserved: ledger.Interval{Start: start - 2, End: 52}, HandoverKey: fmt.Sprint(random.IntN(12)),
		}
		actual, expected := grouped.ComputePeak(successor), separate.ComputePeak(successor)
		for arc := range topology.ArcIndex(graph.ArcCount()) {
			if a, e := fmt.Sprint(actual.PrimaryBps(arc), actual.ListSpare(arc)), fmt.Sprint(expected.PrimaryBps(arc), expected.ListSpare(arc)); a != e {
				t.Fatalf("arc %d has the peak %s during %+v, expected %s", arc, a, successor, e)
			}
		}
	}
}
