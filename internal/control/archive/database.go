// Package archive is the managers' store for data that is too large for the Raft log, and that must be writable without a quorum.
//
// It is an ordered map in which the highest revision of each key wins, so replicas converge in any order.
// A write goes to all replicas and succeeds on two. Each replica also pulls the others' changes, which
// repairs a missed write or an empty disk. A read merges the replicas that answer.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sync/semaphore"
)

const (
	lockTimeout = time.Second
	fileMode    = 0o600
	// A stored value starts with its Revision, its EndAt and its change number.
	numberSize = 8
	headerSize = 3 * numberSize
)

var (
	entriesBucket = []byte("entries")
	// changesBucket maps the number of each entry's latest change to its EndAt and its key.
	changesBucket = []byte("changes")
	// metadataBucket holds the two keys below, and the cursor of each peer under cursorKeyPrefix.
	metadataBucket            = []byte("metadata")
	databaseIDKey, horizonKey = []byte("id"), []byte("horizon")

	errCorrupt = errors.New("the file is corrupt")
)

// Entry is one element of the map.
type Entry struct {
	Key      string
	Revision uint64
	// EndAt is the Unix time in nanoseconds from which the entry ages.
	EndAt int64
	Data  []byte
}

// supersedes breaks a tie by the data, so that all replicas choose the same entry.
func (e Entry) supersedes(other Entry) bool {
	return cmp.Or(cmp.Compare(e.Revision, other.Revision), bytes.Compare(e.Data, other.Data)) > 0
}

// Limits bounds a Database.
type Limits struct {
	Retention time.Duration
	// MaxSize is in bytes. Above it, the oldest entries are deleted before Retention has passed.
	MaxSize int64
}

// Database is one replica's copy of the map. It is safe for concurrent use.
type Database struct {
	bolt   *bbolt.DB
	limits Limits
	// writer admits one Put at a time, so a stalled disk holds the memory of only that one.
	writer *semaphore.Weighted
	writes writeMonitor
	// id is random. It tells the peers that an empty disk has restarted the change numbers.
	id uint64
	// sizeHorizon is the time before which MaxSize has deleted entries.
	sizeHorizon atomic.Int64
}

// OpenDatabase opens or creates the file at path. It renames a corrupt file and starts empty, because the peers have its entries.
func OpenDatabase(path string, limits Limits, logger *slog.Logger) (*Database, error) {
	d := &Database{limits: limits, writer: semaphore.NewWeighted(1)}
	err := d.open(path)
	if slices.ContainsFunc([]error{errCorrupt, bolterrors.ErrInvalid, bolterrors.ErrChecksum}, func(cause error) bool { return errors.Is(err, cause) }) {
		logger.Error("the history database is corrupt, and will be copied from the other managers", "path", path, "error", err)
		if err = os.Rename(path, path+".corrupt"); err == nil {
			err = d.open(path)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return d, nil
}

func (d *Database) open(path string) error {
	return recoverCorruption(func() (err error) {
		if d.bolt, err = bbolt.Open(path, fileMode, &bbolt.Options{Timeout: lockTimeout, FreelistType: bbolt.FreelistMapType}); err != nil {
			return err
		}
		if err := d.bolt.Update(d.loadMetadata); err != nil {
			return errors.Join(err, d.bolt.Close())
		}
		return nil
	})
}

func (d *Database) loadMetadata(transaction *bbolt.Tx) error {
	for _, name := range [][]byte{entriesBucket, changesBucket, metadataBucket} {
		if _, err := transaction.CreateBucketIfNotExists(name); err != nil {
			return err
		}
	}
	metadata := transaction.Bucket(metadataBucket)
	d.id = cmp.Or(decodeNumber(metadata.Get(databaseIDKey), 0), rand.Uint64())
	d.sizeHorizon.Store(int64(decodeNumber(metadata.Get(horizonKey), 0)))
	return metadata.Put(databaseIDKey, encodeNumbers(d.id))
}

// Close waits for the open transactions.
func (d *Database) Close() error { return d.bolt.Close() }

// recoverCorruption converts the panic or the memory fault with which bbolt reports a corrupt page.
func recoverCorruption(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errCorrupt, cause)
		}
	}()
	return operation()
}

func (d *Database) update(operation func(*bbolt.Tx) error) error {
	return d.writes.observeWrite(func() error {
		return recoverCorruption(func() error { return d.bolt.Update(operation) })
	})
}

func (d *Database) view(operation func(*bbolt.Tx) error) error {
	return recoverCorruption(func() error { return d.bolt.View(operation) })
}

// Put durably stores each of entries that supersedes the stored one and has not expired.
// It returns when ctx ends even if the disk has stalled, and the write may then still complete.
func (d *Database) Put(ctx context.Context, entries []Entry) error {
	if err := d.writer.Acquire(ctx, 1); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() {
		defer d.writer.Release(1)
		result <- d.update(func(transaction *bbolt.Tx) error { return d.putEntries(transaction, entries) })
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *Database) putEntries(transaction *bbolt.Tx, entries []Entry) error {
	stored, changes, horizon := transaction.Bucket(entriesBucket), transaction.Bucket(changesBucket), d.GetHorizon()
	changes.FillPercent = 1 // Its keys only rise.
	for _, entry := range entries {
		key := []byte(entry.Key)
		previous := stored.Get(key)
		if entry.EndAt < horizon || (previous != nil && !entry.supersedes(decodeEntry("", previous))) {
			continue
		}
		number, err := changes.NextSequence()
		if previous != nil {
			err = errors.Join(err, changes.Delete(previous[2*numberSize:headerSize]))
		}
		err = errors.Join(err,
			stored.Put(key, append(encodeNumbers(entry.Revision, uint64(entry.EndAt), number), entry.Data...)),
			changes.Put(encodeNumbers(number), append(encodeNumbers(uint64(entry.EndAt)), key...)))
		if err != nil {
			return fmt.Errorf("store key %q: %w", entry.Key, err)
		}
	}
	return nil
}

// decodeEntry returns an entry that shares its Data with value.
func decodeEntry(key string, value []byte) Entry {
	return Entry{Key: key, Revision: decodeNumber(value, 0), EndAt: int64(decodeNumber(value, 1)), Data: value[headerSize:]}
}

func encodeNumbers(numbers ...uint64) (encoded []byte) {
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return encoded
}

// decodeNumber returns zero for a missing value.
func decodeNumber(encoded []byte, index int) uint64 {
	if encoded == nil {
		return 0
	}
	return binary.BigEndian.Uint64(encoded[index*numberSize:])
}
