package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A link's window is the reserved rate of its streams times the window time: the round trip, plus a margin that the
// peer's socket can buffer. What exceeds it waits in the sender's logs, so a late peer loses nothing (I14).
const (
	// minWindowMargin covers the wait for an Ack, and the longest batch at each end.
	minWindowMargin = 3 * HelloInterval
	// MaxWindowMargin also covers a peer that is as late as it may be.
	MaxWindowMargin = minWindowMargin + plan.MaxLateness
)

// window counts the bytes of stream packets that the peer has not acknowledged. An Ack names the
// highest counter that the peer has read, so the next datagram of any kind returns the credit of lost ones.
type window struct {
	// packets holds those packets, oldest first, and byteCount is the sum of their sizes.
	packets   []sentPacket
	byteCount int
	// peerAck is the latest Ack from the peer. hasPeerAck is false from the start of the link until the first.
	peerAck       wire.Ack
	hasPeerAck    bool
	peerDroppedAt monotime.Time
	// burstBytes is the size of the deep burst that is unacknowledged, or zero. It ends at burstEndCounter.
	burstBytes      int
	burstEndCounter uint32
	// passedBytes is the deepest burst that has had no loss since burstLostAt, when one had.
	passedBytes int
	burstLostAt monotime.Time

	// bufferMs, dropSerial and blockedAt are for the next Ack to the peer.
	bufferMs, dropSerial uint8
	blockedAt            monotime.Time
	// ackSentAt and sentDropSerial describe the latest Ack to the peer.
	ackSentAt      monotime.Time
	sentDropSerial uint8
}

// sentPacket has the low bits of a counter, as an Ack has.
type sentPacket struct{ counter, size uint32 }

// HasWindow reports whether the peer acknowledges datagrams.
func (s *Session) HasWindow() bool { return s.window.hasPeerAck }

// AreAcksLost reports whether so many of the peer's datagrams are lost that the window would stall a working direction.
func (s *Session) AreAcksLost() bool { return s.loss.isElevated() && !s.isOverloaded }

// GetUnacknowledgedBytes returns the wire size of the stream packets that the peer may not have read yet.
func (s *Session) GetUnacknowledgedBytes() int {
	return s.window.byteCount
}

// GetWindowTime returns the two parts of the window time.
func (s *Session) GetWindowTime() (roundTrip, margin time.Duration) {
	// The smoothed round trip includes the wait in the peer's socket, which the window is to limit.
	delay := &s.roundTrip.delay
	roundTrip = max(2*s.config.Delay, min(delay.minimum, cmp.Or(delay.previousMinimum, delay.minimum)))
	return roundTrip, computeMargin(s.window.peerAck.BufferMs, roundTrip)
}

// GetReturnDelay returns for how long the peer's latest hello was queued.
func (s *Session) GetReturnDelay() time.Duration { return s.degrade.queueDelays[1] }

func computeMargin(bufferMs uint8, roundTrip time.Duration) time.Duration {
	if bufferMs == wire.MaxBufferMs {
		return MaxWindowMargin
	}
	return min(max(time.Duration(bufferMs)*time.Millisecond-roundTrip, minWindowMargin), MaxWindowMargin)
}

// getAckInterval returns the longest time between two hellos. Acks are more frequent while they limit the peer's rate.
func (s *Session) getAckInterval() time.Duration {
	if s.packetReceivedAt <= s.helloSentAt {
		return IdleHelloInterval
	}
	if s.IsPeerBlocked() && !s.isOverloaded {
		return s.activeInterval
	}
	if roundTrip, _ := s.GetWindowTime(); computeMargin(s.window.bufferMs, roundTrip) < MaxWindowMargin {
		return HelloInterval
	}
	return IdleHelloInterval
}

// SetBufferTime sets how long the local socket can buffer the reserved rates of all incoming streams.
func (s *Session) SetBufferTime(bufferTime time.Duration) {
	s.window.bufferMs = uint8(min(bufferTime.Milliseconds(), wire.MaxBufferMs))
}

