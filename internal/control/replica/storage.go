package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const (
	storageDirectoryName = "raft"
	databaseFileName     = "log.db"
	storageVersion       = 1
	storageVersionKey    = "TreecastStorageVersion"
	// currentTermKey is the key under which Raft stores its term.
	currentTermKey = "CurrentTerm"
	lockTimeout    = 2 * time.Second
)

var errStorageLocked = errors.New("another process, probably a running manager, has locked the database")

// storage is a replica's disk. It implements Raft's LogStore, StableStore and
// SnapshotStore, and stops the replica on the first failure. Raft by itself
// would retry some failures forever and panic on others.
type storage struct {
	directory string
	database  *raftboltdb.BoltStore
	snapshots *raft.FileSnapshotStore
	stop      func(error)

	mutex                   sync.Mutex
	lastEntry, lastSnapshot nodeapi.Position
}

// openStorage opens or creates the storage in directory and verifies all of it.
func openStorage(directory string, stop func(error)) (*storage, error) {
	s := &storage{directory: directory, stop: stop}
	if err := s.runOperation("open", s.openFiles); err != nil {
		return nil, err
	}
	for _, verify := range []func() error{s.verifyVersion, s.verifySnapshot, s.verifyLog} {
		if err := s.runOperation("verify", verify); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

func (s *storage) openFiles() (err error) {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	// An older snapshot is useless, because compaction removes the entries that follow it.
	const retainedSnapshotCount = 1
	if s.snapshots, err = raft.NewFileSnapshotStoreWithLogger(s.directory, retainedSnapshotCount, hclog.NewNullLogger()); err != nil {
		return err
	}
	s.database, err = raftboltdb.New(raftboltdb.Options{
		Path:        filepath.Join(s.directory, databaseFileName),
		BoltOptions: &bbolt.Options{Timeout: lockTimeout, FreelistType: bbolt.FreelistMapType},
	})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return errStorageLocked
	}
	return err
}

func (s *storage) Close() error { return s.database.Close() }

// runOperation stops the replica if operation fails. bbolt reports a corrupt
// page with a panic or a fault in its memory map, so both become errors here.
func (s *storage) runOperation(name string, operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s is corrupt: %v", databaseFileName, cause)
		}
		if err != nil {
			err = fmt.Errorf("storage in %s: %s: %w", s.directory, name, err)
			s.stop(err)
		}
	}()
	return operation()
}

func (s *storage) verifyVersion() error {
	version, err := s.database.GetUint64([]byte(storageVersionKey))
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return s.database.SetUint64([]byte(storageVersionKey), storageVersion)
	}
	if err == nil && version != storageVersion {
		return fmt.Errorf("storage format version is %d, this program supports %d", version, storageVersion)
	}
	return err
}

func (s *storage) Get(key []byte) ([]byte, error) { return s.database.Get(key) }

func (s *storage) GetUint64(key []byte) (uint64, error) { return s.database.GetUint64(key) }

func (s *storage) Set(key, value []byte) error {
	return s.runOperation("write "+string(key), func() error { return s.database.Set(key, value) })
}

// SetUint64 hides a failure to write the term, on which Raft would panic. The
// replica has stopped by then, and its transport passes no further message.
func (s *storage) SetUint64(key []byte, value uint64) error {
	err := s.runOperation("write "+string(key), func() error { return s.database.SetUint64(key, value) })
	if string(key) == currentTermKey {
		return nil
	}
	return err
}

// getLastPosition returns the position at which the stored log ends.
func (s *storage) getLastPosition() nodeapi.Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastEntry.Compare(s.lastSnapshot) < 0 {
		return s.lastSnapshot
	}
	return s.lastEntry
}

func (s *storage) setPosition(field *nodeapi.Position, raftTerm, raftIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*field = unpackPosition(raftTerm, raftIndex)
}
