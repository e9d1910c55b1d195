package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// markBackupCircuits makes one access link backup_only at the given share of the sites.
func markBackupCircuits(random *rand.Rand, graph *topology.Graph, share float64) *topology.Graph {
	network := graph.Topology()
	network.Links = slices.Clone(network.Links)
	for node := topology.NodeIndex(graph.RelayCount()); int(node) < graph.NodeCount(); node++ {
		if neighbors := graph.Neighbors(node); len(neighbors) > 1 && random.Float64() < share {
			network.Links[neighbors[random.IntN(len(neighbors))].Arc.Link()].BackupOnly = true
		}
	}
	return must.Get(topology.NewGraph(network))
}

func TestPrimaryTreesAvoidBackupOnlyLinks(t *testing.T) {
	planCount := 0
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := markBackupCircuits(random, buildRandomGraph(t, random, graphShape{true, 2, 3, ampleCapacitiesMbps}), 0.3)
		request := buildRandomRequest(random, graph)
		p, err := FindPlan(ledger.New(graph), request, Options{})
		if err != nil {
			_ = requireRefusal(t, err, ReasonUnreachable)
			return
		}
		planCount++
		if link, found := p.FindBackupOnlyLink(graph); found || verifyProtection(t, graph.Topology(), graph, request, p) > 0 {
			t.Errorf("plan %+v is exposed, or its primary tree crosses %s", p.ToAPI(graph), graph.LinkID(link))
		}
	})
	if planCount < *seedCount/2 {
		t.Errorf("%d of %d requests have a plan, expected at least half", planCount, *seedCount)
	}
}

func TestStreamWithoutProtectionReservesOneTree(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := markBackupCircuits(random, buildRandomGraph(t, random, graphShape{true, 1, 3, ampleCapacitiesMbps}), 0.5)
		request := buildRandomRequest(random, graph)
		request.WaivesProtection, request.AllowExposed, request.Hitless = true, true, false
		p := requirePlan(t, ledger.New(graph), request, Options{})
		reservations := computeReservations(graph, p, request.PayloadBps)
		isOther := func(r plan.ArcReservation) bool { return len(r.Spare) > 0 || graph.IsBackupOnly(r.Arc.Link()) }
		if len(reservations) != len(p.Nodes)-1 || slices.ContainsFunc(reservations, isOther) || len(p.ListReceivers(graph)) != len(request.Receivers) {
			t.Errorf("plan %+v has the reservations %+v, expected one for each node but the source", p.ToAPI(graph), reservations)
		}
	})
}

func TestSingleTreeSharesItsPathsWithinTheDelayLimit(t *testing.T) {
	graph := topologytest.BuildGraph(t, "S:a a:b b:c b:A c:B,100,3 a:d d:e e:B")
	request := newRequest(t, graph, "S", "A", "B")
	request.WaivesProtection, request.AllowExposed = true, true
	for maxDelay, expected := range map[time.Duration]string{0: "c", 5 * time.Millisecond: "e"} {
		request.MaxDelay = maxDelay
		if actual := requirePlan(t, ledger.New(graph), request, Options{}).ToAPI(graph).Primary["B"]; actual != expected {
			t.Errorf("with a limit of %v, the parent of B is %s, expected %s", maxDelay, actual, expected)
		}
	}
	request.MaxDelay = 3 * time.Millisecond
	_, err := FindPlan(ledger.New(graph), request, Options{})
	_ = requireRefusal(t, err, ReasonDelay)
}

// BenchmarkBackupOnly counts the streams of Palomar's peak that have no plan on an empty network, if some sites have a backup_only circuit.
func BenchmarkBackupOnly(b *testing.B) {
	base := must.Get(topology.NewGraph(must.Get(topology.Parse("palomar", workload.PalomarTopology))))
	creates := slices.DeleteFunc(must.Get(workload.Parse("peak", workload.PalomarPeak))[:150], func(e workload.Event) bool { return e.Op != workload.OpCreate })
	for _, share := range []float64{0.01, 0.05, 0.2, 1} {
		graph := markBackupCircuits(rand.New(rand.NewPCG(1, 0)), base, share)
		for _, size := range []int{1, 10, 1000} {
			b.Run(fmt.Sprintf("share=%v/receivers=%d", share, size), func(b *testing.B) {
				refusedCount := 0
				for _, create := range creates {
					request := newRequest(b, graph, create.Spec.Source, create.Spec.Receivers[:min(size, len(create.Spec.Receivers))]...)
					if _, err := FindPlan(ledger.New(graph), request, Options{}); err != nil {
						refusedCount++
					}
				}
				b.ReportMetric(100*float64(refusedCount)/float64(len(creates)), "refused-%")
			})
		}
	}
}
