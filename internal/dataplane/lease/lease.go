// Package lease decides which of two gateways acts for a stream: sends a site's outputs, or
// originates the stream. It needs no manager, does no I/O and reads no clock.
//
// A gateway has one Set, which has a session for each partner, which has a Lease for each Key.
// A session sends a Heartbeat every few milliseconds, and with it an echo request that tells whether
// the heartbeat has left the gateway. transitions.go has both state machines. The other files derive their inputs.
package lease

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

const (
	// refreshInterval is the longest time between two Claims for one stream.
	refreshInterval = 100 * time.Millisecond
	// A live partner that sends no Claim for claimTimeout does not have the stream.
	claimTimeout = time.Second
)

// Rank tells how well a gateway could act for a stream. The holder hands the lease over
// to a partner of a higher rank, and keeps it among equals. Zero means not at all.
type Rank uint8

// Key identifies a lease. Output is zero for that of the whole stream.
type Key struct{ Stream, Output uint32 }

// Lease is one gateway's view of a lease.
type Lease struct {
	termState
	// The user sets Progress, ClockOffset, LatencyMs, Revision and SkipsBacklog for the next Claim.
	Progress     streampos.Position
	ClockOffset  uint32
	LatencyMs    uint16
	Revision     uint32
	SkipsBacklog bool
	// The user may set PartnerActedAt to the latest time at which it saw the partner's work.
	PartnerActedAt monotime.Time
	// TakeoverDelay is the least time from the partner's latest claim, or else from PartnerActedAt, to a takeover.
	TakeoverDelay time.Duration
	// IsIncumbent keeps the lease here if the partner has taken it before the two first heard each other.
	IsIncumbent bool
	// PreviousTerm, if set, bounds the terms that earlier runs of this gateway have known. An absent partner may hold the next one.
	PreviousTerm uint32
	// IsUrgent shortens the wait for the first claim of the partner to its usual timeout, unless this gateway has just been absent itself.
	IsUrgent bool

	session   *session
	key       Key
	createdAt monotime.Time
	rank      Rank
	// sent is the claim that every path in use has carried, at sentAt.
	sent   Claim
	sentAt monotime.Time

	// partnerRun identifies the process that sent partner, which arrived at claimedAt.
	claimedAt  monotime.Time
	partner    Claim
	partnerRun uint32
	// hasClaim is set while partner is current, which it is until claimDeadline at most.
	hasClaim        bool
	claimDeadline   monotime.Time
	isPartnerAbsent bool
}

// GetPartnerClaim returns the partner's latest claim, however old. That of an earlier run has no ClockOffset.
func (l *Lease) GetPartnerClaim() Claim {
	claim := l.partner
	if l.partnerRun != getRun(l.session.latest.Serial) {
		claim.ClockOffset = 0
	}
	return claim
}

// GetPartnerClockOffset returns the partner's clock minus this gateway's, in microseconds modulo 2^32.
func (l *Lease) GetPartnerClockOffset() uint32 { return l.session.clockOffset }

// GetPartnerDelay returns the one-way delay of the fastest path to the partner.
func (l *Lease) GetPartnerDelay() time.Duration { return l.session.paths.minDelay }

// IsAcknowledged is false while the partner claims another term.
func (l *Lease) IsAcknowledged() bool { return !l.hasClaim || l.partner.Term == l.term }

// HasCurrentClaim reports whether the partner's claim is recent, and follows any absence of this gateway.
func (l *Lease) HasCurrentClaim() bool { return l.hasClaim }

// HasPartnerClaimed reports whether the partner has ever sent a claim for this lease.
func (l *Lease) HasPartnerClaimed() bool { return l.claimedAt != 0 }

// IsPartnerReachable reports whether the partner sends heartbeats, or returns echoes, which needs no lease.
func (l *Lease) IsPartnerReachable(now monotime.Time) bool {
	return l.session.state == partnerUp || l.session.contact.hasDirectContact(now)
}

// IsPartnerDown reports whether the partner was absent at the latest Update, and returns no echo either.
func (l *Lease) IsPartnerDown(now monotime.Time) bool {
	return l.isPartnerAbsent && !l.IsPartnerReachable(now)
}

// WasInterrupted reports whether this gateway has been absent since the lease was created, so that its partner may have taken over.
func (l *Lease) WasInterrupted() bool { return l.session.absentAt > l.createdAt }

// HasContact reports whether a neighbour returns this gateway's echoes in time.
func (l *Lease) HasContact(now monotime.Time) bool { return l.session.contact.hasContact(now) }

// IsEchoLate reports whether an echo is taking longer than the previous one. It is the first sign of a lost contact, and often a false one.
func (l *Lease) IsEchoLate(now monotime.Time) bool {
	return l.session.contact.getWaitTime(now) > l.session.contact.roundTrip
}

