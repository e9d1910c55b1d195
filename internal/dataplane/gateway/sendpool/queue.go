package sendpool

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/runqueue"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// See journal/output-workers.md for the measurements behind these constants.
const (
	// Late messages leave with catchUpPercent of their ingest spacing, which fits a port with a sixth of its capacity free.
	catchUpPercent = 90
	// They may leave at once up to maxBurstSize, or up to minBurstTime of a fast stream, which covers the resolution of the runtime's timers.
	// A stall within a send can join two such bursts.
	maxBurstSize = 11 << 10
	minBurstTime = 1200 * time.Microsecond
	// MaxPacingDelay is the longest that pacing keeps a message in its Queue.
	MaxPacingDelay = 20 * time.Millisecond
	// maxWaitTime bounds a queue, and so the time that Drain takes.
	maxWaitTime = 2 * plan.MaxLateness
	// maxServeCount ends the turn of a queue with a backlog, after about a millisecond.
	maxServeCount = 256
)

// Sink is the destination of a Queue. Its calls come from any goroutine, one at a time, and must not block.
type Sink interface {
	// Write takes a message that is valid only during the call. A Flush follows.
	Write(now monotime.Time, message []byte)
	Flush(now monotime.Time)
}

type entry struct {
	message []byte
	// pin is set for the last of consecutive entries that share it.
	pin      *messagequeue.Pin
	pushedAt monotime.Time
	ingest   framing.Timestamp
	// burstTime is how much unused time carries over.
	burstTime time.Duration
}

// Unpaced is the rate for Queue.Push that disables pacing.
const Unpaced = 0

// Queue holds the messages of one Sink. Only the event loop may call its methods.
//
// It restores the spacing of ingest that the batches of the event loop, or a stall, have removed. A message that is on time never waits.
type Queue struct {
	pool *Pool
	// The pool's mutex guards task.
	task runqueue.Task[*Queue]

	// mutex is never held during a call of the sink.
	mutex   sync.Mutex
	pending []entry
	// isScheduled is set from a Push until serve finds no message. The pool then has the queue exactly once.
	isScheduled bool

	// expiresAt is the monotime.Time from which the queue keeps its messages.
	expiresAt atomic.Int64
	// poppedCount messages have left the queue, of pushedCount.
	poppedCount atomic.Int64
	pushedCount int64

	// sendMutex guards the remaining fields. The messages of taken, from takenIndex on, precede those of pending.
	sendMutex  sync.Mutex
	sink       Sink
	isClosed   bool
	taken      []entry
	takenIndex int
	// sentAt is the virtual send time of the previous message, which had the timestamp sentIngest.
	sentAt     monotime.Time
	sentIngest framing.Timestamp
}

// Push pins and stores the messages of a stream of rateBps for the next Pool.Dispatch. If no worker has served the
// queue for plan.MaxLateness, the caller sends twice as many, so that a lack of CPU time shows as the loop's lag.
func (q *Queue) Push(messages []playout.Message, rateBps int64) {
	if len(messages) == 0 {
		return
	}
	pool := q.pool
	burstTime := MaxPacingDelay
	if rateBps != Unpaced {
		burstTime = max(maxBurstSize*8*time.Second/time.Duration(rateBps), minBurstTime)
	}
	q.mutex.Lock()
	for index := range messages {
		message := &messages[index]
		added := entry{message: message.Data, pushedAt: pool.now, ingest: message.Ingest, burstTime: burstTime}
		if index+1 == len(messages) || messages[index+1].Pin != message.Pin {
			added.pin = message.Pin
			added.pin.Acquire()
		}
		q.pending = append(q.pending, added)
	}
	waitTime := pool.now.Sub(q.pending[0].pushedAt)
	wasScheduled := q.isScheduled
	q.isScheduled = true
	q.mutex.Unlock()

	q.pushedCount += int64(len(messages))
	pool.pushedCount += len(messages)
	if !wasScheduled {
		pool.pushed = append(pool.pushed, q)
	}
	if waitTime > plan.MaxLateness && pool.canSend(pool.now) && q.sendMutex.TryLock() {
		defer q.sendMutex.Unlock()
		q.send(pool.now, pool.now, 2*len(messages))
	}
}

