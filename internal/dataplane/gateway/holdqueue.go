package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
)

const (
	// A hold queue has room for the stream's burst plus maxHoldTime, like the source's log.
	maxHoldTime = 2 * time.Second
	// minHoldSize lets a slow stream hold two messages of the largest size.
	minHoldSize = 2 * api.MaxMessageSize
	// framingPercent covers the headers in the packets that a receiver holds, for messages of 48 bytes or more.
	framingPercent = 10
)

// holdQueue stores what waits for the end of a hold. When it is full it drops its
// oldest records, because the stream is live.
type holdQueue[T any] struct {
	messagequeue.Queue[T]
	// hasGap is set if records were dropped ahead of the oldest one.
	hasGap bool
}

// add appends a record, and returns the result of the discard that keeps the queue within its limit.
func (q *holdQueue[T]) add(stream *StreamInfo, metadata T, data []byte) int {
	q.Push(metadata, data)
	return q.discard(minHoldSize + stream.ComputeQueueLimit(maxHoldTime)*(100+framingPercent)/100)
}

// discard drops the oldest records until at most maxSize bytes remain. It returns how many of them had data.
func (q *holdQueue[T]) discard(maxSize int) (discardCount int) {
	for q.Size() > maxSize {
		if _, data := q.Pop(); len(data) > 0 {
			discardCount++
		}
		q.hasGap = true
	}
	return discardCount
}

// keepIf drops the records that do not belong to the stream. A gap ahead of such a record is no loss.
func (q *holdQueue[T]) keepIf(belongs func(T) bool) {
	var kept holdQueue[T]
	for isOldest := true; q.Len() > 0; isOldest = false {
		if metadata, data := q.Pop(); belongs(metadata) {
			kept.Push(metadata, data)
		} else if isOldest {
			q.hasGap = false
		}
	}
	q.Queue = kept.Queue
}
