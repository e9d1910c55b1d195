package replica

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// lossyListener loses a write together with its connection whenever isLost returns true.
type lossyListener struct {
	net.Listener
	isLost func() bool
}

type lossyConnection struct {
	net.Conn
	isLost func() bool
}

func (l lossyListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return lossyConnection{accepted, l.isLost}, err
}

func (c lossyConnection) Write(data []byte) (int, error) {
	if c.isLost() {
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
	const laterCommand, lossDuration = "after the snapshot", 100 * time.Millisecond
	// Each case gives the text that the follower's log holds when the loss starts.
	for name, storedText := range map[string]string{"response to the snapshot": "", "response to the next entries": laterCommand} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 3, 4, func(t *testing.T, c *testCluster) {
				leaderID, followerIDs := c.waitForLeader()
				c.stopReplicas(followerIDs[0])
				c.commitUntilCompacted()
				c.commit(laterCommand)
				var restoreCount atomic.Int64
				var lossStart atomic.Pointer[time.Time]
				c.adjustConfig = func(config *Config) {
					config.StateMachine = hookedMachine{StateMachine: config.StateMachine, beforeRestore: func() { restoreCount.Add(1) }}
					config.Listener = lossyListener{config.Listener, func() bool {
						stored, _ := os.ReadFile(filepath.Join(config.DataDirectory, storageDirectoryName, databaseFileName))
						if restoreCount.Load() > 0 && bytes.Contains(stored, []byte(storedText)) {
							lossStart.CompareAndSwap(nil, new(time.Now()))
						}
						return lossStart.Load() != nil && time.Since(*lossStart.Load()) < lossDuration
					}}
				}
				c.startReplicas(followerIDs[0])
				c.waitUntil("the snapshot is installed", func() bool { return restoreCount.Load() > 0 })
				c.commit(laterCommand)
				c.waitUntil("a response is lost", func() bool { return lossStart.Load() != nil })
				c.commit("after the loss")
				c.waitForConvergence()
				c.stopReplicas(leaderID)
				c.commit("needs the follower that caught up")
				c.waitForConvergence()
				if restoreCount.Load() != 1 {
					t.Errorf("%d snapshots were installed, expected 1", restoreCount.Load())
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
