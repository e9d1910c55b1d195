package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestFailoverTakesOneSilenceTimeout(t *testing.T) {
	tests := []struct {
		replicaCount         int
		roundTrip, maxMedian time.Duration
	}{
		{3, 0, 700 * time.Millisecond},
		{5, 0, 700 * time.Millisecond},
		{3, 80 * time.Millisecond, 1500 * time.Millisecond},
		{5, 80 * time.Millisecond, 1500 * time.Millisecond},
	}
	for _, test := range tests {
		t.Run(fmt.Sprint(test.replicaCount, " replicas, round trip ", test.roundTrip), func(t *testing.T) {
			runClusterTest(t, test.replicaCount, 4, func(t *testing.T, c *testCluster) {
				c.network.delay.Store(int64(test.roundTrip / 2))
				var delays []time.Duration
				for number := range 5 {
					leaderID, _ := c.waitForLeader()
					start := time.Now()
					c.stopReplicas(leaderID)
					c.commit(fmt.Sprint("failover-", number))
					delays = append(delays, time.Since(start))
					c.startReplicas(leaderID)
					c.waitForConvergence()
					time.Sleep(witnessCheckInterval)
				}
				slices.Sort(delays)
				median := delays[len(delays)/2]
				t.Logf("virtual failover time: median %v, maximum %v", median, slices.Max(delays))
				if median > test.maxMedian {
					t.Errorf("the median is %v, expected at most %v", median, test.maxMedian)
				}
			})
		})
	}
}
