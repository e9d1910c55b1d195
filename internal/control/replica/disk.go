package replica

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// stallTickCount is the duration of one write after which the disk counts as stalled.
	stallTickCount = 40
	// probeTickCount is the idle time after which the replica writes anyway, to find a stall before a request does.
	probeTickCount = 20
)

var errDiskStalled = errors.New("the disk has stalled")

// diskWrite holds votes and acknowledgements back until what they promise is durable.
type diskWrite struct {
	// update is nil if responses depend only on earlier writes.
	update    *logUpdate
	responses []*raftpb.Message
}

// disk queues the writes to the storage and times them. The queue is bounded, because
// a replica with a stalled disk accepts no entries. The node's mutex guards the counters.
type disk struct {
	storage *storage
	writes  *queue[diskWrite]
	// pendingCount is the number of updates that are not yet durable.
	pendingCount int
	// elapsedTicks is the duration of the running write, or the idle time if pendingCount is 0.
	elapsedTicks int
}

func (d *disk) queueWrite(write diskWrite) {
	if write.update != nil {
		if d.pendingCount++; d.pendingCount == 1 {
			d.elapsedTicks = 0
		}
	}
	d.writes.push(write)
}

func (d *disk) isStalled() bool { return d.pendingCount > 0 && d.elapsedTicks >= stallTickCount }

// saveHardState queues a write of the term, the vote and the commit index.
func (n *node) saveHardState() {
	n.disk.queueWrite(diskWrite{update: &logUpdate{hardState: n.log.hardState}})
}

// checkDisk is called on each tick. Until a stalled write ends, the replica behaves towards
// the other replicas as if it were down. It remains a witness, because that needs no disk.
func (n *node) checkDisk() {
	n.disk.elapsedTicks++
	switch {
	case n.disk.pendingCount == 0 && n.disk.elapsedTicks >= probeTickCount:
		n.saveHardState()
	case n.disk.elapsedTicks == stallTickCount:
		n.config.Logger.Error("the disk has stalled, so this replica neither leads nor votes",
			"directory", n.disk.storage.directory, "timeout", stallTickCount*tickInterval)
		n.stepDown(errDiskStalled)
	}
}

// runDiskWrites saves all the waiting writes together, until the replica stops or a write fails.
func (n *node) runDiskWrites() error {
	for n.lifetime.Err() == nil {
		var updates []logUpdate
		var responses []*raftpb.Message
		for _, write := range n.disk.writes.takeAll(n.lifetime) {
			if write.update != nil {
				updates = append(updates, *write.update)
			}
			responses = append(responses, write.responses...)
		}
		if len(updates) > 0 {
			if n.config.beforeWrite != nil {
				n.config.beforeWrite()
			}
			if err := n.disk.storage.saveUpdates(updates...); err != nil {
				return err
			}
		}
		n.handleEvent(func() { n.finishWrites(len(updates), responses) })
	}
	return nil
}

func (n *node) finishWrites(updateCount int, responses []*raftpb.Message) {
	if updateCount > 0 {
		if n.disk.isStalled() {
			n.config.Logger.Info("the disk has resumed", "directory", n.disk.storage.directory)
		}
		n.disk.pendingCount -= updateCount
		n.disk.elapsedTicks = 0
	}
	for _, response := range responses {
		n.sendMessage(response)
	}
}
