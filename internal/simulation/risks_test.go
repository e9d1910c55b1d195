package simulation

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/generate"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var (
	ductSeed          = flag.Uint64("duct-seed", 0, "fail every duct of the generated network of Palomar's size with this seed")
	ductBackboneScale = flag.Float64("duct-backbone-scale", 1, "factor for the backbone of that network")
	riskSeedCount     = flag.Uint64("risk-seeds", 4, "number of random networks with risk groups")
)

func sweepRiskGroups(t *testing.T, network *Network, first, stride int) {
	t.Helper()
	sweepFailures(t, network, int(network.graph.RiskGroupFailure(first)), stride)
}

// addRandomRisks adds parallel and asymmetric circuits, three ducts of any two backbone links, and a building with two relays.
func addRandomRisks(random *rand.Rand, description api.Topology) api.Topology {
	backboneCount := len(description.Links) - 2*len(description.Sites)
	for _, index := range random.Perm(backboneCount)[:3] {
		link := description.Links[index]
		link.ID, link.DelayMs, link.ReverseCapacityMbps = fmt.Sprint("parallel", index), 2*link.DelayMs, new(link.CapacityMbps/2)
		description.Links = append(description.Links, link)
	}
	for duct := range 3 {
		for _, index := range random.Perm(backboneCount)[:2] {
			description.Links[index].RiskGroups = append(description.Links[index].RiskGroups, fmt.Sprint("duct", duct))
		}
	}
	if len(description.Relays) > 5 {
		for _, index := range random.Perm(len(description.Relays))[:2] {
			description.Relays[index].RiskGroups = []string{"building"}
		}
	}
	return description
}

func TestEveryRiskGroupAndParallelCircuitOfRandomNetworks(t *testing.T) {
	for seed := range *riskSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			description := addRandomRisks(random, generateTopology(random))
			network := startNetwork(t, description, seed)
			for index := range 10 {
				_ = network.Submit(admission.CreateStream{ID: fmt.Sprint("s", index), Spec: generateStream(random, description.Sites)})
			}
			if len(network.State().ListStreams()) == 0 {
				t.Skip("the building exposes every stream")
			}
			waitUntilActive(t, network)
			var linkIDs []string
			for _, link := range description.Links {
				if link.ID == "" {
					linkIDs = append(linkIDs, topology.FormatLinkID(link))
				}
			}
			if err := network.FillLinks(linkIDs...); err != nil {
				t.Fatal(err)
			}
			// The parallel circuits are the last links, so their failures precede those of the groups.
			sweepRiskGroups(t, network, len(linkIDs)-len(description.Links), 1)
		})
	}
}

func TestEveryDuctOfANetworkOfPalomarsSize(t *testing.T) {
	if *ductSeed == 0 {
		t.Skip("takes minutes of CPU time; set -duct-seed")
	}
	traffic := generate.Traffic{StreamCount: 400}
	description := must.Get(generate.BuildTopology(generate.TopologyOptions{
		Seed: *ductSeed, Shape: generate.ShapeMesh, RelayCount: 60, SiteCount: 140, HomeCounts: []int{2},
		DuctCount: 40, ParallelCircuitCount: 20, Traffic: traffic,
	}))
	var events bytes.Buffer
	options := generate.WorkloadOptions{Seed: *ductSeed, Traffic: traffic, RequestRate: 50}
	if err := workload.Write(&events, must.Get(generate.BuildWorkload(description, options))); err != nil {
		t.Fatal(err)
	}
	file, shardCount := must.Get(json.Marshal(topology.ScaleBackbone(description, *ductBackboneScale))), max(1, *palomarShardCount)
	for shard := range shardCount {
		t.Run(fmt.Sprint("shard=", shard), func(t *testing.T) {
			t.Parallel()
			sweepRiskGroups(t, startWorkload(t, file, events.Bytes(), *palomarRateScale), shard, shardCount)
		})
	}
}
