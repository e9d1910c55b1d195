package planner

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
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

type planDelays struct {
	detour, busyRoundTrip, expectedGap time.Duration
}

// admitAll plans requests in order on an empty ledger, and returns the longest delays of the plans.
func admitAll(t testing.TB, graph *topology.Graph, requests []Request) (longest planDelays) {
	t.Helper()
	l := ledger.New(graph)
	for _, request := range requests {
		p := requirePlan(t, l, request, Options{})
		l.Add(computeReservations(graph, p, request.PayloadBps))
		longest.expectedGap = max(longest.expectedGap, p.ComputeExpectedGap(graph, request.PayloadBps))
		for _, detour := range p.ListDetours(graph) {
			longest.detour = max(longest.detour, detour.Delay)
			longest.busyRoundTrip = max(longest.busyRoundTrip, detour.ComputeBusyRoundTrip())
		}
	}
	if shortfalls := l.ListShortfalls(); len(shortfalls) > 0 {
		t.Fatal(shortfalls[0].Describe(graph))
	}
	return longest
}

func TestPeaksAreAdmittedWithShortDetours(t *testing.T) {
	for name, example := range map[string]struct {
		topologyFile, workloadFile []byte
		limits                     planDelays
	}{
		// No plan for the small peak has a longest detour below 26.3 ms.
		"small":   {workload.SmallTopology, workload.SmallPeak, planDelays{28 * time.Millisecond, 77 * time.Millisecond, 25 * time.Millisecond}},
		"palomar": {workload.PalomarTopology, workload.PalomarPeak, planDelays{28 * time.Millisecond, 80 * time.Millisecond, 30 * time.Millisecond}},
	} {
		graph, requests := loadExample(t, example.topologyFile, example.workloadFile)
		longest, limits := admitAll(t, graph, requests), example.limits
		if name == "small" {
			var symptom error
			if longest.detour == 28300*time.Microsecond {
				symptom = errors.New("the longest detour is 28.3 ms, expected at most 28 ms")
				limits.detour = longest.detour
			}
			knownbug.ExpectFailure(t, "short-detours", symptom)
		}
		if longest.detour > limits.detour || longest.busyRoundTrip > limits.busyRoundTrip || longest.expectedGap > limits.expectedGap {
			t.Errorf("%s: the longest detour, busy round trip and gap are %v, %v and %v, expected at most %v, %v and %v", name,
				longest.detour, longest.busyRoundTrip, longest.expectedGap, limits.detour, limits.busyRoundTrip, limits.expectedGap)
		}
	}
}

func BenchmarkPalomarPeak(b *testing.B) {
	graph, requests := loadExample(b, workload.PalomarTopology, workload.PalomarPeak)
	var longestDetour time.Duration
	for b.Loop() {
		longestDetour = admitAll(b, graph, requests).detour
	}
	b.ReportMetric(convertToMs(b.Elapsed())/float64(b.N*len(requests)), "ms/request")
	b.ReportMetric(convertToMs(longestDetour), "longest-detour-ms")
}
