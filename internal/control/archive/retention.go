package archive

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/time/rate"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	sizeCheckInterval = time.Minute
	expiryInterval    = time.Hour
	// maxBatchSize entries bound how long one transaction keeps other writes waiting.
	maxBatchSize = 20_000
	// A database above its size loses one of evictionStepCount parts of its time span at a time.
	evictionStepCount = 16
)

// GetHorizon returns the Unix time in nanoseconds before which entries may have been deleted.
func (d *Database) GetHorizon() int64 {
	now := d.limits.GetTime()
	return max(now.Add(-d.limits.Retention).UnixNano(), min(d.sizeHorizon.Load(), now.UnixNano()))
}

// GetTruncation returns the time before which Limits.MaxSize has deleted entries that Limits.Retention would keep.
// It is the zero Time if there are none, or if the database has since got room to grow, as after a higher limit.
func (d *Database) GetTruncation() time.Time {
	horizon := time.Unix(0, d.sizeHorizon.Load())
	if d.measuredSize.Load() < d.limits.MaxSize/2 || horizon.Before(d.limits.GetTime().Add(-d.limits.Retention)) {
		return time.Time{}
	}
	return horizon
}

// getEvictionHorizon returns the time before which a size limit has deleted entries, here or where they were copied from.
func (d *Database) getEvictionHorizon() int64 {
	return max(d.sizeHorizon.Load(), d.inheritedHorizon.Load())
}

// inheritHorizon raises the inherited horizon of an unfilled database to that of a peer or a backup.
func (d *Database) inheritHorizon(horizon int64) error {
	if horizon <= d.inheritedHorizon.Load() {
		return nil
	}
	return d.updateIfUnfilled(func(metadata *bbolt.Bucket) error {
		metadata.Tx().OnCommit(func() { d.inheritedHorizon.Store(horizon) })
		return metadata.Put(inheritedHorizonKey, encodeNumbers(uint64(horizon)))
	})
}

func (d *Database) markFilled() error {
	return d.updateIfUnfilled(func(metadata *bbolt.Bucket) error { return metadata.Delete(isUnfilledKey) })
}

func (d *Database) updateIfUnfilled(updateMetadata func(*bbolt.Bucket) error) error {
	var isUnfilled bool
	err := d.view(func(transaction *bbolt.Tx) error {
		isUnfilled = transaction.Bucket(metadataBucket).Get(isUnfilledKey) != nil
		return nil
	})
	if err != nil || !isUnfilled {
		return err
	}
	return d.update(func(transaction *bbolt.Tx) error { return updateMetadata(transaction.Bucket(metadataBucket)) })
}

// MeasureSize returns the bytes in use. The file does not shrink, but reuses its free pages.
func (d *Database) MeasureSize() (size int64, err error) {
	var file *bbolt.DB
	// A write transaction releases the pages that the previous one has freed.
	err = d.update(func(transaction *bbolt.Tx) error {
		file, size = transaction.DB(), transaction.Size()
		return nil
	})
	if err != nil {
		return 0, err
	}
	size -= int64(file.Stats().FreeAlloc)
	d.measuredSize.Store(size)
	return size, nil
}

// EnforceLimits deletes old entries periodically, until ctx ends.
func (d *Database) EnforceLimits(ctx context.Context, logger *slog.Logger) {
	expiry := rate.Sometimes{Interval: expiryInterval}
	for ctxtime.Sleep(ctx, sizeCheckInterval) == nil {
		var err error
		expiry.Do(func() { _, err = d.deleteExpired(ctx) })
		previous := d.sizeHorizon.Load()
		if err = cmp.Or(err, d.evictOldest(ctx)); err != nil && ctx.Err() == nil {
			logger.Error("cannot delete old history", "error", err)
		}
		if horizon := d.sizeHorizon.Load(); horizon != previous {
			logger.Warn("the history has reached its size limit", "max_bytes", d.limits.MaxSize, "oldest_time", time.Unix(0, horizon))
		}
	}
}

// evictOldest advances the horizon until the database is within its size.
func (d *Database) evictOldest(ctx context.Context) error {
	for oldest := d.GetHorizon(); oldest < d.limits.GetTime().UnixNano(); {
		size, err := d.MeasureSize()
		if err != nil || size <= d.limits.MaxSize {
			return err
		}
		horizon := oldest + (d.limits.GetTime().UnixNano()-oldest)/evictionStepCount + 1
		d.sizeHorizon.Store(horizon)
		err = d.update(func(transaction *bbolt.Tx) error {
			return transaction.Bucket(metadataBucket).Put(horizonKey, encodeNumbers(uint64(horizon)))
		})
		if err != nil {
			return err
		}
		if oldest, err = d.deleteExpired(ctx); err != nil {
			return err
		}
	}
	return nil
}

// deleteExpired deletes the entries that end before the horizon, and returns the lowest EndAt that remains.
func (d *Database) deleteExpired(ctx context.Context) (oldest int64, err error) {
	horizon, oldest := d.GetHorizon(), int64(math.MaxInt64)
	for next := encodeNumbers(0); next != nil && err == nil; err = cmp.Or(err, ctx.Err()) {
		err = d.update(func(transaction *bbolt.Tx) (err error) {
			stored, changes := transaction.Bucket(entriesBucket), transaction.Bucket(changesBucket)
			var expired [][2][]byte
			cursor := changes.Cursor()
			number, value := cursor.Seek(next)
			for count := 0; number != nil && count < maxBatchSize; count++ {
				if endAt := int64(decodeNumber(value, 0)); endAt < horizon {
					expired = append(expired, [2][]byte{number, value[numberSize:]})
				} else {
					oldest = min(oldest, endAt)
				}
				number, value = cursor.Next()
			}
			next = bytes.Clone(number)
			for _, keys := range expired {
				// A change has no checksum, and outlasts a corrupt entry. So the entry's own EndAt decides.
				if value := d.verifyValue(keys[1], stored.Get(keys[1])); value != nil && decodeEntry("", value).EndAt >= horizon {
					err = cmp.Or(err, changes.Delete(keys[0]), storeEntry(transaction, decodeEntry(string(keys[1]), value), value))
				} else {
					err = cmp.Or(err, changes.Delete(keys[0]), stored.Delete(keys[1]))
				}
			}
			return err
		})
	}
	return oldest, err
}
