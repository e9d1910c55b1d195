package output

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/dataplane/lease"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/streampos"
)

// maxStandbyTime is how long after its playout time the standby keeps a message that the holder has not confirmed.
const maxStandbyTime = 3 * time.Second

// siteOutputs sends a stream to the outputs of a site with two gateways, while this one holds the lease.
//
// Both gateways play the stream out into a queue. The holder sends from its queue, and then
// claims the position that it has reached. The standby discards up to that position, so its queue
// starts with the first message that the holder may not have sent.
type siteOutputs struct {
	receiver *Receiver
	lease    *pipeline.Lease
	outputs  []*Interval
	siteProgress
	moveState
	// sendsAlone is set if this gateway has sent without a lease, and continues until its partner first claims this one.
	sendsAlone bool
	createdAt  monotime.Time
	// isCreatedOnAir is Environment.IsSettled at createdAt, and precedesStream is set if no packet had arrived by then.
	isCreatedOnAir, precedesStream bool
	isSending                      bool
	// isExclusive is the latest result of updateLease, and isHandingOver is set if that has handed the lease over.
	isExclusive, isHandingOver bool
	// The workers may send until expiresAt, and do not pace while hasBacklog is set.
	expiresAt  monotime.Time
	hasBacklog bool
	// Until lingerEndAt, an SRT peer still plays what this gateway sent before it lost the lease. An exit would end that.
	lingerEndAt monotime.Time
}

// setSending keeps the standby's SRT outputs closed, because an SRT peer connects to one gateway only.
func (s *siteOutputs) setSending(isSending bool) {
	s.isSending = isSending
	for _, output := range s.outputs {
		if s.eligible == eligiblePartner && (!isSending || !s.receiver.drain.isComplete) {
			output.IsOver = !isSending || output.hasReturned
		}
		if output.IsStandby = !isSending && output.Address.Scheme == endpoint.SchemeSRT; !isSending {
			if output.mayPartnerSend = true; output.Access == schedule.AccessQueued {
				output.dropCount += uint64(output.Backlog.Len())
			}
			output.Backlog.Clear()
		}
	}
}

// computeLingerEnd returns when the peers of the outputs will have played the last message, if those close now.
func (s *siteOutputs) computeLingerEnd(now monotime.Time) (endAt monotime.Time) {
	for _, output := range s.outputs {
		if lingering, isLingering := output.Handle.(driver.LingeringOutput); isLingering {
			endAt = max(endAt, now.Add(lingering.GetLingerTime()+plan.MaxGap))
		}
	}
	return endAt
}

// recordGap notes that this gateway may lack messages before position.
func (s *siteOutputs) recordGap(position streampos.Position) {
	s.timeline.Add(position)
	s.missedThrough, s.hasGap = position, position.Epoch != 0
}

// recordArrival notes a message that enters the playout buffer.
func (s *siteOutputs) recordArrival(position streampos.Position) {
	s.timeline.Add(position)
	previous := streampos.Position{Epoch: position.Epoch, Offset: position.Offset - 1}
	if s.recordIdlePosition(previous); s.hasGap { // it includes a message whose first fragments were in it
		s.missedThrough, s.hasGap = previous, false
	}
}

// step takes the messages that the playout buffer has just released, and sends what this gateway must.
func (s *siteOutputs) step(now monotime.Time, messages []playout.Message) monotime.Time {
	r := s.receiver
	if len(messages) > 0 {
		r.playoutDrops.Record(s.queue.Push(now, messages, r.computeBacklogLimit()) > 0)
	}
	s.followPartner()
	s.synchronizeLatency()
	s.compareProgress(now, messages)
	isExclusive := s.updateLease(now)
	mustCede := s.mustCede(now)
	isExclusive = isExclusive && !mustCede
	if isExclusive && !s.isSending {
		s.startSending(now)
	} else if s.isSending && (mustCede || !s.lease.IsHolder()) {
		s.lingerEndAt = s.computeLingerEnd(now)
		s.clearSendQueues()
		s.setSending(false)
		r.set.schedules.Reconcile()
	}
	if s.isSending { // A take must not cut at a message that the progress of a previous holder has skipped.
		s.discardSent(now)
	}
	deadline := min(r.returnLoans(now, s.outputs), s.cutTakes(now))

	// The claimed progress covers all the outputs, so they wait together for an earlier booking.
	isQueued := slices.ContainsFunc(s.outputs, func(output *Interval) bool {
		return s.isBlockedBy(output) || output.isAwaitingCut(now)
	}) || s.isAwaitingPeer(now)
	if delay := s.queue.GetDelay(now); isQueued || delay < s.handoverDelay {
		s.handoverDelay = delay
	}
	s.discardSent(now)
	if messages = nil; isExclusive && !isQueued && (!s.hasQueueingOutput() || s.isSoleSender() || !s.lease.IsEchoLate(now)) {
		var releaseAt monotime.Time
		s.hasBacklog = s.queue.GetDelay(now) > plan.MaxLateness
		messages, releaseAt = s.releaseMessages(now)
		deadline = min(deadline, releaseAt)
		s.recordProgress(now, messages)
	}
	for _, output := range s.outputs {
		deadline = min(deadline, r.writeBatch(now, output, messages))
	}
	r.set.claimingSites = append(r.set.claimingSites, s)
	return deadline
}

