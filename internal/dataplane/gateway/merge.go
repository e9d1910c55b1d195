package gateway

import (
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// validSequenceBit marks a claim's Progress.Offset that holds an RTP sequence number.
const validSequenceBit = 1 << 63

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

	// safe is the latest packet that needs no replay, as of safeAt. history holds the later ones with their arrivals.
	safe    rtp.ID
	safeAt  monotime.Time
	history holdQueue[monotime.Time]
	// marks holds when the packets after safe were published.
	marks []publicationMark
	// hasStreamClock is set once the local input's clockOffset gives the timestamps that the receivers know.
	hasStreamClock bool
}

type publicationMark struct {
	last        rtp.ID
	publishedAt monotime.Time
}

func (m *mergePoint) configure(now monotime.Time, mtu int) {
	m.contribution.configure(m, mtu)
	if m.merger == nil && m.selector.stream.forwarder.IsPublishing() {
		m.hasStreamClock = false
		m.start(now)
	}
}

// acceptInput takes a message of one of this gateway's inputs.
func (m *mergePoint) acceptInput(from *source, arrival monotime.Time, message []byte) {
	if !rtp.ParseID(message).IsValid || !m.acceptPacket(from.now, arrival, message) {
		from.mismatchCount++
		from.mismatchedAt = from.now
	} else if m.merger == nil {
		m.contribution.send(from.now, message)
	}
}

func (m *mergePoint) acceptPacket(now, arrival monotime.Time, packet []byte) bool {
	if m.selector.lease != nil {
		m.history.add(&m.selector.stream.info, arrival, packet)
	}
	return m.merger == nil || m.merger.Push(now, arrival, packet)
}

// WritePacket implements rtp.Sink.
func (m *mergePoint) WritePacket(arrival monotime.Time, packet []byte) {
	m.selector.local.appendRecord(inputRecord{arrival: arrival}, packet)
}

// SkipPackets implements rtp.Sink.
func (m *mergePoint) SkipPackets() {
	local := m.selector.local
	local.recorder.RecordMergeLoss(local.now)
	m.appendSignal(framing.SignalInputLoss)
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
		m.history.discard(0)
	}
	maxWait := rtp.MaxSkew
	if m.selector.stream.source == nil {
		maxWait = plan.RetryMargin // the backup source has only its own input, which may be reordered
	}
	m.merger, m.marks = rtp.NewMerger(now, m, m.safe, maxWait), nil
	for arrival, packet := range m.history.All() {
		m.merger.Push(now, arrival, packet)
	}
}

// stop runs when the partner has the lease. Its replay may need what only this gateway has received.
func (m *mergePoint) stop(now monotime.Time) {
	m.merger = nil
	m.trimHistory(now)
	for _, packet := range m.history.All() {
		m.contribution.send(now, packet)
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
		m.marks = append(m.marks, publicationMark{last: last, publishedAt: now})
	}
	margin := m.selector.local.packer.GetHoldTime(now) + m.selector.stream.forwarder.GetShaperDelay(now) + plan.MaxLateness + 2*m.selector.lease.GetPartnerDelay()
	for len(m.marks) > 0 && now.Sub(m.marks[0].publishedAt) >= margin {
		m.safe, m.safeAt, m.marks = m.marks[0].last, now, m.marks[1:]
	}
}

func (m *mergePoint) trimHistory(now monotime.Time) {
	for m.history.Len() > 0 {
		arrival, packet := m.history.Peek()
		// No packet of a flow that has just started is safe yet.
		if id := rtp.ParseID(packet); id.IsAfter(m.safe) || (!id.IsSameFlow(m.safe) && now.Sub(arrival) < plan.MaxGap) {
			return
		}
		m.history.Pop()
	}
}
