package replica

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// maxReplayBytes is the size of the applied entries that triggers a snapshot. It bounds the
	// time that a restart spends on the log, because one entry may hold a batch of any size.
	maxReplayBytes        = 1 << 20
	snapshotCheckInterval = time.Second
)

// runCompaction replaces the applied entries with snapshots, until the replica stops or a snapshot fails.
func (n *node) runCompaction() error {
	var bytesInSnapshot int64
	for ctxtime.Sleep(n.lifetime, snapshotCheckInterval) == nil {
		n.mutex.Lock()
		inSnapshot := n.log.inSnapshot
		n.mutex.Unlock()
		applied, appliedBytes := n.applier.applied.Load(), n.applier.appliedBytes.Load()
		isDue := applied.Index >= inSnapshot.Index+n.config.SnapshotThreshold || appliedBytes-bytesInSnapshot >= maxReplayBytes
		hasOutdatedMembers := inSnapshot.Index > 0 && !slices.Equal(applied.Members, inSnapshot.Members)
		if applied.Index > inSnapshot.Index && (isDue || hasOutdatedMembers) {
			if err := n.takeSnapshot(); err != nil {
				return err
			}
			bytesInSnapshot = appliedBytes
		}
	}
	return nil
}

func (n *node) takeSnapshot() error {
	captured, err := n.applier.captureState()
	if err != nil {
		return err
	}
	snapshot, err := captured.buildSnapshot()
	if err != nil {
		return err
	}
	if err := n.disk.storage.saveSnapshot(snapshot); err != nil {
		return err
	}
	n.handleEvent(func() {
		err = n.log.compactEntries(snapshot, captured.summary, n.config.SnapshotThreshold/2)
		n.disk.queueWrite(diskWrite{update: &logUpdate{hardState: n.log.hardState, compactIndex: captured.summary.Index}})
	})
	return err
}
