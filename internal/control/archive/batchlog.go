package archive

import (
	"slices"
	"sync"
)

// maxLoggedBatchCount covers several repair intervals of writes by five replicas.
const maxLoggedBatchCount = 512

// storedBatch is one write that was sent to all replicas. Its changes in this database have the numbers above after, up to last.
type storedBatch struct {
	id, after, last uint64
}

// batchLog holds the latest batches that a database has stored, so that a pull omits those that its replica has stored too.
// That is nearly everything. The zero value is ready to use, and it is safe for concurrent use.
type batchLog struct {
	mutex sync.Mutex
	// batches is in order of their changes.
	batches []storedBatch
}

func (l *batchLog) addBatch(batch storedBatch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.batches = append(l.batches[max(0, len(l.batches)+1-maxLoggedBatchCount):], batch)
}

// clear must follow each loss of entries.
func (l *batchLog) clear() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.batches = nil
}

func (l *batchLog) listIDs() (ids []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, batch := range l.batches {
		ids = append(ids, batch.id)
	}
	return ids
}

// selectBatches returns the batches with one of ids.
func (l *batchLog) selectBatches(ids []uint64) []storedBatch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.batches), func(batch storedBatch) bool { return !slices.Contains(ids, batch.id) })
}
