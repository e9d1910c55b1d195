// Package linkmeter measures one direction of a link that may carry streams. It does no I/O and reads no clock.
//
// A Meter sends a query every 20 ms, and the peer answers each with its clock and its counters. A test has three parts:
//
//	baseline  no added load: the delay, loss and jitter of the link as it is
//	MTU       padded queries of different sizes (mtu.go)
//	capacity  trials in which padding fills the link to a rate (search.go)
//
// A trial fails at the first sign of a queue or of loss (congestion.go), and a pause follows it. The rate rises in small
// steps, so the streams see a short queue or a few repairs even on a circuit that is far smaller than declared.
package linkmeter

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// See journal/link-test.md for the measurements behind this package's constants.
const (
	// Queries and responses take 64 kbit/s, which a thin and nearly full circuit must also carry.
	queryInterval = 20 * time.Millisecond

	// The baseline ends with baselineResponseCount responses, or on a link that keeps failing after baselineTimeout.
	baselineResponseCount = 50
	baselineTimeout       = 10 * time.Second
	// A link with more loss or jitter than this in the baseline gets no added load.
	maxBaselineLoss   = 0.05
	maxBaselineJitter = 30 * time.Millisecond
	// rateWindow is shorter than the time for which an overloaded link stays up.
	rateWindow = 150 * time.Millisecond

	// After a failed trial, the repairs of the streams can find a policer's bucket empty for repairRoundTripCount
	// round trips. A further pauseTime lets the queue drain, and the peer notice loss that the test has not caused.
	repairRoundTripCount = 2
	pauseTime            = 400 * time.Millisecond
	// A link that carries at most maxSparsePacketCount packets in a round trip makes
	// one repair attempt in each round trip, if three of those fit.
	maxSparsePacketCount = 3
	maxSparseRoundTrip   = plan.RepairTime/3 - plan.RetryMargin

	// Padding leaves in packets of paddingPacketTime at the trial's rate, and in bursts of at most paddingBurstTime.
	paddingPacketTime = 4 * time.Millisecond
	paddingBurstTime  = 5 * time.Millisecond
	minPaddingSize    = 200
	// confirmingShare is the part of the capacity that a link must deliver to confirm it. A scheduler lends 98%.
	confirmingShare = 0.9
)

// Config describes the link.
type Config struct {
	// CapacityBps is the highest rate at which the node may send.
	CapacityBps int64
	// OverheadBytes counts toward all rates for each packet. The scheduler leaves room for AssumedOverheadBytes.
	OverheadBytes, AssumedOverheadBytes int
	// PacketSize is that of the largest IP packet that is known to arrive.
	PacketSize int
}

type phase uint8

const (
	measuringBaseline phase = iota
	measuringMTU
	runningTrial
	pausing
	done
)

// Meter is the sending end of one test. It is not safe for concurrent use.
type Meter struct {
	config                    Config
	phase                     phase
	startedAt, phaseStartedAt monotime.Time
	queriedAt                 monotime.Time
	wasDown                   bool
	// hasPolicer is set once a trial has ended with loss, and hasShaper if the latest failed trial had a queue, which can also overflow.
	hasPolicer, hasShaper bool

	detector congestionDetector
	mtu      mtuSearch
	search   rateSearch
	// period spans the responses to the queries of the current phase, and window the latest part of the baseline.
	period, window period
	// previousTrial has passed. Its loss is the link's own only if the next one, at a higher rate, passes too.
	previousTrial period

	// load is charged with all that the link sends, so padding adds only what the streams leave of a trial's rate.
	load             scheduler.Bucket
	chargedBytes     uint64
	paddingResumesAt monotime.Time

	result nodeapi.LinkTestResult
}

// New starts a test.
func New(now monotime.Time, config Config) *Meter {
	return &Meter{config: config, startedAt: now, phaseStartedAt: now, mtu: newMTUSearch(config.PacketSize)}
}

// GetResult returns the result without its ID, and whether the test has ended.
func (m *Meter) GetResult() (result nodeapi.LinkTestResult, isDone bool) {
	result = m.result
	result.RoundTrip, result.MTU = m.detector.roundTrip, m.mtu.passedSize
	return result, m.phase == done
}

