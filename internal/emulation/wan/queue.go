package wan

import (
	"unsafe"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const chunkSize = 16 << 10

// chunk stores consecutive datagrams side by side, so that the processor prefetches them.
type chunk struct {
	data          []byte
	datagramCount int
}

type delayedDatagram struct {
	dueAt      monotime.Time
	chunk      *chunk
	start, end int32
}

// delayQueue holds copies of datagrams in order of their delivery time. Nearly all
// arrive in that order, so a sorted slice is cheaper than a heap. The zero value is empty.
type delayQueue struct {
	// entries before headIndex have been popped.
	entries    []delayedDatagram
	headIndex  int
	openChunk  *chunk
	freeChunks []*chunk
}

func (q *delayQueue) push(dueAt monotime.Time, datagram []byte) {
	if q.headIndex > len(q.entries)/2 {
		q.entries, q.headIndex = append(q.entries[:0], q.entries[q.headIndex:]...), 0
	}
	if q.openChunk == nil || (q.openChunk.datagramCount > 0 && len(q.openChunk.data)+len(datagram) > chunkSize) {
		q.openChunk = q.takeChunk()
	}
	open, start := q.openChunk, len(q.openChunk.data)
	open.data = append(open.data, datagram...)
	open.datagramCount++

	q.entries = append(q.entries, delayedDatagram{dueAt: dueAt, chunk: open, start: int32(start), end: int32(len(open.data))})
	for index := len(q.entries) - 1; index > q.headIndex && q.entries[index-1].dueAt > dueAt; index-- {
		q.entries[index-1], q.entries[index] = q.entries[index], q.entries[index-1]
	}
}

func (q *delayQueue) takeChunk() *chunk {
	last := len(q.freeChunks) - 1
	if last < 0 {
		return &chunk{data: make([]byte, 0, chunkSize)}
	}
	taken := q.freeChunks[last]
	q.freeChunks = q.freeChunks[:last]
	return taken
}

func (q *delayQueue) getDeadline() monotime.Time {
	if q.headIndex == len(q.entries) {
		return monotime.Never
	}
	return q.entries[q.headIndex].dueAt
}

// pop removes the first datagram. The next push may overwrite it.
func (q *delayQueue) pop() []byte {
	entry := q.entries[q.headIndex]
	q.headIndex++
	owner, datagram := entry.chunk, entry.chunk.data[entry.start:entry.end]
	prefetch.Bytes(unsafe.SliceData(datagram), 1) // the receiver reads the headers of a whole batch first
	if owner.datagramCount--; owner.datagramCount == 0 {
		if owner.data = owner.data[:0]; owner != q.openChunk {
			q.freeChunks = append(q.freeChunks, owner)
		}
	}
	return datagram
}
