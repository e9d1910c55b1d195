package pipeline

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
)

const (
	// MaxHoldTime plus the stream's burst is what a gateway waits for a peer or a partner, and the least that a hold queue has room for.
	MaxHoldTime = 2 * time.Second
	// MinHoldSize lets a slow stream hold two messages of the largest size.
	MinHoldSize = 2 * api.MaxMessageSize
	// framingPercent covers the headers in the packets that a receiver holds, for messages of 48 bytes or more.
	framingPercent = 10
)

// HoldQueue stores what waits for the end of a hold. When it is full it drops its
// oldest records, because the stream is live.
type HoldQueue[T any] struct {
	messagequeue.Queue[T]
	// HasGap is set if records were dropped ahead of the oldest one.
	HasGap bool
}

// Add appends a record, and returns the result of the discard that keeps the queue within its limit.
func (q *HoldQueue[T]) Add(stream *driver.StreamInfo, metadata T, data []byte) int {
	q.Push(metadata, data)
	return q.Discard(MinHoldSize + stream.ComputeQueueLimit(GetHoldTime(stream))*(100+framingPercent)/100)
}

// Discard drops the oldest records until at most maxSize bytes remain. It returns how many of them had data.
func (q *HoldQueue[T]) Discard(maxSize int) (discardCount int) {
	for q.Size() > maxSize {
		if _, data := q.Pop(); len(data) > 0 {
			discardCount++
		}
		q.HasGap = true
	}
	return discardCount
}

// KeepIf drops the records that do not belong to the stream. A gap ahead of such a record is no loss.
func (q *HoldQueue[T]) KeepIf(belongs func(T) bool) {
	var kept HoldQueue[T]
	for isOldest := true; q.Len() > 0; isOldest = false {
		if metadata, data := q.Pop(); belongs(metadata) {
			kept.Push(metadata, data)
		} else if isOldest {
			q.HasGap = false
		}
	}
	q.Queue = kept.Queue
}

// GetHoldTime returns how much of a stream, beyond its burst, a hold queue keeps. That is as much as the logs keep,
// except at a gateway whose partner has taken the stream over by then.
func GetHoldTime(info *driver.StreamInfo) time.Duration {
	if info.HasPartner {
		return MaxHoldTime
	}
	return max(MaxHoldTime, info.BacklogAge)
}