// Receive takes a response of the peer.
func (m *Meter) Receive(now monotime.Time, response wire.MeterResponse) {
	sentAt := monotime.Time(response.SentAt)
	if m.phase == done || sentAt < m.startedAt {
		return
	}
	m.mtu.receive(sentAt)
	if response.SentAt <= m.detector.latest.SentAt {
		return // reordered
	}
	m.detector.observe(now, response, computeLossTolerance(m.result))
	if sentAt >= m.phaseStartedAt {
		m.period.extend(response)
	}
	if m.phase == measuringBaseline {
		if m.window.extend(response); m.window.getDuration() >= rateWindow {
			m.result.CapacityBps = max(m.result.CapacityBps, m.window.computeBps(m.config.OverheadBytes))
			m.window = period{}
		}
	}
}

// Update advances the test. Pass every waiting response to Receive first, so that a stall of either node is not taken for a queue.
func (m *Meter) Update(now monotime.Time, isLinkUp bool) {
	m.wasDown = m.wasDown || !isLinkUp
	switch {
	case m.phase == done:
	case m.phase == measuringBaseline:
		m.updateBaseline(now)
	case m.wasDown:
		m.finish(api.LimitImpaired)
	case now.Sub(m.startedAt) >= nodeapi.LinkTestTimeout:
		m.result.CapacityBps = max(m.result.CapacityBps, m.previousTrial.computeBps(m.config.OverheadBytes))
		m.finish(api.LimitTimeout)
	case m.phase == measuringMTU:
		if isDone := m.mtu.update(now, m.detector.roundTrip); isDone {
			m.startTrial(now)
		}
	case m.phase == runningTrial:
		m.updateTrial(now)
	case now.Sub(m.phaseStartedAt) >= repairRoundTripCount*m.detector.roundTrip+pauseTime:
		m.detector.lossScore = 0
		m.startTrial(now)
	}
}

func (m *Meter) updateBaseline(now monotime.Time) {
	m.detector.jitter = max(m.detector.jitter, m.detector.getQueueDelay())
	if m.period.responseCount < baselineResponseCount && now.Sub(m.startedAt) < baselineTimeout {
		return
	}
	m.countLoss(m.period)
	switch {
	case m.period.getDuration() <= 0:
		m.finish("")
	case m.wasDown || m.detector.jitter > maxBaselineJitter || float64(m.result.LostCount) > maxBaselineLoss*float64(m.result.DatagramCount):
		m.finish(api.LimitImpaired)
	default:
		m.result.CapacityBps = m.period.computeBps(m.config.OverheadBytes)
		m.search = newRateSearch(m.result.CapacityBps, m.config.CapacityBps, m.detector.roundTrip)
		m.enterPhase(now, measuringMTU)
	}
}

func (m *Meter) startTrial(now monotime.Time) {
	if m.search.isExhausted() {
		m.finish(api.LimitCircuit)
		return
	}
	m.load.Rate = m.search.rateBps / 8
	m.enterPhase(now, runningTrial)
}

func (m *Meter) updateTrial(now monotime.Time) {
	if m.detector.isCongested(m.search.getPacketTime(), m.stopsAtFirstLoss()) {
		m.previousTrial, m.hasPolicer = period{}, m.hasPolicer || m.detector.lossScore > 0
		m.hasShaper = m.detector.lossScore == 0 || m.detector.getQueueDelay() > maxQueueDelay/2
		m.search.recordFailure()
		m.enterPhase(now, pausing)
		return
	}
	if m.period.getDuration() < m.search.getTrialTime() {
		return
	}
	m.countLoss(m.previousTrial)
	if m.previousTrial = m.period; !m.search.isFinalTrial() {
		m.search.recordPass()
		m.startTrial(now)
		return
	}
	m.result.CapacityBps = m.period.computeBps(m.config.OverheadBytes)
	if m.search.failedBps > 0 {
		m.finish(api.LimitCircuit)
		return
	}
	m.countLoss(m.period)
	if float64(m.period.computeBps(m.config.AssumedOverheadBytes)) < confirmingShare*float64(m.config.CapacityBps) {
		m.finish(api.LimitNode)
	} else {
		m.finish(api.LimitConfigured)
	}
}

func (m *Meter) countLoss(uncongested period) {
	m.result.DatagramCount += uncongested.countSent()
	m.result.LostCount = max(0, m.result.LostCount+uncongested.countLost())
}

