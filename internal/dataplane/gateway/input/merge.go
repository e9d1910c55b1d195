package input

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// validSequenceBit marks a claim's Progress.Offset that holds an RTP sequence number.
const validSequenceBit = 1 << 63

const highestMaxSkew = api.HighestMaxSkewMs * time.Millisecond

// The indices of a stream's inputs in an rtp.Merger.
const (
	primaryIndex = iota
	backupIndex
)

// mergePoint merges the two identical inputs of a stream, while this gateway originates it. It implements rtp.Sink.
//
// With two gateways, the holder of the lease claims the latest packet that is safely in the network,
// and both keep what follows it. A new holder replays that on its partner's clock. Each receiver then
// drops the packets that it already has, so the change costs neither a packet nor their spacing.
type mergePoint struct {
	selector *selector
	// merger is nil while the partner originates the stream.
	merger       *rtp.Merger
	contribution contribution
	inputs       [rtp.InputCount]mergeInput
	// ignored has the packets of an input without a programme, or with a defect.
	ignored rtp.CopyCounter

	// safe is the latest packet that needs no replay, as of safeAt. history holds the later ones.
	safe    rtp.ID
	safeAt  monotime.Time
	history pipeline.HoldQueue[rtp.Origin]
	// partnerAdvancedAt is when the partner last claimed a new packet.
	partnerAdvancedAt monotime.Time
	// marks holds when the packets after safe were published.
	marks []publicationMark
	// isolatedAt is the latest time without contact. A packet that was published before it may have left only then.
	isolatedAt monotime.Time
	// lastIngest is the time in the stream of the latest packet that this gateway has published.
	lastIngest monotime.Time
	// hasStreamClock is set once the local input's clockOffset gives the timestamps that the receivers know.
	hasStreamClock bool
	lag            inputLag
	// beforeHole precedes the latest hole that the backup source has had as the holder, at holeAt.
	beforeHole rtp.ID
	holeAt     monotime.Time
}

type mergeInput struct {
	classifier    rtp.Classifier
	rejectedCount uint64
	// notRTPAt is the arrival of the latest message, unless that was RTP or RTCP.
	notRTPAt monotime.Time
}

type publicationMark struct {
	last                rtp.ID
	ingest, publishedAt monotime.Time
}

func (m *mergePoint) configure(now monotime.Time, mtu int) {
	m.contribution.configure(m, mtu)
	if m.merger == nil && m.selector.pipeline.Forwarder.IsPublishing() {
		m.startOnAir(now)
	} else if m.merger != nil {
		m.merger.MaxSkew = m.getMaxSkew()
	}
}

func (m *mergePoint) getMaxSkew() time.Duration {
	if m.selector.pipeline.source == nil {
		return plan.RetryMargin // the backup source has only its own input, which may be reordered
	}
	return cmp.Or(m.selector.entry.MaxSkew, api.DefaultMaxSkewMs*time.Millisecond)
}

func (m *mergePoint) getInputIndex(input *Source) int {
	if input == m.selector.pipeline.backup {
		return backupIndex
	}
	return primaryIndex
}

// getHealth returns the monitor of an input. That of a primary input at another gateway has no messages.
func (m *mergePoint) getHealth(inputIndex int) *health.Monitor {
	if input := [...]*Source{m.selector.pipeline.source, m.selector.pipeline.backup}[inputIndex]; input != nil {
		return &input.health
	}
	return &m.contribution.health
}

// acceptInput takes a message of one of this gateway's inputs.
func (m *mergePoint) acceptInput(from *Source, arrival monotime.Time, message []byte) {
	if m.acceptPacket(from.now, rtp.Origin{InputIndex: m.getInputIndex(from), Arrival: arrival}, message) && m.merger == nil {
		m.contribution.send(from.now, arrival, message)
	}
}