// MarkBlocked records that the window is full.
func (s *Session) MarkBlocked(now monotime.Time) { s.window.blockedAt = now }

// IsPeerBlocked reports whether the peer's window has recently been full.
func (s *Session) IsPeerBlocked() bool { return s.window.peerAck.IsBlocked }

// AnnounceDrop tells the peer that a change of the local table has ended one of its subscriptions.
func (s *Session) AnnounceDrop() {
	if s.window.dropSerial == s.window.sentDropSerial { // so that no number of calls can wrap it around
		s.window.dropSerial++
	}
}

// GetPeerDropTime returns when the peer's AnnounceDrop last showed, or zero.
func (s *Session) GetPeerDropTime() monotime.Time { return s.window.peerDroppedAt }

// MarkDeepBurst records that the latest datagrams needed a bucket of burstBytes, which is more than a policer is assumed to have.
func (s *Session) MarkDeepBurst(burstBytes int) {
	s.window.burstBytes = max(s.window.burstBytes, burstBytes)
	s.window.burstEndCounter = uint32(s.sendCounter)
}

// GetBurstResults returns when the peer last reported a loss in a deep burst, or zero, and the deepest one that has passed since.
func (s *Session) GetBurstResults() (passedBytes int, lostAt monotime.Time) {
	return s.window.passedBytes, s.window.burstLostAt
}

func (w *window) addPacket(counter uint64, wireSize int) {
	if w.hasPeerAck {
		w.packets = append(w.packets, sentPacket{counter: uint32(counter), size: uint32(wireSize)})
		w.byteCount += wireSize
	}
}

// reset returns all credit. A peer reads its socket before its link comes up again.
func (w *window) reset() {
	w.packets, w.byteCount = w.packets[:0], 0
	w.peerAck, w.hasPeerAck = wire.Ack{}, false
	w.burstBytes = 0
}

// isAckDue leaves the Ack out of the frequent hellos of an end that only sends.
func (s *Session) isAckDue(now monotime.Time) bool {
	sentAt := s.window.ackSentAt
	return s.GetVersion() >= wire.AckVersion && (s.packetReceivedAt >= sentAt || s.health == Down || now.Sub(sentAt) >= IdleHelloInterval/2)
}

func (s *Session) takeAck(now monotime.Time) wire.Ack {
	s.window.ackSentAt, s.window.sentDropSerial = now, s.window.dropSerial
	return wire.Ack{
		Counter: uint32(s.replay.highest), ReceivedCount: uint16(s.receivedCount), BufferMs: s.window.bufferMs,
		DropSerial: s.window.dropSerial, IsBlocked: now.Sub(s.window.blockedAt) < IdleHelloInterval,
	}
}

func (s *Session) receiveAck(now monotime.Time, ack wire.Ack) {
	w := &s.window
	lostCount := int16(uint16(ack.Counter-w.peerAck.Counter) - (ack.ReceivedCount - w.peerAck.ReceivedCount))
	switch {
	case w.burstBytes == 0:
	case lostCount > 0:
		w.burstBytes, w.passedBytes = 0, 0
		w.burstLostAt = now
	case !precedes(ack.Counter, w.burstEndCounter):
		w.passedBytes = max(w.passedBytes, w.burstBytes)
		w.burstBytes = 0
	}
	if lostCount > 0 {
		s.lossSeenAt = now
	}
	if ack.DropSerial != w.peerAck.DropSerial {
		w.peerDroppedAt = now
	}
	w.peerAck, w.hasPeerAck = ack, true

	readCount := 0
	for readCount < len(w.packets) && !precedes(ack.Counter, w.packets[readCount].counter) {
		w.byteCount -= int(w.packets[readCount].size)
		readCount++
	}
	w.packets = slices.Delete(w.packets, 0, readCount)
}

// precedes compares two counters modulo 2^32.
func precedes(first, second uint32) bool { return int32(first-second) < 0 }
