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
	// queue adds no latency. It paces the backlog after a takeover or a handover.
	queue playout.Backlog
	// handoverDelay is how much of the queue's delay comes from waiting for an earlier booking.
	handoverDelay time.Duration
	timeline      streampos.Timeline
	// sentThrough is how far either gateway has sent, and missedThrough how far this one may lack messages.
	sentThrough, missedThrough streampos.Position
	// idleThrough precedes every message that this gateway has yet to send.
	idleThrough streampos.Position
	unsent      []unsentMessage
	unconfirmed []writtenBatch
	monitor     progressMonitor
	// hasGap is set from a discontinuity at this gateway to the next message.
	hasGap    bool
	isSending bool
	// isExclusive is the latest result of updateLease.
	isExclusive bool
	// Until lingerEndAt, an SRT peer still plays what this gateway sent before it lost the lease. An exit would end that.
	lingerEndAt monotime.Time
}

func (r *Receiver) configureSite(now monotime.Time, output *nodeapi.Output, entry *nodeapi.Partner) {
	urls := output.SiteURLs
	hasSite := (len(urls) > 0 || r.move.entry != nil) && entry != nil // a deferred move needs the lease
	if r.site != nil && (!hasSite || entry.ID != r.site.lease.Entry.ID) {
		r.bindOutputs(now, r.site.outputs, nil)
		r.site = nil
	}
	if !hasSite {
		return
	}
	if r.site == nil {
		isPlaying := r.position.Epoch != 0 && (!r.env.IsHeld || now.Sub(r.env.UnheldAt) < moveTimeout)
		r.site = newSiteOutputs(now, r, entry, isPlaying && slices.ContainsFunc(urls, r.move.wasOwnURL))
		// An output that has just been added needs none of the messages that have passed.
		if r.playout.Len() == 0 && slices.ContainsFunc(urls, func(url string) bool { return output.Intervals[url].Start <= r.marks.Mark }) {
			r.site.recordGap(r.position)
		}
	}
	r.site.lease.Entry = entry
	r.site.outputs = r.bindOutputs(now, r.site.outputs, urls)
	for _, output := range r.site.outputs {
		output.isSiteOutput = true
	}
	r.site.setSending(r.site.isSending)
}

// newSiteOutputs gives the lease to a gateway that already sends an output, in a term above the one that its partner may have taken.
func newSiteOutputs(now monotime.Time, r *Receiver, partner *nodeapi.Partner, isSending bool) *siteOutputs {
	isFirst, term := r.env.Engine.GetNodeID() < partner.ID, uint32(0)
	if isSending && isFirst {
		term = 3
	} else if isSending {
		term = 4
	}
	s := &siteOutputs{receiver: r, lease: r.stream.OpenLease(now, partner, isFirst, term), isSending: isSending}
	if isSending {
		s.inheritProgress()
	}
	return s
}

// setSending keeps the standby's SRT outputs closed, because an SRT peer connects to one gateway only.
func (s *siteOutputs) setSending(isSending bool) {
	s.isSending = isSending
	for _, output := range s.outputs {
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
	if !s.isSending {
		r.keepForGainedURLs(now, messages)
	}
	s.followPartner()
	s.synchronizeLatency()
	s.compareProgress(now, messages)
	isExclusive := s.updateLease(now)
	if isExclusive && !s.isSending {
		s.startSending(now)
	} else if s.isSending && !s.lease.IsHolder() {
		s.lingerEndAt = s.computeLingerEnd(now)
		s.setSending(false)
		r.set.schedules.Reconcile()
	}
	deadline := s.cutTakes(now)

	// The claimed progress covers all the outputs, so they wait together for an earlier booking.
	isQueued := slices.ContainsFunc(s.outputs, func(output *Interval) bool {
		return s.isBlockedBy(output) || output.isAwaitingCut(now)
	})
	if delay := s.queue.GetDelay(now); isQueued || delay < s.handoverDelay {
		s.handoverDelay = delay
	}
	s.discardSent(now)
	if messages = nil; isExclusive && !isQueued && (!s.hasQueueingOutput() || !s.lease.IsEchoLate(now)) {
		var releaseAt monotime.Time
		messages, releaseAt = s.releaseMessages(now)
		deadline = min(deadline, releaseAt)
		s.recordProgress(now, messages)
		r.keepForGainedURLs(now, messages)
	}
	for _, output := range s.outputs {
		deadline = min(deadline, r.writeBatch(now, output, messages))
	}
	s.lease.Progress = s.computeClaimedProgress(now)
	return deadline
}

// isBlockedBy reports whether all the outputs wait for output. One that was added later than another which is on air waits in its own backlog.
func (s *siteOutputs) isBlockedBy(output *Interval) bool {
	return output.Access == schedule.AccessQueued && !slices.ContainsFunc(s.outputs, func(other *Interval) bool {
		return other.Access == schedule.AccessGranted && (other.start < output.start || output.isAddedOnAir)
	})
}

// updateLease never hands the lease over ahead of the leader's, because the partner may lack the leader's entry.
func (s *siteOutputs) updateLease(now monotime.Time) (isExclusive bool) {
	isAlone := !s.lease.HasPartnerClaimed()
	if isAlone && now < s.receiver.move.deadline && s.lease.IsPartnerReachable(now) {
		s.lease.PartnerActedAt = now // the partner still sends a URL under its own key
	}
	// Until its own first message is due, a standby that has joined late would only keep a stalled holder from sending the earlier ones.
	if s.lease.TakeoverDelay = 0; !isAlone && s.lease.GetTerm() != 0 && !s.isComplete() && s.queue.Len() == 0 && s.receiver.playout.Len() > 0 {
		s.lease.TakeoverDelay = s.receiver.playout.GetLatency()
	}
	if leader := s.findLeader(); s.isSending && (s.isPartnerUnawareOfProgress() || (leader != nil && !leader.isHeldByPartner())) {
		isExclusive = s.lease.Update(now, math.MaxUint8)
	} else {
		isExclusive = s.lease.UpdateAdjusted(now, s.getRank(now))
	}
	hasSentWithoutLease := isAlone && s.isSending && !s.lease.WasTakenOver()
	s.isExclusive = (isExclusive || hasSentWithoutLease) && s.receiver.env.CanPlay(now)
	for _, output := range s.outputs {
		output.mayPartnerSend = !s.isExclusive
	}
	return s.isExclusive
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
	s.queue.DiscardWhile(func(position streampos.Position, dueAt monotime.Time) bool {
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
			return output.Holder.Owner.receiver.site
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
	case (!s.isSending || !s.lease.IsHolder()) && (!s.isComplete() || s.isBehindHolder(now)):
		return pipeline.RankUnready
	case leader != nil && leader.isHeldByPartner():
		return pipeline.RankImpaired
	case slices.ContainsFunc(s.outputs, func(output *Interval) bool {
		routed, isRouted := output.Handle.(driver.RoutedOutput)
		return (output.OpenErr != nil && output.Address.Scheme != endpoint.SchemeSRT) || (isRouted && !routed.HasRoute())
	}):
		return pipeline.RankImpaired
	case s.isHolderStalled(now), s.receiver.move.isOwner:
		return pipeline.RankPreferred
	}
	return pipeline.RankReady
}

func (s *siteOutputs) startSending(now monotime.Time) {
	s.setSending(true)
	hasSent := s.sentThrough.Offset != 0
	if !hasSent && !s.lease.WasTakenOver() {
		return
	}
	isExact := !hasSent || (!s.lease.WasTakenOver() && s.isComplete())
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
