package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/hashicorp/raft"
)

func (s *storage) List() ([]*raft.SnapshotMeta, error) { return s.snapshots.List() }

// Open verifies the snapshot's checksum. A missing snapshot is no failure of the
// disk: a newer one may have replaced it since the caller's List.
func (s *storage) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	metadata, reader, err := s.snapshots.Open(id)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.stop(fmt.Errorf("storage in %s: snapshot %s is corrupt: %w", s.directory, id, err))
	}
	return metadata, reader, err
}

func (s *storage) Create(version raft.SnapshotVersion, index, term uint64, members raft.Configuration,
	membersIndex uint64, transport raft.Transport,
) (raft.SnapshotSink, error) {
	sink := &snapshotSink{storage: s, term: term, index: index}
	err := s.runOperation("create a snapshot", func() (err error) {
		sink.SnapshotSink, err = s.snapshots.Create(version, index, term, members, membersIndex, transport)
		return err
	})
	if err != nil {
		return nil, err
	}
	return sink, nil
}

func (s *storage) verifySnapshot() error {
	snapshots, err := s.List()
	if err != nil || len(snapshots) == 0 {
		return err
	}
	metadata, reader, err := s.snapshots.Open(snapshots[0].ID)
	if err != nil {
		return fmt.Errorf("snapshot %s is corrupt: %w", snapshots[0].ID, err)
	}
	s.setPosition(&s.lastSnapshot, metadata.Term, metadata.Index)
	return reader.Close()
}

// snapshotSink stops the replica when a snapshot cannot be written.
type snapshotSink struct {
	raft.SnapshotSink
	storage     *storage
	term, index uint64
}

func (s *snapshotSink) Write(data []byte) (count int, err error) {
	err = s.storage.runOperation("write a snapshot", func() (err error) {
		count, err = s.SnapshotSink.Write(data)
		return err
	})
	return count, err
}

func (s *snapshotSink) Close() error {
	if err := s.storage.runOperation("write a snapshot", s.SnapshotSink.Close); err != nil {
		return err
	}
	s.storage.setPosition(&s.storage.lastSnapshot, s.term, s.index)
	return nil
}

// getSnapshotIndex returns the Raft index of the last entry that the snapshot replaces.
func (s *storage) getSnapshotIndex() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return packCounter(s.lastSnapshot.Epoch, s.lastSnapshot.Index)
}
