package proxy

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
)

// maxSendQueueSize bounds the datagrams that wait for a blocked socket, in bytes. SRT repairs or counts the excess.
const maxSendQueueSize = 16 << 20

// sendQueue holds the datagrams for one peer. gosrt sends under locks that
// the event loop needs for its statistics, so it must never wait for the socket.
type sendQueue struct {
	send sendFunc
	// isOffloadDisabled is set from the peer's first loss report on, because a host can drop segmented sends silently.
	isOffloadDisabled atomic.Bool
	// sentEnd follows the sequence number of the latest data packet that has gone to the peer for the first time.
	sentEnd  atomic.Uint32
	isClosed atomic.Bool

	mutex   sync.Mutex
	pending messagequeue.Queue[struct{}]
	// isFlushDue is set while a flush is certain to follow.
	isFlushDue bool

	// flushMutex guards the remaining fields.
	flushMutex sync.Mutex
	taken      messagequeue.Queue[struct{}]
	// segments holds consecutive datagrams of one size.
	segments []byte
}

// push does not block. It starts a flush unless one is due.
func (q *sendQueue) push(datagram []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pending.Size() < maxSendQueueSize {
		q.pending.Push(struct{}{}, datagram)
	}
	if !q.isFlushDue {
		q.isFlushDue = true
		go q.flush()
	}
}

// sendBatch calls pushBatch, and then sends the queue on the calling goroutine.
func (q *sendQueue) sendBatch(pushBatch func()) {
	q.mutex.Lock()
	q.isFlushDue = true
	q.mutex.Unlock()
	pushBatch()
	q.flush()
}

func (q *sendQueue) flush() {
	q.flushMutex.Lock()
	defer q.flushMutex.Unlock()
	q.mutex.Lock()
	q.taken, q.pending = q.pending, q.taken
	q.isFlushDue = false
	q.mutex.Unlock()
	for q.taken.Len() > 0 {
		datagram := q.popSegments()
		if q.isClosed.Load() {
			continue
		}
		q.sendSegments(len(datagram))
		q.send.sendDatagram(datagram)
		if isOriginal(datagram) {
			q.sentEnd.Store(binary.BigEndian.Uint32(datagram) + 1)
		}
	}
}

// popSegments takes the next run of new data packets of one size, or any other single datagram. It returns the run's last
// packet, and leaves the others in q.segments. The last one goes alone, so that the peer finds a loss of the segmented send.
func (q *sendQueue) popSegments() (last []byte) {
	q.segments = q.segments[:0]
	_, last = q.taken.Pop()
	for count := 1; count < batchSize && q.taken.Len() > 0 && !q.isOffloadDisabled.Load(); count++ {
		_, next := q.taken.Peek()
		if len(next) != len(last) || !isOriginal(last) || !isOriginal(next) {
			break
		}
		q.segments = append(q.segments, last...)
		_, last = q.taken.Pop()
	}
	return last
}

// sendSegments sends singly where offload fails, as on a path that needs fragmentation.
func (q *sendQueue) sendSegments(segmentSize int) {
	if len(q.segments) <= segmentSize || q.send(q.segments, udpbatch.NewSegmentControlMessage(segmentSize)) != nil {
		for datagram := range slices.Chunk(q.segments, segmentSize) {
			q.send.sendDatagram(datagram)
		}
	}
}

func isOriginal(datagram []byte) bool { return isData(datagram) && !isRetransmission(datagram) }
