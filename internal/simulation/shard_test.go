package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
)

// shardedLadder describes the paths in:a1:a2:out and in:b1:b2:out, and the links between them.
type shardedLadder struct {
	capacityMbps float64
	burstBytes   int
	// shardCounts is for a1 and b1, and for a2 and b2.
	shardCounts [2]int
}

// checkLatency allows a link with one lane a Period for each handover between shards, of which each relay has two.
func (l shardedLadder) checkLatency(t *testing.T, network *Network, phase string) {
	t.Helper()
	limit := 30 * time.Millisecond
	if l.capacityMbps < 50 {
		limit += 4 * Period
	}
	network.TakeExtremes()
	network.Run(time.Second)
	if latency := network.TakeExtremes().Latency; latency == 0 || latency > limit {
		t.Errorf("%s: latency is %v on a 9 ms path, expected at most %v", phase, latency, limit)
	}
}

// start fills the links with streams s0 and up, and returns their ids.
func (l shardedLadder) start(t *testing.T) (network *Network, streamIDs []string) {
	t.Helper()
	description := api.Topology{
		Relays: []api.TopologyNode{{ID: "a1"}, {ID: "a2"}, {ID: "b1"}, {ID: "b2"}}, Sites: []api.TopologyNode{{ID: "in"}, {ID: "out"}},
	}
	for _, ends := range [][2]string{{"in", "a1"}, {"a1", "a2"}, {"a2", "out"}, {"in", "b1"}, {"b1", "b2"}, {"b2", "out"}, {"a1", "b1"}, {"a2", "b2"}} {
		description.Links = append(description.Links, api.TopologyLink{A: ends[0], B: ends[1], CapacityMbps: l.capacityMbps, DelayMs: 3, BurstBytes: l.burstBytes})
	}
	network = startNetworkWithOptions(t, description, Options{
		Seed: 1, DisablePolicer: true, SelectShardCount: func(id string, _ *rand.Rand) int { return l.shardCounts[id[1]-'1'] },
	})
	for rateMbps := l.capacityMbps / 8; rateMbps >= 0.3; rateMbps /= 2 {
		for range 3 + int(l.capacityMbps/8/rateMbps) {
			id := fmt.Sprint("s", len(streamIDs))
			if network.Submit(admission.CreateStream{ID: id, Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: rateMbps}}) == nil {
				streamIDs = append(streamIDs, id)
			}
		}
	}
	if network.Submit(admission.CreateStream{ID: "excess", Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 0.6}}) == nil {
		t.Fatal("the links are not full: 0.6 Mbit/s more was admitted")
	}
	if network.State().FindStream("s0").Base().Plan.Hitless {
		t.Fatal("the plan is hitless, so no detour would be tested")
	}
	waitUntilActive(t, network)
	network.Run(500 * time.Millisecond)
	if first, second := network.CountShards("a1"), network.CountShards("a2"); [2]int{first, second} != l.shardCounts {
		t.Fatalf("the relays have %d and %d shards, expected %v", first, second, l.shardCounts)
	}
	return network, streamIDs
}

// The network's own checks cover the gaps, the loss and the drops of each policer.
func TestOverloadHurtsNoCompliantStreamInAnyShard(t *testing.T) {
	for name, ladder := range map[string]shardedLadder{
		"four lanes":              {capacityMbps: 100, burstBytes: 62_500, shardCounts: [2]int{4, 4}},
		"unequal shard counts":    {capacityMbps: 100, burstBytes: 62_500, shardCounts: [2]int{2, 4}},
		"one sharded end":         {capacityMbps: 100, burstBytes: 62_500, shardCounts: [2]int{4, 1}},
		"small bucket":            {capacityMbps: 100, burstBytes: 18_000, shardCounts: [2]int{4, 2}},
		"one lane for all":        {capacityMbps: 30, burstBytes: 18_750, shardCounts: [2]int{4, 8}},
		"one lane and no policer": {capacityMbps: 30, shardCounts: [2]int{4, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, _ := ladder.start(t)
			for _, id := range []string{"s0", "s1", "s5"} {
				network.Exempt(id)
				network.SetLoad(id, 4)
			}
			network.Run(500 * time.Millisecond)
			ladder.checkLatency(t, network, "before the failure")
			network.Kill("a1")
			network.Run(2 * time.Second)
			ladder.checkLatency(t, network, "during the failure")
			checkPromises(t, network)
		})
	}
}

