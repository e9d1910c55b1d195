package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var fullBackboneCount = flag.Uint64("full-backbones", 1, "number of seeds of TestSecondFailureOnAFullBackbone")

// startFullBackbone admits generated streams until the backbone has refused three.
func startFullBackbone(t *testing.T, seed uint64) *Network {
	const rateScale, accessScale, backboneScale = 0.15, 4, 0.4
	description := must.Get(generate.BuildTopology(generate.TopologyOptions{
		Seed: seed, Shape: generate.ShapeMesh, RelayCount: 8, SiteCount: 10, HomeCounts: []int{2}, Traffic: generate.Traffic{StreamCount: 60},
	}))
	description = topology.ScaleBackbone(topology.ScaleCapacities(description, accessScale*rateScale), backboneScale/accessScale)
	network := startNetwork(t, description, seed)
	creates := must.Get(generate.BuildWorkload(description, generate.WorkloadOptions{Seed: seed, RequestRate: 1, Traffic: generate.Traffic{StreamCount: 500}}))
	creates = workload.ScaleRates(creates, rateScale)
	for refusalCount := 0; refusalCount < 3; creates = creates[1:] {
		if network.Submit(admission.CreateStream{ID: creates[0].ID, Spec: creates[0].Spec}) != nil {
			refusalCount++
		}
	}
	waitUntilActive(t, network)
	return network
}

func TestSecondFailureOnAFullBackbone(t *testing.T) {
	seeds := []uint64{81, 226, 377} // each once broke a promise
	for offset := range *fullBackboneCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			network := startFullBackbone(t, seed)
			description := network.graph.Topology()
			relay := description.Relays[network.random.IntN(len(description.Relays))].ID
			link := description.Links[network.random.IntN(len(description.Links)-2*len(description.Sites))]
			linkID := link.A + ":" + link.B
			t.Logf("%s dies, and then %s", relay, linkID)
			network.Kill(relay)
			network.Run(10 * time.Second)
			for _, stream := range network.State().ListStreams() {
				if slices.Contains(network.State().SummarizeStream(stream).ExposedFailures, linkID) {
					network.Exempt(stream.ID)
				}
			}
			network.SetFailed(linkID, true)
			network.Run(8 * time.Second)
			checkPromises(t, network)
		})
	}
}

func TestReprotectionFavoursTheHighestPriority(t *testing.T) {
	t.Parallel()
	streamIDs := []string{"first", "second", "third"}
	description := api.Topology{Sites: []api.TopologyNode{{ID: "in"}, {ID: "out"}}}
	for index, id := range []string{"north", "south", "thin"} {
		capacityMbps := []float64{20, 20, 3}[index] // The last relay has room for one stream.
		description.Relays = append(description.Relays, api.TopologyNode{ID: id})
		description.Links = append(description.Links,
			api.TopologyLink{A: "in", B: id, CapacityMbps: capacityMbps, DelayMs: 2}, api.TopologyLink{A: id, B: "out", CapacityMbps: capacityMbps, DelayMs: 2})
		if index > 0 {
			description.Links = append(description.Links, api.TopologyLink{A: "north", B: id, CapacityMbps: capacityMbps, DelayMs: 2})
		}
	}
	for _, urgentID := range streamIDs {
		network := startNetwork(t, description, 1)
		submitRequest(t, network, admission.Drain{Target: "thin"})
		for _, id := range streamIDs {
			spec := api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 2}
			if id == urgentID {
				spec.Priority = 1
			}
			submitRequest(t, network, admission.CreateStream{ID: id, Spec: spec})
		}
		submitRequest(t, network, admission.Undrain{Target: "thin"})
		waitUntilActive(t, network)
		network.Kill("north")
		network.Run(10 * time.Second)
		for _, stream := range network.State().ListStreams() {
			if isExposed := slices.Contains(network.State().SummarizeStream(stream).ExposedFailures, "south"); isExposed == (stream.ID == urgentID) {
				t.Errorf("%s has the highest priority, and %s is exposed: %v", urgentID, stream.ID, isExposed)
			} else if isExposed {
				network.Exempt(stream.ID)
			}
		}
		network.Kill("south")
		network.Run(time.Second)
		checkPromises(t, network)
	}
}
