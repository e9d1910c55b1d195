package replica

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// lossyListener fails one write on its connections: the one that brings remainingCount to zero.
type lossyListener struct {
	net.Listener
	remainingCount *atomic.Int64
}

type lossyConnection struct {
	net.Conn
	remainingCount *atomic.Int64
}

func (l lossyListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return lossyConnection{accepted, l.remainingCount}, err
}

func (c lossyConnection) Write(data []byte) (int, error) {
	if c.remainingCount.Add(-1) == 0 {
		return len(data), c.Close()
	}
	return c.Conn.Write(data)
}

// hookedMachine calls each hook that is set before it changes the state.
type hookedMachine struct {
	StateMachine
	beforeApply, beforeRestore func()
}

func (m hookedMachine) Apply(position nodeapi.Position, command []byte) (any, error) {
	if m.beforeApply != nil {
		m.beforeApply()
	}
	return m.StateMachine.Apply(position, command)
}

func (m hookedMachine) Restore(position nodeapi.Position, snapshot io.Reader) error {
	if m.beforeRestore != nil {
		m.beforeRestore()
	}
	return m.StateMachine.Restore(position, snapshot)
}

func TestFollowerCatchesUpAfterASnapshotAndALostResponse(t *testing.T) {
	for responseNumber := int64(1); responseNumber <= 3; responseNumber++ {
		t.Run(fmt.Sprint("response ", responseNumber), func(t *testing.T) {
			runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
				leaderID, followerIDs := c.waitForLeader()
				c.stopReplicas(followerIDs[0])
				c.commitUntilCompacted()
				c.commit("after the snapshot")
				var remainingCount, restoreCount atomic.Int64
				c.adjustConfig = func(config *Config) {
					config.Listener = lossyListener{config.Listener, &remainingCount}
					config.StateMachine = hookedMachine{StateMachine: config.StateMachine, beforeRestore: func() {
						if restoreCount.Add(1) == 1 {
							remainingCount.Store(responseNumber)
						}
					}}
				}
				c.startReplicas(followerIDs[0])
				c.waitForConvergence()
				c.stopReplicas(leaderID)
				c.commit("needs the follower that caught up")
				c.waitForConvergence()
				if restoreCount.Load() != 1 || remainingCount.Load() > 0 {
					t.Errorf("%d snapshots were installed and %d responses remain until the loss, expected 1 and none", restoreCount.Load(), remainingCount.Load())
				}
			})
		})
	}
}

func TestFollowerThatDoesNotApplyIsNotCurrent(t *testing.T) {
	runClusterTest(t, 3, 0, func(t *testing.T, c *testCluster) {
		leaderID, followerIDs := c.waitForLeader()
		var delay atomic.Int64
		c.adjustConfig = func(config *Config) {
			config.StateMachine = hookedMachine{StateMachine: config.StateMachine, beforeApply: func() { time.Sleep(time.Duration(delay.Load())) }}
		}
		c.stopReplicas(followerIDs[0])
		c.startReplicas(followerIDs[0])
		c.waitForConvergence()
		delay.Store(int64(settleTime))
		c.commit("slow on one follower")
		time.Sleep(settleTime - time.Second)
		if c.replicas[followerIDs[0]].IsCurrent() || c.findLeader() != leaderID {
			t.Errorf("IsCurrent = %v and the leader is %q, expected false and %s", c.replicas[followerIDs[0]].IsCurrent(), c.findLeader(), leaderID)
		}
		c.waitForConvergence()
	})
}
