package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// delayWindow is long enough for some hello to cross the link and both hosts without waiting.
	delayWindow = 5 * time.Second
	// lossDiscountTime outlasts several lost queries of a link test.
	lossDiscountTime = 100 * time.Millisecond
)

// delayMonitor finds the shortest round trip in each delayWindow.
type delayMonitor struct {
	// minimum is that of the window that ends at windowEnd, and previousMinimum that of the one before.
	minimum, previousMinimum time.Duration
	windowEnd                monotime.Time
}

func (m *delayMonitor) observe(now monotime.Time, roundTrip time.Duration) {
	if now >= m.windowEnd {
		if now.Sub(m.windowEnd) < delayWindow/2 { // A window that a long silence has ended may have only a few samples.
			m.previousMinimum = m.minimum
		}
		m.minimum, m.windowEnd = roundTrip, now.Add(delayWindow)
	}
	m.minimum = min(m.minimum, roundTrip)
}

// GetMeasuredDelay returns half of the shortest recent round trip, or zero in the first seconds.
func (s *Session) GetMeasuredDelay() time.Duration { return s.roundTrip.delay.previousMinimum / 2 }

// HasLossSince reports whether a loss in either direction has shown since start.
func (s *Session) HasLossSince(start monotime.Time) bool { return s.lossSeenAt >= start }

// SendTest is Send for a datagram of a link test, whose loss the peer must not take for an MTU black hole.
func (s *Session) SendTest(now monotime.Time, frames []byte) int {
	s.sentAt = now
	s.segmentation.ignoreLoss(now)
	return s.reportSize(s.sendAlone(frames, s.segmentation.hasPassed))
}

// PostponeProbe spaces the next full-size probe as if one had left at sentAt.
func (s *Session) PostponeProbe(sentAt monotime.Time) { s.probeSentAt = sentAt }

// DiscountTestLoss follows a query that has announced loss at queriedAt, on any lane of the link.
func (s *Session) DiscountTestLoss(queriedAt monotime.Time) {
	if s.health != Degraded {
		s.loss.discountedUntil = queriedAt.Add(lossDiscountTime)
	}
}

// AnswerMeterQuery returns the response to a query of the peer's link test. The loss that the query announces does not count
// against the link, unless that would end a degrade. The streams have their detours meanwhile, and loss ends the test early.
func (s *Session) AnswerMeterQuery(now monotime.Time, query wire.MeterQuery, receivedBytes uint64) wire.MeterResponse {
	if query.MayCauseLoss {
		s.DiscountTestLoss(now)
	}
	return wire.MeterResponse{
		SentAt: query.SentAt, ArrivedAt: int64(now), SentCount: int64(s.replay.highest), ReceivedCount: s.receivedCount, ReceivedBytes: int64(receivedBytes),
	}
}