// SetExpiry makes the queue keep its messages from the time at on, until a later call lets it continue.
func (q *Queue) SetExpiry(at monotime.Time) {
	if int64(at) == q.expiresAt.Load() {
		return
	}
	q.expiresAt.Store(int64(at))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isScheduled && q.CountUnsent() > 0 {
		q.isScheduled = true
		q.pool.pushed = append(q.pool.pushed, q)
	}
}

func (q *Queue) hasExpired(now monotime.Time) bool { return int64(now) >= q.expiresAt.Load() }

// CountUnsent returns how many of the latest messages have yet to leave the process.
func (q *Queue) CountUnsent() int { return int(q.pushedCount - q.poppedCount.Load()) }

// IsFull reports whether the sink is so far behind that the caller must keep further messages.
func (q *Queue) IsFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.pending) > 0 && q.pool.now.Sub(q.pending[0].pushedAt) > maxWaitTime
}

// Drain sends every message now, unless the pool may not send or the queue has expired, and reports whether the queue is empty.
// No call of the sink is in progress when it returns.
func (q *Queue) Drain() (isEmpty bool) {
	q.sendMutex.Lock()
	defer q.sendMutex.Unlock()
	if q.pool.canSend(q.pool.now) {
		q.send(q.pool.now, monotime.Never, math.MaxInt)
	}
	return !q.refill()
}

// Clear is Drain, and then discards what is left.
func (q *Queue) Clear() (discardCount uint64) {
	q.Drain()
	q.sendMutex.Lock()
	defer q.sendMutex.Unlock()
	for q.refill() {
		q.popEntry()
		discardCount++
	}
	q.poppedCount.Add(int64(discardCount))
	return discardCount
}

// Close follows Clear. The sink gets no further call.
func (q *Queue) Close() {
	q.sendMutex.Lock()
	defer q.sendMutex.Unlock()
	q.isClosed = true
}

// refill reports whether taken has a message. It needs q.sendMutex.
func (q *Queue) refill() bool {
	if q.takenIndex == len(q.taken) {
		q.takenIndex = 0
		q.mutex.Lock()
		q.taken, q.pending = q.pending, q.taken[:0]
		q.mutex.Unlock()
	}
	return len(q.taken) > 0
}

// popEntry follows refill.
func (q *Queue) popEntry() {
	if pin := q.taken[q.takenIndex].pin; pin != nil {
		pin.Release()
	}
	q.taken[q.takenIndex] = entry{}
	q.takenIndex++
}

// serve sends the messages that are due, and returns when to call it again. After monotime.Never the pool must forget the queue.
func (q *Queue) serve(now monotime.Time) monotime.Time {
	q.sendMutex.Lock()
	nextAt := q.send(now, now, maxServeCount)
	hasMessages := q.takenIndex < len(q.taken)
	q.sendMutex.Unlock()
	if nextAt != monotime.Never {
		return nextAt
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if (hasMessages || len(q.pending) > 0) && !q.hasExpired(now) {
		return now
	}
	q.isScheduled = false
	return monotime.Never
}

// send sends up to maxCount messages that are due by limit, and returns when the next one is. It needs q.sendMutex.
func (q *Queue) send(now, limit monotime.Time, maxCount int) (nextAt monotime.Time) {
	nextAt = monotime.Never
	needsFlush := limit == monotime.Never && !q.isClosed
	sentCount := 0
	for hasExpired := q.hasExpired(now); !hasExpired && q.refill(); sentCount++ {
		next := &q.taken[q.takenIndex]
		sendAt := q.computeSendTime(next)
		if sendAt > limit || sentCount == maxCount {
			nextAt = sendAt
			break
		}
		q.sink.Write(now, next.message)
		q.sentAt = min(max(sendAt, now.Add(-next.burstTime)), now)
		q.sentIngest = next.ingest
		q.popEntry()
		needsFlush = true
	}
	if needsFlush {
		q.sink.Flush(now)
		q.poppedCount.Add(int64(sentCount))
	}
	return nextAt
}

func (q *Queue) computeSendTime(next *entry) monotime.Time {
	spacing := time.Duration(int32(next.ingest-q.sentIngest)) * time.Microsecond
	isContinuous := 0 <= spacing && spacing <= MaxPacingDelay // unless the source has paused or changed
	if !isContinuous || next.burstTime >= MaxPacingDelay {
		return min(q.sentAt, next.pushedAt)
	}
	return min(q.sentAt.Add(spacing*catchUpPercent/100), next.pushedAt.Add(MaxPacingDelay))
}
