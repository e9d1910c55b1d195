package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestRecoveryFromStallsWithoutSpareCPUTime(t *testing.T) {
	t.Parallel()
	network, longestGap := runStallSchedule(t, 10)
	if longestGap > 500*time.Millisecond {
		t.Errorf("the longest gap is %v, expected at most 500ms", longestGap)
	}
	checkPromises(t, network)
}

func TestGapsEndWithinASecondOfStallsWithoutSpareCPUTime(t *testing.T) {
	t.Parallel()
	var symptom error
	for _, seed := range []uint64{146, 230} {
		network, _ := runStallSchedule(t, seed)
		for _, violation := range network.Finish() {
			if strings.Contains(violation, ": gap: ") {
				symptom = errors.Join(symptom, fmt.Errorf("seed %d: %s", seed, violation))
			} else {
				t.Errorf("seed %d: %s", seed, violation)
			}
		}
	}
	knownbug.ExpectFailure(t, "recovery-after-a-shortage", symptom)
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
