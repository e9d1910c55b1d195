package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palomar-broadcast/treecast/internal/durable"
)

// The snapshot file holds an encoded snapshot and its checksum.
const (
	snapshotFileName = "snapshot"
)

func (s *storage) saveSnapshot(snapshot *raftpb.Snapshot) error {
	return s.writeSnapshot(snapshot.GetMetadata().GetIndex(), func(writer io.Writer) error {
		_, err := writer.Write(snapshot.GetData())
		return err
	})
}

// writeSnapshot replaces the snapshot file atomically, unless that is already at index or beyond.
// It may run concurrently with saveUpdates, so a large snapshot delays no commit.
func (s *storage) writeSnapshot(index uint64, encode func(io.Writer) error) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if index <= s.snapshotIndex {
		return nil
	}
	return s.runOperation("write a snapshot", func() error {
		err := durable.WriteStream(filepath.Join(s.directory, snapshotFileName), 0o600, func(file io.Writer) error {
			checksum := durable.NewChecksum()
			if err := encode(io.MultiWriter(file, checksum)); err != nil {
				return err
			}
			_, err := file.Write(checksum.Sum(nil))
			return err
		})
		if err == nil {
			s.snapshotIndex = index
		}
		return err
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
	data, err := durable.VerifyChecksum(record)
	if err != nil {
		return nil, fmt.Errorf("the snapshot is corrupt: %w", err)
	}
	summary, _, err := readSnapshotHeader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	s.snapshotIndex = summary.Index
	return summary.wrapSnapshot(data), nil
}
