package replica

import (
	"os"
	"path/filepath"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// maxReplayBytes is the size of the applied entries that triggers a snapshot. It bounds the
	// time that a restart spends on the log, because one entry may hold a batch of any size.
	maxReplayBytes = 1 << 20
	// A large state waits for entries of 1/replayShareDivisor of its size, because it would otherwise be written each second under load.
	replayShareDivisor    = 2
	snapshotCheckInterval = time.Second
)

// runCompaction replaces the applied entries with snapshots, until the replica stops or a snapshot fails.
func (n *node) runCompaction() error {
	var bytesInSnapshot int64
	replayLimitBytes := int64(maxReplayBytes)
	for ctxtime.Sleep(n.lifetime, snapshotCheckInterval) == nil {
		n.mutex.Lock()
		snapshotIndex := n.log.snapshotIndex
		n.mutex.Unlock()
		applied, appliedBytes := n.applier.applied.Load(), n.applier.appliedBytes.Load()
		isDue := applied.Index >= snapshotIndex+n.config.SnapshotThreshold || appliedBytes-bytesInSnapshot >= replayLimitBytes
		if applied.Index > snapshotIndex && isDue {
			if err := n.takeSnapshot(); err != nil {
				return err
			}
			file, err := os.Stat(filepath.Join(n.disk.storage.directory, snapshotFileName))
			if err != nil {
				return err
			}
			bytesInSnapshot = appliedBytes
			replayLimitBytes = max(maxReplayBytes, file.Size()/replayShareDivisor)
		}
	}
	return nil
}

func (n *node) takeSnapshot() error {
	captured, err := n.applier.captureState()
	if err != nil {
		return err
	}
	if err := n.disk.storage.writeSnapshot(captured.summary.Index, captured.encode); err != nil {
		return err
	}
	n.handleEvent(func() {
		err = n.log.compactEntries(captured.summary.Index, n.config.SnapshotThreshold/2)
		n.disk.queueWrite(diskWrite{update: &logUpdate{hardState: n.log.hardState, compactIndex: captured.summary.Index}})
	})
	return err
}

// runSnapshotBuilder encodes the applied state whenever a follower needs it, until the replica stops.
func (n *node) runSnapshotBuilder() error {
	for {
		select {
		case <-n.lifetime.Done():
			return nil
		case <-n.log.snapshotNeeded:
		}
		captured, err := n.applier.captureState()
		if err != nil {
			return err
		}
		snapshot, err := captured.buildSnapshot()
		if err != nil {
			return err
		}
		n.handleEvent(func() {
			n.log.outgoing, n.log.outgoingMembers = snapshot, captured.summary.Members
			if len(n.log.snapshotNeeded) > 0 {
				<-n.log.snapshotNeeded // This snapshot also answers the calls that Raft has made in the meantime.
			}
		})
	}
}
