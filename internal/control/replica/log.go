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
const maxTrailingBytes = 4 << 20

// memoryLog is the raft.Storage. An update reaches it before it reaches the disk,
// so Raft never waits for a read. The node's mutex guards it.
type memoryLog struct {
	*raft.MemoryStorage
	hardState *raftpb.HardState
	// committed summarizes the log up to the last entry that was queued for the applier.
	committed logSummary
	// snapshotIndex is that of the last entry in the snapshot on the disk.
	snapshotIndex uint64

	// outgoing is a snapshot for a follower, with the members outgoingMembers. It is built after a signal on snapshotNeeded.
	outgoing        *raftpb.Snapshot
	outgoingMembers membership
	snapshotNeeded  wakeup
}

// InitialState implements raft.Storage.
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, l.committed.Members.buildConfState(), nil
}

// Snapshot implements raft.Storage. Raft repeats the call after each heartbeat, so a snapshot is built
// only on demand. The log must continue it, and a follower refuses one that does not list it as a member.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	snapshot := l.outgoing
	l.outgoing = nil
	firstIndex, _ := l.FirstIndex()
	if snapshot == nil || snapshot.GetMetadata().GetIndex()+1 < firstIndex || !slices.Equal(l.outgoingMembers, l.committed.Members) {
		l.snapshotNeeded.signal()
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshot, nil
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
		l.snapshotIndex, l.committed = summary.Index, summary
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

// compactEntries drops the entries up to snapshotIndex. It keeps up to trailingCount
// of them, so that a follower which lags a little needs no snapshot.
func (l *memoryLog) compactEntries(snapshotIndex, trailingCount uint64) error {
	if snapshotIndex <= l.snapshotIndex {
		return nil // The leader has sent a later snapshot in the meantime.
	}
	l.snapshotIndex, l.outgoing = snapshotIndex, nil
	firstIndex, _ := l.FirstIndex()
	trailingBytes := 0
	for _, entry := range slices.Backward(l.listEntries(firstIndex, snapshotIndex)) {
		if trailingBytes += len(entry.GetData()); trailingBytes > maxTrailingBytes || snapshotIndex-entry.GetIndex() >= trailingCount {
			return l.Compact(entry.GetIndex())
		}
	}
	return nil
}
