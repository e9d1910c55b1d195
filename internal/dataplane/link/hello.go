package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// Each hello advertises an interval: the longest time for which its sender will now be silent. Like
// the transmit interval of RFC 5880, it tells the peer when to suspect the link.
const (
	// activeHelloInterval is for an end that sends stream packets, because its silence is a gap at the receivers.
	activeHelloInterval = 3 * time.Millisecond
	// HelloInterval is for an end that is neither active nor idle. It is also the longest wait for an Ack in a small window.
	HelloInterval = 8 * time.Millisecond
	// IdleHelloInterval is for a healthy link without streams in either direction. It also spaces the
	// hellos of a link that is never silent, which feed the peer's MTU and round-trip monitors. It is the longest time between two calls of Poll.
	IdleHelloInterval = 3 * HelloInterval

	// An end is active for activeTime after a stream packet. It is not idle for lossyTime after
	// a lost datagram, because a few lost hellos in a row would take the link down.
	activeTime = time.Second
	lossyTime  = time.Minute

	minProbeInterval = 16 * time.Millisecond
	// A link is padded once in paddingPeriodFactor probe intervals:
	// about every 4 s, and with at most a thousandth of its capacity.
	paddingPeriodFactor = 256
)

// helloTimers is the sending side of liveness.
type helloTimers struct {
	sentAt, helloSentAt, probeSentAt monotime.Time
	largestSent                      int
	isProbeRequested                 bool
	isOverloaded, isPeerOverloaded   bool
	load, peerLoad                   wire.Load
	isLate                           bool
	probeInterval                    time.Duration
	packetSentAt, packetReceivedAt   monotime.Time
	// lossSeenAt is when the latest loss in either direction showed.
	lossSeenAt monotime.Time
	// interval and isIdle are what the latest hello has advertised.
	interval           time.Duration
	isIdle, isPeerIdle bool
	// activeInterval is activeHelloInterval, or more on a thin link.
	activeInterval time.Duration
	// minInterval is the argument of SetMinInterval.
	minInterval time.Duration
	// probe is a full-size plaintext: a Hello or nothing, then zeros.
	probe []byte
}

// SetLoad sets the local node's load, whether it lacks CPU time, and whether it is
// behind its guarantees on this link. The next Poll tells the peer if either of those or the deferred streams have changed.
func (s *Session) SetLoad(load wire.Load, isOverloaded, isLate bool) {
	if s.hub != nil {
		load, isOverloaded, isLate = s.hub.addProxyLoads(load, isOverloaded, isLate)
	}
	if isOverloaded != s.isOverloaded || isLate != s.isLate || load.MinPrecedence != s.load.MinPrecedence {
		s.helloSentAt = 0
	}
	s.load, s.isOverloaded, s.isLate = load, isOverloaded, isLate
}

// SetMinInterval sets the least time between two calls of Poll, at most HelloInterval. No hello advertises less.
func (s *Session) SetMinInterval(interval time.Duration) { s.minInterval = interval }

// GetLoad returns the higher of the two ends' values for each field.
func (s *Session) GetLoad() wire.Load {
	return s.load.Combine(s.peerLoad)
}

// GetPeerLoad returns the load that the peer advertises.
func (s *Session) GetPeerLoad() wire.Load { return s.peerLoad }

// GetLag returns the higher of the lags that the two ends advertise.
func (s *Session) GetLag() time.Duration {
	return time.Duration(max(s.load.LagMs, s.peerLoad.LagMs)) * time.Millisecond
}

// IsPeerOverloaded reports whether the peer lacks CPU time.
func (s *Session) IsPeerOverloaded() bool { return s.isPeerOverloaded }

// HasOverloadedEnd reports whether either node lacks CPU time.
func (s *Session) HasOverloadedEnd() bool { return s.isOverloaded || s.isPeerOverloaded }

// computeActiveInterval returns the shortest interval at which hellos take at most half of a link's control share.
func computeActiveInterval(capacityBps int64) time.Duration {
	const helloBits = 8 * (wire.TransportOverhead + wire.HelloSize)
	interval := 2 * helloBits * time.Second / time.Duration(plan.ComputeControlBps(capacityBps))
	return min(max(interval.Truncate(time.Millisecond)+time.Millisecond, activeHelloInterval), HelloInterval)
}

// selectInterval makes a hello due if what it advertises has changed.
func (s *Session) selectInterval(now monotime.Time) {
	isActive := s.packetSentAt > 0 && now.Sub(s.packetSentAt) < activeTime
	isLossy := s.loss.lostAt > 0 && now.Sub(s.loss.lostAt) < lossyTime
	interval, isIdle := HelloInterval, s.health == Up && !isActive && !isLossy && !s.isOverloaded
	switch {
	case isActive:
		interval = max(s.activeInterval, s.minInterval)
	case isIdle && s.isPeerIdle:
		interval = IdleHelloInterval
	}
	if interval != s.interval || isIdle != s.isIdle {
		s.interval, s.isIdle, s.helloSentAt = interval, isIdle, 0
	}
}

