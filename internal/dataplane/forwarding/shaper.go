package forwarding

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/streamlog"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// shaper holds a burst at the source, and releases it at the stream's reserved rate. Every path can carry that rate, so
// none gets more than plan.MaxLead ahead of another (I13). It is the virtual scheduling of ITU-T I.371 on the times at
// which the input received the messages, so a short stall of the gateway costs the stream none of its rate.
type shaper struct {
	// queue holds payloads that are not sealed yet, each with the time of its arrival.
	queue              streamlog.Log
	nanosecondsPerByte float64
	// drainedAt is when the reserved rate has carried all that has left.
	drainedAt monotime.Time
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
	s.nanosecondsPerByte = 8 * float64(time.Second) / float64(reservedBps)
	s.maxDelay = max(s.maxDelay, burst)
}

func (s *shaper) countPackets() uint64 { return s.queue.Next() - s.queue.Base() }

// admit reports whether payload may leave now. If not, it queues a copy.
func (s *shaper) admit(now, arrivedAt monotime.Time, payload []byte) bool {
	if s.countPackets() == 0 && now >= s.getDepartureTime(arrivedAt) {
		s.recordDeparture(arrivedAt, len(payload))
		return true
	}
	s.queue.Insert(arrivedAt, s.queue.Next(), payload)
	return false
}

// release passes the payloads that are due to send, and returns when the next one is.
func (s *shaper) release(now monotime.Time, send func(now monotime.Time, payload []byte)) monotime.Time {
	for ; s.countPackets() > 0; s.queue.DiscardBefore(s.queue.Base() + 1) {
		payload, arrivedAt := s.queue.Get(s.queue.Base()), s.queue.SeenAt(s.queue.Base())
		if departureAt := s.getDepartureTime(arrivedAt); now < departureAt {
			return departureAt
		}
		s.recordDeparture(arrivedAt, len(payload))
		send(now, payload)
	}
	return monotime.Never
}

func (s *shaper) getDepartureTime(arrivedAt monotime.Time) monotime.Time {
	return min(s.drainedAt.Add(-plan.MaxLead), arrivedAt.Add(s.maxDelay))
}

// recordDeparture charges no packet that has left at maxDelay, so the debt stays bounded.
func (s *shaper) recordDeparture(arrivedAt monotime.Time, payloadSize int) {
	if s.drainedAt.Add(-plan.MaxLead) <= arrivedAt.Add(s.maxDelay) {
		s.drainedAt = max(s.drainedAt, arrivedAt) + monotime.Time(float64(payloadSize+wire.PacketOverhead)*s.nanosecondsPerByte)
	}
}
