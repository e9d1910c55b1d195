package rtp

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// MaxSkew is how far one flow may lag behind the other and still fill its holes: class C of ST 2022-7.
	MaxSkew = 150 * time.Millisecond
	// restartTimeout is the silence of a flow after which the Merger follows another SSRC or sequence.
	restartTimeout = MaxSkew

	skippedDigest = 1
)

// Sink takes the result of a Merger.
type Sink interface {
	// WritePacket takes the next packet, which is valid only during the call.
	WritePacket(arrival monotime.Time, packet []byte)
	// SkipPackets announces that the next packet does not follow the previous one.
	SkipPackets()
}

// Merger passes on each packet of any number of identical flows once, and in order.
// A packet waits only while an earlier one is missing.
type Merger struct {
	sink    Sink
	maxWait time.Duration
	// last is the latest packet passed on, and lastArrival the arrival that the sink got for it.
	last        ID
	lastArrival monotime.Time
	acceptedAt  monotime.Time
	// waiting is in order of sequence.
	waiting []waitingPacket
	// digests holds, by sequence number, a checksum of the header that was passed on, or
	// skippedDigest. It tells a late copy from the packet of a sender that has restarted.
	digests [1 << 16]uint16
}

type waitingPacket struct {
	id      ID
	arrival monotime.Time
	// deadline is the earliest timeout of this packet and those behind it.
	deadline monotime.Time
	data     []byte
}

// NewMerger returns a Merger that starts after last, or at the first packet if last is not
// valid. It waits for a missing packet for maxWait.
func NewMerger(now monotime.Time, sink Sink, last ID, maxWait time.Duration) *Merger {
	return &Merger{sink: sink, last: last, maxWait: maxWait, acceptedAt: now}
}

// GetLast returns the latest packet that the sink has got.
func (m *Merger) GetLast() ID { return m.last }

// Push takes a packet of any of the flows. It returns false if that is not RTP, or has another SSRC than the flow on air.
func (m *Merger) Push(now, arrival monotime.Time, packet []byte) bool {
	id := ParseID(packet)
	switch {
	case !id.IsValid:
		return false
	case !m.last.IsValid || id.Follows(m.last):
		m.writePacket(id, arrival, packet)
		m.Release(now)
	case id.IsAfter(m.last):
		m.holdPacket(waitingPacket{id: id, arrival: arrival, deadline: now.Add(m.maxWait), data: packet})
	case now.Sub(m.acceptedAt) < restartTimeout || m.isLateCopy(id, packet):
		return id.IsSameFlow(m.last)
	default:
		m.Release(monotime.Never)
		m.sink.SkipPackets()
		m.writePacket(id, arrival, packet)
	}
	m.acceptedAt = now
	return true
}

// Release gives up the holes that have timed out, and returns when the next one does.
func (m *Merger) Release(now monotime.Time) monotime.Time {
	for len(m.waiting) > 0 {
		next := m.waiting[0]
		if !next.id.Follows(m.last) {
			if now < next.deadline {
				return next.deadline
			}
			for sequence := m.last.Sequence + 1; sequence != next.id.Sequence; sequence++ {
				m.digests[sequence] = skippedDigest
			}
			m.sink.SkipPackets()
		}
		m.waiting = m.waiting[1:]
		m.writePacket(next.id, next.arrival, next.data)
	}
	return monotime.Never
}

func (m *Merger) holdPacket(packet waitingPacket) {
	index, isDuplicate := slices.BinarySearchFunc(m.waiting, packet.id, func(other waitingPacket, id ID) int {
		return int(int16(other.id.Sequence - id.Sequence))
	})
	if isDuplicate {
		return
	}
	if index < len(m.waiting) {
		packet.deadline = m.waiting[index].deadline
	}
	packet.data = bytes.Clone(packet.data)
	m.waiting = slices.Insert(m.waiting, index, packet)
}

func (m *Merger) writePacket(id ID, arrival monotime.Time, packet []byte) {
	// A packet from the later flow gets the time of its neighbours, so that it does not delay their playout.
	if len(m.waiting) > 0 {
		arrival = min(arrival, m.waiting[0].arrival)
	}
	m.last, m.lastArrival, m.digests[id.Sequence] = id, max(m.lastArrival, arrival), computeDigest(packet)
	m.sink.WritePacket(m.lastArrival, packet)
}

func (m *Merger) isLateCopy(id ID, packet []byte) bool {
	digest := m.digests[id.Sequence]
	return id.IsSameFlow(m.last) && (digest == skippedDigest || digest == computeDigest(packet))
}

func computeDigest(packet []byte) uint16 { return uint16(crc32.ChecksumIEEE(packet[:headerSize])) }
