package sendpool

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

// countingSink lets another goroutine follow a recordingSink. Each Write waits until unblocked is closed, if that is set.
type countingSink struct {
	recordingSink
	count     atomic.Int64
	unblocked chan struct{}
	isWaiting atomic.Bool
}

func (s *countingSink) Write(now monotime.Time, message []byte) {
	if s.unblocked != nil {
		s.isWaiting.Store(true)
		<-s.unblocked
	}
	s.recordingSink.Write(now, message)
	s.count.Add(1)
}

// dispatchUntil stands for the event loop.
func dispatchUntil(t *testing.T, pool *Pool, condition string, isMet func() bool) {
	t.Helper()
	testwait.PollUntil(t, 20*time.Second, time.Millisecond, condition, func() bool {
		pool.Update(monotime.Now(), true)
		pool.Dispatch()
		return isMet()
	})
}

func TestWorkersKeepTheOrderOfEachQueue(t *testing.T) {
	const queueCount, batchCount, batchSize = 20, 200, 30
	pool := New(Options{MaxWorkerCount: 4})
	var stream numberedStream
	var sinks [queueCount]countingSink
	var queues [queueCount]*Queue
	for index := range queues {
		sinks[index].t = t
		queues[index] = pool.NewQueue(&sinks[index])
	}
	for batchIndex := range batchCount {
		pool.Update(monotime.Now(), true)
		messages := stream.release(batchSize)
		for _, queue := range queues {
			queue.Push(messages, rateBps)
		}
		pool.Dispatch()
		queues[batchIndex%queueCount].Drain()
	}
	for index := range sinks {
		dispatchUntil(t, pool, "each sink has every message", func() bool { return sinks[index].count.Load() == batchCount*batchSize })
	}
	dispatchUntil(t, pool, "the pool has no deadline", func() bool { return pool.Dispatch() == monotime.Never })
}

func TestBlockedSinkDelaysNoOther(t *testing.T) {
	const messageCount = 2 * messagesPerWorker
	pool := New(Options{MaxWorkerCount: 2})
	blocked := &countingSink{recordingSink: recordingSink{t: t}, unblocked: make(chan struct{})}
	other := &countingSink{recordingSink: recordingSink{t: t}}
	pool.Update(monotime.Now(), true)
	var stream numberedStream
	messages := stream.release(messageCount)
	blockedQueue := pool.NewQueue(blocked)
	blockedQueue.Push(messages, rateBps)
	pool.NewQueue(other).Push(messages, rateBps)
	dispatchUntil(t, pool, "a worker waits in the blocked sink", blocked.isWaiting.Load)
	dispatchUntil(t, pool, "the other sink has every message", func() bool { return other.count.Load() == messageCount })
	pool.Update(monotime.Now(), true)
	blockedQueue.Push(stream.release(1), rateBps)
	pool.Update(monotime.Now().Add(time.Second), true)
	blockedQueue.Push(stream.release(1), rateBps) // It must not wait for the worker.
	close(blocked.unblocked)
	dispatchUntil(t, pool, "the blocked sink has every message", func() bool { return blocked.count.Load() == messageCount+2 })
}

func TestWorkerWaitsForTheLoopAfterAPause(t *testing.T) {
	const messageCount = 2 * maxInlineCount
	pool := New(Options{MaxWorkerCount: 2})
	sink := &countingSink{recordingSink: recordingSink{t: t}}
	pool.Update(monotime.Now().Add(-plan.DetectionTime), true) // The process pauses within the loop's step.
	pool.NewQueue(sink).Push(new(numberedStream).release(messageCount), rateBps)
	pool.Dispatch()
	testwait.PollUntil(t, 20*time.Second, time.Millisecond, "the worker has ended", func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return pool.workerCount == 0
	})
	if count := sink.count.Load(); count != 0 {
		t.Errorf("the worker sent %d messages after the pause, expected 0", count)
	}
	dispatchUntil(t, pool, "the sink has every message", func() bool { return sink.count.Load() == messageCount })
}

func TestWorkerLimitFollowsTheMessageRate(t *testing.T) {
	reservedCount := 0
	pool := New(Options{MaxWorkerCount: 6, ReserveProcessors: func(workerCount int) { reservedCount = workerCount }})
	for index, test := range []struct{ messageRate, expected int }{{0, 0}, {150_000, 0}, {350_000, 4}, {1000, 4}, {2_000_000, 6}} {
		pool.Update(startAt.Add(time.Duration(index)*time.Second), true)
		pool.pushedCount = test.messageRate
		pool.Dispatch()
		if reservedCount != test.expected {
			t.Errorf("%d workers are reserved after %d messages in a second, expected %d", reservedCount, test.messageRate, test.expected)
		}
	}
}
