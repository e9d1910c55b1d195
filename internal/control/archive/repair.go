package archive

import (
	"bytes"
	"context"
	"errors"
	"time"

	"go.etcd.io/bbolt"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	repairInterval  = 5 * time.Second
	repairPageSize  = 2000
	cursorKeyPrefix = "cursor/"
)

// changeCursor is a position in the changes of one database.
type changeCursor struct {
	DatabaseID, Number uint64
}

// listChanges returns one page of the entries that have changed after a position, and the position of the last one.
// It skips the changes by the batches with skippedIDs.
func (d *Database) listChanges(after changeCursor, skippedIDs []uint64) (entries []Entry, last changeCursor, err error) {
	err = d.view(func(transaction *bbolt.Tx) error {
		stored, changes := transaction.Bucket(entriesBucket), transaction.Bucket(changesBucket)
		if last = after; after.DatabaseID != d.id || after.Number > changes.Sequence() {
			last = changeCursor{DatabaseID: d.id} // This replica has returned with an empty or an old disk.
		}
		cursor, skipped := changes.Cursor(), d.batches.selectBatches(skippedIDs)
		for number, value := cursor.Seek(encodeNumbers(last.Number + 1)); number != nil && len(entries) < repairPageSize; number, value = cursor.Next() {
			for len(skipped) > 0 && skipped[0].last < decodeNumber(number, 0) {
				skipped = skipped[1:]
			}
			if len(skipped) > 0 && skipped[0].after < decodeNumber(number, 0) {
				last.Number = decodeNumber(number, 0)
				continue
			}
			key := value[numberSize:]
			if intact := d.verifyValue(key, stored.Get(key)); intact != nil && getChangeNumber(intact) == decodeNumber(number, 0) {
				entries, last.Number = append(entries, decodeEntry(string(key), bytes.Clone(intact))), decodeNumber(number, 0)
			}
		}
		return nil
	})
	return entries, last, err
}

// repairPeriodically calls repair periodically, and as soon as a peer that it has never copied is reachable, until ctx ends.
func (a *Archive) repairPeriodically(ctx context.Context) {
	for repairedAt := (time.Time{}); ctx.Err() == nil; {
		if time.Since(repairedAt) >= repairInterval || len(a.progress.listPendingPeers(a.config.ListPeers(), false)) > 0 {
			a.repair(ctx)
			repairedAt = time.Now()
		}
		_ = ctxtime.Sleep(ctx, catchUpInterval) // The loop checks ctx.
	}
}

// repair discards what is corrupt, and pulls the changes of each peer.
func (a *Archive) repair(ctx context.Context) {
	if a.repairer.Acquire(ctx, 1) != nil {
		return
	}
	defer a.repairer.Release(1)
	database, peers := a.config.Database, a.config.ListPeers()
	hasDiscarded, err := database.discardCorruptEntries(peers)
	if hasDiscarded {
		a.progress.resetCopies()
	}
	// The only replica keeps its file, because nothing can replace the intact pages.
	if len(peers) > 0 && database.hasCorruptPage.Load() {
		a.progress.resetCopies()
		err = database.discardFile()
	}
	if err = errors.Join(err, database.addChecksums()); err != nil {
		a.config.Logger.Error("cannot repair the history database", "error", err)
	}
	isFilled := len(listReachableIDs(peers)) > 0
	for _, peer := range peers {
		if err := a.pullChanges(ctx, peer); err != nil {
			isFilled = isFilled && peer.IsUnreachable
			a.config.Logger.Debug("cannot copy the history of a peer", "peer", peer.ID, "error", err)
		}
	}
	if isFilled {
		_ = database.markFilled() // The next repair repeats it.
	}
}

// pullChanges stores each page together with its cursor, so an old disk also has an old cursor.
func (a *Archive) pullChanges(ctx context.Context, peer Peer) error {
	database, cursorKey := a.config.Database, []byte(cursorKeyPrefix+peer.ID)
	var cursor changeCursor
	err := database.view(func(transaction *bbolt.Tx) error {
		encoded := transaction.Bucket(metadataBucket).Get(cursorKey)
		cursor = changeCursor{DatabaseID: decodeNumber(encoded, 0), Number: decodeNumber(encoded, 1)}
		return nil
	})
	for hasMore := true; hasMore && err == nil; {
		var page response
		if page, err = a.callPeer(ctx, peer, request{ListsChanges: true, After: cursor, StoredBatchIDs: database.batches.listIDs()}); err != nil {
			break
		}
		if err = database.inheritHorizon(page.Horizon); err != nil || page.Last == cursor {
			break
		}
		cursor, hasMore = page.Last, len(page.Changes) == repairPageSize
		err = database.update(func(transaction *bbolt.Tx) error {
			return errors.Join(database.putEntries(transaction, page.Changes),
				transaction.Bucket(metadataBucket).Put(cursorKey, encodeNumbers(cursor.DatabaseID, cursor.Number)))
		})
	}
	if err == nil {
		a.progress.recordCopy(peer.ID)
	}
	return err
}
