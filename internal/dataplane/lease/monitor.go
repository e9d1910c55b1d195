package lease

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// HeartbeatInterval is the shortest time between two heartbeats.
	HeartbeatInterval = 4 * time.Millisecond
	// MaxHeartbeatInterval is the longest time between two heartbeats.
	MaxHeartbeatInterval = 20 * time.Millisecond
	// ContactTimeout is the silence of all neighbours after which a gateway is isolated. It exceeds
	// their hello interval. With HeartbeatInterval, it bounds what a takeover repeats.
	ContactTimeout = 12 * time.Millisecond

	// After directTimeout without a heartbeat on the pair's link, heartbeats also cross the relays.
	directTimeout = MaxHeartbeatInterval + HeartbeatInterval
	// A partner is dead after minTimeout, or after rerouteTime plus the extra delay of the slowest path.
	minTimeout  = 80 * time.Millisecond
	rerouteTime = directTimeout + 2*MaxHeartbeatInterval
	// rejoinTimeout replaces that timeout after the gateway's own failure, while its links come up.
	rejoinTimeout = time.Second

	// The bits of a serial above counterBitCount identify one run of a gateway.
	counterBitCount = 40
	// clockDecay, in microseconds for each heartbeat, exceeds the drift between two working clocks.
	clockDecay = 10
)

type partnerState uint8

const (
	// unconfirmed follows the gateway's start, and any absence in which its partner may have taken
	// over. It ends when the partner echoes a heartbeat that was sent afterwards, or times out.
	unconfirmed partnerState = iota
	alive
	dead
)

// Monitor tracks whether a gateway's partner is alive.
type Monitor struct {
	timeout, minDelay time.Duration

	state      partnerState
	isIsolated bool
	// presentAt is when this gateway last ran and had contact. The partner is dead from deadline on.
	presentAt, deadline monotime.Time
	// serial is that of the latest heartbeat sent. An echo of confirmingSerial or above ends unconfirmed.
	serial, confirmingSerial uint64

	latest          Header
	heardDirectlyAt monotime.Time
	clockOffset     uint32
}

// NewMonitor returns a Monitor that has not heard its partner. random must differ between the runs of a gateway.
func NewMonitor(random uint32) *Monitor {
	serial := uint64(random) << counterBitCount
	return &Monitor{timeout: minTimeout, serial: serial, confirmingSerial: serial + 1}
}

// SetPathDelays sets the one-way delays of the fastest and the slowest path to the partner.
func (m *Monitor) SetPathDelays(minDelay, maxDelay time.Duration) {
	m.minDelay, m.timeout = minDelay, max(minTimeout, rerouteTime+maxDelay-minDelay)
}

// Update runs the timers. Call it at least once in each HeartbeatInterval, after the waiting
// heartbeats. hasContact tells whether any neighbour was heard within ContactTimeout.
func (m *Monitor) Update(now monotime.Time, hasContact bool) {
	absence := now.Sub(m.presentAt)
	// A partner that returns waits for rejoinTimeout before it takes over.
	isAlone := m.state == dead && absence < rejoinTimeout
	if m.isIsolated = !hasContact && !isAlone; !hasContact {
		return
	}
	if m.presentAt = now; absence > ContactTimeout && !isAlone {
		m.discountAbsence(now, absence)
	}
	if now >= m.deadline {
		m.state = dead
	}
}

// discountAbsence keeps the gateway's own pause or isolation from counting as its partner's silence.
func (m *Monitor) discountAbsence(now monotime.Time, absence time.Duration) {
	m.deadline = max(m.deadline, min(m.deadline.Add(absence), now.Add(m.timeout)))
	if absence >= minTimeout/2 {
		m.state, m.confirmingSerial = unconfirmed, m.serial+1
	}
	if absence >= minTimeout {
		m.deadline = now.Add(rejoinTimeout)
	}
}

// Receive takes the header of a heartbeat, and reports whether it is newer than all before it.
// isDirect tells whether it came over the pair's link.
func (m *Monitor) Receive(now monotime.Time, header Header, isDirect bool) bool {
	if isDirect {
		m.heardDirectlyAt = now
	}
	isSameRun := m.latest.Serial != 0 && header.Serial>>counterBitCount == m.getPartnerRun()
	if isSameRun && header.Serial <= m.latest.Serial {
		return false
	}
	m.latest = header
	// The heartbeat that queued least gives the highest sample.
	if sample := header.Timestamp - formatTimestamp(now.Add(-m.minDelay)); !isSameRun || int32(sample-m.clockOffset) > -clockDecay {
		m.clockOffset = sample
	} else {
		m.clockOffset -= clockDecay
	}
	if m.state == unconfirmed && (header.Echo < m.confirmingSerial || header.Echo > m.serial) {
		m.deadline = max(m.deadline, now.Add(m.timeout))
	} else {
		m.state, m.deadline = alive, now.Add(m.timeout)
	}
	return true
}

// BuildHeader returns the header of the next heartbeat.
func (m *Monitor) BuildHeader(now monotime.Time) Header {
	m.serial++
	return Header{
		Serial: m.serial, Echo: m.latest.Serial, Timestamp: formatTimestamp(now),
		HearsDirectly: m.hearsDirectly(now), NeedsClaims: m.state == unconfirmed,
	}
}

// NeedsRelays reports whether heartbeats must take every path, because the pair's link fails in either direction.
func (m *Monitor) NeedsRelays(now monotime.Time) bool {
	return !m.hearsDirectly(now) || !m.latest.HearsDirectly
}

// IsPartnerDead reports whether the partner has timed out.
func (m *Monitor) IsPartnerDead() bool { return m.state == dead }

// NeedsAllClaims reports whether the partner waits for a claim for each stream.
func (m *Monitor) NeedsAllClaims() bool { return m.latest.NeedsClaims }

// GetClockOffset returns the partner's clock minus this gateway's, in microseconds modulo 2^32.
func (m *Monitor) GetClockOffset() uint32 { return m.clockOffset }

func (m *Monitor) getPartnerRun() uint64 { return m.latest.Serial >> counterBitCount }

func (m *Monitor) hearsDirectly(now monotime.Time) bool {
	return now.Sub(m.heardDirectlyAt) < directTimeout
}

func formatTimestamp(t monotime.Time) uint32 { return uint32(time.Duration(t).Microseconds()) }
