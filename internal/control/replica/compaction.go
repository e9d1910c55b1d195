package replica

import "github.com/palomar-broadcast/treecast/internal/ctxtime"

// maxReplayBytes is the size of the applied entries that triggers a snapshot.
const maxReplayBytes = 1 << 20

// limitReplaySize bounds the time that a restart spends on the log. Raft's own
// threshold counts entries, and one entry may hold a batch of any size.
func (r *Replica) limitReplaySize() {
	var bytesInSnapshot int64
	for ctxtime.Sleep(r.lifetime, snapshotCheckInterval) == nil {
		// Raft logs a failed snapshot, and the next check repeats it.
		if applied := r.applier.appliedBytes.Load(); applied-bytesInSnapshot >= maxReplayBytes && r.raft.Snapshot().Error() == nil {
			bytesInSnapshot = applied
		}
	}
}
