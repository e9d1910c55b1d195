package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestFailoverTakesOneSilenceTimeout(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			runClusterTest(t, replicaCount, 4, func(t *testing.T, c *testCluster) {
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
				if limit := 700 * time.Millisecond; median > limit {
					t.Errorf("the median is %v, expected at most %v", median, limit)
				}
			})
		})
	}
}
