package replica

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// maxTrailingBytes bounds the entries that stay in memory after a snapshot has replaced them.
const maxTrailingBytes = 16 << 20

// memoryLog is the raft.Storage. An update reaches it before it reaches the disk,
// so Raft never waits for a read. The node's mutex guards it.
type memoryLog struct {
	*raft.MemoryStorage
	hardState *raftpb.HardState
	snapshot  *raftpb.Snapshot
	// inSnapshot and committed summarize the log up to the snapshot, and up to the last entry that was queued for the applier.
	inSnapshot, committed logSummary
}

// InitialState implements raft.Storage.
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, l.committed.Members.buildConfState(), nil
}

// Snapshot implements raft.Storage. A replica refuses a snapshot that does not list it
// as a member, so after a membership change Raft has to wait for the next one.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	if l.snapshot == nil || !slices.Equal(l.inSnapshot.Members, l.committed.Members) {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return l.snapshot, nil
}

func (l *memoryLog) applyUpdate(update logUpdate) error {
	l.hardState = update.hardState
	if update.snapshot != nil {
		summary, _, err := readSnapshotHeader(bytes.NewReader(update.snapshot.GetData()))
		if err != nil {
			return err
		}
		if err := l.ApplySnapshot(&raftpb.Snapshot{Metadata: update.snapshot.GetMetadata()}); err != nil {
			return fmt.Errorf("replace the log with a snapshot: %w", err)
		}
		l.snapshot, l.inSnapshot, l.committed = update.snapshot, summary, summary
	}
	return l.Append(update.entries)
}

// getLastEntry returns the term and the index at which the log ends.
func (l *memoryLog) getLastEntry() (term, index uint64) {
	index, _ = l.LastIndex() // A MemoryStorage fails only for an index outside the log.
	term, _ = l.Term(index)
	return term, index
}

// listEntries returns the entries from firstIndex to lastIndex, which must be within the log.
func (l *memoryLog) listEntries(firstIndex, lastIndex uint64) []*raftpb.Entry {
	entries, _ := l.Entries(firstIndex, lastIndex+1, math.MaxUint64) // This fails only if the log is empty.
	return entries
}

// summarizeAll returns the summary of the whole log, including the entries that are not committed.
func (l *memoryLog) summarizeAll() (summary logSummary, err error) {
	summary = l.committed
	_, lastIndex := l.getLastEntry()
	for _, entry := range l.listEntries(summary.Index+1, lastIndex) {
		if summary, err = summary.addEntry(entry); err != nil {
			break
		}
	}
	return summary, err
}

// compactEntries adopts a snapshot of this replica's own state. It keeps up to trailingCount
// of the replaced entries, so that a follower which lags a little needs no snapshot.
func (l *memoryLog) compactEntries(snapshot *raftpb.Snapshot, summary logSummary, trailingCount uint64) error {
	if summary.Index <= l.inSnapshot.Index {
		return nil // The leader has sent a later snapshot in the meantime.
	}
	l.snapshot, l.inSnapshot = snapshot, summary
	firstIndex, _ := l.FirstIndex()
	trailingBytes := 0
	for _, entry := range slices.Backward(l.listEntries(firstIndex, summary.Index)) {
		if trailingBytes += len(entry.GetData()); trailingBytes > maxTrailingBytes || summary.Index-entry.GetIndex() >= trailingCount {
			return l.Compact(entry.GetIndex())
		}
	}
	return nil
}
