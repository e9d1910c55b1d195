package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestRecoveryFromStallsWithoutSpareCPUTime(t *testing.T) {
	t.Parallel()
	// The schedule has had 3 gaps of up to 350 ms, and 6 losses.
	const maxGap = 500 * time.Millisecond
	maxCounts := map[string]int{"gap": 6, "lost": 12}
	network, longestGap := runStallSchedule(t, 10)
	var symptom error
	for _, violation := range network.Finish() {
		symptom = errors.Join(symptom, errors.New(violation))
	}
	for kind, count := range network.violationCounts {
		if count > maxCounts[kind] {
			t.Errorf("%d violations of kind %q, expected at most %d", count, kind, maxCounts[kind])
		}
	}
	if longestGap > maxGap {
		t.Errorf("the longest gap is %v, expected at most %v", longestGap, maxGap)
	}
	knownbug.ExpectFailure(t, "cpu-loss-at-the-peak", symptom)
}

// runStallSchedule models a nearly full host that loses cores: a third of the nodes stop for 300 to 1,000 ms, and
// every node then has only the CPU time that it used before, less a tenth for its standby feeds. longestGap is the result of checkRecovery.
func runStallSchedule(t *testing.T, seed uint64) (network *Network, longestGap time.Duration) {
	const tick = 10 * time.Millisecond
	s := startOverloadSchedule(t, seed, func(_ int, spec *api.StreamSpec) { spec.Mode = api.ModeReliable })
	s.addHosts(len(s.network.nodes), 0.3)
	stallTimes := make([]time.Duration, len(s.hosts))
	for index, host := range s.hosts {
		if host.MarkFailed(); s.random.IntN(3) == 0 {
			stallTimes[index] = s.drawMilliseconds(300, 1000)
		}
	}
	s.network.MarkSwitchover()
	s.network.DeferTimingChecks(time.Second+gapRecoveryTime, time.Second+latencyRecoveryTime)
	for elapsed := time.Duration(0); elapsed <= time.Second; elapsed += tick {
		for index, host := range s.hosts {
			if elapsed < stallTimes[index] {
				host.SetCoreCount(0)
			} else {
				host.SetCoreCount(0.9 * s.usedCores[index])
			}
		}
		s.network.Run(tick)
	}
	s.network.MarkSwitchover()
	return s.network, s.checkRecovery()
}
