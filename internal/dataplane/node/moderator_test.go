package node

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

func TestModeratorBatchesByLoad(t *testing.T) {
	const microsecond = time.Microsecond
	for _, test := range []struct {
		name                                     string
		isGateway                                bool
		eventSpacing, iterationTime, wakeLatency time.Duration
		expectedSpacing                          time.Duration
	}{
		{"light load", false, 300 * microsecond, 10 * microsecond, 30 * microsecond, 300 * microsecond},
		{"heavy load", false, microsecond, 200 * microsecond, 30 * microsecond, DefaultRelayPeriod},
		{"light load on a contended host", false, 2500 * microsecond, 20 * microsecond, time.Millisecond, 2500 * microsecond},
		{"relay on a contended host", false, microsecond, 20 * microsecond, time.Millisecond, maxRelayInterval},
		{"gateway on a contended host", true, microsecond, 20 * microsecond, time.Millisecond, maxGatewayInterval},
	} {
		t.Run(test.name, func(t *testing.T) {
			limiter, now := newModerator(DefaultRelayPeriod, test.isGateway), monotime.Now()
			for index := range 20 * smoothingCount {
				limiter.RecordWakeLatency(test.wakeLatency)
				limiter.recordIteration(now, test.iterationTime, limiter.computeInterval())
				spacing := max(test.eventSpacing, limiter.nextAt.Sub(now))
				if now = now.Add(spacing); index > 10*smoothingCount && spacing != test.expectedSpacing {
					t.Fatalf("iteration %d follows after %v, expected %v", index, spacing, test.expectedSpacing)
				}
			}
		})
	}
}

func TestLongBatchesApplyOnlyOnAContendedHost(t *testing.T) {
	for wakeLatency, expected := range map[time.Duration]time.Duration{30 * time.Microsecond: DefaultRelayPeriod, time.Millisecond: 2 * maxRelayInterval} {
		limiter := newModerator(DefaultRelayPeriod, false)
		limiter.hasLongBatches, limiter.iterationTime, limiter.wakeLatency = true, 200*time.Microsecond, wakeLatency
		if interval := limiter.computeInterval(); interval != expected {
			t.Errorf("wake latency %v: the interval is %v, expected %v", wakeLatency, interval, expected)
		}
	}
}

func TestHostIsContendedOnlyIfABusyLoopWaitsForACore(t *testing.T) {
	const short, long = 50 * time.Microsecond, 600 * time.Microsecond
	for name, test := range map[string]struct {
		iterationTime, wakeLatency time.Duration
		iterationCount             int
		isExpected                 bool
	}{
		"busy":             {long, short, 1000, false},
		"waiting":          {short, long, 1000, false},
		"one stall":        {time.Second, time.Second, 1, false},
		"busy and waiting": {long, long, 1000, true},
	} {
		limiter := newModerator(DefaultRelayPeriod, false)
		for range test.iterationCount {
			limiter.RecordWakeLatency(test.wakeLatency)
			limiter.recordIteration(monotime.Now(), test.iterationTime, limiter.computeInterval())
		}
		if isContended := limiter.IsHostContended(false); isContended != test.isExpected {
			t.Errorf("%s: IsHostContended is %t, expected %t", name, isContended, test.isExpected)
		}
	}
}
