package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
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

// condition is the input of the health machine: the first of these that the session's monitors show.
type condition uint8

const (
	signalFail condition = iota
	signalDegrade
	suspicion
	// unstable means that there is no fault, and that the wait-to-restore timer runs or is about to start.
	unstable
	noFault
)

type healthTransition struct {
	next   Health
	action func(*flapDamper, monotime.Time)
}

var (
	toDown      = healthTransition{Down, (*flapDamper).countFailure}
	toDegraded  = healthTransition{Degraded, (*flapDamper).countDegrade}
	startTimer  = (*flapDamper).startRestoreTimer
	whileUsable = [...]healthTransition{signalFail: toDown, signalDegrade: toDegraded, suspicion: {next: Suspected}, unstable: {next: WaitingToRestore}, noFault: {next: Up}}

	// healthTransitions is indexed by Health and condition.
	healthTransitions = [...][noFault + 1]healthTransition{
		Down: {
			signalFail: {next: Down}, signalDegrade: {next: Down}, suspicion: {next: Down},
			unstable: {WaitingToRestore, startTimer}, noFault: {Up, startTimer},
		},
		Degraded: {
			signalFail: {next: Down}, signalDegrade: {next: Degraded}, suspicion: {Suspected, startTimer},
			unstable: {WaitingToRestore, startTimer}, noFault: {Up, startTimer},
		},
		Suspected:        whileUsable,
		WaitingToRestore: whileUsable,
		Up:               whileUsable,
	}
)

// Health returns the current verdict.
func (s *Session) Health() Health { return s.health }

// Reason returns why the link is not Up, or "".
func (s *Session) Reason() Reason { return s.reason }

func (s *Session) applyCondition(now monotime.Time, input condition, reason Reason) {
	previous, transition := s.health, &healthTransitions[s.health][input]
	if s.health, s.reason = transition.next, reason; transition.action != nil {
		transition.action(&s.damper, now)
	}
	if s.health != previous {
		s.config.OnHealthChange(now, previous)
	}
}

// applyWorking applies the condition of a link that shows no fault.
func (s *Session) applyWorking(now monotime.Time) {
	if wait := s.damper.getRestoreTime(); wait > 0 && (s.health.IsFailed() || now.Sub(s.damper.recoveredAt) < wait) {
		s.applyCondition(now, unstable, ReasonUnstable)
	} else {
		s.applyCondition(now, noFault, "")
	}
}

const (
	// A link that fails more than freeFlapCount times, without staying up for
	// stableTime in between, waits to restore for a time that doubles.
	freeFlapCount    = 2
	stableTime       = 10 * time.Second
	firstRestoreTime = 500 * time.Millisecond
	maxRestoreShift  = 4
)

// flapDamper is the wait-to-restore timer of RFC 6378.
type flapDamper struct {
	// recoveredAt is when the link last stopped being Down or Degraded.
	recoveredAt monotime.Time
	flapCount   int
}

func (d *flapDamper) startRestoreTimer(now monotime.Time) { d.recoveredAt = now }

func (d *flapDamper) countFailure(now monotime.Time) {
	if now.Sub(d.recoveredAt) >= stableTime {
		d.flapCount = 0
	}
	d.flapCount++
}

// countDegrade makes even the first degrade wait to restore, because its signs come and go.
func (d *flapDamper) countDegrade(now monotime.Time) {
	d.countFailure(now)
	d.flapCount = max(d.flapCount, freeFlapCount+1)
}

func (d *flapDamper) getRestoreTime() time.Duration {
	if excess := d.flapCount - freeFlapCount; excess > 0 {
		return firstRestoreTime << min(excess-1, maxRestoreShift)
	}
	return 0
}
