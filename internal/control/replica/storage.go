package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"google.golang.org/protobuf/proto"

	"github.com/palomar-broadcast/treecast/internal/boltfile"
	"github.com/palomar-broadcast/treecast/internal/durable"
)

const (
	storageDirectoryName = "raft"
	databaseFileName     = "log.db"
	storageVersion       = 2
	lockTimeout          = 2 * time.Second
)

// The version has the same bucket and key in every format, so that any release can refuse a later one.
var (
	stateBucket  = []byte("conf")
	versionKey   = []byte("TreecastStorageVersion")
	hardStateKey = []byte("HardState")
	entryBucket  = []byte("entries")
)

var errStorageLocked = errors.New("another process, probably a running manager, has locked the database")

// storage is a replica's disk: a snapshot file, and a database with the term, the
// vote and the entries after the snapshot. It is read only when it is opened.
type storage struct {
	directory string
	database  *bbolt.DB

	snapshotMutex sync.Mutex
	snapshotIndex uint64
}

// openStorage opens or creates the storage in directory, verifies all of it and returns its content.
func openStorage(directory string) (*storage, logUpdate, error) {
	s := &storage{directory: directory}
	if err := s.runOperation("open", s.openDatabase); err != nil {
		return nil, logUpdate{}, err
	}
	var stored logUpdate
	err := s.runOperation("load", func() (err error) {
		if err := s.prepareFormat(); err != nil {
			return err
		}
		stored, err = s.loadLog()
		return err
	})
	if err != nil {
		return nil, logUpdate{}, errors.Join(err, s.Close())
	}
	return s, stored, nil
}

func (s *storage) openDatabase() (err error) {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	s.database, err = boltfile.Open(filepath.Join(s.directory, databaseFileName), 0o600, lockTimeout)
	if errors.Is(err, bolterrors.ErrTimeout) {
		return errStorageLocked
	}
	return err
}

func (s *storage) Close() error { return s.database.Close() }

// runOperation adds context to the error of operation. bbolt reports a corrupt
// page with a panic or a fault in its memory map, so both become errors here.
func (s *storage) runOperation(name string, operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s is corrupt: %v", databaseFileName, cause)
		}
		if err != nil {
			err = fmt.Errorf("storage in %s: %s: %w", s.directory, name, err)
		}
	}()
	return operation()
}

// prepareFormat initializes a new database, and migrates one of the previous version.
func (s *storage) prepareFormat() error {
	var version uint64
	err := s.database.View(func(transaction *bbolt.Tx) error {
		if state := transaction.Bucket(stateBucket); state != nil {
			version = decodeUint64(state.Get(versionKey))
		}
		return nil
	})
	switch {
	case err != nil:
	case version == 0:
		err = errors.Join(s.database.Update(createBuckets), durable.SyncDirectory(s.directory), durable.SyncDirectory(filepath.Dir(s.directory)))
	case version == 1:
		err = s.migrateVersion1()
	case version != storageVersion:
		err = fmt.Errorf("storage format version is %d, this program supports at most %d", version, storageVersion)
	}
	if err != nil {
		return err
	}
	// This is the last step of the migration, which a crash may have left undone.
	return os.RemoveAll(filepath.Join(s.directory, version1SnapshotDirectory))
}

func createBuckets(transaction *bbolt.Tx) error {
	if _, err := transaction.CreateBucket(entryBucket); err != nil {
		return err
	}
	state, err := transaction.CreateBucketIfNotExists(stateBucket)
	if err != nil {
		return err
	}
	return state.Put(versionKey, encodeUint64(storageVersion))
}

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// decodeUint64 returns 0 for the value of a missing key.
func decodeUint64(data []byte) uint64 {
	if data == nil {
		return 0
	}
	return binary.BigEndian.Uint64(data)
}

// encodeRecord appends a checksum to message, because bbolt checksums only its meta pages.
func encodeRecord(message proto.Message) ([]byte, error) {
	data, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, proto.Size(message)+durable.ChecksumSize), message)
	return durable.AppendChecksum(data), err
}

func decodeRecord(record []byte, message proto.Message) error {
	data, err := durable.VerifyChecksum(record)
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, message)
}
