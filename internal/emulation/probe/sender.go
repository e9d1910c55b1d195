package probe

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// MaxBacklog is how far a stalled sender catches up. It is below the default
// burst, so that a sender stays within its rate after a pause.
const MaxBacklog = 500 * time.Millisecond

// Rate tells a sender what to send. The zero value stops it.
type Rate struct {
	// The sender sends Factor times StreamBps, the stream's payload rate.
	StreamBps, Factor float64
}

func (r Rate) isOverload() bool { return r.Factor > 1 }

// sender emits the messages of one stream on an even schedule.
type sender struct {
	set     *Set
	record  history.Transmission
	rates   *Rates
	rate    Rate
	size    int
	spacing time.Duration
	// sentAt is the scheduled time of the previous message.
	sentAt monotime.Time
}

// emitMessages passes each message that is due to offer, which reports whether
// it was accepted. It returns when the next one is due. A message carries its
// scheduled time, so a stall of the sender counts as latency.
func (s *sender) emitMessages(now monotime.Time, offer func(dueAt monotime.Time, message []byte) bool) monotime.Time {
	if rates := s.set.rates.Load(); rates != s.rates {
		s.rates = rates
		s.setRate(now, (*rates)[s.record.Stream])
	}
	if s.rate.StreamBps <= 0 {
		return monotime.Never
	}
	s.sentAt = max(s.sentAt, now.Add(-MaxBacklog-s.spacing))
	message := s.set.buffer[:s.size]
	for s.sentAt.Add(s.spacing) <= now {
		s.sentAt = s.sentAt.Add(s.spacing)
		encodeMessage(message, s.record.Stream, header{s.record.Next, s.set.clock.ConvertTime(s.sentAt), s.rate.isOverload()})
		switch {
		case offer(s.sentAt, message):
			s.record.Next.Sequence++
		case s.rate.isOverload():
			s.record.OverloadDropCount++
		default:
			s.record.CompliantDropCount++
		}
	}
	return s.sentAt.Add(s.spacing)
}

func (s *sender) setRate(now monotime.Time, rate Rate) {
	if rate == s.rate {
		return
	}
	if s.rate = rate; rate.StreamBps <= 0 {
		return
	}
	// The size suits the rate that passes the policer, so an overload does not widen the spacing at the receivers.
	deliveredBytesPerSecond := rate.StreamBps * min(rate.Factor, 1) / 8
	s.size = int(min(max(deliveredBytesPerSecond*history.MaxMessageSpacing.Seconds(), headerSize), MessageSize))
	s.spacing = time.Duration(math.Ceil(float64(8*s.size) / max(rate.StreamBps*rate.Factor, 1) * float64(time.Second)))
	s.record.MaxSpacing = max(s.record.MaxSpacing, s.spacing)
	s.sentAt = max(s.sentAt, now.Add(-s.spacing))
}
