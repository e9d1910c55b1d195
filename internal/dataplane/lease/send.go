package lease

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// A path carries a heartbeat in each heartbeatInterval, or up to maxHeartbeatInterval if its first link has a low capacity.
	heartbeatInterval    = plan.HeartbeatInterval
	maxHeartbeatInterval = 20 * time.Millisecond

	// Claims of maxClaimsSize leave room for the path in a datagram of the smallest MTU.
	maxClaimsSize = 22 * claimSize
)

// sendTimers is the sending side of a session.
type sendTimers struct {
	// The next heartbeat is due at sendAt. It may cross the relays if that is not before relaySendAt.
	sendAt, relaySendAt monotime.Time
	// requestedAt is the time of the latest echo requests, and maxRoundTrip the longest round trip among them.
	requestedAt  monotime.Time
	maxRoundTrip time.Duration
	// needsRelays is set while the pair's link fails in either direction, or there is none.
	needsRelays bool
}

// sendDue sends the heartbeats and echo requests that are due, and returns the time of the next Update.
func (s *session) sendDue(now monotime.Time) monotime.Time {
	needsRelays := !s.contact.hasDirectContact(now) || !s.latest.HearsDirectly
	if now >= s.sendAt || (needsRelays && !s.needsRelays) {
		s.needsRelays = needsRelays
		s.sendRound(now)
	}
	return min(s.sendAt, now.Add(heartbeatInterval))
}

func (s *session) sendRound(now monotime.Time) {
	usesRelays := s.needsRelays && now >= s.relaySendAt
	// A round that a relay path skips must not count as delivered.
	isComplete, sendTimes := usesRelays || !s.needsRelays, s.set.sendTimes
	clear(sendTimes)
	if s.state != isolated {
		s.sendHeartbeats(now, s.listDueClaims(now, isComplete), usesRelays)
	}
	if isComplete {
		s.sendEchoRequests(now, usesRelays)
	}
	interval := min(max(sendTimes[s.partnerID], heartbeatInterval), maxHeartbeatInterval)
	if s.state == partnerDown {
		interval = maxHeartbeatInterval
	}
	s.sendAt = now.Add(interval)
	delete(sendTimes, s.partnerID)
	for _, sendTime := range sendTimes {
		s.relaySendAt = max(s.relaySendAt, now.Add(min(sendTime, maxHeartbeatInterval-interval)))
	}
}

func (s *session) listDueClaims(now monotime.Time, marksSent bool) []Claim {
	if s.state == partnerDown {
		return nil
	}
	claims := s.set.heartbeat.Claims[:0]
	for _, lease := range s.leases {
		claim := lease.buildClaim()
		if claim == lease.sent && lease.IsAcknowledged() && !s.latest.NeedsClaims && now.Sub(lease.sentAt) < refreshInterval {
			continue
		}
		if claims = append(claims, claim); marksSent {
			lease.sent, lease.sentAt = claim, now
		}
	}
	s.set.heartbeat.Claims = claims
	return claims
}

// sendHeartbeats sends at least one heartbeat.
func (s *session) sendHeartbeats(now monotime.Time, claims []Claim, usesRelays bool) {
	heartbeat := Heartbeat{Header: Header{
		Echo: s.latest.Serial, Timestamp: formatTimestamp(now), RerouteTimeMs: uint8(plan.LeaseRerouteTime.Milliseconds()),
		HearsDirectly: s.contact.hasDirectContact(now), NeedsClaims: s.state == unconfirmed,
	}}
	maxClaimCount := maxClaimsSize / getClaimSize(claims)
	for isFirst := true; isFirst || len(claims) > 0; isFirst = false {
		s.serial++
		heartbeat.Serial, heartbeat.Claims = s.serial, claims[:min(len(claims), maxClaimCount)]
		s.set.body, claims = heartbeat.Append(s.set.body[:0]), claims[len(heartbeat.Claims):]
		for _, path := range s.paths.entries {
			if path.isDirect || usesRelays {
				s.set.sendBody(now, path.firstHopID, path.outgoing)
			}
		}
	}
}

func (s *session) sendEchoRequests(now monotime.Time, usesRelays bool) {
	s.requestedAt, s.maxRoundTrip = now, 0
	s.contact.recordRequest(now)
	for neighborID, roundTrip := range s.set.transport.IterateNeighbors() {
		isDirect := neighborID == s.partnerID
		if isDirect {
			roundTrip = 2 * s.paths.minDelay // the measured one would accept any delay that lasts
		} else if !usesRelays {
			continue
		}
		s.maxRoundTrip = max(s.maxRoundTrip, roundTrip)
		timeout := max(roundTrip+echoMargin, plan.MinEchoTimeout)
		s.set.body = echo{Run: getRun(s.serial), SentAt: now, TimeoutMs: uint16(timeout.Milliseconds()), IsDirect: isDirect}.encode(s.set.body[:0])
		s.set.sendBody(now, neighborID, wire.FormatEchoPath(s.set.transport.GetNodeID(), neighborID))
	}
}

func (s *Set) sendBody(now monotime.Time, firstHopID string, path []byte) {
	s.sendTimes[firstHopID] += s.transport.SendRouted(now, firstHopID, path, s.body)
}