func (m *Meter) enterPhase(now monotime.Time, next phase) {
	m.phase, m.phaseStartedAt, m.period = next, now, period{}
}

func (m *Meter) finish(limit api.TestLimit) { m.phase, m.result.Limit = done, limit }

// IsRecoveringFromLoss reports whether a trial has just ended with loss, unless NeedsFastRepair. The link's scheduler must then lend no
// capacity: a long link repeats each repair, so repairs at the declared rate would keep a policer dropping.
func (m *Meter) IsRecoveringFromLoss() bool { return m.isPausingAfterLoss() && !m.NeedsFastRepair() }

func (m *Meter) isPausingAfterLoss() bool { return m.phase == pausing && m.detector.lossScore > 0 }

// NeedsFastRepair reports whether the test may make a policer drop a packet of streams
// that are so slow that they would notice and repair the loss late at their own packet rates.
func (m *Meter) NeedsFastRepair() bool {
	roundTrip := m.detector.roundTrip
	isSparse := roundTrip < maxSparseRoundTrip && m.search.loadBps*roundTrip.Seconds() <= 8*maxSparsePacketCount*api.MaxLinkPacketSize
	hasShownQueue := m.hasShaper || (!m.hasPolicer && m.detector.peakQueueDelay > maxQueueDelay/2)
	return (m.phase == runningTrial || m.isPausingAfterLoss()) && isSparse && m.stopsAtFirstLoss() && !hasShownQueue
}

// stopsAtFirstLoss is true for a thin link, unless it loses datagrams at any load.
func (m *Meter) stopsAtFirstLoss() bool {
	return m.result.LostCount == 0 && maxLossScore*m.search.getPacketTime() > maxQueueDelay
}

// YieldToRepair suspends the padding until a response can show the loss, and returns that time.
func (m *Meter) YieldToRepair(now monotime.Time) monotime.Time {
	m.paddingResumesAt = now.Add(queryInterval)
	return m.paddingResumesAt
}

// IsQueryDue reports whether the caller must send the result of TakeQuery.
func (m *Meter) IsQueryDue(now monotime.Time) bool {
	return m.phase != done && now.Sub(m.queriedAt) >= queryInterval
}

// TakeQuery returns the next query, and the size to which its IP packet must be padded, or zero.
func (m *Meter) TakeQuery(now monotime.Time) (query wire.MeterQuery, packetSize int) {
	m.queriedAt = now
	m.detector.unansweredCount++
	// In a pause, the repairs and the queries themselves can exceed a circuit that the streams nearly fill.
	query = wire.MeterQuery{SentAt: int64(now), MayCauseLoss: m.phase == runningTrial || m.phase == pausing}
	if m.phase == measuringMTU {
		packetSize, query.MayCauseLoss = m.mtu.takeProbe(now)
	}
	return query, packetSize
}

// GetPaddingSize returns the size of the IP packet of padding that is due, or zero. sentBytes counts all that the link has ever sent.
func (m *Meter) GetPaddingSize(now monotime.Time, sentBytes uint64) int {
	if m.phase != runningTrial || now < m.paddingResumesAt {
		m.chargedBytes, m.load.Tokens = sentBytes, 0
		return 0
	}
	m.load.Tokens -= float64(sentBytes - m.chargedBytes)
	m.chargedBytes = sentBytes
	if m.load.Refill(now, m.load.Rate*paddingBurstTime.Seconds()); m.load.Tokens <= 0 {
		return 0
	}
	if m.hasPolicer { // Small packets would take its tokens before a stream's packet has enough.
		return m.config.PacketSize
	}
	return min(max(int(m.load.Rate*paddingPacketTime.Seconds()), minPaddingSize), m.config.PacketSize)
}

// GetDeadline returns the first time after now at which a query or padding becomes due.
func (m *Meter) GetDeadline(now monotime.Time) monotime.Time {
	deadline := monotime.Never
	if m.phase != done && !m.IsQueryDue(now) {
		deadline = m.queriedAt.Add(queryInterval)
	}
	if m.phase == runningTrial && m.load.Tokens <= 0 {
		deadline = min(deadline, max(m.load.GetReadyTime(), m.paddingResumesAt))
	}
	return deadline
}
