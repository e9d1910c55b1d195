package wan

import "github.com/palomar-broadcast/treecast/internal/monotime"

// minBufferSize lets any buffer be reused for a full-size Ethernet datagram.
const minBufferSize = 1500

type delayedDatagram struct {
	dueAt monotime.Time
	data  []byte
}

// delayQueue holds copies of datagrams in order of their delivery time. Nearly all
// arrive in that order, so a sorted slice is cheaper than a heap. The zero value is empty.
type delayQueue struct {
	// entries before headIndex have been popped.
	entries     []delayedDatagram
	headIndex   int
	freeBuffers [][]byte
}

func (q *delayQueue) push(dueAt monotime.Time, datagram []byte) {
	if q.headIndex > len(q.entries)/2 {
		q.entries, q.headIndex = append(q.entries[:0], q.entries[q.headIndex:]...), 0
	}
	q.entries = append(q.entries, delayedDatagram{dueAt: dueAt, data: append(q.takeBuffer(), datagram...)})
	for index := len(q.entries) - 1; index > q.headIndex && q.entries[index-1].dueAt > dueAt; index-- {
		q.entries[index-1], q.entries[index] = q.entries[index], q.entries[index-1]
	}
}

func (q *delayQueue) takeBuffer() []byte {
	last := len(q.freeBuffers) - 1
	if last < 0 {
		return make([]byte, 0, minBufferSize)
	}
	buffer := q.freeBuffers[last]
	q.freeBuffers = q.freeBuffers[:last]
	return buffer
}

func (q *delayQueue) getDeadline() monotime.Time {
	if q.headIndex == len(q.entries) {
		return monotime.Never
	}
	return q.entries[q.headIndex].dueAt
}

// pop removes the first datagram. The next push reuses its buffer.
func (q *delayQueue) pop() []byte {
	data := q.entries[q.headIndex].data
	q.headIndex++
	q.freeBuffers = append(q.freeBuffers, data[:0])
	return data
}
