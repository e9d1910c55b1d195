package rtp

import (
	"bytes"
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// InputCount is the number of flows that a Merger combines.
	InputCount = 2

	// restartTimeout is the silence of a flow after which the Merger follows another SSRC or sequence.
	restartTimeout = 150 * time.Millisecond
	// A packet more than maxMisorder ahead of all others is an outlier, unless its input's next packet follows it within maxDropout.
	maxMisorder = 16
	maxDropout  = 3000
	// mismatchTime outlasts a restart that reaches the inputs at different times.
	mismatchTime = time.Second
	// A packet that was ingested maxBacklogAge before one that the sink has got is obsolete. That is twice the highest skew.
	maxBacklogAge = time.Second
)

// Origin tells where and when a packet was received, and its Class there.
type Origin struct {
	Class
	InputIndex int
	Arrival    monotime.Time
	// Delay is how long before Arrival another gateway received the packet.
	Delay time.Duration
}

// GetIngestTime returns when the packet's input received it.
func (o Origin) GetIngestTime() monotime.Time { return o.Arrival.Add(-o.Delay) }

// Packet is a media or auxiliary packet of one input.
type Packet struct {
	Origin
	Data []byte
}

// Sink takes the result of a Merger.
type Sink interface {
	// WritePacket takes the next packet, which is valid only during the call.
	WritePacket(arrival monotime.Time, packet []byte)
	// SkipPackets announces that the next media packet does not follow the previous one.
	SkipPackets()
	// RejectPacket counts a packet that does not belong to the flow.
	RejectPacket(inputIndex int)
}

// Merger passes on each packet of two identical flows once, and in order. A packet waits only
// while an earlier one is missing.
//
// A packet that does not fit the flow is on probation, as in RFC 3550, appendix A.1. Its input's next
// packets show whether it is an outlier, the end of a long hole, or the start of a restarted sender.
//
// Set Sink and MaxSkew before the first call. Both may change between calls.
type Merger struct {
	Sink Sink
	// MaxSkew is how long the packets behind a hole wait for it.
	MaxSkew time.Duration

	buffer     reorderBuffer
	duplicates duplicateDetector
	inputs     [InputCount]mergerInput
	// acceptedAt is when the latest of acceptedCount media packets joined the flow.
	acceptedAt    monotime.Time
	acceptedCount uint64
	// Until resumeDeadline, packets up to resumedAfter are copies of what another Merger has passed on.
	resumedAfter   ID
	resumeDeadline monotime.Time
}

type mergerInput struct {
	// probation holds an ascending run of packets that do not fit the flow.
	probation []Packet
	// unmatchedSince is the arrival since which no packet has fitted the flow, or zero.
	unmatchedSince monotime.Time
	// highest is the input's latest packet in the flow.
	highest ID
}

func (i *mergerInput) addToProbation(packet Packet) {
	packet.Data = bytes.Clone(packet.Data)
	i.probation, i.unmatchedSince = append(i.probation, packet), cmp.Or(i.unmatchedSince, packet.Arrival)
}

func (i *mergerInput) raiseHighest(id ID) {
	if !i.highest.IsAfter(id) {
		i.highest = id
	}
}

// Resume continues a flow that another Merger has passed on up to last. An input may lag behind that by maxLag.
func (m *Merger) Resume(now monotime.Time, last ID, maxLag time.Duration) {
	m.buffer.last, m.acceptedAt, m.resumeDeadline = last, now, now.Add(maxLag)
	if m.resumedAfter = last; last.IsValid {
		m.acceptedCount = maxMediaVoteCount
	}
}

// GetLast returns the latest media packet that the sink has got.
func (m *Merger) GetLast() ID { return m.buffer.last }

// HasWaitingPackets reports whether packets wait behind a hole.
func (m *Merger) HasWaitingPackets() bool { return len(m.buffer.waiting) > 0 }

// GetSkew returns the time between the two copies of a packet, or zero unless both inputs have had the flow for a second.
func (m *Merger) GetSkew(now monotime.Time) time.Duration { return m.duplicates.getSkew(now) }

// IsMismatched reports whether an input keeps receiving another flow than the one that the sink gets.
func (m *Merger) IsMismatched(now monotime.Time, inputIndex int) bool {
	input := &m.inputs[inputIndex]
	if len(input.probation) == 0 {
		return false
	}
	latestArrival := input.probation[len(input.probation)-1].Arrival
	return latestArrival.Sub(input.unmatchedSince) >= mismatchTime && now.Sub(latestArrival) < mismatchTime
}

// Release gives up the holes that have timed out, and returns when the next one does.
func (m *Merger) Release(now monotime.Time) monotime.Time { return m.buffer.release(now, m.Sink) }

// Push takes an input's next packet. It does not retain packet.Data.
func (m *Merger) Push(now monotime.Time, packet Packet) {
	// The sequence numbers of an old backlog would pass for a restart, or after a wrap for the end of a hole.
	if m.buffer.lastIngest.Sub(packet.GetIngestTime()) < maxBacklogAge {
		m.dispatchPacket(now, packet)
	}
	m.Release(now)
}

