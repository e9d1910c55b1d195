// Package messagequeue stores copies of messages in first-in, first-out order,
// without an allocation for each message.
package messagequeue

import "iter"

const (
	// chunkSize exceeds the largest message.
	chunkSize = 64 << 10
	// maxSpareChunkCount lets a queue return the memory of a burst.
	maxSpareChunkCount = 20
)

type entry[T any] struct {
	metadata   T
	start, end int32
}

type chunk[T any] struct {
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
	var added *chunk[T]
	if last := len(q.spareChunks) - 1; last >= 0 {
		added, q.spareChunks = q.spareChunks[last], q.spareChunks[:last]
	} else {
		added = &chunk[T]{data: make([]byte, 0, chunkSize)}
	}
	if q.tail == nil {
		q.head = added
	} else {
		q.tail.next = added
	}
	q.tail = added
}

func (q *Queue[T]) removeChunk() {
	removed := q.head
	if q.head = removed.next; q.head == nil {
		q.tail = nil
	}
	if len(q.spareChunks) < maxSpareChunkCount {
		*removed = chunk[T]{data: removed.data[:0], entries: removed.entries[:0]}
		q.spareChunks = append(q.spareChunks, removed)
	}
}
