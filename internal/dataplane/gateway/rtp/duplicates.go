package rtp

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// A duplicateDetector remembers a packet for one to two generationTimes.
	generationTime = 5 * time.Second
	// skewInterval is the period of one measurement of the skew.
	skewInterval = time.Second
	// LagSlewDivisor stretches the spacing of backdated packets by 2% until they have their own arrival times again.
	LagSlewDivisor = 50
)

// duplicateDetector recognizes the second copy of a packet, and measures the time between the two.
type duplicateDetector struct {
	media expiringMap[ID, mediaEntry]
	// Sequence numbers cannot identify auxiliary packets: RTCP has none, and the row and column FEC of ST 2022-1 use the same ones.
	auxiliary CopyCounter
	// epoch counts the sender's restarts, and inputEpochs holds the latest one that each input has reached.
	epoch       uint32
	inputEpochs [InputCount]uint32

	// skews holds the lowest sample since skewStartedAt, and in the interval before. The minimum ignores jitter.
	skews         [2]time.Duration
	skewStartedAt monotime.Time
	// laggingIndex is the input that had the second copy of the latest sample, at matchedAt.
	laggingIndex int
	matchedAt    monotime.Time
}

type mediaEntry struct {
	timestamp, epoch uint32
	// arrivals holds zero for an input that has not had the packet.
	arrivals [InputCount]monotime.Time
}

func parseTimestamp(packet []byte) uint32 { return binary.BigEndian.Uint32(packet[4:]) }

// addMedia records the first copy of a media packet.
func (d *duplicateDetector) addMedia(now monotime.Time, packet Packet) {
	entry := mediaEntry{timestamp: parseTimestamp(packet.Data), epoch: d.epoch}
	entry.arrivals[packet.InputIndex], d.inputEpochs[packet.InputIndex] = packet.Arrival, d.epoch
	d.media.set(now, packet.ID, entry)
}

// matchMedia reports whether packet is a copy of one that addMedia has had. A sender may restart
// with the same headers, so a packet that its own input had more than restartTimeout ago is new.
func (d *duplicateDetector) matchMedia(now monotime.Time, packet Packet, maxSkew time.Duration) bool {
	entry, isFound := d.media.get(now, packet.ID)
	if !isFound || entry.epoch < d.inputEpochs[packet.InputIndex] {
		return false
	}
	hasSameTimestamp := entry.timestamp == parseTimestamp(packet.Data)
	if previous := entry.arrivals[packet.InputIndex]; previous != 0 {
		return hasSameTimestamp && packet.Arrival.Sub(previous) < restartTimeout
	}
	skew := packet.Arrival.Sub(entry.arrivals[1-packet.InputIndex]).Abs()
	if !hasSameTimestamp && skew > maxSkew {
		return false
	}
	entry.arrivals[packet.InputIndex], d.inputEpochs[packet.InputIndex] = packet.Arrival, entry.epoch
	d.media.set(now, packet.ID, entry)
	d.recordSkew(now, skew)
	if d.laggingIndex, d.matchedAt = packet.InputIndex, now; packet.Arrival < entry.arrivals[1-packet.InputIndex] {
		d.laggingIndex = 1 - packet.InputIndex
	}
	return true
}

// hasOtherTimestamp reports whether addMedia has had the ID of packet with another timestamp.
func (d *duplicateDetector) hasOtherTimestamp(now monotime.Time, packet Packet) bool {
	entry, isFound := d.media.get(now, packet.ID)
	return isFound && entry.timestamp != parseTimestamp(packet.Data)
}

// CopyCounter counts, by checksum, how often each input has recently had a packet. The zero value is empty.
type CopyCounter struct {
	counts expiringMap[uint32, [InputCount]uint32]
}

// MatchPacket records packet, and reports whether the other input has had it first.
func (c *CopyCounter) MatchPacket(now monotime.Time, packet Packet) bool {
	checksum := crc32.ChecksumIEEE(packet.Data)
	counts, _ := c.counts.get(now, checksum)
	counts[packet.InputIndex]++
	c.counts.set(now, checksum, counts)
	return counts[packet.InputIndex] <= counts[1-packet.InputIndex]
}

func (d *duplicateDetector) recordSkew(now monotime.Time, skew time.Duration) {
	switch age := now.Sub(d.skewStartedAt); {
	case age >= 2*skewInterval:
		d.skews, d.skewStartedAt = [2]time.Duration{skew, 0}, now
	case age >= skewInterval:
		d.skews, d.skewStartedAt = [2]time.Duration{skew, d.skews[0]}, now
	default:
		d.skews[0] = min(d.skews[0], skew)
	}
}

func (d *duplicateDetector) getSkew(now monotime.Time) time.Duration {
	if now.Sub(d.skewStartedAt) >= 2*skewInterval {
		return 0
	}
	return d.skews[1]
}

// getLag returns how far an input is behind the other one, up to maxSkew. Once either has failed, that falls to zero.
func (d *duplicateDetector) getLag(now monotime.Time, inputIndex int, maxSkew time.Duration) time.Duration {
	if inputIndex != d.laggingIndex {
		return 0
	}
	return max(min(d.skews[0], d.skews[1], maxSkew)-now.Sub(d.matchedAt)/LagSlewDivisor, 0)
}

// expiringMap drops an entry one to two generationTimes after its latest update. The zero value is empty.
type expiringMap[Key comparable, Value any] struct {
	current, previous map[Key]Value
	rotatedAt         monotime.Time
}

func (m *expiringMap[Key, Value]) get(now monotime.Time, key Key) (value Value, isFound bool) {
	m.rotateGenerations(now)
	if value, isFound = m.current[key]; !isFound {
		value, isFound = m.previous[key]
	}
	return value, isFound
}

func (m *expiringMap[Key, Value]) set(now monotime.Time, key Key, value Value) {
	m.rotateGenerations(now)
	m.current[key] = value
}

func (m *expiringMap[Key, Value]) rotateGenerations(now monotime.Time) {
	age := now.Sub(m.rotatedAt)
	if age >= 2*generationTime {
		m.current = nil
	}
	if age >= generationTime || m.current == nil {
		m.current, m.previous, m.rotatedAt = make(map[Key]Value, len(m.current)), m.current, now
	}
}
