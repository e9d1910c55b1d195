package planner

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func loadExample(t testing.TB, topologyFile, workloadFile []byte) (*topology.Graph, []Request) {
	t.Helper()
	network, err := topology.Parse("topology", topologyFile)
	if err != nil {
		t.Fatal(err)
	}
	events, err := workload.Parse("workload", workloadFile)
	if err != nil {
		t.Fatal(err)
	}
	graph := topologytest.NewGraph(t, network)
	return graph, listRequests(t, graph, events)
}

func listRequests(t testing.TB, graph *topology.Graph, events []workload.Event) (requests []Request) {
	t.Helper()
	for _, event := range events {
		if event.Op == workload.OpCreate {
			request := newRequest(t, graph, event.Spec.Source, event.Spec.Receivers...)
			request.PayloadBps, request.Seed = topology.ConvertMbpsToBps(event.Spec.RateMbps), uint64(event.Line)
			requests = append(requests, request)
		}
	}
	return requests
}

// admitAll plans requests in order on an empty ledger, and returns the longest busy round trip of a detour and expected gap.
func admitAll(t testing.TB, graph *topology.Graph, requests []Request) (longestDetour, longestGap time.Duration) {
	t.Helper()
	l := ledger.New(graph)
	for _, request := range requests {
		p := requirePlan(t, l, request, Options{})
		l.Add(computeReservations(graph, p, request.PayloadBps))
		longestGap = max(longestGap, p.ComputeExpectedGap(graph, request.PayloadBps))
		for _, detour := range p.ListDetours(graph) {
			longestDetour = max(longestDetour, detour.ComputeBusyRoundTrip())
		}
	}
	if shortfalls := l.ListShortfalls(); len(shortfalls) > 0 {
		t.Fatal(shortfalls[0].Describe(graph))
	}
	return longestDetour, longestGap
}

func TestPeaksAreAdmittedWithShortDetours(t *testing.T) {
	for name, example := range map[string]struct {
		topologyFile, workloadFile []byte
		maxDetour, maxGap          time.Duration
	}{
		"small":   {workload.SmallTopology, workload.SmallPeak, 77 * time.Millisecond, 25 * time.Millisecond},
		"palomar": {workload.PalomarTopology, workload.PalomarPeak, 80 * time.Millisecond, 30 * time.Millisecond},
	} {
		graph, requests := loadExample(t, example.topologyFile, example.workloadFile)
		if longestDetour, longestGap := admitAll(t, graph, requests); longestDetour > example.maxDetour || longestGap > example.maxGap {
			t.Errorf("%s: the longest round trip of a detour is %v and the longest gap %v, expected at most %v and %v", name, longestDetour, longestGap, example.maxDetour, example.maxGap)
		}
	}
}

func BenchmarkPalomarPeak(b *testing.B) {
	graph, requests := loadExample(b, workload.PalomarTopology, workload.PalomarPeak)
	var longestDetour time.Duration
	for b.Loop() {
		longestDetour, _ = admitAll(b, graph, requests)
	}
	b.ReportMetric(convertToMs(b.Elapsed())/float64(b.N*len(requests)), "ms/request")
	b.ReportMetric(convertToMs(longestDetour), "longest-detour-ms")
}
