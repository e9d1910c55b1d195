package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// HelloInterval is the longest time that a healthy end stays silent.
	HelloInterval = 8 * time.Millisecond
	// busyHelloInterval spaces the hellos of a link that carries other traffic.
	// They feed the peer's MTU and round-trip monitors.
	busyHelloInterval = 24 * time.Millisecond
	minProbeInterval  = 16 * time.Millisecond
	// helloAlignment rounds deadlines down, so that one wake-up serves all of a node's links.
	helloAlignment = monotime.Time(HelloInterval / 2)
)

// helloTimers is the sending side of liveness.
type helloTimers struct {
	sentAt, helloSentAt, probeSentAt monotime.Time
	peerOverloadedAt                 monotime.Time
	largestSent                      int
	isProbeRequested                 bool
	isOverloaded, isPeerOverloaded   bool
	isLate                           bool
	probeInterval                    time.Duration
	// probe is a full-size plaintext: a Hello, then zeros.
	probe []byte
}

// SetLoad sets whether the local node lacks CPU time, and whether it is behind its
// guarantees on this link. The next Poll tells the peer of a change.
func (s *Session) SetLoad(isOverloaded, isLate bool) {
	if isOverloaded != s.isOverloaded || isLate != s.isLate {
		s.isOverloaded, s.isLate, s.helloSentAt = isOverloaded, isLate, 0
	}
}

// HasOverloadedEnd reports whether either node lacks CPU time.
func (s *Session) HasOverloadedEnd() bool { return s.isOverloaded || s.isPeerOverloaded }

// WasPeerOverloadedAfter reports whether a hello that arrived after start reported an overload.
func (s *Session) WasPeerOverloadedAfter(start monotime.Time) bool { return s.peerOverloadedAt > start }

func (s *Session) getHelloDeadline() monotime.Time {
	deadline := min(s.sentAt.Add(HelloInterval), s.helloSentAt.Add(busyHelloInterval))
	return deadline - deadline%helloAlignment
}

func (s *Session) pollHello(now monotime.Time) monotime.Time {
	if s.keys.current == nil {
		return now.Add(HelloInterval)
	}
	if now >= s.getHelloDeadline() {
		s.sendHello(now, false)
	}
	isComingUp := s.health == Down && now.Sub(s.receivedAt) < plan.DetectionTime
	if (isComingUp || s.isProbeRequested) && now.Sub(s.probeSentAt) >= s.probeInterval {
		s.isProbeRequested, s.probeSentAt = false, now
		s.sendHello(now, true)
	}
	return s.getHelloDeadline()
}

func (s *Session) sendHello(now monotime.Time, isProbe bool) {
	frame := wire.Hello{
		State:        s.state,
		RequestProbe: s.mtu.missingSize > 0,
		IsOverloaded: s.isOverloaded,
		IsLate:       s.isLate,
		LargestSent:  uint16(s.largestSent),
		Timestamp:    convertToTimestamp(now),
		Echo:         s.roundTrip.getEcho(now),
	}.Append(s.probe[:0])
	if isProbe {
		frame = s.probe
	}
	s.Send(now, frame)
	s.largestSent = 0
	// A probe does not replace the next small hello, which is all that an MTU black hole passes.
	if !isProbe {
		s.helloSentAt = now
	}
}

func (s *Session) receiveHello(now monotime.Time, counter uint64, frame []byte) {
	if len(frame) >= len(s.probe) {
		s.probeCount++
	}
	if counter < s.helloCounter {
		return // reordered, so its state is stale
	}
	s.helloCounter = counter
	hello := wire.ParseHello(frame)
	s.isProbeRequested, s.isPeerOverloaded = hello.RequestProbe, hello.IsOverloaded
	if hello.IsOverloaded {
		s.peerOverloadedAt = now
	}
	s.roundTrip.observe(now, hello)
	if s.health != Down {
		s.mtu.compare(now, int(hello.LargestSent))
	}
	if s.degrade.observeHello(now, hello.Timestamp); hello.IsLate {
		s.degrade.signal(now, ReasonPeerLate)
	}
	s.followPeerState(now, hello.State)
}
