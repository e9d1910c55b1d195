package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"go.etcd.io/raft/v3/raftpb"
)

const snapshotFileName = "snapshot"

// saveSnapshot replaces the snapshot file atomically, unless that holds a later snapshot.
// It may run concurrently with saveUpdates, so a large snapshot delays no commit.
func (s *storage) saveSnapshot(snapshot *raftpb.Snapshot) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if snapshot.GetMetadata().GetIndex() <= s.snapshotIndex {
		return nil
	}
	return s.runOperation("write a snapshot", func() error {
		record, err := encodeRecord(snapshot)
		if err != nil {
			return err
		}
		if err := renameio.WriteFile(filepath.Join(s.directory, snapshotFileName), record, 0o600, renameio.WithTempDir(s.directory)); err != nil {
			return err
		}
		if err := syncDirectory(s.directory); err != nil {
			return err
		}
		s.snapshotIndex = snapshot.GetMetadata().GetIndex()
		return nil
	})
}

// loadSnapshot returns nil if there is no snapshot. It deletes the files of interrupted writes.
func (s *storage) loadSnapshot() (*raftpb.Snapshot, error) {
	temporaryNames, err := fs.Glob(os.DirFS(s.directory), "."+snapshotFileName+"*")
	for _, name := range temporaryNames {
		err = errors.Join(err, os.Remove(filepath.Join(s.directory, name)))
	}
	if err != nil {
		return nil, err
	}
	record, err := os.ReadFile(filepath.Join(s.directory, snapshotFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	snapshot := &raftpb.Snapshot{}
	if err := decodeRecord(record, snapshot); err != nil {
		return nil, fmt.Errorf("the snapshot is corrupt: %w", err)
	}
	s.snapshotIndex = snapshot.GetMetadata().GetIndex()
	return snapshot, nil
}
