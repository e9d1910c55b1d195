package replica

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// maxStallFailoverTime is the promised time from a stall of the leader's disk to another leader.
const maxStallFailoverTime = 5 * time.Second

// enableDiskStalls returns a set of replica ids whose writes block. The test must clear it before it ends.
func (c *testCluster) enableDiskStalls() *sync.Map {
	var stalledIDs sync.Map
	c.restartWithConfig(func(config *Config) {
		config.beforeWrite = func() {
			for _, isStalled := stalledIDs.Load(config.ID); isStalled; _, isStalled = stalledIDs.Load(config.ID) {
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	return &stalledIDs
}

func (c *testCluster) requireMemberState(observerID, id string, expected api.ManagerState) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%s reports %s as %s", observerID, id, expected), func() bool {
		return slices.ContainsFunc(c.replicas[observerID].GetStatus().Members, func(status api.ManagerStatus) bool {
			return status.ID == id && status.State == expected
		})
	})
}

func TestLeaderWithAStalledDiskIsReplaced(t *testing.T) {
	for name, commandCount := range map[string]int{"idle": 0, "with requests": 3} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
				stalledIDs := c.enableDiskStalls()
				defer stalledIDs.Clear()
				stalledID, followerIDs := c.waitForLeader()
				stalledIDs.Store(stalledID, true)
				start := time.Now()
				for range commandCount {
					c.commit("stored by the two followers")
				}
				c.waitUntil("another replica leads", func() bool { return slices.Contains(followerIDs, c.findLeader()) })
				if elapsed, isCurrent := time.Since(start), c.replicas[stalledID].IsCurrent(); elapsed > maxStallFailoverTime || isCurrent {
					t.Errorf("the failover took %v and IsCurrent = %v, expected at most %v and false", elapsed, isCurrent, maxStallFailoverTime)
				}
				c.commit("during the stall")
				c.requireMemberState(followerIDs[0], stalledID, api.ManagerDiskStalled)
				c.waitUntil("the stalled replica knows where to forward requests", func() bool {
					leader, _ := c.replicas[stalledID].GetLeader()
					return leader.ID == c.findLeader()
				})

				stalledIDs.Clear()
				c.waitForConvergence()
				c.requireMemberState(followerIDs[0], stalledID, api.ManagerUp)
			})
		})
	}
}

func TestFollowerWithAStalledDiskDelaysNothing(t *testing.T) {
	runClusterTest(t, 3, 0, func(t *testing.T, c *testCluster) {
		stalledIDs := c.enableDiskStalls()
		defer stalledIDs.Clear()
		before := c.commit("before the stall")
		leaderID, followerIDs := c.waitForLeader()
		stalledIDs.Store(followerIDs[0], true)
		for range 2 * testSnapshotThreshold {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			c.require(c.replicas[leaderID].ConfirmLeadership(t.Context()))
			if position := c.commit("during the stall"); time.Since(start) > 0 || position.Term != before.Term {
				t.Fatalf("a read and a commit took %v in term %d, expected no virtual time and term %d", time.Since(start), position.Term, before.Term)
			}
		}
		if c.replicas[followerIDs[0]].IsCurrent() {
			t.Error("IsCurrent = true with a stalled disk")
		}
		stalledIDs.Clear()
		c.waitForConvergence()
	})
}

func TestStalledDiskDoesNotCountTowardsAMajority(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
				stalledIDs := c.enableDiskStalls()
				defer stalledIDs.Clear()
				leaderID, followerIDs := c.waitForLeader()
				stalledIDs.Store(map[string]string{"leader": leaderID, "follower": followerIDs[0]}[role], true)
				stalledIDs.Store(followerIDs[1], true)
				if _, _, err := c.replicas[leaderID].Propose(t.Context(), []byte("stored by one of three")); err == nil {
					t.Fatal("Propose succeeded with two stalled disks")
				}
				c.requireNoLeader()
				stalledIDs.Clear()
				c.waitForLeader()
			})
		})
	}
}

func TestSlowDisksElectAndKeepALeader(t *testing.T) {
	runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
		c.restartWithConfig(func(config *Config) { config.beforeWrite = func() { time.Sleep(700 * time.Millisecond) } })
		before := c.commit("first slow command")
		for range 10 {
			if after := c.commit("slow command"); after.Term != before.Term {
				t.Fatalf("term = %d, expected %d", after.Term, before.Term)
			}
		}
	})
}