// acceptPacket takes an origin without its Class. It returns false unless packet is RTP or RTCP.
func (m *mergePoint) acceptPacket(now monotime.Time, origin rtp.Origin, packet []byte) bool {
	input := &m.inputs[origin.InputIndex]
	origin.Class = input.classifier.Classify(packet)
	if input.notRTPAt = 0; origin.Kind == rtp.KindOther {
		input.notRTPAt = origin.Arrival
		input.rejectedCount++
		return false
	}
	// Padding may have the sequence numbers of the other input's programme. It belongs to the flow if both inputs have it.
	own, other := m.getHealth(origin.InputIndex), m.getHealth(1-origin.InputIndex)
	isIgnored := (own.HasOnlyPadding() && other.GetScore(now, true) != health.ScoreFailed) || (own.HasEncoderDefect() && other.IsIntact(now))
	if isIgnored && !m.ignored.MatchPacket(now, rtp.Packet{Origin: origin, Data: packet}) {
		return true
	}
	if m.lag.observePacket(origin); m.selector.lease != nil {
		m.history.Add(&m.selector.pipeline.Info, origin, packet)
	}
	if m.merger != nil {
		m.merger.Push(now, rtp.Packet{Origin: origin, Data: packet})
		if m.selector.pipeline.source == nil && m.merger.HasWaitingPackets() {
			m.beforeHole, m.holeAt = m.merger.GetLast(), now
		}
	}
	return true
}

// needsPrimaryInput reports whether the backup source has a hole that the stream has not passed yet. It then
// claims a lower rank, so that a source which is drained or waits to restore merges both inputs until then.
func (m *mergePoint) needsPrimaryInput(now monotime.Time) bool {
	return m.holeAt != 0 && now.Sub(m.holeAt) < highestMaxSkew+plan.MaxGap && !m.safe.IsAfter(m.beforeHole)
}

// WritePacket implements rtp.Sink.
func (m *mergePoint) WritePacket(arrival monotime.Time, packet []byte) {
	m.lastIngest = m.lag.backdateArrival(arrival)
	m.selector.local.appendRecord(inputRecord{arrival: m.lastIngest}, packet)
}

// SkipPackets implements rtp.Sink.
func (m *mergePoint) SkipPackets() {
	local := m.selector.local
	local.Recorder.RecordMergeLoss(local.now)
	m.appendSignal(framing.SignalInputLoss)
}

// RejectPacket implements rtp.Sink.
func (m *mergePoint) RejectPacket(inputIndex int) { m.inputs[inputIndex].rejectedCount++ }

func (m *mergePoint) fillStatus(now monotime.Time, input *Source, status *api.InputStatus) {
	own := &m.inputs[m.getInputIndex(input)]
	status.RejectedCount += own.rejectedCount
	if m.merger != nil && input == m.selector.local {
		skew := m.merger.GetSkew(now).Round(time.Millisecond)
		if status.SkewMs = float64(skew.Milliseconds()); skew > m.merger.MaxSkew {
			status.MergeError = fmt.Sprintf("the two inputs are %d ms apart and max_skew_ms is %d, so the later one fills no hole", skew.Milliseconds(), m.merger.MaxSkew.Milliseconds())
		} else if m.merger.IsMismatched(now, primaryIndex) || m.merger.IsMismatched(now, backupIndex) {
			status.MergeError = "source_mode is merge, but the two inputs are not RTP with the same SSRC and sequence numbers, or their skew is many seconds"
		}
	}
	if own.notRTPAt != 0 && now.Sub(own.notRTPAt) < health.LossTimeout {
		status.MergeError = "source_mode is merge, but the input is not RTP"
	}
	status.Warning = cmp.Or(status.MergeError, status.Warning)
}

func (m *mergePoint) appendSignal(signal framing.Signal) {
	local := m.selector.local
	local.appendRecord(inputRecord{arrival: local.now, signal: signal}, nil)
}

// start runs when this gateway begins to originate the stream.
func (m *mergePoint) start(now monotime.Time) {
	if m.hasStreamClock {
		m.trimHistory(now)
		m.appendSignal(framing.SignalReplayStarted)
	} else {
		m.safe, m.hasStreamClock = rtp.ID{}, true
		m.history.Discard(0)
	}
	m.merger, m.marks = &rtp.Merger{Sink: m, MaxSkew: m.getMaxSkew()}, nil
	m.merger.Resume(now, m.safe, highestMaxSkew)
	for origin, packet := range m.history.All() {
		m.merger.Push(now, rtp.Packet{Origin: origin, Data: packet})
	}
}

// takeWindow continues the merge of the previous booking, whose packets the lagging input has yet to repeat.
func (m *mergePoint) takeWindow(previous *mergePoint) {
	for index := range m.inputs {
		m.inputs[index].classifier = previous.inputs[index].classifier
	}
	if m.merger != nil && previous.merger != nil {
		m.merger, previous.merger = previous.merger, m.merger
		m.merger.Sink, m.merger.MaxSkew, previous.merger.Sink = m, m.getMaxSkew(), previous
	}
}

