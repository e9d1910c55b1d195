package planner

import (
	"flag"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

var (
	growthSeed        = flag.Uint64("growth-seed", 7, "seed of the topology and the workload of BenchmarkGrowth")
	growthRelayCount  = flag.Int("growth-relays", 300, "relays of BenchmarkGrowth, which has ten sites and nine backbone links for three")
	growthStreamCount = flag.Int("growth-streams", 4000, "streams of BenchmarkGrowth")
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkGrowth plans the growth target's streams, eight at a time on one ledger.
func BenchmarkGrowth(b *testing.B) {
	traffic := generate.Traffic{StreamCount: *growthStreamCount, MinReceiverCount: 10, MaxReceiverCount: 120}
	network := must.Get(generate.BuildTopology(generate.TopologyOptions{
		Seed: *growthSeed, Shape: generate.ShapeMesh, RelayCount: *growthRelayCount, LinkCount: 3 * *growthRelayCount,
		SiteCount: *growthRelayCount * 10 / 3, HomeCounts: []int{2}, Traffic: traffic,
	}))
	events := must.Get(generate.BuildWorkload(network, generate.WorkloadOptions{Seed: *growthSeed, Traffic: traffic, RequestRate: 500}))
	graph := topologytest.NewGraph(b, network)
	requests := listRequests(b, graph, events)
	for b.Loop() {
		l := ledger.New(graph)
		var planningTime, totalGap time.Duration
		var refusedCount int
		for group := range slices.Chunk(requests, 8) {
			plans := make([]*plan.Plan, len(group))
			startedAt := getCPUTime()
			var planning sync.WaitGroup
			for index, request := range group {
				planning.Go(func() { plans[index], _ = FindPlan(l, request, Options{}) })
			}
			planning.Wait()
			planningTime += getCPUTime() - startedAt
			l = l.Clone()
			for index, p := range plans {
				if p == nil {
					refusedCount++
					continue
				}
				l.Add(computeReservations(graph, p, group[index].PayloadBps))
				totalGap += p.ComputeExpectedGap(graph, group[index].PayloadBps)
			}
		}
		b.ReportMetric(convertToMs(planningTime)/float64(len(requests)), "cpu-ms/request")
		b.ReportMetric(convertToMs(totalGap)/float64(len(requests)-refusedCount), "mean-gap-ms")
		b.ReportMetric(float64(refusedCount), "refusals")
		reportBackboneLoad(b, l)
	}
}

func reportBackboneLoad(b *testing.B, l *ledger.Ledger) {
	var loadBps int64
	var utilizations []float64
	graph := l.Graph()
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		if graph.IsRelay(graph.Arc(arc).From) && graph.IsRelay(graph.Arc(arc).To) {
			loadBps += l.LoadBps(arc)
			utilizations = append(utilizations, float64(l.LoadBps(arc))/float64(l.ReservableBps(arc)))
		}
	}
	slices.Sort(utilizations)
	b.ReportMetric(float64(loadBps)/1e9, "backbone-Gbit/s")
	b.ReportMetric(100*utilizations[len(utilizations)*99/100], "p99-arc-%")
	b.ReportMetric(100*slices.Max(utilizations), "fullest-arc-%")
}
