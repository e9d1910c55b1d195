// Package lease decides which of two gateways acts for a stream: sends a site's outputs, or
// originates the stream. It needs no manager, does no I/O and reads no clock.
//
// The two exchange a Heartbeat every few milliseconds. One Monitor at each end derives from
// them whether the partner is alive, and one Lease for each stream names the holder.
package lease

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// RefreshInterval is the longest time between two Claims for one stream.
	RefreshInterval = 100 * time.Millisecond
	// A live partner that sends no Claim for claimTimeout does not have the stream.
	claimTimeout = time.Second
)

// Rank tells how well a gateway could act for a stream. The holder hands the lease over
// to a partner of a higher rank, and keeps it among equals. Zero means not at all.
type Rank uint8

// Lease is one gateway's view of the lease of one stream.
//
// The term alone names the holder: odd terms belong to the first gateway, and even ones to the
// second. A handover and a takeover both add one, and each end adopts the higher term. So the two
// never hold the same term, and they agree again as soon as they hear each other.
type Lease struct {
	monitor *Monitor
	isFirst bool
	term    uint32
	rank    Rank
	// takeoverTerm is the latest term that this gateway took without its partner's consent.
	takeoverTerm uint32

	// partnerRun identifies the process that sent partner.
	partner    Claim
	partnerRun uint64
	// hasClaim is set while partner is current, which it is until claimDeadline at most.
	hasClaim      bool
	claimDeadline monotime.Time
}

// New returns a lease that starts at term, which is zero unless this gateway already acts.
// Exactly one of the two gateways must set isFirst.
func New(now monotime.Time, monitor *Monitor, isFirst bool, term uint32) Lease {
	return Lease{monitor: monitor, isFirst: isFirst, term: term, claimDeadline: now.Add(claimTimeout)}
}

// GetTerm returns the highest term that this gateway knows.
func (l *Lease) GetTerm() uint32 { return l.term }

// GetRank returns the rank to claim.
func (l *Lease) GetRank() Rank { return l.rank }

// GetPartnerClaim returns the partner's latest claim, however old. That of an earlier run has no ClockOffset.
func (l *Lease) GetPartnerClaim() Claim {
	claim := l.partner
	if l.partnerRun != l.monitor.getPartnerRun() {
		claim.ClockOffset = 0
	}
	return claim
}

// IsHolder reports whether the term belongs to this gateway.
func (l *Lease) IsHolder() bool { return l.term != 0 && (l.term%2 == 1) == l.isFirst }

// WasTakenOver reports whether this gateway holds the lease because its partner stopped answering.
func (l *Lease) WasTakenOver() bool { return l.term != 0 && l.term == l.takeoverTerm }

// IsAcknowledged is false while the partner claims another term.
func (l *Lease) IsAcknowledged() bool { return !l.hasClaim || l.partner.Term == l.term }

// Receive takes a claim of a heartbeat that the Monitor has accepted.
func (l *Lease) Receive(now monotime.Time, claim Claim) {
	run := l.monitor.getPartnerRun()
	if run != l.partnerRun && l.term != 0 && !l.IsHolder() {
		l.takeoverTerm = l.term + 1 // the holder has restarted within the timeout
	}
	isNew := l.term == 0
	if l.term, l.partner, l.partnerRun = max(l.term, claim.Term), claim, run; isNew && l.IsHolder() {
		l.term++ // the term may be that of this gateway's previous run
	}
	if l.monitor.state == alive {
		l.hasClaim, l.claimDeadline = true, now.Add(claimTimeout)
	}
}

// Update takes or hands over the lease, and reports whether this gateway holds it and knows
// that its partner does not. Call it after each Monitor.Update.
func (l *Lease) Update(now monotime.Time, rank Rank) (isExclusive bool) {
	l.rank = rank
	switch {
	case l.monitor.state == unconfirmed:
		l.rank, l.hasClaim, l.claimDeadline = 0, false, now.Add(claimTimeout)
		return false
	case l.monitor.isIsolated:
		return false
	case l.monitor.state == dead || now >= l.claimDeadline:
		l.hasClaim, l.claimDeadline = false, 0
		if !l.IsHolder() && rank > 0 {
			l.takeOver()
		}
	case !l.hasClaim:
		return false
	default:
		if l.term == 0 && l.isFirst {
			l.term = 1
		}
		// The rank of a partner that has missed a takeover is out of date.
		if l.IsHolder() && l.partner.Rank > rank && (l.partner.Term == l.term || l.partner.Term == 0) {
			l.term++
		}
	}
	return l.IsHolder()
}

func (l *Lease) takeOver() {
	for !l.IsHolder() {
		l.term++
	}
	l.takeoverTerm = l.term
}
