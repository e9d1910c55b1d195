package test

import (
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
