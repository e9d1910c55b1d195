package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// Health is a session's verdict on its link.
type Health uint8

const (
	// Down means that the link carries no frames.
	Down Health = iota
	// Suspected means that the link is up but shows the first signs of a failure.
	Suspected
	// Up means that the link works in both directions.
	Up
)

// Reason tells why a link is down or suspected.
type Reason string

// Reasons.
const (
	ReasonStarting    Reason = "starting"
	ReasonTimeout     Reason = "timeout"
	ReasonPeerDown    Reason = "peer-down"
	ReasonPeerRestart Reason = "peer-restart"
	ReasonMTU         Reason = "mtu"
	ReasonLoss        Reason = "loss"
)

const (
	requiredProbeCount = 3

	// A link that fails more than freeFlapCount times, without staying up for
	// stableTime in between, is held down for a time that doubles.
	freeFlapCount    = 2
	stableTime       = 10 * time.Second
	firstHoldDown    = 500 * time.Millisecond
	maxHoldDownShift = 4
)

// liveness is the three-way state machine of RFC 5880, with suspicion and flap damping.
type liveness struct {
	state        wire.SessionState
	health       Health
	reason       Reason
	receivedAt   monotime.Time
	helloCounter uint64
	probeCount   int

	suspicion suspicionTimer

	upAt          monotime.Time
	flapCount     int
	holdDownUntil monotime.Time
	skipsHoldDown bool
}

// Health returns the current verdict.
func (s *Session) Health() Health { return s.health }

// Reason returns why the link is not Up, or "".
func (s *Session) Reason() Reason { return s.reason }

// SetDamping sets whether both ends may hold a flapping link down, as they do at first.
func (s *Session) SetDamping(isDamped bool) { s.skipsHoldDown = !isDamped }

// DiscountStall excludes from the peer's silence a time in which the local
// process did not run. The peer may share the stalled host.
func (s *Session) DiscountStall(now monotime.Time, stall time.Duration) {
	s.receivedAt = min(now, s.receivedAt.Add(stall))
	s.mtu.missingSince = min(now, s.mtu.missingSince.Add(stall))
	s.suspicion.recordStall(now, stall)
}

// DiscountLoss discards the loss that has been observed, because the local socket may have caused it.
func (s *Session) DiscountLoss() { s.loss.score, s.loss.isSustained, s.mtu.missingSize = 0, false, 0 }

// UpdateHealth updates Health and returns when silence would next change it. Pass every
// waiting datagram to Receive first.
func (s *Session) UpdateHealth(now monotime.Time) monotime.Time {
	if s.state == wire.StateDown {
		return monotime.Never
	}
	if reason := s.detectFailure(now, plan.DetectionTime, s.loss.isSustained); reason != "" {
		s.enterDownState(now, reason)
	}
	if s.health == Down {
		return monotime.Never
	}
	s.suspicion.observeSilence(now, now.Sub(s.receivedAt))
	suspicionTime := s.suspicion.getTimeout(now)
	if reason := s.detectFailure(now, suspicionTime, s.loss.isElevated()); reason != "" {
		s.setHealth(now, Suspected, reason)
		return s.receivedAt.Add(plan.DetectionTime)
	}
	if s.reason == ReasonTimeout {
		s.suspicion.recordFalseSuspicion(now)
	}
	s.setHealth(now, Up, "")
	return s.receivedAt.Add(suspicionTime)
}

// detectFailure returns the kind of failure that has lasted for timeout, or "".
func (s *Session) detectFailure(now monotime.Time, timeout time.Duration, isLossy bool) Reason {
	switch {
	case now.Sub(s.receivedAt) >= timeout:
		return ReasonTimeout
	case isLossy:
		return ReasonLoss
	case s.mtu.missingSize > 0 && now.Sub(s.mtu.missingSince) >= timeout+s.RoundTrip()+s.probeInterval:
		return ReasonMTU
	}
	return ""
}

func (s *Session) followPeerState(now monotime.Time, peerState wire.SessionState) {
	if s.state == wire.StateUp && peerState == wire.StateDown {
		s.enterDownState(now, ReasonPeerDown)
	}
	isPathProven := s.probeCount >= requiredProbeCount && !s.loss.isElevated() && now >= s.holdDownUntil
	// An end stays down until the peer has left StateUp, so both clear their subscriptions.
	if s.state == wire.StateDown && peerState != wire.StateUp && isPathProven {
		s.setState(wire.StateInit)
	}
	if s.state == wire.StateInit && peerState != wire.StateDown {
		s.setState(wire.StateUp)
		s.upAt = now
		s.setHealth(now, Up, "")
	}
}

func (s *Session) enterDownState(now monotime.Time, reason Reason) {
	s.setState(wire.StateDown)
	s.probeCount, s.suspicion.silence, s.mtu = 0, 0, mtuMonitor{}
	if s.health == Down {
		return
	}
	if now.Sub(s.upAt) >= stableTime {
		s.flapCount = 0
	}
	if s.flapCount++; s.flapCount > freeFlapCount {
		s.holdDownUntil = now.Add(firstHoldDown << min(s.flapCount-freeFlapCount-1, maxHoldDownShift))
	}
	s.setHealth(now, Down, reason)
}

// setState also makes a hello due, so that the peer learns the state at once.
func (s *Session) setState(state wire.SessionState) {
	s.state, s.helloSentAt = state, 0
}

func (s *Session) setHealth(now monotime.Time, health Health, reason Reason) {
	previous := s.health
	s.health, s.reason = health, reason
	if health != previous {
		s.config.OnHealthChange(now, previous)
	}
}