func TestAStalledShardBlocksNoOther(t *testing.T) {
	for name, test := range map[string]struct {
		capacityMbps float64
		shardIndex   int
	}{"the first shard": {100, 0}, "another shard": {100, 2}, "behind one lane": {30, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const shardCount = 4
			ladder := shardedLadder{capacityMbps: test.capacityMbps, shardCounts: [2]int{shardCount, shardCount}}
			network, streamIDs := ladder.start(t)
			// Without the second path, no detour can hide a blocked shard.
			network.KillManager()
			network.SetFailed("b1:b2", true)
			network.Run(2 * time.Second)
			stalledCount := 0
			for _, id := range streamIDs {
				if wire.SelectLane(network.getStream(id).number, shardCount) == test.shardIndex {
					network.Exempt(id)
					stalledCount++
				}
			}
			if stalledCount == 0 || stalledCount == len(streamIDs) {
				t.Fatalf("the shard has %d of %d streams", stalledCount, len(streamIDs))
			}
			network.SetShardPaused("a1", test.shardIndex, true)
			ladder.checkLatency(t, network, "during the stall")
			network.SetShardPaused("a1", test.shardIndex, false)
			network.Run(5 * time.Second)
			checkPromises(t, network)
		})
	}
}

func TestTheStreamsOfAStalledShardTakeTheirDetours(t *testing.T) {
	for _, capacityMbps := range []float64{100, 30} {
		for _, shardIndex := range []int{0, 3} {
			t.Run(fmt.Sprintf("shard %d at %g Mbit/s", shardIndex, capacityMbps), func(t *testing.T) {
				t.Parallel()
				network, _ := shardedLadder{capacityMbps: capacityMbps, shardCounts: [2]int{4, 2}}.start(t)
				network.SetShardPaused("a1", shardIndex, true)
				network.Run(time.Second)
				if network.TakeTraffic().DetourCount == 0 {
					t.Error("no stream has started a detour")
				}
				network.SetShardPaused("a1", shardIndex, false)
				network.WaitForRecovery()
				checkPromises(t, network)
			})
		}
	}
}

// A pacer of 5 ms would give the full link a quarter of its capacity.
func TestLanesKeepTheirLinkBusyWhileTheRelayIsLate(t *testing.T) {
	t.Parallel()
	network, _ := shardedLadder{capacityMbps: 100, shardCounts: [2]int{4, 4}}.start(t)
	network.KillManager()
	network.SetFailed("b1:b2", true)
	network.SetSlowdown("a1", Slowdown{StopTime: 16 * time.Millisecond, RunTime: 2 * time.Millisecond})
	network.Run(3 * time.Second)
	network.TakeExtremes()
	network.Run(time.Second)
	if latency := network.TakeExtremes().Latency; latency == 0 || latency > 100*time.Millisecond {
		t.Errorf("latency is %v behind a relay that stops for 16 ms at a time", latency)
	}
}

// The first shard carries the streams of all others on the links with one lane, so it must not batch for longer either.
func TestALatencyLimitAppliesToTheFirstShard(t *testing.T) {
	t.Parallel()
	network := startNetworkWithOptions(t, buildLongChain(), Options{Seed: 1, SelectShardCount: func(string, *rand.Rand) int { return 8 }})
	submitRequest(t, network, newInterview(new(200.0)))
	waitUntilActive(t, network)
	first := network.getNode("a3").engine
	if first.FindStream(network.getStream("interview").number) != nil || !first.HasLatencyLimit() {
		t.Error("expected a first shard that lacks the stream and has its latency limit")
	}
	submitRequest(t, network, admission.DeleteStream{ID: "interview"})
	if !network.RunUntil(10*time.Second, func() bool { return !first.HasLatencyLimit() }) {
		t.Error("the latency limit has outlasted its stream")
	}
}
