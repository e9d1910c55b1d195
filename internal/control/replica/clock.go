package replica

import (
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/clocksync"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// clock is the managers' time, from the samples in the frames of the replication protocol.
// It has its own mutex, so that a request never waits for Raft to read it.
type clock struct {
	readHostClock func() time.Time

	mutex    sync.Mutex
	ensemble clocksync.Ensemble
}

// ReadClock returns the managers' time. Every decision that depends on the time must use it, and not the host's clock.
func (r *Replica) ReadClock() clocksync.Reading { return r.node.clock.read() }

// GetTime returns the Time of ReadClock.
func (r *Replica) GetTime() time.Time { return r.ReadClock().Time }

func (c *clock) read() clocksync.Reading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ensemble.Read(monotime.Now(), c.readHostClock())
}

func (c *clock) setPeers(ids []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ensemble.SetPeers(ids)
}

func (c *clock) addSample(id string, sample clocksync.Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ensemble.AddSample(monotime.Now(), id, sample)
}