// stop runs when the partner has the lease. Its replay may need what only this gateway has received.
func (m *mergePoint) stop(now monotime.Time) {
	m.merger = nil
	m.trimHistory(now)
	for origin, packet := range m.history.All() {
		m.contribution.send(now, origin.Arrival, packet)
	}
}

func (m *mergePoint) step(now monotime.Time) monotime.Time {
	deadline := m.contribution.step(now)
	if m.merger != nil {
		deadline = min(deadline, m.merger.Release(now))
	}
	if shared := m.selector.lease; shared != nil {
		m.advanceSafe(now)
		m.trimHistory(now)
		if shared.Progress = (streampos.Position{}); m.safe.IsValid {
			shared.Progress = streampos.Position{Epoch: m.safe.SSRC, Offset: validSequenceBit | uint64(m.safe.Sequence)}
		}
		if m.hasStreamClock {
			shared.ClockOffset = uint32(m.selector.local.clockOffset) | 1 // zero means none
		}
	}
	return deadline
}

// followPartner takes the partner's claim, unless this gateway originates the stream.
func (m *mergePoint) followPartner(now monotime.Time) {
	shared := m.selector.lease
	claim := shared.GetPartnerClaim()
	if m.merger != nil || claim.ClockOffset == 0 {
		return
	}
	m.selector.local.clockOffset, m.hasStreamClock = framing.Timestamp(claim.ClockOffset+shared.GetPartnerClockOffset()), true
	id := rtp.ID{SSRC: claim.Progress.Epoch, Sequence: uint16(claim.Progress.Offset), IsValid: claim.Progress.Offset&validSequenceBit != 0}
	// A claim from before a handover can be behind. Sequence numbers wrap, so only a recent packet shows that.
	if isBehind := m.safe.IsAfter(id) && now.Sub(m.safeAt) < plan.MaxGap; id.IsValid && !isBehind {
		if id != m.safe {
			m.partnerAdvancedAt = now
		}
		if id != m.safe && m.selector.pipeline.source == nil {
			m.lag.claimed, m.lag.claimedIngest = id, now.Add(-shared.GetPartnerDelay()-time.Duration(claim.LatencyMs)*time.Millisecond)
		}
		m.safe, m.safeAt = id, now
	}
}

// advanceSafe passes the packets that left this gateway so long ago that no packet of its partner can overtake them.
func (m *mergePoint) advanceSafe(now monotime.Time) {
	if m.merger == nil {
		return
	}
	newest := m.safe
	if len(m.marks) > 0 {
		newest = m.marks[len(m.marks)-1].last
	}
	if last := m.merger.GetLast(); last != newest {
		m.marks = append(m.marks, publicationMark{last: last, ingest: m.lastIngest, publishedAt: now})
	}
	margin := m.selector.local.packer.GetHoldTime(now) + m.selector.pipeline.Forwarder.GetShaperDelay(now) + plan.MaxLateness + 2*m.selector.lease.GetPartnerDelay()
	if !m.selector.lease.HasContact(now) {
		m.isolatedAt = now
	}
	for len(m.marks) > 0 && now.Sub(max(m.marks[0].publishedAt, min(m.isolatedAt, m.marks[0].publishedAt.Add(pipeline.MaxHoldTime)))) >= margin {
		m.selector.lease.LatencyMs = uint16(min(now.Sub(m.marks[0].ingest).Milliseconds(), math.MaxUint16))
		m.safe, m.safeAt, m.marks = m.marks[0].last, now, m.marks[1:]
	}
}

func (m *mergePoint) trimHistory(now monotime.Time) {
	for m.history.Len() > 0 {
		origin, _ := m.history.Peek()
		isNext := origin.ID.Follows(m.safe) || (origin.Kind == rtp.KindAuxiliary && origin.ID == m.safe)
		// Any other packet ahead of safe follows a hole or starts a flow. If safe does not reach it in time, it is an outlier or precedes a restart.
		isAhead := origin.ID.IsAfter(m.safe) || !origin.ID.IsSameFlow(m.safe)
		if isNext || (isAhead && now.Sub(origin.GetIngestTime()) < highestMaxSkew+plan.MaxGap) {
			return
		}
		m.lag.observePacket(origin)
		m.history.Pop()
	}
}