// GetConfirmation returns when the latest heartbeat that has reached a neighbour was sent, and the usual time from an action to such a confirmation.
func (l *Lease) GetConfirmation() (sentAt monotime.Time, delay time.Duration) {
	s := l.session
	if s.contact.latest.IsDirect {
		return s.contact.latest.SentAt, s.sendAt.Sub(s.requestedAt) + 2*s.paths.minDelay
	}
	return s.contact.latest.SentAt, max(s.sendAt, s.relaySendAt).Sub(s.requestedAt) + s.maxRoundTrip
}

// IsLagging reports whether this gateway is too slow to act, and must therefore claim a lower rank.
func (l *Lease) IsLagging() bool { return l.session.set.lag.isLagging(l.IsHolder()) }

// Update takes or hands over the lease, and reports whether this gateway holds it and knows
// that its partner does not. Call it after each Set.Update.
func (l *Lease) Update(now monotime.Time, rank Rank) (isExclusive bool) {
	if l.rank = rank; l.session.state <= unconfirmed {
		l.rank, l.claimDeadline = 0, now.Add(claimTimeout)
	}
	status := l.getPartnerStatus(now, rank)
	l.isPartnerAbsent = status == partnerAbsent
	if status == partnerAbsent && (l.isPartnerActingAlone(now) || l.isTakeoverDelayed(now)) {
		status = partnerUnknown
	}
	if status == partnerAbsent {
		l.hasClaim, l.claimDeadline, l.partner.Rank = false, 0, 0
	}
	previousTerm := l.term
	if status == partnerAbsent && l.term == 0 && l.PreviousTerm != 0 {
		if l.term = l.PreviousTerm + 1; l.IsHolder() { // The takeover below starts from a term of the partner.
			l.term++
		}
	}
	if isExclusive = l.applyStatus(status); l.term != previousTerm {
		l.session.sendAt, l.session.relaySendAt = now, now
	}
	return isExclusive
}

func (l *Lease) getPartnerStatus(now monotime.Time, rank Rank) partnerStatus {
	status := l.compareRanks(rank, l.partner)
	switch state := l.session.state; {
	case state == partnerDown:
		return partnerAbsent
	case status == partnerPreferred && l.IsLagging():
		return status // A handover is always safe, and a slow gateway may never run long enough for a confirmation.
	case l.IsUrgent && l.isFirstClaimOverdue(now):
		return partnerAbsent
	case state != partnerUp || !l.session.contact.hasContact(now):
		return partnerUnknown
	case now >= l.claimDeadline:
		return partnerAbsent
	case !l.hasClaim:
		return partnerUnknown
	}
	return status
}

func (l *Lease) isFirstClaimOverdue(now monotime.Time) bool {
	s := l.session
	wasPresent := s.absentAt == 0 || l.createdAt.Sub(s.absentAt) > RejoinTimeout
	return l.claimedAt == 0 && wasPresent && s.contact.hasContact(now) && now.Sub(l.createdAt) >= s.getTimeout(s.paths.minDelay)
}

// Follow replaces Update while the partner has not claimed l, because it may still count the work of l as part of leader.
// l takes the term of leader and the partner's claim for it, and so continues from there at the first claim of its own.
func (l *Lease) Follow(leader *Lease, rank Rank) {
	l.termState = leader.termState
	l.partner = leader.partner
	l.partnerRun = leader.partnerRun
	l.hasClaim = leader.hasClaim
	l.claimDeadline = leader.claimDeadline
	l.isPartnerAbsent = leader.isPartnerAbsent
	l.rank = rank
	if l.session.state <= unconfirmed {
		l.rank = 0
	}
}

func (l *Lease) isTakeoverDelayed(now monotime.Time) bool {
	return !l.IsHolder() && now.Sub(cmp.Or(l.claimedAt, l.PartnerActedAt)) < l.TakeoverDelay
}

// isPartnerActingAlone reports whether the partner's work continues without claims. Its table then has no
// lease for the stream, because one of the two tables is out of date.
func (l *Lease) isPartnerActingAlone(now monotime.Time) bool {
	hasOutlastedClaims := l.claimedAt == 0 || l.PartnerActedAt.Sub(l.claimedAt) > claimTimeout/2
	return !l.IsHolder() && hasOutlastedClaims && l.PartnerActedAt != 0 && now.Sub(l.PartnerActedAt) < claimTimeout
}

func (l *Lease) receiveClaim(now monotime.Time, claim Claim) {
	run := getRun(l.session.latest.Serial)
	if l.adoptTerm(claim.Term, run != l.partnerRun); l.IsIncumbent && l.claimedAt == 0 && !l.IsHolder() {
		l.term++
	}
	if l.partner, l.partnerRun, l.claimedAt = claim, run, now; l.session.state == partnerUp {
		l.hasClaim, l.claimDeadline = true, now.Add(claimTimeout)
	}
}

func (l *Lease) buildClaim() Claim {
	return Claim{
		Stream: l.key.Stream, Output: l.key.Output, Revision: l.Revision, Term: l.term, Rank: l.rank,
		ClockOffset: l.ClockOffset, Progress: l.Progress, LatencyMs: l.LatencyMs, SkipsBacklog: l.SkipsBacklog,
	}
}