// getHelloDeadline rounds down, so that one wake-up serves several of a node's links.
func (s *Session) getHelloDeadline() monotime.Time {
	alignment := (s.interval / 2).Truncate(time.Millisecond)
	period := s.getAckInterval()
	return min(s.sentAt.Add(s.interval).Truncate(alignment), s.helloSentAt.Add(period).Truncate(period))
}

func (s *Session) pollHello(now monotime.Time) monotime.Time {
	if s.keys.current == nil {
		return now.Add(HelloInterval)
	}
	s.selectInterval(now)
	if now >= s.getHelloDeadline() {
		s.sendHello(now, false)
	}
	return s.getHelloDeadline()
}

func (s *Session) isProbeDue(now monotime.Time) bool {
	isComingUp := s.health == Down && now.Sub(s.receivedAt) < plan.DetectionTime
	return (isComingUp || s.isProbeRequested) && now.Sub(s.probeSentAt) >= s.probeInterval && s.keys.current != nil
}

func (s *Session) sendProbe(now monotime.Time) {
	s.pollHello(now) // The probe would postpone a small hello that is due.
	s.isProbeRequested = false
	s.probeSentAt = now
	s.sendHello(now, true)
}

// isPaddingDue treats padding on a link with streams like a standby feed, which needs idle capacity and idle CPU time.
// A node with the longest batches, which is near an overload, adds no traffic to any link (I14).
func (s *Session) isPaddingDue(now monotime.Time) bool {
	period := paddingPeriodFactor * s.probeInterval
	if now.Sub(s.probeSentAt) < period || s.health == Down || s.minInterval >= HelloInterval {
		return false
	}
	isIdle := now.Sub(max(s.packetSentAt, s.packetReceivedAt)) >= period
	hasRoom := now.Sub(s.packetSentAt) >= period || s.outbox.idleBytes >= s.linkMTU
	return isIdle || (hasRoom && s.GetLoad().YieldedFeedRank == 0 && !s.HasOverloadedEnd())
}

// padLink tests the link's MTU with a full-size datagram. The next hello reports its size, so a peer that has missed it requests probes.
func (s *Session) padLink(now monotime.Time) {
	s.pollHello(now)
	s.probeSentAt = now
	clear(s.probe)
	s.recordSend(now, s.sendAlone(s.probe, false))
}

func (s *Session) sendHello(now monotime.Time, isProbe bool) {
	frame := wire.Hello{
		State:        s.state,
		RequestProbe: s.mtu.takeProbeRequest(now, s.probeInterval),
		IsOverloaded: s.isOverloaded,
		IsLate:       s.isLate,
		Load:         s.load,
		IsIdle:       s.isIdle,
		IntervalMs:   uint8(s.interval.Milliseconds()),
		LargestSent:  uint16(s.largestSent),
		Timestamp:    convertToTimestamp(now),
		Echo:         s.roundTrip.getEcho(now),
	}.Append(s.probe[:0])
	if s.isAckDue(now) {
		frame = s.takeAck(now).Append(frame)
	}
	if isProbe {
		clear(s.probe[len(frame):])
		s.sendAlone(s.probe, false)
	} else {
		s.sendAlone(frame, s.segmentation.maySegmentFrames())
	}
	s.sentAt = now
	s.largestSent = 0
	// A probe does not replace the next small hello, which is all that an MTU black hole passes.
	if !isProbe {
		s.helloSentAt = now
	}
}

func (s *Session) receiveHello(now monotime.Time, counter uint64, frame []byte) {
	if len(frame) >= len(s.probe) {
		s.probeCount++
		s.mtu.isBlocked = false
	}
	if counter < s.helloCounter {
		return // reordered, so its state is stale
	}
	s.helloCounter = counter
	hello := wire.ParseHello(frame)
	s.isProbeRequested, s.isPeerOverloaded, s.peerLoad = hello.RequestProbe, hello.IsOverloaded, hello.Load
	s.isPeerIdle, s.suspicion.interval = hello.IsIdle, time.Duration(hello.IntervalMs)*time.Millisecond
	if hello.RequestProbe {
		s.RecordPeerLoss(now)
	}
	s.roundTrip.observe(now, hello, s.HasOverloadedEnd())
	if s.health != Down && now >= s.loss.discountedUntil { // Probes would keep the policer that a link test has met dropping.
		wasMissing := s.mtu.missingSize > 0
		if s.mtu.compare(now, int(hello.LargestSent)); s.mtu.missingSize > 0 && !wasMissing {
			s.helloSentAt = 0 // The probe must be back within the suspicion time and a round trip.
		}
	}
	if s.degrade.observeHello(now, hello.Timestamp); hello.IsLate {
		s.degrade.signal(now, ReasonPeerLate)
	}
	s.followPeerState(now, hello.State)
	_, _, rest, _ := wire.SplitFrame(frame)
	if frameType, ack, _, _ := wire.SplitFrame(rest); frameType == wire.FrameAck {
		s.receiveAck(now, wire.ParseAck(ack))
	}
}
