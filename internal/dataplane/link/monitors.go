package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// tolerableLoss is the loss ratio that the repair headroom of a reservation covers.
	tolerableLoss = 0.08
	// maxCountedGap keeps one burst of loss from looking like sustained loss.
	maxCountedGap      = 6
	elevatedLossScore  = 8
	sustainedLossScore = 16
	maxLossScore       = 24
	sustainedLossTime  = 250 * time.Millisecond
)

// excessTest is a CUSUM test. The score is the number of datagrams that have failed in excess of tolerableLoss.
type excessTest struct {
	score       float64
	normalAt    monotime.Time
	isSustained bool
}

// lossMonitor tests the gaps in the peer's counter.
type lossMonitor struct {
	excessTest
	// alterations counts only the datagrams with an altered payload.
	alterations excessTest
	lostAt      monotime.Time
	// Until discountedUntil, loss may be the result of a link test.
	discountedUntil monotime.Time
	// datagramCount and gapCount accumulate until the degradeMonitor takes them.
	datagramCount, gapCount int
}

func (m *excessTest) isElevated() bool { return m.score > elevatedLossScore }

// discardGaps forgets the loss that another cause explains.
func (m *lossMonitor) discardGaps() {
	m.excessTest = excessTest{}
	m.gapCount = 0
}

func (m *lossMonitor) observe(now monotime.Time, counter, previousHighest uint64) {
	change := -1.0 // a reordered datagram, which was counted as lost
	if counter > previousHighest {
		change = float64(min(counter-previousHighest-1, maxCountedGap))*(1-tolerableLoss) - tolerableLoss
	}
	m.datagramCount++
	if change > 0 {
		m.lostAt = now
		m.gapCount++
	} else if counter < previousHighest {
		m.gapCount--
	}
	m.addToScore(now, change)
	if m.alterations.score > 0 {
		m.alterations.addToScore(now, -tolerableLoss)
	}
}

func (m *excessTest) addToScore(now monotime.Time, change float64) {
	m.score = min(max(m.score+change, 0), maxLossScore)
	if !m.isElevated() {
		m.normalAt, m.isSustained = now, false
	} else if change > 0 && m.score > sustainedLossScore && now.Sub(m.normalAt) >= sustainedLossTime {
		m.isSustained = true
	}
}

const (
	reorderSampleInterval = time.Millisecond
	reorderSampleCount    = 64
	maxReorderWindow      = 50 * time.Millisecond
	// reorderDecayDivisor shrinks the window at each sample, to a third in about 2,000 samples.
	reorderDecayDivisor = 2000
)

// reorderMonitor measures how long after its successor a datagram can arrive.
type reorderMonitor struct {
	window  time.Duration
	newest  int
	samples [reorderSampleCount]struct {
		counter uint64
		time    monotime.Time
	}
}

func (m *reorderMonitor) observe(now monotime.Time, counter, previousHighest uint64) {
	if counter < previousHighest {
		lateness := reorderSampleInterval
		for _, sample := range &m.samples {
			if sample.counter > counter {
				lateness = max(lateness, now.Sub(sample.time)+reorderSampleInterval)
			}
		}
		m.window = min(max(m.window, lateness), maxReorderWindow)
	} else if now.Sub(m.samples[m.newest].time) >= reorderSampleInterval {
		m.newest = (m.newest + 1) % reorderSampleCount
		m.samples[m.newest].counter, m.samples[m.newest].time = counter, now
		m.window -= m.window / reorderDecayDivisor
	}
}

// mtuMonitor detects a path that passes hellos and drops larger datagrams.
type mtuMonitor struct {
	largestReceived int
	// missingSize is the size of a datagram that the peer sent, while nothing that large has arrived since.
	missingSize  int
	missingSince monotime.Time
	// isRepeated is set once a second datagram of at least missingSize has been missed. Probes do not count.
	isRepeated bool
	// isBlocked is set from a failed test on a link that mayPassStreams, until a probe arrives.
	isBlocked   bool
	requestedAt monotime.Time
}

// retryPeriodFactor is the number of probe intervals between two requests for a probe while isBlocked is set.
const retryPeriodFactor = 16

// takeProbeRequest reports whether the next hello asks the peer for a probe.
func (m *mtuMonitor) takeProbeRequest(now monotime.Time, probeInterval time.Duration) bool {
	isRetryDue := m.isBlocked && now.Sub(m.requestedAt) >= retryPeriodFactor*probeInterval
	if isRetryDue {
		m.requestedAt = now
	}
	return isRetryDue || m.missingSize > 0
}

func (m *mtuMonitor) observe(size int) {
	m.largestReceived = max(m.largestReceived, size)
	if size >= m.missingSize {
		m.missingSize = 0
	}
}

// compare ends the interval between two hellos.
func (m *mtuMonitor) compare(now monotime.Time, largestSent int) {
	switch {
	case largestSent <= m.largestReceived:
	case m.missingSize == 0:
		m.missingSize, m.missingSince = largestSent, now
		m.isRepeated = false
	case largestSent >= m.missingSize:
		m.isRepeated = true
	}
	m.largestReceived = 0
}

// mayPassStreams reports whether a link that has failed the MTU test may still be of use: its streams have only smaller
// packets, or it was lossy before the test and may have lost every probe by chance.
func (s *Session) mayPassStreams(now monotime.Time) bool {
	hasStreams := now.Sub(max(s.packetSentAt, s.packetReceivedAt)) < activeTime
	wasLossy := s.reason == ReasonLoss && s.health == Degraded && s.mtu.missingSince.Sub(s.degrade.startedAt) >= plan.DetectionTime
	return (hasStreams && !s.mtu.isRepeated) || wasLossy
}

// maxRoundTripStep bounds what one sample, delayed by a paused process, adds to the estimate.
const maxRoundTripStep = 2 * time.Millisecond

// roundTripMonitor estimates the round-trip time from the timestamps in hellos.
// All timestamp arithmetic is modulo 2^32.
type roundTripMonitor struct {
	smoothed time.Duration
	delay    delayMonitor
	// peerOffset is the peer's latest timestamp minus the local timestamp at its arrival.
	peerOffset    uint32
	hasPeerOffset bool
}

func convertToTimestamp(now monotime.Time) uint32 { return uint32(now.Sub(0).Microseconds()) }

func (m *roundTripMonitor) getEcho(now monotime.Time) uint32 {
	if !m.hasPeerOffset {
		return 0
	}
	return convertToTimestamp(now) + m.peerOffset
}

// observe takes hello for the link's delay only if it has not waited in the socket of an overloaded end.
func (m *roundTripMonitor) observe(now monotime.Time, hello wire.Hello, hasOverloadedEnd bool) {
	m.peerOffset, m.hasPeerOffset = hello.Timestamp-convertToTimestamp(now), true
	if sample := time.Duration(int32(convertToTimestamp(now)-hello.Echo)) * time.Microsecond; hello.Echo != 0 && sample >= 0 {
		m.smoothed += min((sample-m.smoothed)/8, maxRoundTripStep)
		if !hasOverloadedEnd {
			m.delay.observe(now, sample)
		}
	}
}
