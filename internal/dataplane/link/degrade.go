package link

import (
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// degradeHoldTime is how long a link stays degraded after the last sign of it.
	degradeHoldTime = time.Second

	// maxResidualLoss is the share of packets that may still be missing after plan.RepairTime.
	maxResidualLoss = 1e-9
	// maxCountedAttempts is the number of repair attempts beyond which the reservation's headroom, not time, limits repair.
	maxCountedAttempts = 8

	// baselineRiseDivisor lets the lowest known delay rise by 1 ms a second. That exceeds
	// the drift between two clocks, and in time accepts a circuit that was rerouted.
	baselineRiseDivisor = 1000
)

// repairableLoss holds the highest loss ratio that each number of repair attempts can mend.
// An attempt fails if the request or the repair is lost, so with a loss ratio of p,
// p(2p)^n of the packets are still missing after n attempts. Repairs also need
// capacity, of which the reservation has enough for half of tolerableLoss beside a burst.
var repairableLoss = func() (ratios [maxCountedAttempts + 1]float64) {
	for attemptCount := range ratios {
		ratios[attemptCount] = min(math.Pow(2*maxResidualLoss, 1/float64(attemptCount+1))/2, tolerableLoss/2)
	}
	return ratios
}()

// degradeMonitor detects a link that is up, but does not deliver in time (I12).
type degradeMonitor struct {
	reason            Reason
	startedAt, endsAt monotime.Time
	// lossScore is a CUSUM test like that of lossMonitor. It counts consecutive losses once, because one request repairs them.
	lossScore float64

	// baselineOffset is the local minus the peer's timestamp on an empty link, at baselineAt.
	baselineOffset uint32
	baselineAt     monotime.Time
	// queueDelays holds by how much the last two hellos exceeded that baseline.
	queueDelays [2]time.Duration
	// peakQueueDelay is the highest delay of the current queue.
	peakQueueDelay time.Duration
}

// signal starts or prolongs a degrade. One that is in progress keeps its first reason.
func (m *degradeMonitor) signal(now monotime.Time, reason Reason) {
	if now >= m.endsAt {
		m.reason = reason
		m.startedAt = now
	}
	holdTime := degradeHoldTime
	if reason != ReasonLoss { // Each hello repeats the other signs, so the hold only has to bridge the peer's stalls.
		holdTime = plan.MaxGap
	}
	m.endsAt = max(m.endsAt, now.Add(holdTime))
}

func countRepairAttempts(roundTrip time.Duration) int {
	return int(min(plan.RepairTime/(roundTrip+plan.RetryMargin), maxCountedAttempts))
}

// observeLoss takes the numbers of datagrams and of gaps between them since the previous call.
func (m *degradeMonitor) observeLoss(now monotime.Time, datagramCount, gapCount int, roundTrip time.Duration) {
	attemptCount := countRepairAttempts(roundTrip)
	// The fewer attempts fit, the more each loss risks, so the less evidence the test waits for.
	// A longer round trip lowers the limit, and only a new loss may then exceed it.
	limit := float64(min(2*attemptCount, elevatedLossScore))
	m.lossScore = max(0, min(m.lossScore, limit)+float64(gapCount)-float64(datagramCount)*repairableLoss[attemptCount])
	if m.lossScore > limit {
		m.signal(now, ReasonLoss)
	}
}

// observeHello measures how long a hello was queued on the link. Timestamp arithmetic is modulo 2^32.
func (m *degradeMonitor) observeHello(now monotime.Time, timestamp uint32) {
	offset := convertToTimestamp(now) - timestamp
	m.baselineOffset += uint32((now.Sub(m.baselineAt) / baselineRiseDivisor).Microseconds())
	if m.baselineAt == 0 || int32(offset-m.baselineOffset) < 0 {
		m.baselineOffset = offset
	}
	m.baselineAt = now
	m.queueDelays = [2]time.Duration{m.queueDelays[1], time.Duration(offset-m.baselineOffset) * time.Microsecond}
}

// updateDegrade runs once every waiting datagram has been received, so the newest hellos did not wait in the local socket.
func (s *Session) updateDegrade(now monotime.Time) {
	if s.mtu.isBlocked {
		s.degrade.signal(now, ReasonMTU)
	}
	if s.mtu.missingSize == 0 || s.mtu.isRepeated { // Otherwise the gaps may be those of probes, so the MTU test decides first.
		s.degrade.observeLoss(now, s.loss.datagramCount, s.loss.gapCount, s.RoundTrip())
		s.loss.datagramCount, s.loss.gapCount = 0, 0
	}
	if s.loss.isSustained { // The test above counts a run of losses once.
		s.degrade.signal(now, ReasonLoss)
	}
	if delay := s.getQueueDelay(); delay > plan.MaxLateness {
		s.degrade.peakQueueDelay = max(s.degrade.peakQueueDelay, delay)
		s.degrade.signal(now, ReasonDelay)
	} else {
		s.degrade.peakQueueDelay = 0
	}
}

// getQueueDelay returns how long the peer's datagrams wait on the link. One late hello is
// no queue. On a thin link, each also waits for the packets before it, for which probeInterval allows.
func (s *Session) getQueueDelay() time.Duration {
	return min(s.degrade.queueDelays[0], s.degrade.queueDelays[1]) - s.probeInterval
}

// NeedsRelief reports whether the peer should send less: it is late, or the link's queue has begun to drain.
// A queue that stands is left alone, because it shows that the link is still below its capacity.
func (s *Session) NeedsRelief() bool {
	delay := s.getQueueDelay()
	return s.reason == ReasonPeerLate || (delay > plan.MaxLateness && s.degrade.peakQueueDelay-delay > plan.MaxLateness)
}
