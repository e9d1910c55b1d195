package forwarding

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// shaper holds a burst at the source, and releases it at the stream's reserved rate.
// Every path can carry that rate, so none gets more than plan.MaxLead ahead of another (I13).
type shaper struct {
	// queue holds payloads that are not sealed yet.
	queue  streamlog.Log
	bucket scheduler.Bucket
	// maxDelay is the stream's longest burst_ms. A compliant sender's packets never wait that long. Those
	// of a sender whose framing exceeds the reservation then leave, and use idle capacity.
	maxDelay time.Duration
}

func newShaper(pool *streamlog.Pool) shaper {
	queue := streamlog.New(pool)
	queue.SetLimits(0, streamlog.Limits{MaxBytes: math.MaxInt}) // maxDelay bounds the queue, so it never drops
	return shaper{queue: *queue}
}

func (s *shaper) configure(reservedBps int64, burst time.Duration) {
	s.bucket.Rate, s.maxDelay = float64(reservedBps)/8, max(s.maxDelay, burst)
}

func (s *shaper) countPackets() uint64 { return s.queue.Next() - s.queue.Base() }

// admit reports whether payload may leave now. If not, it queues a copy.
func (s *shaper) admit(now monotime.Time, payload []byte) bool {
	if s.countPackets() == 0 && s.takeTokens(now, now, len(payload)) {
		return true
	}
	s.queue.Insert(now, s.queue.Next(), payload)
	return false
}

// release passes the payloads that are due to send, and returns when the next one is.
func (s *shaper) release(now monotime.Time, send func(now monotime.Time, payload []byte)) monotime.Time {
	for ; s.countPackets() > 0; s.queue.DiscardBefore(s.queue.Base() + 1) {
		payload, queuedAt := s.queue.Get(s.queue.Base()), s.queue.SeenAt(s.queue.Base())
		if !s.takeTokens(now, queuedAt, len(payload)) {
			return min(s.bucket.GetReadyTime(), queuedAt.Add(s.maxDelay))
		}
		send(now, payload)
	}
	return monotime.Never
}

func (s *shaper) takeTokens(now, queuedAt monotime.Time, payloadSize int) bool {
	if s.bucket.Refill(now, s.bucket.Rate*plan.MaxLead.Seconds()); s.bucket.Tokens > 0 {
		s.bucket.Tokens -= float64(payloadSize + wire.PacketOverhead)
		return true
	}
	return now.Sub(queuedAt) >= s.maxDelay
}
