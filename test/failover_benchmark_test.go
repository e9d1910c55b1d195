package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// BenchmarkRelayFailoverGap kills each relay of the default topology in turn, while
// every site sends a stream to every other site. UDP clients outside Treecast time the gaps.
func BenchmarkRelayFailoverGap(b *testing.B) {
	cluster := harness.StartCluster(b, "")
	network, err := cluster.Client.GetTopology(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	flows := startAllToAllFlows(cluster, network.Sites)
	maxGaps := map[string]time.Duration{}
	observeGaps := func(metrics ...string) {
		flows[0].WaitForDelivery(time.Second)
		for _, flow := range flows {
			flow.WaitForDelivery(0)
			gap := flow.TakeMaxGap()
			for _, metric := range metrics {
				maxGaps[metric] = max(maxGaps[metric], gap)
			}
		}
	}
	for b.Loop() {
		observeGaps("no-fault")
		for _, relay := range network.Relays {
			cluster.ApplyFault("kill", relay.ID)
			observeGaps(relay.ID, "worst")
			cluster.ApplyFault("restart", relay.ID)
			for _, flow := range flows {
				waitForPrimaryPaths(b, cluster, flow)
			}
			observeGaps("restart")
		}
	}
	for metric, gap := range maxGaps {
		b.ReportMetric(gap.Seconds()*1000, metric+"-ms")
	}
}

func startAllToAllFlows(cluster *harness.Cluster, sites []api.TopologyNode) []*harness.Flow {
	var ids []string
	for _, site := range sites {
		ids = append(ids, site.ID)
	}
	var flows []*harness.Flow
	for index, source := range ids {
		receivers := slices.Concat(ids[:index], ids[index+1:])
		flows = append(flows, cluster.StartFlow(source, api.StreamSpec{Source: source, Receivers: receivers, RateMbps: 2, LatencyMs: new(0.0)}))
	}
	return flows
}

const twoPathTopology = `
relays: [{id: a}, {id: b}]
sites: [{id: source}, {id: receiver}]
links:
  - {a: a, b: b, capacity_mbps: 2000, delay_ms: 5}
  - {a: source, b: a, capacity_mbps: 2000, delay_ms: 5}
  - {a: source, b: b, capacity_mbps: 2000, delay_ms: 5}
  - {a: receiver, b: a, capacity_mbps: 2000, delay_ms: 5}
  - {a: receiver, b: b, capacity_mbps: 2000, delay_ms: 5}
`

// BenchmarkDetourSpread measures how much longer the last stream's gap is than the first's on one detour.
func BenchmarkDetourSpread(b *testing.B) {
	const streamCount = 400
	cluster := harness.StartCluster(b, twoPathTopology)
	var flows, detoured []*harness.Flow
	for index := range streamCount {
		spec := api.StreamSpec{Source: "source", Receivers: []string{"receiver"}, RateMbps: 4, LatencyMs: new(0.0)}
		flows = append(flows, cluster.CreateFlow(fmt.Sprint("s", index), spec))
	}
	for _, flow := range flows {
		if flow.StartWhenActive(); flow.Stream.Plan.Primary["receiver"] == "a" {
			detoured = append(detoured, flow)
		}
	}
	takeGaps := func() (gapsMs []float64) {
		flows[0].WaitForDelivery(500 * time.Millisecond)
		for _, flow := range detoured {
			gapsMs = append(gapsMs, flow.TakeMaxGap().Seconds()*1000)
		}
		return gapsMs
	}
	for b.Loop() {
		takeGaps()
		cluster.ApplyFault("kill", "a")
		gapsMs := takeGaps()
		b.ReportMetric(slices.Min(gapsMs), "first-ms")
		b.ReportMetric(slices.Max(gapsMs), "last-ms")
		cluster.ApplyFault("restart", "a")
		for _, flow := range detoured {
			flow.WaitForDelivery(0)
			waitForPrimaryPaths(b, cluster, flow)
		}
	}
	b.ReportMetric(float64(len(detoured)), "streams")
}
