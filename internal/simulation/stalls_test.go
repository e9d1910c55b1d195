package simulation

import (
	"flag"
	"testing"
	"time"
)

var stalledScheduleCount = flag.Uint64("stalled-schedules", 5, "number of schedules in which every node stops at random")

// Every node is stopped for 40% of the time, up to 30 ms at once, as on a busy hypervisor.
func TestRandomStallsOfEveryNodeBreakNoPromise(t *testing.T) {
	const maxLatencyIncrease = 300 * time.Millisecond
	runSeeds(t, *stalledScheduleCount, func(t *testing.T, seed uint64) {
		s := startOverloadSchedule(t, seed, nil)
		s.addHosts(len(s.network.nodes), 0.3)
		for _, host := range s.hosts {
			host.MarkFailed()
			host.StallAtRandom(30*time.Millisecond, 20*time.Millisecond)
		}
		s.network.Run(15 * time.Second)
		traffic, extremes := s.network.TakeTraffic(), s.network.TakeExtremes()
		t.Logf("%v, %+v", traffic, extremes)
		if traffic.SocketDropCount > 0 || extremes.Latency > s.normalLatency+maxLatencyIncrease {
			t.Errorf("%d socket drops and a latency of %v, expected none and at most %v above %v",
				traffic.SocketDropCount, extremes.Latency, maxLatencyIncrease, s.normalLatency)
		}
		checkPromises(t, s.network)
	})
}
