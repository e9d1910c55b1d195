// Package messagequeue stores copies of messages in first-in, first-out order,
// without an allocation for each message.
package messagequeue

import (
	"iter"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/palomar-broadcast/treecast/internal/prefetch"
)

const (
	// chunkSize exceeds the largest message.
	chunkSize = 64 << 10
	// A queue keeps minSpareLimit unpinned spare chunks, and one more for each chunksPerSpare in use. It thus returns the memory of a burst.
	minSpareLimit  = 20
	chunksPerSpare = 8
)

type entry[T any] struct {
	metadata   T
	start, end int32
}

// Pin keeps the memory of some popped messages from being reused. Only Release is safe for concurrent use.
type Pin struct{ count atomic.Int32 }

// Acquire keeps the messages valid until Release. It must precede the queue's next Push.
func (p *Pin) Acquire() { p.count.Add(1) }

// Release undoes one Acquire.
func (p *Pin) Release() { p.count.Add(-1) }

func (p *Pin) isHeld() bool { return p.count.Load() > 0 }

type chunk[T any] struct {
	// pin has its own allocation, because other goroutines write to it.
	pin       *Pin
	data      []byte
	entries   []entry[T]
	headIndex int
	next      *chunk[T]
}

// Queue holds messages of at most 64 KiB, each with metadata of type T. It is
// unbounded, so its owner checks Size. The zero value is an empty queue.
type Queue[T any] struct {
	head, tail   *chunk[T]
	spareChunks  []*chunk[T]
	messageCount int
	byteCount    int
}

// entrySize is what Size charges for a message's entry, so that tiny messages cannot bypass a limit.
const entrySize = 32

// Len returns the number of messages.
func (q *Queue[T]) Len() int { return q.messageCount }

// Size returns the bytes of the messages, or those of their entries if that is more. A limit that
// is derived from a payload rate thus holds its whole duration, in at most twice as much memory.
func (q *Queue[T]) Size() int { return max(q.byteCount, q.messageCount*entrySize) }

// Push appends a copy of message.
func (q *Queue[T]) Push(metadata T, message []byte) {
	if q.tail == nil || len(q.tail.data)+len(message) > chunkSize {
		q.appendChunk()
	}
	tail := q.tail
	start := len(tail.data)
	tail.data = append(tail.data, message...)
	tail.entries = append(tail.entries, entry[T]{metadata: metadata, start: int32(start), end: int32(len(tail.data))})
	q.messageCount++
	q.byteCount += len(message)
}

// Peek returns the oldest message of a queue that is not empty.
func (q *Queue[T]) Peek() (T, []byte) {
	oldest := &q.head.entries[q.head.headIndex]
	return oldest.metadata, q.head.data[oldest.start:oldest.end:oldest.end]
}

// GetPin returns the Pin of the oldest message of a queue that is not empty.
func (q *Queue[T]) GetPin() *Pin { return q.head.pin }

// PrefetchPush prepares for the Push of a message of size bytes.
func (q *Queue[T]) PrefetchPush(size int) {
	if tail := q.tail; tail != nil && len(tail.data)+size <= chunkSize && len(tail.entries) < cap(tail.entries) {
		prefetch.Bytes(&tail.data[:chunkSize][len(tail.data)], uintptr(size))
		prefetch.Value(&tail.entries[:cap(tail.entries)][len(tail.entries)])
	}
}

// PrefetchHead loads what the next calls of Peek and Pop read. Level 1 follows level 0.
func (q *Queue[T]) PrefetchHead(level int) {
	const entryCount = 4
	switch head := q.head; {
	case level == 0:
		prefetch.Value(head)
	case head != nil:
		prefetch.Bytes(&head.entries[head.headIndex], entryCount*unsafe.Sizeof(entry[T]{}))
		prefetch.Value(head.pin)
	}
}

// Pop removes and returns the oldest message of a queue that is not empty. The
// message stays valid until the next Push.
func (q *Queue[T]) Pop() (T, []byte) {
	metadata, message := q.Peek()
	q.messageCount--
	q.byteCount -= len(message)
	if q.head.headIndex++; q.head.headIndex == len(q.head.entries) {
		q.removeChunk()
	}
	return metadata, message
}

// All yields the messages from the oldest. The queue must not change meanwhile.
func (q *Queue[T]) All() iter.Seq2[T, []byte] {
	return func(yield func(T, []byte) bool) {
		for current := q.head; current != nil; current = current.next {
			for _, stored := range current.entries[current.headIndex:] {
				if !yield(stored.metadata, current.data[stored.start:stored.end:stored.end]) {
					return
				}
			}
		}
	}
}

func (q *Queue[T]) appendChunk() {
	added := q.takeSpareChunk()
	if added == nil {
		added = &chunk[T]{pin: new(Pin), data: make([]byte, 0, chunkSize)}
	}
	if q.tail == nil {
		q.head = added
	} else {
		q.tail.next = added
	}
	q.tail = added
}

// takeSpareChunk returns a chunk that is not pinned, or nil. The latest is in the cache, and the oldest is unpinned first.
func (q *Queue[T]) takeSpareChunk() (spare *chunk[T]) {
	switch last := len(q.spareChunks) - 1; {
	case last < 0:
	case !q.spareChunks[last].pin.isHeld():
		spare = q.spareChunks[last]
		q.spareChunks = slices.Delete(q.spareChunks, last, last+1)
	case !q.spareChunks[0].pin.isHeld():
		spare = q.spareChunks[0]
		q.spareChunks = slices.Delete(q.spareChunks, 0, 1)
	}
	return spare
}

func (q *Queue[T]) removeChunk() {
	removed := q.head
	if q.head = removed.next; q.head == nil {
		q.tail = nil
	}
	limit := minSpareLimit + q.byteCount/chunkSize/chunksPerSpare
	if len(q.spareChunks) > limit && !q.spareChunks[limit].pin.isHeld() {
		q.spareChunks = slices.Delete(q.spareChunks, 0, 2) // more than this call adds, so the list shrinks
	}
	*removed = chunk[T]{pin: removed.pin, data: removed.data[:0], entries: removed.entries[:0]}
	q.spareChunks = append(q.spareChunks, removed)
}
