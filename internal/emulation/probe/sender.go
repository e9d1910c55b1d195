package probe

import (
	"cmp"
	"math"
	"math/rand/v2"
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
	Bursts            Bursts
	// MessageBytes is the size of each message. Zero means MessageSize.
	MessageBytes int
	// MinMessageBytes, if positive, gives each message a uniformly random size from it to MessageBytes.
	MinMessageBytes int
	// FrameInterval, if positive, delays each message to the end of its frame, so that a whole frame is due at once.
	FrameInterval time.Duration
}

// Bursts tells a sender when to send all that its token bucket holds. The zero value sends no burst.
type Bursts struct {
	// FirstAt is the cluster's time of the first burst. A positive Interval repeats it.
	FirstAt, Interval time.Duration
	// Depth is the stream's burst_ms.
	Depth time.Duration
}

func (r Rate) isOverload() bool { return r.Factor > 1 }

// sender emits the messages of one stream on an even schedule, and its bursts in addition.
type sender struct {
	set     *Set
	record  history.Transmission
	rates   *Rates
	rate    Rate
	size    int
	spacing time.Duration
	// sentAt is the time of the previous message on the even schedule, and dueAt is the end of its frame.
	sentAt, dueAt monotime.Time
	// cost is the time in which the token bucket gains one message, and bucketFullAt is when it is full again.
	cost         time.Duration
	bucketFullAt monotime.Time
	// nextBurstAt is on the cluster's clock.
	nextBurstAt time.Duration
	// random is nil unless the messages have random sizes.
	random *rand.Rand
}

// offerFunc takes a message that is due at dueAt, and reports whether it was accepted.
type offerFunc func(dueAt monotime.Time, message []byte) bool

// emitMessages passes each message that is due to offer, and returns when the next one is
// due. A message carries its scheduled time, so a stall of the sender counts as latency.
func (s *sender) emitMessages(now monotime.Time, offer offerFunc) monotime.Time {
	if rates := s.set.rates.Load(); rates != s.rates {
		s.rates = rates
		s.setRate(now, (*rates)[s.record.Stream])
	}
	if s.rate.StreamBps <= 0 {
		return monotime.Never
	}
	s.sentAt = max(s.sentAt, now.Add(-MaxBacklog-s.spacing))
	for dueAt := s.getNextDueTime(); dueAt <= now; dueAt = s.getNextDueTime() {
		s.sentAt = s.sentAt.Add(s.spacing)
		s.dueAt = dueAt
		s.emitMessage(offer)
		if s.rate.Bursts.Depth > 0 {
			s.emitDueBurst(offer)
		}
		if s.rate.MinMessageBytes > 0 {
			s.setMessageSize(s.rate.MinMessageBytes + s.random.IntN(s.rate.MessageBytes-s.rate.MinMessageBytes+1))
		}
	}
	return s.getNextDueTime()
}

func (s *sender) getNextDueTime() monotime.Time {
	dueAt := s.sentAt.Add(s.spacing)
	if s.rate.FrameInterval == 0 {
		return dueAt
	}
	// Each stream's frames have their own phase, as those of independent encoders do.
	const phasePerKey = 7_919_003 * time.Nanosecond
	phase := time.Duration(s.record.Stream) * phasePerKey
	return dueAt.Add((s.rate.FrameInterval - (s.set.clock.ConvertTime(dueAt)+phase)%s.rate.FrameInterval) % s.rate.FrameInterval)
}

func (s *sender) emitMessage(offer offerFunc) (isAccepted bool) {
	message := s.set.buffer[:s.size]
	encodeMessage(message, header{s.record.Stream, s.record.Next, s.set.clock.ConvertTime(s.dueAt), s.rate.isOverload()})
	switch isAccepted = offer(s.dueAt, message); {
	case isAccepted:
		s.record.Next.Sequence++
		s.bucketFullAt = max(s.bucketFullAt, s.dueAt).Add(s.cost)
	case s.rate.isOverload():
		s.record.OverloadDropCount++
	default:
		s.record.CompliantDropCount++
	}
	return isAccepted
}

// emitDueBurst empties the token bucket if a burst is due. It skips a burst that
// is overdue by more than MaxBacklog, such as one from before a restart of the gateway.
func (s *sender) emitDueBurst(offer offerFunc) {
	bursts, at := s.rate.Bursts, s.set.clock.ConvertTime(s.dueAt)
	if at < s.nextBurstAt {
		return
	}
	for isSending := at-s.nextBurstAt <= MaxBacklog+s.spacing; isSending && s.bucketFullAt.Sub(s.dueAt)+s.cost <= bursts.Depth; {
		isSending = s.emitMessage(offer)
	}
	if s.nextBurstAt = history.Never; bursts.Interval > 0 {
		s.nextBurstAt = at + bursts.Interval
	}
}

func (s *sender) setRate(now monotime.Time, rate Rate) {
	if rate == s.rate {
		return
	}
	if rate.Bursts != s.rate.Bursts {
		s.nextBurstAt = rate.Bursts.FirstAt
	}
	if s.rate = rate; rate.StreamBps <= 0 {
		return
	}
	if rate.MinMessageBytes > 0 && s.random == nil {
		s.random = rand.New(rand.NewPCG(uint64(s.record.Stream), 0))
	}
	s.setMessageSize(cmp.Or(rate.MessageBytes, MessageSize))
	s.sentAt = max(s.sentAt, now.Add(-s.spacing))
}

// setMessageSize sets the size of the next messages to maxSize, or to less for a slow stream.
func (s *sender) setMessageSize(maxSize int) {
	rate := &s.rate
	// The size suits the rate that passes the policer, so an overload does not widen the spacing at the receivers.
	deliveredBytesPerSecond := rate.StreamBps * min(rate.Factor, 1) / 8
	s.size = int(min(max(deliveredBytesPerSecond*history.MaxMessageSpacing.Seconds(), headerSize), float64(maxSize)))
	s.spacing, s.cost = s.computeMessageTime(rate.StreamBps*rate.Factor), s.computeMessageTime(rate.StreamBps)
	s.record.MaxSpacing = max(s.record.MaxSpacing, s.spacing)
	if frame := rate.FrameInterval; frame > 0 {
		s.record.MaxSpacing = max(s.record.MaxSpacing, (s.spacing + frame - 1).Truncate(frame))
	}
}

func (s *sender) computeMessageTime(rateBps float64) time.Duration {
	return time.Duration(math.Ceil(float64(8*s.size) / max(rateBps, 1) * float64(time.Second)))
}
