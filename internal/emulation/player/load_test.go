package player

import (
	"math"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/cluster"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestEstimateLoadCountsTheMessagesOfAdmittedStreams(t *testing.T) {
	network := must.Get(topology.Parse("topology", workload.SmallTopology))
	source, receiver := network.Sites[0].ID, network.Sites[1].ID
	scenario := Scenario{Topology: network}
	for id, rateMbps := range map[string]float64{"fast": 10.528, "slow": 0.05, "refused": 90_000} {
		spec := api.StreamSpec{Source: source, Receivers: []string{receiver}, RateMbps: rateMbps}
		scenario.Events = append(scenario.Events, workload.Event{Op: workload.OpCreate, ID: id, Spec: spec})
	}
	load, idle := must.Get(scenario.EstimateLoad()), cluster.NewLoad(network)
	const messageRate = 1000 + 1/0.06
	for id, expected := range map[string]float64{source: messageRate, receiver: (1 + probeCost) * messageRate, network.Sites[2].ID: 0} {
		if actual := load.Nodes[id] - idle.Nodes[id]; math.Abs(actual-expected) > 1 {
			t.Errorf("the streams add a load of %.0f to %s, expected %.0f", actual, id, expected)
		}
	}
}
