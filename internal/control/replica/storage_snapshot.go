package replica

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// The snapshot file holds an encoded snapshot and its checksum.
const (
	snapshotFileName    = "snapshot"
	snapshotBufferBytes = 256 << 10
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
		file, err := renameio.NewPendingFile(filepath.Join(s.directory, snapshotFileName), renameio.WithTempDir(s.directory), renameio.WithPermissions(0o600))
		if err != nil {
			return err
		}
		defer func() { _ = file.Cleanup() }() // The next start deletes a file that remains.
		buffered, checksum := bufio.NewWriterSize(file, snapshotBufferBytes), crc32.New(checksumTable)
		if err := encode(io.MultiWriter(buffered, checksum)); err != nil {
			return err
		}
		_, _ = buffered.Write(checksum.Sum(nil)) // Flush returns the same error.
		if err := buffered.Flush(); err != nil {
			return err
		}
		if err := file.CloseAtomicallyReplace(); err != nil {
			return err
		}
		if err := syncDirectory(s.directory); err != nil {
			return err
		}
		s.snapshotIndex = index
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
	data, err := verifyChecksum(record)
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
