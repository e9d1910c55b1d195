package lease

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// After a gap of maxInterruption in its own heartbeats, a gateway assumes that its partner may have taken over.
	maxInterruption = plan.MinLeaseTimeout / 2
	// RejoinTimeout replaces the partner's timeout after the gateway's own failure, while its links come up.
	RejoinTimeout = time.Second

	// The bits of a serial above counterBitCount identify one run of a session.
	counterBitCount = 40
	// clockDecay, in microseconds for each heartbeat, exceeds the drift between two working clocks.
	clockDecay = 10
)

// session derives the sessionEvents for one partner from heartbeats, echoes and timers.
type session struct {
	set       *Set
	partnerID string
	paths     pathSet
	// leases is ordered by stream number.
	leases []*Lease

	state   sessionState
	contact contactMonitor
	// The gateway's own absence has been accounted for until presentAt. The partner times out at deadline.
	presentAt, deadline monotime.Time
	// absentAt is the end of the latest such absence since the start of the session.
	absentAt monotime.Time
	// serial is that of the latest heartbeat sent. An answer to confirmingSerial or above is a confirmation.
	serial, confirmingSerial uint64

	latest      Header
	clockOffset uint32
	sendTimers
}

func getRun(serial uint64) uint32 { return uint32(serial >> counterBitCount) }

func formatTimestamp(t monotime.Time) uint32 { return uint32(time.Duration(t).Microseconds()) }

func (s *session) applyEvent(event sessionEvent) {
	if s.state = sessionTransitions[event][s.state]; s.state == isolated || (s.state == unconfirmed && event == interruption) {
		s.confirmingSerial = s.serial + 1
		for _, lease := range s.leases {
			lease.hasClaim = false
		}
	}
}

// getTimeout returns how long the partner may be silent after a heartbeat on a path with pathDelay.
func (s *session) getTimeout(pathDelay time.Duration) time.Duration {
	rerouteTime := time.Duration(cmp.Or(s.latest.RerouteTimeMs, defaultRerouteTimeMs)) * time.Millisecond
	return plan.ComputeLeaseTimeout(rerouteTime, s.paths.maxDelay-pathDelay)
}

func (s *session) updateTimers(now monotime.Time) {
	if pause := now.Sub(s.requestedAt); pause >= maxInterruption {
		s.recordAbsence(now, pause)
		s.requestedAt, s.presentAt = now, now
	}
	switch waitTime := s.contact.getWaitTime(now); {
	case waitTime >= RejoinTimeout:
		s.applyEvent(longInterruption)
	case waitTime >= maxInterruption+s.maxRoundTrip:
		s.applyEvent(echoTimeout)
	case now >= s.deadline && s.contact.hasContact(now):
		s.applyEvent(partnerTimeout)
	}
}

// recordAbsence takes a gap in the gateway's own heartbeats, and keeps it from counting as the partner's silence.
func (s *session) recordAbsence(now monotime.Time, absence time.Duration) {
	if s.requestedAt != 0 {
		s.absentAt = now
	}
	s.deadline = max(s.deadline, min(s.deadline.Add(absence), now.Add(s.getTimeout(s.paths.minDelay))))
	if absence >= plan.MinLeaseTimeout {
		s.deadline = now.Add(RejoinTimeout)
	}
	if s.applyEvent(interruption); absence >= RejoinTimeout {
		s.applyEvent(longInterruption)
	}
}

func (s *session) receiveEcho(now monotime.Time, received echo) {
	if !s.contact.acceptEcho(now, received) {
		return
	}
	if gap := received.SentAt.Sub(s.presentAt); gap >= maxInterruption {
		s.recordAbsence(now, gap)
	}
	if s.presentAt = max(s.presentAt, received.SentAt); s.state == isolated {
		s.deadline = max(s.deadline, now.Add(s.getTimeout(s.paths.minDelay)))
	}
	s.applyEvent(echoReceived)
}

// receiveHeader reports whether header is newer than all before it.
func (s *session) receiveHeader(now monotime.Time, header Header, pathDelay time.Duration) bool {
	isSameRun := s.latest.Serial != 0 && getRun(header.Serial) == getRun(s.latest.Serial)
	if isSameRun && header.Serial <= s.latest.Serial {
		return false
	}
	s.latest = header
	// The heartbeat that queued least gives the highest sample. The clock of a partner that was down may have stood still.
	if sample := header.Timestamp - formatTimestamp(now.Add(-s.paths.minDelay)); !isSameRun || s.state == partnerDown || int32(sample-s.clockOffset) > -clockDecay {
		s.clockOffset = sample
	} else {
		s.clockOffset -= clockDecay
	}
	event := heartbeatReceived
	if s.confirmingSerial <= header.Echo && header.Echo <= s.serial {
		event = confirmationReceived
	}
	s.applyEvent(event)
	if deadline := now.Add(s.getTimeout(pathDelay)); s.state == partnerUp || deadline > s.deadline {
		s.deadline = deadline
	}
	return true
}
