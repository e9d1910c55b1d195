package sendpool

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	messageSize = 1316
	rateBps     = 80_000_000
	spacing     = messageSize * 8 * time.Second / rateBps
	startAt     = monotime.Time(time.Hour)
)

// numberedStream stands for a playout buffer. It reuses the memory of its messages as soon as their pins allow that.
type numberedStream struct {
	buffer    messagequeue.Queue[struct{}]
	sentCount int
}

func (s *numberedStream) release(count int) (messages []playout.Message) {
	data := make([]byte, messageSize)
	for index := range count {
		binary.BigEndian.PutUint32(data, uint32(s.sentCount+index))
		s.buffer.Push(struct{}{}, data)
	}
	for range count {
		ingest := framing.NewTimestamp(startAt.Add(time.Duration(s.sentCount) * spacing))
		message := playout.Message{Header: playout.Header{Ingest: ingest}, Pin: s.buffer.GetPin()}
		_, message.Data = s.buffer.Pop()
		messages = append(messages, message)
		s.sentCount++
	}
	return messages
}

// recordingSink fails the test unless it gets the messages of a numberedStream in order.
type recordingSink struct {
	t     *testing.T
	times []monotime.Time
}

func (s *recordingSink) Write(now monotime.Time, message []byte) {
	if number := int(binary.BigEndian.Uint32(message)); number != len(s.times) {
		s.t.Errorf("the sink got message %d, expected %d", number, len(s.times))
	}
	s.times = append(s.times, now)
}

func (*recordingSink) Flush(monotime.Time) {}

// computeMaxPortQueue returns the most bytes that wait at an Ethernet port of 100 Mbit/s.
func (s *recordingSink) computeMaxPortQueue() (maxSize int) {
	const frameSize, byteTime = messageSize + 66, 80 * time.Nanosecond
	var idleAt monotime.Time
	for _, at := range s.times {
		idleAt = max(idleAt, at).Add(frameSize * byteTime)
		maxSize = max(maxSize, int(idleAt.Sub(at)/byteTime))
	}
	return maxSize
}

// playBatches pushes an even stream for 2 s, at the intervals that getInterval returns, and dispatches at each deadline.
func playBatches(t *testing.T, pacingBps int64, getInterval func(batchIndex int) time.Duration) *recordingSink {
	sink := &recordingSink{t: t}
	pool := New(Options{})
	queue := pool.NewQueue(sink)
	var stream numberedStream
	pushAt := startAt
	for now, batchIndex := startAt, 0; now != monotime.Never; {
		pool.Update(now, true)
		if now == pushAt {
			queue.Push(stream.release(int(now.Sub(startAt)/spacing)+1-stream.sentCount), pacingBps)
			pushAt = now.Add(getInterval(batchIndex))
			batchIndex++
		}
		if pushAt.Sub(startAt) > 2*time.Second {
			pushAt = monotime.Never
		}
		now = min(pushAt, pool.Dispatch())
	}
	if len(sink.times) != stream.sentCount {
		t.Errorf("the sink got %d messages, expected %d", len(sink.times), stream.sentCount)
	}
	return sink
}

func TestEvenStreamFitsAShallowPortQueue(t *testing.T) {
	const portQueueSize = 32 << 10
	for _, stallTime := range []time.Duration{4 * time.Millisecond, 10 * time.Millisecond, MaxPacingDelay} {
		getInterval := func(batchIndex int) time.Duration {
			if batchIndex%100 == 50 {
				return stallTime
			}
			return 4 * time.Millisecond
		}
		sink := playBatches(t, rateBps, getInterval)
		if size := sink.computeMaxPortQueue(); size > portQueueSize {
			t.Errorf("stalls of %v need a queue of %d bytes, expected at most %d", stallTime, size, portQueueSize)
		}
		for index, at := range sink.times {
			if lateness := at.Sub(startAt) - time.Duration(index)*spacing; lateness > stallTime+minServeInterval {
				t.Fatalf("message %d is %v late, expected no more than the stall of %v", index, lateness, stallTime)
			}
		}
		if size := playBatches(t, Unpaced, getInterval).computeMaxPortQueue(); size <= portQueueSize {
			t.Errorf("stalls of %v need a queue of only %d bytes without pacing, so the test shows nothing", stallTime, size)
		}
	}
}

func TestMessageThatIsOnTimeDoesNotWait(t *testing.T) {
	for index, at := range playBatches(t, rateBps, func(int) time.Duration { return spacing }).times {
		if expected := startAt.Add(time.Duration(index) * spacing); at != expected {
			t.Fatalf("message %d left %v after its push, expected 0", index, at.Sub(expected))
		}
	}
}

func TestPacingDelayIsBounded(t *testing.T) {
	const interval = 200 * time.Millisecond
	for index, at := range playBatches(t, rateBps, func(int) time.Duration { return interval }).times {
		if delay := at.Sub(startAt) % interval; delay > MaxPacingDelay+minServeInterval {
			t.Fatalf("message %d waited for %v, expected at most %v", index, delay, MaxPacingDelay+minServeInterval)
		}
	}
}

func TestClearSendsOnlyWhileThePoolMaySend(t *testing.T) {
	const messageCount = 100
	for maySend, expectedCount := range map[bool]int{true: messageCount, false: 0} {
		sink := &recordingSink{t: t}
		pool := New(Options{})
		queue := pool.NewQueue(sink)
		pool.Update(startAt, maySend)
		queue.Push(new(numberedStream).release(messageCount), rateBps)
		discardCount := queue.Clear()
		sentCount := len(sink.times)
		pool.Update(startAt.Add(time.Second), true)
		pool.Dispatch()
		if sentCount != expectedCount || len(sink.times) != sentCount || int(discardCount) != messageCount-sentCount {
			t.Errorf("maySend %t: Clear sent %d and discarded %d, and %d followed; expected %d sent and none to follow",
				maySend, sentCount, discardCount, len(sink.times)-sentCount, expectedCount)
		}
	}
}

func TestPushSendsWhatNoWorkerHasTaken(t *testing.T) {
	sink := &recordingSink{t: t}
	pool := New(Options{})
	queue := pool.NewQueue(sink)
	var stream numberedStream
	for _, now := range []monotime.Time{startAt, startAt.Add(plan.MaxLateness + 1)} {
		pool.Update(now, true)
		queue.Push(stream.release(100), rateBps)
	}
	if len(sink.times) < 100 {
		t.Errorf("the sink got %d messages, expected the 100 that are overdue", len(sink.times))
	}
}

func TestQueueIsFullOnlyWhileItsSinkIsBehind(t *testing.T) {
	pool := New(Options{})
	queue := pool.NewQueue(&recordingSink{t: t})
	pool.Update(startAt, true)
	queue.Push(new(numberedStream).release(1), rateBps)
	for waitTime, expected := range map[time.Duration]bool{maxWaitTime: false, maxWaitTime + 1: true} {
		pool.Update(startAt.Add(waitTime), true)
		if queue.IsFull() != expected {
			t.Errorf("IsFull is %t after %v, expected %t", !expected, waitTime, expected)
		}
	}
	pool.Update(startAt.Add(time.Second), true)
	pool.Dispatch()
	if queue.IsFull() {
		t.Error("IsFull is true after Dispatch, expected false")
	}
}
