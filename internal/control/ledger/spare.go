package ledger

import (
	"math/bits"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	// minIndexedCount is the number of failures from which a spareTable has an index. Access arcs have fewer.
	minIndexedCount  = 16
	failuresPerBlock = 32
)

// spareTable holds the spare rate of one arc under each failure.
type spareTable struct {
	// index replaces the binary search of failures. It is nil in a small table.
	index []indexBlock
	// ratesBps is parallel to failures and holds no zero. failures is sorted.
	ratesBps []int64
	failures []topology.FailureIndex
}

var emptySpareTable = new(spareTable)

// indexBlock describes failuresPerBlock consecutive failures.
type indexBlock struct {
	// mask has a bit for each of them that is in the table.
	mask uint32
	// firstOffset counts the table's failures in earlier blocks.
	firstOffset int32
}

// findOffset returns the offset that failure has or would have in t.failures.
func (t *spareTable) findOffset(failure topology.FailureIndex) (offset int, found bool) {
	blockNumber, bit := uint(failure)/failuresPerBlock, uint32(1)<<(uint(failure)%failuresPerBlock)
	if blockNumber >= uint(len(t.index)) {
		return slices.BinarySearch(t.failures, failure)
	}
	block := t.index[blockNumber]
	return int(block.firstOffset) + bits.OnesCount32(block.mask&(bit-1)), block.mask&bit != 0
}

func (t *spareTable) insertEntry(offset int, failure topology.FailureIndex, rateBps int64) {
	t.failures, t.ratesBps = slices.Insert(t.failures, offset, failure), slices.Insert(t.ratesBps, offset, rateBps)
	t.updateIndex(failure, 1)
}

func (t *spareTable) deleteEntry(offset int) {
	failure := t.failures[offset]
	t.failures, t.ratesBps = slices.Delete(t.failures, offset, offset+1), slices.Delete(t.ratesBps, offset, offset+1)
	t.updateIndex(failure, -1)
}

// updateIndex follows the insertion (countChange 1) or deletion (countChange -1) of failure.
func (t *spareTable) updateIndex(failure topology.FailureIndex, countChange int32) {
	if len(t.failures) < minIndexedCount {
		t.index = nil
		return
	}
	if t.countBlocks() == len(t.index) {
		t.toggleBit(failure, countChange)
		return
	}
	t.buildIndex()
}

func (t *spareTable) countBlocks() int {
	return int(t.failures[len(t.failures)-1])/failuresPerBlock + 1
}

func (t *spareTable) buildIndex() {
	t.index = make([]indexBlock, t.countBlocks())
	for _, failure := range t.failures {
		t.setBit(failure)
	}
	t.countOffsets()
}

func (t *spareTable) setBit(failure topology.FailureIndex) {
	t.index[uint(failure)/failuresPerBlock].mask |= 1 << (uint(failure) % failuresPerBlock)
}

// countOffsets sets each firstOffset from the masks.
func (t *spareTable) countOffsets() {
	for number, block := range t.index[:len(t.index)-1] {
		t.index[number+1].firstOffset = block.firstOffset + int32(bits.OnesCount32(block.mask))
	}
}

func (t *spareTable) toggleBit(failure topology.FailureIndex, countChange int32) {
	blocks := t.index[failure/failuresPerBlock:]
	blocks[0].mask ^= 1 << (failure % failuresPerBlock)
	for later := 1; later < len(blocks); later++ {
		blocks[later].firstOffset += countChange
	}
}

// copyWithFailures returns a copy of t that has the failures of added, newCount of which t lacks. The caller must set the rates of those.
func (t *spareTable) copyWithFailures(added []plan.SpareReservation, newCount int) *spareTable {
	failures, ratesBps := make([]topology.FailureIndex, 0, len(t.failures)+newCount), make([]int64, 0, len(t.failures)+newCount)
	copiedCount := 0
	for _, spare := range added {
		if offset, found := t.findOffset(spare.Failure); !found {
			failures = append(append(failures, t.failures[copiedCount:offset]...), spare.Failure)
			ratesBps = append(append(ratesBps, t.ratesBps[copiedCount:offset]...), 0)
			copiedCount = offset
		}
	}
	copied := &spareTable{failures: append(failures, t.failures[copiedCount:]...), ratesBps: append(ratesBps, t.ratesBps[copiedCount:]...)}
	switch {
	case t.index != nil:
		copied.index = make([]indexBlock, copied.countBlocks())
		copy(copied.index, t.index)
		for _, spare := range added {
			copied.setBit(spare.Failure)
		}
		copied.countOffsets()
	case len(copied.failures) >= minIndexedCount:
		copied.buildIndex()
	}
	return copied
}