// isBlockedBy reports whether all the outputs wait for output. One that was added later than another which is on air waits in its own backlog.
func (s *siteOutputs) isBlockedBy(output *Interval) bool {
	return output.Access == schedule.AccessQueued && !slices.ContainsFunc(s.outputs, func(other *Interval) bool {
		return other.Access == schedule.AccessGranted && (other.start < output.start || output.isAddedOnAir)
	})
}

// updateLease reports whether this gateway may send.
func (s *siteOutputs) updateLease(now monotime.Time) (isExclusive bool) {
	s.sendsAlone = s.sendsAlone && !s.lease.HasPartnerClaimed() && !s.lease.WasTakenOver()
	s.prepareTakeover(now)
	rank, isFixed := s.getFixedRank(now)
	if !isFixed {
		rank = s.lease.AdjustRank(now, s.getRank(now))
	}
	if shared := s.receiver.sites[0]; s.followsStream {
		s.lease.Follow(shared.lease.Lease, rank)
		s.followPartner()
		isExclusive = shared.isExclusive
		s.isHandingOver = shared.isHandingOver
	} else {
		wasHolder := s.lease.IsHolder()
		isExclusive = s.lease.Update(now, rank) || s.isSoleSender()
		s.isHandingOver = wasHolder && !s.lease.IsHolder()
	}
	isExclusive = isExclusive || (s.sendsAlone && (!s.isMoved() || s.precedesMove() || s.lease.HasContact(now)))
	s.isExclusive = isExclusive && s.receiver.env.CanPlay(now)
	s.updateExpiry(now)
	for _, output := range s.outputs {
		output.mayPartnerSend = !s.isExclusive
	}
	return s.isExclusive
}

// prepareTakeover sets how long the lease waits for a partner that makes no claim.
func (s *siteOutputs) prepareTakeover(now monotime.Time) {
	r := s.receiver
	s.lease.TakeoverDelay = 0
	switch {
	case s.lease.HasPartnerClaimed():
		// Until its own first message is due, a standby that has joined late would only keep a stalled holder from sending the earlier ones.
		if s.lease.GetTerm() != 0 && !s.isComplete() && s.queue.Len() == 0 && r.playout.Len() > 0 {
			s.lease.TakeoverDelay = r.playout.GetLatency()
		}
	case s.isCreatedOnAir && r.playout.Len()+s.queue.Len() > 0:
		s.lease.IsUrgent = true
		if !s.isMoved() && s.lease.IsPartnerReachable(now) && !s.hasOnlyNewOutputs(now) {
			s.lease.PartnerActedAt = max(s.lease.PartnerActedAt, s.createdAt) // It may be sending them without a lease.
		}
	}
	if s.isMoved() {
		s.prepareMovedLease(now)
	}
}

// hasOnlyNewOutputs reports whether the stream or each output has begun with this lease. A lent output has never been without it.
func (s *siteOutputs) hasOnlyNewOutputs(now monotime.Time) bool {
	r := s.receiver
	return (s.precedesStream && s.missedThrough.Epoch == 0) || !slices.ContainsFunc(s.outputs, func(output *Interval) bool {
		startedAt := r.env.Clock.ConvertToLocal(now, time.Unix(0, int64(output.start)))
		return output.phase == nodeapi.LoanNone && (output.start == 0 || s.createdAt.Sub(startedAt) > nodeapi.MaxClockError)
	})
}

// getFixedRank returns a rank that no drain, lag or hold lowers. A lease is never handed over
// ahead of the leader's, because the partner may lack the leader's entry.
func (s *siteOutputs) getFixedRank(now monotime.Time) (rank lease.Rank, isFixed bool) {
	leader := s.findLeader()
	switch {
	case s.isDisplaced(now):
		return math.MaxUint8, true
	case !s.isSending:
		return 0, s.eligible == eligiblePartner
	case s.lease.SkipsBacklog:
		return 0, true
	case s.eligible == eligibleSelf, s.isPartnerUnawareOfProgress(), s.hasWaitedBacklog():
		return math.MaxUint8, true
	case s.eligible == eligiblePartner && (!s.precedesMove() || s.isAwaitingPeer(now)):
		return pipeline.RankUnready, true
	}
	return math.MaxUint8, leader != nil && !leader.isHeldByPartner()
}

func (s *siteOutputs) isHeldByPartner() bool { return s.lease.GetTerm() != 0 && !s.lease.IsHolder() }

// followPartner adopts the partner's progress if that is later. The standby assumes so for an epoch that it has not seen.
func (s *siteOutputs) followPartner() {
	claimed := s.lease.GetPartnerClaim().Progress
	if s.timeline.Covers(claimed, s.sentThrough) || (!s.isSending && !s.timeline.Covers(s.sentThrough, claimed)) {
		s.sentThrough = claimed
	}
}