// dispatchPacket accepts packet, drops it as a copy, or puts it on probation.
func (m *Merger) dispatchPacket(now monotime.Time, packet Packet) {
	input := &m.inputs[packet.InputIndex]
	if packet.Kind == KindAuxiliary {
		if len(input.probation) > 0 && packet.Arrival.Sub(input.probation[0].Arrival) < mismatchTime {
			input.addToProbation(packet)
		} else if now >= m.resumeDeadline || !m.resumedAfter.IsAfter(packet.ID) {
			m.acceptAuxiliary(now, packet)
		}
		return
	}
	if count := len(input.probation); count > 0 && !packet.ID.FollowsWithin(input.probation[0].ID, maxDropout+count) {
		m.trimProbation(now, packet.InputIndex, 0)
	}
	lead, isMissing := m.buffer.locatePacket(packet.ID)
	switch {
	case m.buffer.replaceOutlier(packet):
		m.Sink.RejectPacket(packet.InputIndex)
		m.duplicates.addMedia(now, packet)
	case m.duplicates.matchMedia(now, packet, m.MaxSkew):
		m.endProbation(now, input)
		input.raiseHighest(packet.ID)
	case packet.HasNewMediaType && m.acceptedCount < maxMediaVoteCount:
		// The Classifier took the first packets for media, and they were auxiliary.
		m.buffer.reset(m.Sink)
		m.acceptMedia(now, packet)
	case isMissing && m.hasSteppedBack(now, input, packet.ID):
		input.addToProbation(packet)
		m.restartFlow(now, packet.InputIndex)
	case isMissing && (lead <= maxMisorder || len(input.probation) > 0):
		m.endProbation(now, input)
		m.acceptMedia(now, packet)
	case !isMissing && packet.ID.IsSameFlow(m.buffer.last) && (packet.ID.FollowsWithin(input.highest, maxMisorder) || now < m.resumeDeadline):
		input.raiseHighest(packet.ID) // The packet is late.
	default:
		input.addToProbation(packet)
		if len(input.probation) > 1 && now.Sub(m.acceptedAt) >= restartTimeout {
			m.restartFlow(now, packet.InputIndex)
		}
	}
}

// hasSteppedBack reports whether next continues a run on probation that has the flow's sequence numbers and other
// timestamps. The sender has then restarted less than restartTimeout behind the flow.
func (m *Merger) hasSteppedBack(now monotime.Time, input *mergerInput, next ID) bool {
	count := len(input.probation)
	return count > 1 && next.Follows(input.probation[count-1].ID) && input.probation[0].Kind == KindMedia && m.duplicates.hasOtherTimestamp(now, input.probation[0])
}

// acceptMedia adds packet to the flow, if that still lacks it.
func (m *Merger) acceptMedia(now monotime.Time, packet Packet) {
	lead, isMissing := m.buffer.locatePacket(packet.ID)
	if !isMissing {
		return
	}
	if lead > 0 { // The sender has not restarted before this packet.
		m.trimProbation(now, 1-packet.InputIndex, 1)
	}
	m.acceptedAt = now
	m.acceptedCount++
	m.inputs[packet.InputIndex].raiseHighest(packet.ID)
	m.duplicates.addMedia(now, packet)
	m.buffer.addMedia(m.backdatePacket(now, packet), now.Add(m.MaxSkew), m.Sink)
}

// backdatePacket gives a packet of the lagging input the arrival that it would have had at the leading one.
// The receivers' playout would otherwise reproduce the skew as a pause when that input fails.
func (m *Merger) backdatePacket(now monotime.Time, packet Packet) Packet {
	lag := m.duplicates.getLag(now, packet.InputIndex, m.MaxSkew)
	packet.Arrival, packet.Delay = packet.Arrival.Add(-lag), packet.Delay-lag
	return packet
}

func (m *Merger) acceptAuxiliary(now monotime.Time, packet Packet) {
	if m.IsMismatched(now, packet.InputIndex) {
		m.Sink.RejectPacket(packet.InputIndex)
	} else if !m.duplicates.auxiliary.MatchPacket(now, packet) {
		m.buffer.addAuxiliary(m.backdatePacket(now, packet), m.Sink)
	}
}

// endProbation runs when a packet that continues the input's probation fits the flow.
func (m *Merger) endProbation(now monotime.Time, input *mergerInput) {
	packets := input.probation
	input.probation, input.unmatchedSince = nil, 0
	for _, packet := range packets {
		if packet.Kind == KindAuxiliary {
			m.acceptAuxiliary(now, packet)
		} else {
			m.acceptMedia(now, packet)
		}
	}
}

// trimProbation rejects the media among all but the newest keepCount packets on an input's probation.
func (m *Merger) trimProbation(now monotime.Time, inputIndex, keepCount int) {
	for input := &m.inputs[inputIndex]; len(input.probation) > keepCount; input.probation = input.probation[1:] {
		if packet := input.probation[0]; packet.Kind == KindAuxiliary {
			m.acceptAuxiliary(now, packet)
		} else {
			m.Sink.RejectPacket(inputIndex)
		}
	}
}

// restartFlow replaces the flow with the one on an input's probation.
func (m *Merger) restartFlow(now monotime.Time, inputIndex int) {
	m.buffer.reset(m.Sink)
	m.Sink.SkipPackets()
	m.duplicates.epoch++
	other := m.inputs[1-inputIndex]
	m.inputs[inputIndex].highest, m.inputs[1-inputIndex] = ID{}, mergerInput{}
	m.endProbation(now, &m.inputs[inputIndex])
	for _, packet := range other.probation {
		m.dispatchPacket(now, packet)
	}
}
