package link

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const requiredProbeCount = 3

// liveness is the three-way state machine of RFC 5880, with the verdicts on a link that is up.
type liveness struct {
	state        wire.SessionState
	health       Health
	reason       Reason
	receivedAt   monotime.Time
	helloCounter uint64
	probeCount   int

	suspicion suspicionTimer
	degrade   degradeMonitor
	damper    flapDamper
}

// DiscountStall excludes from the peer's silence a time in which the local
// process did not run. The peer may share the stalled host.
func (s *Session) DiscountStall(now monotime.Time, stall time.Duration) {
	s.receivedAt = min(now, s.receivedAt.Add(stall))
	s.mtu.missingSince = min(now, s.mtu.missingSince.Add(stall))
	s.suspicion.discardSilence()
	clear(s.degrade.queueDelays[:])
}

// DiscountBacklog discards the loss and the delay that have been observed, because the local socket may have caused them.
func (s *Session) DiscountBacklog() {
	s.loss.score, s.loss.gapCount, s.loss.isSustained, s.mtu.missingSize = 0, 0, false, 0
	clear(s.degrade.queueDelays[:])
}

// UpdateHealth updates Health and returns when silence would next change it. Pass every
// waiting datagram to Receive first.
func (s *Session) UpdateHealth(now monotime.Time) monotime.Time {
	if s.state == wire.StateDown {
		return monotime.Never
	}
	// Loss only degrades a link, because repair can still mend it, and the link may be the last one.
	switch reason := s.detectFailure(now, plan.DetectionTime, s.loss.alterations.isSustained); {
	case reason == ReasonMTU && s.mayPassStreams(now):
		s.mtu = mtuMonitor{isBlocked: true}
		s.loss.discardGaps()
	case reason != "":
		s.enterDownState(now, reason)
	}
	if s.health == Down {
		return monotime.Never
	}
	s.suspicion.observeArrival(now, s.receivedAt)
	suspicionTime := s.getSuspicionTimeout(now)
	suspicionReason := s.detectFailure(now, suspicionTime, s.loss.isElevated())
	switch s.updateDegrade(now); {
	case now < s.degrade.endsAt:
		s.applyCondition(now, signalDegrade, s.degrade.reason)
	case suspicionReason != "":
		s.applyCondition(now, suspicion, suspicionReason)
	default:
		s.applyWorking(now)
		return s.receivedAt.Add(suspicionTime)
	}
	return s.receivedAt.Add(plan.DetectionTime)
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
	isPathProven := s.probeCount >= requiredProbeCount && !s.loss.alterations.isElevated()
	// An end stays down until the peer has left StateUp, so both clear their subscriptions.
	if s.state == wire.StateDown && peerState != wire.StateUp && isPathProven {
		s.setState(wire.StateInit)
	}
	if s.state == wire.StateInit && peerState != wire.StateDown {
		s.setState(wire.StateUp)
		s.degrade = degradeMonitor{}
		s.loss.discardGaps()
		s.applyWorking(now)
	}
}

func (s *Session) enterDownState(now monotime.Time, reason Reason) {
	s.setState(wire.StateDown)
	s.probeCount, s.mtu = 0, mtuMonitor{}
	s.window.reset()
	s.suspicion.discardSilence()
	if s.health != Down {
		s.applyCondition(now, signalFail, reason)
	}
}

// setState also makes a hello due, so that the peer learns the state at once.
func (s *Session) setState(state wire.SessionState) {
	s.state, s.helloSentAt = state, 0
}