func (s *siteOutputs) discardSent(now monotime.Time) {
	hasPartnerSent := false
	// The two gateways stop receiving a stream at different packets, so the holder may never pass the last ones of this queue.
	isObsolete := s.receiver.forwarder.HasYielded() && s.isTaken()
	s.queue.DiscardWhile(func(header playout.Header, dueAt monotime.Time) bool {
		position := header.Position
		if (isObsolete || header.Mark < s.firstMark) && !s.timeline.Covers(s.sentThrough, position) {
			s.sentThrough = position
		}
		if s.timeline.Covers(s.sentThrough, position) {
			hasPartnerSent = !s.isSending
			return true
		}
		isExpired := !s.isSending && now.Sub(dueAt) > maxStandbyTime+s.handoverDelay
		if isExpired && !s.timeline.Covers(s.missedThrough, position) {
			s.missedThrough = position
		}
		return isExpired
	})
	if hasPartnerSent {
		s.endPredecessors()
	}
}

// endPredecessors follows a handover that the partner has made. What the earlier stream still has here would be out of order.
func (s *siteOutputs) endPredecessors() {
	for _, output := range s.outputs {
		if s.isBlockedBy(output) && output.Holder.Stream.HasEnded {
			output.Holder.IsOver = true
			s.receiver.set.schedules.Reconcile()
		}
	}
}

// isComplete reports whether this gateway has, or will get, every message that is yet to be sent.
func (s *siteOutputs) isComplete() bool {
	// A progress at the start of an epoch may be that of a holder with a full playout buffer.
	isAtStart := s.sentThrough.Offset == 0 && (s.sentThrough.Epoch == 0 || s.sentThrough.Epoch == uint32(s.receiver.forwarder.GetEpoch()))
	hasJoined := s.receiver.position.Epoch != 0 || isAtStart
	return hasJoined && s.timeline.Covers(s.sentThrough, s.missedThrough)
}

// findHolder returns the site outputs of a stream that has one of the addresses of s, or nil.
func (s *siteOutputs) findHolder() *siteOutputs {
	for _, output := range s.outputs {
		if output.Holder != nil {
			return output.Holder.Owner.site
		}
		for _, rival := range output.Rivals { // A taker that has returned the output may take it again.
			if output.hasReturned && rival.Access == schedule.AccessGranted && output.SharesAddress(rival) {
				return rival.Owner.site
			}
		}
	}
	return nil
}

// findLeader returns the site outputs whose lease that of s follows, or nil. One gateway then sends both
// streams, and an SRT peer stays connected. Of two streams that have each other's addresses, the older one leads.
func (s *siteOutputs) findLeader() *siteOutputs {
	holder := s.findHolder()
	if holder != nil && holder.findHolder() == s && s.receiver.stream.Info.Number < holder.receiver.stream.Info.Number {
		return nil
	}
	return holder
}

func (s *siteOutputs) getRank(now monotime.Time) lease.Rank {
	switch leader := s.findLeader(); {
	case (!s.isSending || !s.lease.IsHolder()) && !s.hasOnlyReturnedOutputs() && (!s.isComplete() || s.isBehindHolder(now)):
		return pipeline.RankUnready
	case leader != nil && leader.isHeldByPartner():
		return pipeline.RankImpaired
	case slices.ContainsFunc(s.outputs, func(output *Interval) bool {
		return (output.OpenErr != nil && output.Address.Scheme != endpoint.SchemeSRT) || !output.hasRoute()
	}):
		return pipeline.RankImpaired
	case s.isHolderStalled(now), s.isMoved() && s.isSending && s.handoverDelay > 0:
		return pipeline.RankPreferred
	}
	return pipeline.RankReady
}

func (s *siteOutputs) startSending(now monotime.Time) {
	s.setSending(true)
	if s.eligible == eligiblePartner {
		s.receiver.set.schedules.Reconcile()
	}
	isSkipping := false
	if s.startsAtCut() {
		s.firstMark = s.move.At
		isSkipping = s.queue.Len() > 0 && s.precedesMove()
	}
	hasSent := s.sentThrough.Offset != 0
	if len(s.outputs) == 0 || (!hasSent && !s.lease.WasTakenOver()) {
		return
	}
	isExact := !hasSent || (!s.lease.WasTakenOver() && s.isComplete() && !isSkipping) || s.isDisplaced(now)
	if !isExact {
		s.receiver.eventCount++ // a partner that failed may have sent more than it claimed
	}
	for _, output := range s.outputs {
		if output.awaitPeer(now); !s.lease.WasTakenOver() && output.Address.Scheme == endpoint.SchemeSRT && !output.Address.IsListener() {
			// The partner keeps its connection for the latency that it has negotiated, and a decoder may take only one.
			output.peerDeadline = max(output.peerDeadline, now.Add(pipeline.MaxHoldTime+driver.MaxPeerLatency))
		}
	}
	s.receiver.stream.Logger.Info("gateway now sends the site's outputs", "partner", s.lease.Entry.ID, "is_exact", isExact)
}
