package replica

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// blockingMachine applies nothing while blockedIDs has its id.
type blockingMachine struct {
	StateMachine
	id         string
	blockedIDs *sync.Map
}

func (m blockingMachine) Apply(position nodeapi.Position, command []byte) (any, error) {
	for _, isBlocked := m.blockedIDs.Load(m.id); isBlocked; _, isBlocked = m.blockedIDs.Load(m.id) {
		time.Sleep(10 * time.Millisecond)
	}
	return m.StateMachine.Apply(position, []byte(strings.TrimSpace(string(command))))
}

func TestSlowFollowerBoundsItsQueueAndCatchesUp(t *testing.T) {
	runClusterTest(t, 3, 0, func(t *testing.T, c *testCluster) {
		const commandSize = 1 << 20
		const maxQueuedCount = maxInflightBytes/commandSize + 2
		var blockedIDs sync.Map
		defer blockedIDs.Clear()
		c.restartWithConfig(func(config *Config) {
			config.StateMachine = blockingMachine{config.StateMachine, config.ID, &blockedIDs}
		})
		leaderID, followerIDs := c.waitForLeader()
		c.waitForConvergence()
		blockedIDs.Store(followerIDs[0], true)
		for range 2 * maxQueuedCount {
			_, _, err := c.replicas[leaderID].Propose(t.Context(), []byte("large"+strings.Repeat(" ", commandSize)))
			c.require(err)
			c.acknowledged = append(c.acknowledged, "large")
			time.Sleep(100 * time.Millisecond)
		}
		tasks := c.replicas[followerIDs[0]].node.applier.tasks
		tasks.mutex.Lock()
		if len(tasks.items) > maxQueuedCount {
			t.Errorf("%d entries of %d bytes are queued, expected at most %d", len(tasks.items), commandSize, maxQueuedCount)
		}
		tasks.mutex.Unlock()
		blockedIDs.Clear()
		c.waitForConvergence()
	})
}
