package replica

import (
	"sync/atomic"
	"testing"
	"time"
)

// delayTicks restarts the replicas, and returns the delay that each one's scheduler then adds to every tick.
func (c *testCluster) delayTicks() map[string]*atomic.Int64 {
	delays := map[string]*atomic.Int64{}
	for _, member := range c.members {
		delays[member.ID] = new(atomic.Int64)
	}
	c.restartWithConfig(func(config *Config) {
		delay := delays[config.ID]
		config.yieldProcessor = func() { time.Sleep(time.Duration(delay.Load())) }
	})
	return delays
}

// overloadLeader makes the leader's heartbeats slower than the followers' usual timeout, and returns its id.
func (c *testCluster) overloadLeader() string {
	delays := c.delayTicks()
	leaderID, _ := c.waitForLeader()
	for _, delay := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond} {
		delays[leaderID].Store(int64(delay))
		time.Sleep(settleTime)
	}
	return leaderID
}

func TestOverloadedLeaderKeepsItsTerm(t *testing.T) {
	runClusterTest(t, 3, 3, func(t *testing.T, c *testCluster) {
		leaderID := c.overloadLeader()
		for id, replica := range c.replicas {
			if leader, _ := replica.GetLeader(); leader.ID != leaderID || !replica.IsCurrent() {
				t.Errorf("%s has the leader %q and IsCurrent %v, expected %s and true", id, leader.ID, replica.IsCurrent(), leaderID)
			}
		}
		c.commit("overloaded")
	})
}

func TestOverloadedLeaderThatStopsIsReplacedAsFast(t *testing.T) {
	runClusterTest(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.stopReplicas(c.overloadLeader())
		stoppedAt := time.Now()
		c.waitForLeader()
		if elapsed := time.Since(stoppedAt); elapsed > time.Second {
			t.Errorf("the election took %v, expected at most 1s", elapsed)
		}
	})
}

func TestLeaderKeepsItsTermWhileTheWitnessesSlowDown(t *testing.T) {
	runClusterTest(t, 3, 6, func(t *testing.T, c *testCluster) {
		time.Sleep(settleTime)
		leaderID, _ := c.waitForLeader()
		expected := c.replicas[leaderID].GetStatus().Term
		for _, delay := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 2 * time.Second} {
			c.relayDelay.Store(int64(delay))
			c.require(c.replicas[leaderID].ConfirmLeadership(t.Context()))
			time.Sleep(2 * tickInterval)
		}
		c.relayDelay.Store(0)
		time.Sleep(settleTime)
		if actual := c.replicas[leaderID].GetStatus().Term; actual != expected {
			t.Errorf("the term is %d, expected %d", actual, expected)
		}
	})
}

func TestLeaderKeepsItsTermAfterOneLateRound(t *testing.T) {
	runClusterTest(t, 3, 6, func(t *testing.T, c *testCluster) {
		time.Sleep(settleTime)
		leaderID, _ := c.waitForLeader()
		c.relayDelay.Store(int64(2 * time.Second))
		time.AfterFunc(time.Second, func() { c.relayDelay.Store(int64(700 * time.Millisecond)) })
		if err := c.replicas[leaderID].ConfirmLeadership(t.Context()); err != nil {
			t.Errorf("the leadership has ended: %v", err)
		}
		c.relayDelay.Store(0)
		time.Sleep(settleTime)
	})
}

func TestCampaignWaitsForSlowWitnesses(t *testing.T) {
	runClusterTest(t, 3, 6, func(t *testing.T, c *testCluster) {
		time.Sleep(settleTime)
		leaderID, followerIDs := c.waitForLeader()
		expected := c.replicas[leaderID].GetStatus().Term + 1
		c.relayDelay.Store(int64(800 * time.Millisecond))
		c.stopReplicas(leaderID)
		c.waitForLeader()
		if actual := c.replicas[followerIDs[0]].GetStatus().Term; actual != expected {
			t.Errorf("the term is %d, expected %d", actual, expected)
		}
		c.relayDelay.Store(0)
		time.Sleep(settleTime)
	})
}

func TestOnePauseAddsLittleLateness(t *testing.T) {
	var measured lateness
	measured.addSample(time.Minute)
	if measured.sum != maxSampleLateness {
		t.Errorf("the lateness is %v after one pause, expected %v", measured.sum, maxSampleLateness)
	}
	for range latenessSampleCount {
		measured.addSample(normalLateness)
	}
	if measured.sum != 0 {
		t.Errorf("the lateness is %v after timely ticks, expected 0", measured.sum)
	}
}
