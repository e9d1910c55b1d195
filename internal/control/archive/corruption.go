package archive

import (
	"bytes"
	"errors"

	"go.etcd.io/bbolt"
)

// discardFile continues with an empty file.
func (d *Database) discardFile() error {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	d.hasCorruptPage.Store(false)
	d.batches.clear()
	return errors.Join(d.bolt.Close(), d.replaceFile(errCorrupt))
}

// discardCorruptEntries also deletes the cursors of peers, so that the next pull copies everything that this replica lacks.
// It cannot fetch single entries, because their keys may be corrupt too.
func (d *Database) discardCorruptEntries(peers []Peer) (hasDiscarded bool, err error) {
	var keys [][]byte
	for key := range d.corruptKeys.Range {
		d.corruptKeys.Delete(key)
		keys = append(keys, []byte(key.(string)))
	}
	if len(keys) == 0 {
		return false, nil
	}
	d.logger.Error("history entries are corrupt, and will be copied from the other managers", "path", d.path, "entry_count", len(keys))
	defer d.batches.clear()
	return true, d.update(func(transaction *bbolt.Tx) (err error) {
		stored := transaction.Bucket(entriesBucket)
		for _, key := range keys {
			if value := stored.Get(key); value == nil {
				d.hasCorruptPage.Store(true) // The key is out of order.
			} else if !d.isIntact(key, value) {
				err = errors.Join(err, stored.Delete(key))
			}
		}
		for _, peer := range peers {
			err = errors.Join(err, transaction.Bucket(metadataBucket).Delete([]byte(cursorKeyPrefix+peer.ID)))
		}
		return err
	})
}

// addChecksums stores one batch of the entries without a checksum again.
func (d *Database) addChecksums() error {
	var numbers [][]byte
	err := d.view(func(transaction *bbolt.Tx) error {
		cursor := transaction.Bucket(changesBucket).Cursor()
		for number, _ := cursor.First(); number != nil && decodeNumber(number, 0) <= d.lastUncheckedNumber && len(numbers) < maxBatchSize; number, _ = cursor.Next() {
			numbers = append(numbers, bytes.Clone(number))
		}
		return nil
	})
	if err != nil || len(numbers) == 0 {
		return err
	}
	return d.update(func(transaction *bbolt.Tx) (err error) {
		stored, changes := transaction.Bucket(entriesBucket), transaction.Bucket(changesBucket)
		for _, number := range numbers {
			if change := changes.Get(number); change != nil {
				if value := stored.Get(change[numberSize:]); value != nil {
					err = errors.Join(err, storeEntry(transaction, decodeEntry(string(change[numberSize:]), value), value))
				}
				err = errors.Join(err, changes.Delete(number))
			}
		}
		return err
	})
}
