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
	// Degraded means that the link is up, but it or the peer does not deliver in time.
	Degraded
	// Suspected means that the link is up but shows the first signs of a failure.
	Suspected
	// WaitingToRestore means that the link works, but has failed too often to be trusted yet.
	WaitingToRestore
	// Up means that the link works in both directions.
	Up
)

// IsFailed reports whether the health is a signal fail or a signal degrade.
func (h Health) IsFailed() bool { return h <= Degraded }

// Reason tells why a link is not Up.
type Reason string

// Reasons.
const (
	ReasonStarting    Reason = "starting"
	ReasonTimeout     Reason = "timeout"
	ReasonPeerDown    Reason = "peer-down"
	ReasonPeerRestart Reason = "peer-restart"
	ReasonMTU         Reason = "mtu"
	ReasonLoss        Reason = "loss"
	ReasonDelay       Reason = "delay"
	ReasonPeerLate    Reason = "peer-late"
	ReasonUnstable    Reason = "unstable"
)

const (
	requiredProbeCount = 3

	// A link that fails more than freeFlapCount times, without staying up for
	// stableTime in between, waits to restore for a time that doubles.
	freeFlapCount    = 2
	stableTime       = 10 * time.Second
	firstRestoreTime = 500 * time.Millisecond
	maxRestoreShift  = 4
)

// liveness is the three-way state machine of RFC 5880, with the verdicts on a link that is up.
type liveness struct {
	state        wire.SessionState
	health       Health
	reason       Reason
	receivedAt   monotime.Time
	helloCounter uint64
	probeCount   int

	suspicion suspicionTimer

	degrade degradeMonitor

	// recoveredAt is when the link last stopped being Down or Degraded.
	recoveredAt monotime.Time
	flapCount   int
}

// Health returns the current verdict.
func (s *Session) Health() Health { return s.health }

// Reason returns why the link is not Up, or "".
func (s *Session) Reason() Reason { return s.reason }

// DiscountStall excludes from the peer's silence a time in which the local
// process did not run. The peer may share the stalled host.
func (s *Session) DiscountStall(now monotime.Time, stall time.Duration) {
	s.receivedAt = min(now, s.receivedAt.Add(stall))
	s.mtu.missingSince = min(now, s.mtu.missingSince.Add(stall))
	s.suspicion.recordStall(now, stall)
	s.suspicion.discardSilence()
	clear(s.degrade.queueDelays[:])
}

// DiscountBacklog discards the loss and the delay that have been observed, because the local socket may have caused them.
// It returns for how long the latest hello was queued, or zero if none has arrived since the previous call.
func (s *Session) DiscountBacklog() (queueDelay time.Duration) {
	queueDelay = s.degrade.queueDelays[1]
	s.loss.score, s.loss.gapCount, s.loss.isSustained, s.mtu.missingSize = 0, 0, false, 0
	clear(s.degrade.queueDelays[:])
	return queueDelay
}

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
	s.suspicion.observeArrival(now, s.receivedAt, s.loss.lostAt)
	suspicionTime := s.suspicion.getTimeout(now)
	suspicionReason := s.detectFailure(now, suspicionTime, s.loss.isElevated())
	if suspicionReason == "" && s.reason == ReasonTimeout {
		s.suspicion.recordFalseSuspicion(now)
	}
	switch s.updateDegrade(now); {
	case now < s.degrade.endsAt:
		s.setHealth(now, Degraded, s.degrade.reason)
	case suspicionReason != "":
		s.setHealth(now, Suspected, suspicionReason)
	default:
		s.setWorking(now)
		return s.receivedAt.Add(suspicionTime)
	}
	return s.receivedAt.Add(plan.DetectionTime)
}

// setWorking sets the health of a link that shows no fault.
func (s *Session) setWorking(now monotime.Time) {
	if excess := s.flapCount - freeFlapCount; excess > 0 &&
		(s.health.IsFailed() || now.Sub(s.recoveredAt) < firstRestoreTime<<min(excess-1, maxRestoreShift)) {
		s.setHealth(now, WaitingToRestore, ReasonUnstable)
		return
	}
	s.setHealth(now, Up, "")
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
	isPathProven := s.probeCount >= requiredProbeCount && !s.loss.isElevated()
	// An end stays down until the peer has left StateUp, so both clear their subscriptions.
	if s.state == wire.StateDown && peerState != wire.StateUp && isPathProven {
		s.setState(wire.StateInit)
	}
	if s.state == wire.StateInit && peerState != wire.StateDown {
		s.setState(wire.StateUp)
		s.degrade, s.loss.gapCount = degradeMonitor{}, 0
		s.setWorking(now)
	}
}

func (s *Session) enterDownState(now monotime.Time, reason Reason) {
	s.setState(wire.StateDown)
	s.probeCount, s.mtu = 0, mtuMonitor{}
	s.suspicion.discardSilence()
	if s.health != Down {
		s.setHealth(now, Down, reason)
	}
}

// setState also makes a hello due, so that the peer learns the state at once.
func (s *Session) setState(state wire.SessionState) {
	s.state, s.helloSentAt = state, 0
}

func (s *Session) setHealth(now monotime.Time, health Health, reason Reason) {
	previous := s.health
	switch {
	case health.IsFailed() && !previous.IsFailed():
		s.countFlap(now, health)
	case !health.IsFailed() && previous.IsFailed():
		s.recoveredAt = now
	}
	s.health, s.reason = health, reason
	if health != previous {
		s.config.OnHealthChange(now, previous)
	}
}

func (s *Session) countFlap(now monotime.Time, health Health) {
	if now.Sub(s.recoveredAt) >= stableTime {
		s.flapCount = 0
	}
	if health == Degraded { // its signs come and go, so even the first one waits to restore
		s.flapCount = max(s.flapCount, freeFlapCount)
	}
	s.flapCount++
}
