package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

var (
	scheduleCount = flag.Uint64("schedules", 150, "number of random fault schedules")
	firstSeed     = flag.Uint64("first-seed", 1, "seed of the first random fault schedule")
)

var linkFaults = []wan.Conditions{
	{Cut: true},
	{LossPercent: 2},
	{LossPercent: 20},
	{Jitter: 15 * time.Millisecond},
	{ReorderPercent: 20},
	{DuplicatePercent: 30},
	{MTU: 1000},
	{LossPercent: 2, Jitter: 5 * time.Millisecond, ReorderPercent: 5, DuplicatePercent: 5},
}

// drawDuration favours faults that end near the suspicion and detection times.
func drawDuration(random *rand.Rand) time.Duration {
	limits := []time.Duration{60 * time.Millisecond, 250 * time.Millisecond, time.Second, 4 * time.Second}
	return time.Duration(random.Int64N(int64(limits[random.IntN(len(limits))])))
}

func injectRelayFault(t *testing.T, network *Network, random *rand.Rand) {
	relays := network.graph.Topology().Relays
	id, duration, isPause := relays[random.IntN(len(relays))].ID, drawDuration(random), random.IntN(3) == 0
	t.Logf("%v: relay %s fails for %v, pause %v", network.Elapsed(), id, duration, isPause)
	if isPause {
		network.SetPaused(id, true)
		network.Run(duration)
		network.SetPaused(id, false)
		return
	}
	network.Kill(id)
	network.Run(duration)
	network.Restart(id, random.IntN(2) == 0)
}

func injectLinkFault(t *testing.T, network *Network, random *rand.Rand) {
	links := network.graph.Topology().Links
	link, conditions, directionMask := links[random.IntN(len(links))], linkFaults[random.IntN(len(linkFaults))], 1+random.IntN(3)
	flapCount := 1
	if random.IntN(8) == 0 {
		conditions, flapCount = wan.Conditions{Cut: true}, 5
	}
	for range flapCount {
		duration := drawDuration(random) / time.Duration(min(flapCount, 3))
		t.Logf("%v: link %s:%s, direction mask %d, has %+v for %v", network.Elapsed(), link.A, link.B, directionMask, conditions, duration)
		if directionMask&1 != 0 {
			network.SetConditions(link.A, link.B, conditions)
		}
		if directionMask&2 != 0 {
			network.SetConditions(link.B, link.A, conditions)
		}
		network.Run(duration)
		network.SetLinkConditions(link.A, link.B, wan.Conditions{})
		network.Run(time.Duration(flapCount-1) * time.Duration(random.Int64N(int64(150*time.Millisecond))))
	}
}

// runSchedule injects single failures one after another, beside manager faults.
// The first can fall into the installation of the streams.
func runSchedule(t *testing.T, seed uint64) *Network {
	network, random := startRandomNetwork(t, seed)
	return injectFaults(t, network, random)
}

func injectFaults(t *testing.T, network *Network, random *rand.Rand) *Network {
	for range 3 {
		network.Run(drawDuration(random) / 4)
		isolatedID := network.nodes[random.IntN(network.graph.RelayCount())].id
		switch random.IntN(6) {
		case 0:
			t.Logf("%v: no manager", network.Elapsed())
			network.KillManager()
		case 1:
			t.Logf("%v: %s is cut off from the managers", network.Elapsed(), isolatedID)
			network.SetIsolated(isolatedID, true)
		}
		if random.IntN(5) < 2 {
			injectRelayFault(t, network, random)
		} else {
			injectLinkFault(t, network, random)
		}
		network.Run(drawDuration(random) / 4)
		network.SetIsolated(isolatedID, false)
		if network.manager == nil || random.IntN(4) == 0 {
			network.StartManager()
		}
		network.WaitForRecovery()
	}
	waitUntilActive(t, network)
	network.Run(100 * time.Millisecond)
	checkPromises(t, network)
	return network
}

func TestRandomFaultSchedules(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, seed)
		})
	}
}

// Each of these seeds once broke a promise or an invariant.
func TestSchedulesThatFoundDefects(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{416, 1680, 3823, 4711, 6094, 8489, 8813} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runSchedule(t, seed) })
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for name, run := range map[string]func() *Network{
		"fault schedule":   func() *Network { return runSchedule(t, 7) },
		"sharded schedule": func() *Network { return runShardedSchedule(t, 7) },
		"wide schedule":    func() *Network { return runWideSchedule(t, 7, "bursts,rate-changes,stale-table") },
	} {
		var traces [2]string
		for index := range traces {
			network := run()
			traces[index] = fmt.Sprint(network.Elapsed(), network.TakeExtremes())
			for _, node := range network.nodes {
				traces[index] += fmt.Sprintln(node.engine.ListLinks(), node.engine.Counters())
			}
		}
		if traces[0] != traces[1] {
			t.Errorf("two runs of one %s differ:\n%s\n%s", name, traces[0], traces[1])
		}
	}
}
