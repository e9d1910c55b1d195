package replica

import (
	"fmt"
	"math"

	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// logUpdate is one change of the stored log. The whole log is the update of an empty disk.
type logUpdate struct {
	// hardState holds the term, the vote and the commit index. It is always set.
	hardState *raftpb.HardState
	// snapshot, if set, replaces all stored entries.
	snapshot *raftpb.Snapshot
	// entries replace the stored ones from the index of the first one on.
	entries []*raftpb.Entry
	// compactIndex, if set, is the last entry that a saved snapshot has made unnecessary.
	compactIndex uint64
}

// getLastEntry returns the term and the index at which the update ends.
func (u logUpdate) getLastEntry() (term, index uint64) {
	if count := len(u.entries); count > 0 {
		return u.entries[count-1].GetTerm(), u.entries[count-1].GetIndex()
	}
	return u.snapshot.GetMetadata().GetTerm(), u.snapshot.GetMetadata().GetIndex()
}

func (u logUpdate) getLastPosition() nodeapi.Position { return unpackPosition(u.getLastEntry()) }

// saveUpdates makes updates durable, in one transaction of the database.
func (s *storage) saveUpdates(updates ...logUpdate) error {
	for _, update := range updates {
		if update.snapshot != nil {
			if err := s.saveSnapshot(update.snapshot); err != nil {
				return err
			}
		}
	}
	return s.runOperation("write the log", func() error {
		return s.database.Update(func(transaction *bbolt.Tx) error {
			for _, update := range updates {
				if err := writeUpdate(transaction, update); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func writeUpdate(transaction *bbolt.Tx, update logUpdate) error {
	entries := transaction.Bucket(entryBucket)
	entries.FillPercent = 1 // Keys are only appended, so a page needs no free space.
	firstReplacedIndex := uint64(math.MaxUint64)
	if update.snapshot != nil {
		firstReplacedIndex = 0
	} else if len(update.entries) > 0 {
		firstReplacedIndex = update.entries[0].GetIndex()
	}
	if err := deleteEntries(entries, firstReplacedIndex, math.MaxUint64); err != nil {
		return err
	}
	if err := deleteEntries(entries, 0, update.compactIndex); err != nil {
		return err
	}
	for _, entry := range update.entries {
		record, err := encodeRecord(entry)
		if err != nil {
			return err
		}
		if err := entries.Put(encodeUint64(entry.GetIndex()), record); err != nil {
			return err
		}
	}
	record, err := encodeRecord(update.hardState)
	if err != nil {
		return err
	}
	return transaction.Bucket(stateBucket).Put(hardStateKey, record)
}

func deleteEntries(entries *bbolt.Bucket, firstIndex, lastIndex uint64) error {
	var indices []uint64 // A cursor may skip keys if they are deleted while it moves.
	cursor := entries.Cursor()
	for key, _ := cursor.Seek(encodeUint64(firstIndex)); key != nil && decodeUint64(key) <= lastIndex; key, _ = cursor.Next() {
		indices = append(indices, decodeUint64(key))
	}
	for _, index := range indices {
		if err := entries.Delete(encodeUint64(index)); err != nil {
			return err
		}
	}
	return nil
}

// loadLog returns the snapshot and the entries that continue it.
func (s *storage) loadLog() (logUpdate, error) {
	snapshot, err := s.loadSnapshot()
	if err != nil {
		return logUpdate{}, err
	}
	stored := logUpdate{hardState: &raftpb.HardState{}, snapshot: snapshot}
	if err := s.database.View(stored.readDatabase); err != nil {
		return logUpdate{}, err
	}
	hadEntries := len(stored.entries) > 0
	if err := stored.alignWithSnapshot(); err != nil {
		return logUpdate{}, err
	}
	if hadEntries && len(stored.entries) == 0 {
		// Later entries must not be appended behind ones that the snapshot has replaced.
		err = s.database.Update(func(transaction *bbolt.Tx) error { return writeUpdate(transaction, stored) })
	}
	return stored, err
}

func (u *logUpdate) readDatabase(transaction *bbolt.Tx) error {
	if record := transaction.Bucket(stateBucket).Get(hardStateKey); record != nil {
		if err := decodeRecord(record, u.hardState); err != nil {
			return fmt.Errorf("the record of the term and the vote is corrupt: %w", err)
		}
	}
	return transaction.Bucket(entryBucket).ForEach(func(key, record []byte) error {
		entry := &raftpb.Entry{}
		if err := decodeRecord(record, entry); err != nil {
			return fmt.Errorf("log entry %d is corrupt: %w", decodeUint64(key)&counterMask, err)
		}
		u.entries = append(u.entries, entry)
		return nil
	})
}

// alignWithSnapshot drops the entries that the snapshot replaces, and verifies that the
// others continue it. A snapshot is saved before the database is changed, so after a
// crash the database may end before the snapshot, or conflict with it.
func (u *logUpdate) alignWithSnapshot() error {
	snapshot := u.snapshot.GetMetadata()
	for len(u.entries) > 0 && u.entries[0].GetIndex() <= snapshot.GetIndex() {
		if u.entries[0].GetIndex() == snapshot.GetIndex() && u.entries[0].GetTerm() != snapshot.GetTerm() {
			u.entries = nil
			break
		}
		u.entries = u.entries[1:]
	}
	nextIndex := snapshot.GetIndex() + 1
	for _, entry := range u.entries {
		if entry.GetIndex() == nextIndex {
			nextIndex++
		}
	}
	lastTerm, lastIndex := u.getLastEntry()
	if nextIndex <= max(lastIndex, u.hardState.GetCommit()) {
		return fmt.Errorf("log entry %d is missing, and no snapshot replaces it", nextIndex&counterMask)
	}
	u.hardState.Commit = new(max(u.hardState.GetCommit(), snapshot.GetIndex()))
	if u.hardState.GetTerm() < lastTerm {
		u.hardState.Term, u.hardState.Vote = new(lastTerm), nil
	}
	return nil
}
