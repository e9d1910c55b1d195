package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

var (
	shardedScheduleCount = flag.Uint64("sharded-schedules", 40, "number of random and of wide schedules whose relays draw shard counts")
	hasShards            = flag.Bool("shards", false, "let the relays of every test draw shard counts")
)

// From firstShardedSeed, the relays of any schedule draw shard counts.
const firstShardedSeed = 1_000_000_000

// drawShardCount gives a relay another count at each start.
func drawShardCount(_ string, random *rand.Rand) int { return drawElement(random, 1, 2, 2, 4, 4, 8) }

// runShardedSchedule is runSchedule with shards. The thin links have one lane, and the others as many as their ends need.
func runShardedSchedule(t *testing.T, seed uint64) *Network {
	random := rand.New(rand.NewPCG(seed, 1))
	description := generateTopology(random)
	for index := range description.Links {
		link := &description.Links[index]
		link.CapacityMbps = drawElement(random, link.CapacityMbps, 60, 250)
	}
	network := startNetworkWithOptions(t, description, Options{Seed: seed, DisablePolicer: true, SelectShardCount: drawShardCount})
	offerRandomStreams(t, network, random)
	return injectFaults(t, network, random)
}

func TestShardedFaultSchedules(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*shardedScheduleCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runShardedSchedule(t, seed)
		})
	}
}

func TestShardedWideSchedules(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*shardedScheduleCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			schedule := newWideSchedule(t, seed)
			schedule.selectShardCount = drawShardCount
			schedule.run(seed, *wideFeatures)
		})
	}
}
