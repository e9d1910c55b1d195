package lease

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Transport is the part of forwarding.Engine that a Set uses.
type Transport interface {
	GetNodeID() string
	DrawRandom() uint32
	// IterateNeighbors yields each neighbour that has a working link, with its round-trip time.
	IterateNeighbors() iter.Seq2[string, time.Duration]
	// SendRouted copies its arguments, and returns the time that the frame takes at the rate that its sender may use.
	SendRouted(now monotime.Time, firstHopID string, path, body []byte) time.Duration
}

// Set holds the leases of one gateway. In each step, pass it the routed frames that have arrived, and then call
// Update, Lease.Update and SendHeartbeats. Act before SendHeartbeats, so that no claim names work that is yet to be done.
type Set struct {
	transport Transport
	sessions  []*session
	bypasses  nodeapi.Partner
	lag       lagMonitor

	// The remaining fields are buffers. sendTimes sums the results of SendRouted in one round, by first hop.
	heartbeat Heartbeat
	body      []byte
	sendTimes map[string]time.Duration
}

// HasPartner reports whether the set exchanges heartbeats with any gateway.
func (s *Set) HasPartner() bool { return len(s.sessions) > 0 }

// NewSet returns a Set without leases.
func NewSet(transport Transport) *Set {
	return &Set{transport: transport, sendTimes: map[string]time.Duration{}}
}

// NewLease returns a lease for the next SetLeases. It starts at term, which is zero unless
// this gateway already acts. Exactly one of the two gateways must set isFirst.
func (s *Set) NewLease(now monotime.Time, key Key, partnerID string, isFirst bool, term uint32) *Lease {
	index := slices.IndexFunc(s.sessions, func(candidate *session) bool { return candidate.partnerID == partnerID })
	if index < 0 {
		serial := uint64(s.transport.DrawRandom()) << counterBitCount
		index, s.sessions = len(s.sessions), append(s.sessions, &session{set: s, partnerID: partnerID, serial: serial, confirmingSerial: serial + 1})
	}
	return &Lease{
		termState: termState{isFirst: isFirst, term: term}, session: s.sessions[index], key: key, createdAt: now, claimDeadline: now.Add(claimTimeout),
	}
}

// SetBypasses sets further paths to one partner, or none, for the next SetLeases.
func (s *Set) SetBypasses(bypasses nodeapi.Partner) { s.bypasses = bypasses }

// SetLeases replaces the leases in use. They must be ordered by Key.Stream and then by Key.Output, each with its partner.
func (s *Set) SetLeases(now monotime.Time, leases iter.Seq2[*Lease, *nodeapi.Partner]) {
	for _, session := range s.sessions {
		session.leases = session.leases[:0]
		session.paths.scheduleExpiry(now)
	}
	for lease, partner := range leases {
		session, paths := lease.session, partner.Paths
		if session.leases = append(session.leases, lease); len(session.leases) == 1 && s.bypasses.ID == partner.ID {
			paths = slices.Concat(paths, s.bypasses.Paths)
		}
		for _, entry := range paths {
			session.paths.addPath(s.transport.GetNodeID(), partner.ID, entry)
		}
	}
}

// Receive takes a routed frame that ends at this gateway. It ignores a heartbeat on a path that the table lacks, so no other site can forge one.
func (s *Set) Receive(now monotime.Time, path, body []byte) {
	isEcho := wire.IsEchoPath(path, s.transport.GetNodeID())
	for _, session := range s.sessions {
		if isEcho {
			if received, isValid := parseEcho(body); isValid && received.Run == getRun(session.serial) && received.SentAt <= now {
				session.receiveEcho(now, received)
			}
		} else if found := session.paths.findPath(path); found != nil && s.heartbeat.Parse(body) && session.receiveHeader(now, s.heartbeat.Header, found.delay) {
			deliverClaims(now, s.heartbeat.Claims, session.leases)
		}
	}
}

func deliverClaims(now monotime.Time, claims []Claim, leases []*Lease) {
	for _, claim := range claims {
		index, isFound := slices.BinarySearchFunc(leases, claim, func(lease *Lease, claim Claim) int {
			return cmp.Or(cmp.Compare(lease.key.Stream, claim.Stream), cmp.Compare(lease.key.Output, claim.Output))
		})
		if isFound {
			leases[index].receiveClaim(now, claim)
		}
	}
}

// Update runs the timers. lag is the age of the oldest work that the gateway has not done.
func (s *Set) Update(now monotime.Time, lag time.Duration) {
	if len(s.sessions) == 0 { // Without heartbeats, the time between two steps is no lag.
		s.lag = lagMonitor{}
		return
	}
	s.lag.update(now, lag)
	s.sessions = slices.DeleteFunc(s.sessions, func(session *session) bool {
		session.paths.removeExpired(now)
		session.updateTimers(now)
		return len(session.leases)+len(session.paths.entries) == 0
	})
}

// SendHeartbeats returns the time of the next step.
func (s *Set) SendHeartbeats(now monotime.Time) monotime.Time {
	deadline := monotime.Never
	for _, session := range s.sessions {
		deadline = min(deadline, session.sendDue(now))
	}
	return deadline
}
