package output

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A change of an output's key only changes which gateways are eligible for its lease (I4). The cut is at the first message
// that the source has marked with the time of the move. A holder that is no longer eligible sends up to there, and then
// until its partner has every message that follows, so the two tables may arrive at any times. Without a partner it stops there.

// eligibility tells which gateways of a pair may send an output.
type eligibility uint8

const (
	eligibleBoth eligibility = iota
	eligibleSelf
	eligiblePartner
)

func getEligibility(entry *nodeapi.Output, url string) eligibility {
	switch {
	case slices.Contains(entry.URLs, url):
		return eligibleSelf
	case slices.Contains(entry.SiteURLs, url):
		return eligibleBoth
	}
	return eligiblePartner
}

// moveState is the part of a siteOutputs for an output that has moved. It is zero for the lease of the stream.
type moveState struct {
	move     nodeapi.OutputMove
	eligible eligibility
	// movedAt is move.At on this gateway's clock.
	movedAt monotime.Time
	// followsStream is set if the partner sends the output under the lease of the stream, until it first claims this one.
	followsStream bool
	// partnerSeenAt is the latest time at which a partner without the lease was reachable.
	partnerSeenAt monotime.Time
	// Messages with a mark below firstMark are those of a partner that is absent, or too late to send them.
	firstMark nodeapi.Mark
}

func (s *siteOutputs) configureMove(now monotime.Time, move nodeapi.OutputMove, eligible eligibility) {
	if move.At != s.move.At {
		s.lease.SkipsBacklog = false
		s.movedAt = min(now, s.receiver.env.Clock.ConvertToLocal(now, time.Unix(0, int64(move.At))))
	}
	s.move = move
	s.eligible = eligible
	if move.FirstGateway == s.lease.Entry.ID {
		s.lease.PreviousTerm = soleSenderTerm
	}
}

func (s *siteOutputs) isMoved() bool { return s.move.LeaseID != 0 }

// getRevision identifies the move in a claim. It is never zero.
func (s *siteOutputs) getRevision() uint32 { return uint32(s.move.At)<<1 | 1 }

// isAgreed reports whether the partner has the same move in its table, and sends only under this lease.
func (s *siteOutputs) isAgreed() bool { return s.lease.GetPartnerClaim().Revision == s.getRevision() }

// isPartnerWithoutLease reports whether the partner may still send the output as it did before the first move.
func (s *siteOutputs) isPartnerWithoutLease() bool {
	return s.move.FirstGateway == s.lease.Entry.ID && !s.lease.HasPartnerClaimed()
}

// startsAtCut reports whether a new holder omits the messages that precede the move. An absent partner may send them, and a late one has given them up.
func (s *siteOutputs) startsAtCut() bool {
	if s.lease.WasTakenOver() {
		return s.isPartnerWithoutLease() || (s.move.FromGateway == s.lease.Entry.ID && !s.isAgreed())
	}
	return s.isAgreed() && s.lease.GetPartnerClaim().SkipsBacklog
}

// isSoleSender reports whether this gateway sends, and its partner knows that it must not take over. It then needs no contact.
func (s *siteOutputs) isSoleSender() bool {
	return s.eligible == eligibleSelf && s.isSending && s.lease.IsHolder() && s.isAgreed()
}

// isIdle reports whether this gateway only keeps messages for a later move.
func (s *siteOutputs) isIdle() bool { return s.eligible == eligiblePartner && !s.isSending }

// mustCede reports whether a holder that is not eligible must leave the output to its partner without a handover.
func (s *siteOutputs) mustCede(now monotime.Time) bool {
	if s.eligible != eligiblePartner {
		return false
	}
	if !s.isSending && s.isAgreed() {
		return true
	}
	return s.lease.IsPartnerDown(now) && !s.precedesMove()
}

// precedesMove reports whether the next message to send was ingested before the move.
func (s *siteOutputs) precedesMove() bool {
	if s.queue.Len() > 0 {
		return s.queue.GetNextMark() < s.move.At
	}
	return s.receiver.playout.Len() > 0 && s.receiver.releasedMark < s.move.At
}

// isDelayingCut reports whether the first message after the move is due, and this gateway still has a backlog of earlier ones.
func (s *siteOutputs) isDelayingCut(now monotime.Time) bool {
	buffer := &s.receiver.playout
	isLate := buffer.GetOldestAge(now) > buffer.GetLatency()+maxProgressSkew
	hasSentAlone := s.eligible == eligiblePartner && s.move.FromGateway != ""
	return hasSentAlone && isLate && now.Sub(s.movedAt) >= buffer.GetLatency() && s.precedesMove()
}

// prepareMovedLease precedes each update of the lease.
func (s *siteOutputs) prepareMovedLease(now monotime.Time) {
	s.followsStream = s.followsStream && !s.lease.HasPartnerClaimed()
	s.sendsAlone = s.sendsAlone && !s.lease.WasInterrupted()
	if !s.sendsAlone && !s.followsStream {
		s.lease.Revision = s.getRevision()
	}
	if s.isSending {
		s.lease.SkipsBacklog = s.isDelayingCut(now)
	}
	if s.isPartnerWithoutLease() && s.lease.IsPartnerReachable(now) {
		s.partnerSeenAt = now
	}
	if s.eligible == eligiblePartner || now.Sub(s.partnerSeenAt) < plan.MinLeaseTimeout {
		s.lease.TakeoverDelay = math.MaxInt64
	}
}

// hasWaitedBacklog reports whether a moved output still sends a backlog from before it had its lease. No claim covers that.
func (s *siteOutputs) hasWaitedBacklog() bool {
	return s.isMoved() && slices.ContainsFunc(s.outputs, func(output *Interval) bool {
		return output.Backlog.Len() > 0 && output.peerDeadline == 0 && output.backlogTime == maxBacklogTime
	})
}

// isAwaitingPeer reports whether the messages of a moved output must wait ahead of the claimed progress, so that a further move loses none.
func (s *siteOutputs) isAwaitingPeer(now monotime.Time) bool {
	return s.isMoved() && s.isSending && !s.receiver.stream.HasEnded && slices.ContainsFunc(s.outputs, func(output *Interval) bool {
		return output.Access == schedule.AccessGranted && isAwaitingPeer(now, output)
	})
}

// isDisplaced reports whether a take at this gateway is due at a moved output. The gateway then needs none of its messages.
func (s *siteOutputs) isDisplaced(now monotime.Time) bool {
	return s.eligible == eligibleSelf && slices.ContainsFunc(s.outputs, func(output *Interval) bool {
		return slices.ContainsFunc(output.Rivals, func(rival *outputBinding) bool {
			return output.IsTakenBy(rival) || (rival.TakeRank > output.TakeRank && rival.Owner.isTakeDue(now))
		})
	})
}

func (o *Interval) isIdle() bool { return o.hasReturned || (o.site != nil && o.site.isIdle()) }
