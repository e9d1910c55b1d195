package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var gapShardCount = flag.Int("gap-shards", 0, "measure the gap of every failure of the Palomar network, divided over this many parallel networks")

// startWorstStreams admits a whole workload. Only the senderCount streams with the longest expected gaps send, at their full rates.
func startWorstStreams(t *testing.T, topologyFile, workloadFile []byte, senderCount int, hasStandbyFeeds bool) *Network {
	description := must.Get(topology.Parse("topology", topologyFile))
	for index := range description.Links {
		description.Links[index].StandbyFeeds = &hasStandbyFeeds
	}
	network := startNetwork(t, description, *firstSeed)
	for _, event := range must.Get(workload.Parse("workload", workloadFile)) {
		if event.Op == workload.OpCreate {
			submitRequest(t, network, admission.CreateStream{ID: event.ID, Spec: event.Spec})
			network.SetLoad(event.ID, 0)
		}
	}
	gaps := map[*state.Stream]time.Duration{}
	for _, stream := range network.State().ListStreams() {
		gaps[stream] = stream.Base().Plan.ComputeExpectedGap(network.graph, stream.Base().RateBps)
	}
	streams := slices.SortedStableFunc(slices.Values(network.State().ListStreams()), func(a, b *state.Stream) int { return cmp.Compare(gaps[b], gaps[a]) })
	for index, stream := range streams {
		if index < senderCount {
			network.SetLoad(stream.ID, 1)
		} else {
			network.Exempt(stream.ID)
		}
	}
	waitUntilActive(t, network)
	network.Run(time.Second)
	return network
}

// checkGaps fails and restores every stride-th relay and link in turn.
func checkGaps(t *testing.T, network *Network, first, stride int, maxGap time.Duration) {
	for failure := first; failure < network.graph.TransitFailureCount(); failure += stride {
		id := network.graph.FailureID(topology.FailureIndex(failure))
		network.TakeExtremes()
		network.SetFailed(id, true)
		network.Run(400 * time.Millisecond)
		network.SetFailed(id, false)
		network.WaitForRecovery()
		extremes := network.TakeExtremes()
		if t.Logf("failure %s: %+v", id, extremes); extremes.Gap > maxGap {
			t.Errorf("failure %s: the gap is %v, expected at most %v", id, extremes.Gap, maxGap)
		}
	}
	checkPromises(t, network)
}

var maxGapsByStandbyFeeds = map[bool]time.Duration{true: 45 * time.Millisecond, false: 110 * time.Millisecond}

func TestGapsOfTheSmallNetwork(t *testing.T) {
	t.Parallel()
	checkGaps(t, startWorstStreams(t, workload.SmallTopology, workload.SmallPeak, 2, true), 0, 1, maxGapsByStandbyFeeds[true])
}

func TestGapsOfThePalomarPeak(t *testing.T) {
	if *gapShardCount == 0 {
		t.Skip("takes an hour of CPU time; set -gap-shards")
	}
	for hasStandbyFeeds, maxGap := range maxGapsByStandbyFeeds {
		for shard := range *gapShardCount {
			t.Run(fmt.Sprintf("feeds=%v/shard=%d", hasStandbyFeeds, shard), func(t *testing.T) {
				t.Parallel()
				checkGaps(t, startWorstStreams(t, workload.PalomarTopology, workload.PalomarPeak, 20, hasStandbyFeeds), shard, *gapShardCount, maxGap)
			})
		}
	}
}
