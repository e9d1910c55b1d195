package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
)

func TestRecoveryFromStallsWithoutSpareCPUTime(t *testing.T) {
	t.Parallel()
	expectSlowRecovery(t, runStallSchedule(t, 10), "gap", "lost")
}

// expectSlowRecovery marks the violations of the given kinds as expected, and reports all others.
func expectSlowRecovery(t *testing.T, violations []string, kinds ...string) {
	t.Helper()
	var symptom error
	for _, violation := range violations {
		if slices.ContainsFunc(kinds, func(kind string) bool { return strings.Contains(violation, ": "+kind+": ") }) {
			symptom = errors.Join(symptom, errors.New(violation))
		} else {
			t.Error(violation)
		}
	}
	knownbug.ExpectFailure(t, "cpu-loss-at-the-peak", symptom)
}

// runStallSchedule models a nearly full host that loses cores: a third of the nodes stop for 300 to 1,000 ms, and
// every node then has only the CPU time that it used before, less a tenth for its standby feeds. It returns the violations.
func runStallSchedule(t *testing.T, seed uint64) []string {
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
	s.checkRecovery()
	return s.network.Finish()
}
