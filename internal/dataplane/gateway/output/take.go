package output

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// takeSetupTimeout is how long a take waits to hear from its source. The managers wait as long for a late node.
const takeSetupTimeout = 2 * time.Second

// takeTimer tells when an output's interval displaces those of a lower rank. A take cuts at
// output time, when its own first message is due, so the output does not pause for its latency.
type takeTimer struct {
	// dueAt is when it cuts, unless a message comes first. It is zero until the stream is on air.
	dueAt monotime.Time
	// setupDeadline is set until the source has the stream and the output's start.
	// A silence is not the encoder's before that, so dueAt follows the clock.
	setupDeadline monotime.Time
	// takenAt is nodeapi.OutputInterval.TakenAt.
	takenAt nodeapi.Mark
	// awaitsClock is set while dueAt lacks takenAt, because a process that has just started does not know the managers' time.
	awaitsClock bool
}

func (o *Interval) isTakePending() bool { return o.CutRank < o.TakeRank }

func (o *Interval) hasDisplacedRival() bool {
	return slices.ContainsFunc(o.Rivals, func(rival *outputBinding) bool { return rival.IsTakenBy(&o.outputBinding) })
}

// followsTake reports whether o is on air and waits for another take. It then cuts at once, so that the displaced stream does not return in between.
func (o *Interval) followsTake() bool {
	return o.dueAt != 0 && o.Access == schedule.AccessQueued && o.SharesAddress(o.Holder) && o.Holder.Owner.hasDisplacedRival()
}

// isHandoverToTakeDue reports whether another take is booked to start at the end of o, and a source's clock may have reached that time.
func (o *Interval) isHandoverToTakeDue(now monotime.Time) bool {
	clock, endAt := o.Stream.Env.Clock, o.Stream.EndAt
	if endAt.IsZero() || clock.ConvertToLocal(now, endAt).Sub(now).Abs() > nodeapi.MaxClockError {
		return false
	}
	return slices.ContainsFunc(o.Rivals, func(rival *outputBinding) bool {
		return rival.TakeRank > 0 && !rival.IsOver && rival.Stream.StartAt.Equal(endAt)
	})
}

// isTakeDue is false behind an earlier take that has yet to cut, and while another output has the source port.
func (o *Interval) isTakeDue(now monotime.Time) bool {
	if !o.isTakePending() || o.dueAt == 0 || now < max(o.dueAt, o.startAt) || (o.awaitsClock && o.Stream.Env.IsHeld) {
		return false
	}
	return o.Access != schedule.AccessQueued || (!o.Holder.Owner.isTakePending() && !slices.ContainsFunc(o.Rivals, o.awaitsSourcePortOf))
}

func (o *Interval) awaitsSourcePortOf(rival *outputBinding) bool {
	return !rival.IsOver && !o.SharesAddress(rival) && rival.Precedes(&o.outputBinding)
}

// setTakeRank keeps the effect of an earlier cut, which may be that of the URL that o replaces.
func (o *Interval) setTakeRank(rank uint64) {
	for _, rival := range o.Rivals {
		if rival.Stream == o.Stream && o.SharesAddress(rival) {
			o.CutRank = max(o.CutRank, rival.CutRank)
		}
	}
	if o.CutRank > 0 && o.Access != schedule.AccessDisplaced {
		o.CutRank = rank // no concurrent stream is on air at the address, so the cut has nothing to wait for
	}
	o.TakeRank, o.CutRank, o.takeTimer = rank, min(o.CutRank, rank), takeTimer{takenAt: o.takenAt}
}

func (r *Receiver) configureTake(now monotime.Time, output *Interval, rank uint64, latency time.Duration) {
	if output.TakeRank != rank {
		output.setTakeRank(rank)
	}
	output.IsOver = output.IsOver || r.hasMissedTake(output)
	latency = max(latency, r.playout.GetLatency()) // a running stream reaches a lower latency only gradually
	switch {
	case !output.isTakePending() || !r.stream.IsOnAir():
		output.dueAt, output.setupDeadline = 0, 0
	case output.dueAt != 0 && (!output.awaitsClock || !r.env.IsHeld):
	case r.env.IsHeld:
		output.dueAt = max(now, r.computeEarliestDueTime(now, output, latency))
	default:
		output.dueAt, output.setupDeadline = now.Add(latency+plan.MaxGap), now.Add(latency+takeSetupTimeout)
	}
	if output.followsTake() && output.Holder.Access != schedule.AccessDisplaced { // a predecessor that has played out is over before cutTakes runs
		output.dueAt, output.setupDeadline = min(now, output.dueAt), 0
	}
}

// hasMissedTake reports whether the taker has ended before the first current table of a process that has none of its earlier messages.
// The displaced stream then has the output already, and the taker's last messages would interrupt it.
func (r *Receiver) hasMissedTake(output *Interval) bool {
	isStarting := r.env.IsHeld && r.env.UnheldAt == 0 && !r.isResumed
	return isStarting && r.stream.HasEnded && output.isTakePending() && output.site == nil
}

// computeEarliestDueTime bounds dueAt for a take that arrives during a hold, and so may be as old as that.
func (r *Receiver) computeEarliestDueTime(now monotime.Time, output *Interval, latency time.Duration) monotime.Time {
	begunAt, checkpoint, clock := r.env.UnheldAt, &r.env.Options.Checkpoint, r.env.Clock
	output.awaitsClock = false
	timeout := latency + plan.MaxGap
	if begunAt == 0 { // the hold has begun with this process
		switch dueAt, hasBegun := checkpoint.FindTakeDueTime(now, r.info.Number, output.URL); {
		case !hasBegun:
			begunAt = checkpoint.TakenAt
		case dueAt != 0 || output.takenAt == 0:
			return dueAt
		case clock.Origin.IsZero():
			output.awaitsClock = true
			return now
		default:
			begunAt = min(now, clock.ConvertToLocal(now, time.Unix(0, int64(output.takenAt))))
			timeout = latency // The previous process may have cut at the taker's first message.
		}
	}
	if !clock.Origin.IsZero() {
		for _, start := range []time.Time{r.stream.StartAt, time.Unix(0, int64(output.start))} {
			if start.After(clock.Origin) {
				begunAt = max(begunAt, min(now, clock.ConvertToLocal(now, start)))
			}
		}
	}
	return begunAt.Add(timeout)
}

// cutTakes runs before outputs get the messages of a step. It returns when the next take is due.
func (r *Receiver) cutTakes(now monotime.Time, outputs []*Interval, hasMessage bool) monotime.Time {
	deadline := monotime.Never
	for _, output := range outputs {
		switch {
		case output.CutRank > 0 && !hasMessage && r.hasEndedAtSourceOnly() && !output.isHandoverToTakeDue(now):
			output.CutRank, output.takeTimer = 0, takeTimer{}
			r.set.schedules.Reconcile()
		case !output.isTakePending():
		case now < output.startAt:
			output.dueAt = now.Add(r.playout.GetLatency() + plan.MaxGap)
			deadline = min(deadline, output.startAt)
		case hasMessage && r.hasReachedStart(output), output.followsTake():
			output.dueAt, output.setupDeadline = min(now, cmp.Or(output.dueAt, now)), 0
		case output.setupDeadline != 0 && r.isReceivingBefore(now, output.start): // markReader ends this after computeMaxAge
			output.dueAt = max(output.dueAt, now.Add(r.playout.GetLatency()+plan.MaxGap/2))
		case output.setupDeadline != 0:
			output.dueAt = max(output.dueAt, min(now.Add(r.playout.GetLatency()+plan.MaxGap/2), output.setupDeadline))
			if r.forwarder.GetEpoch() != 0 {
				output.setupDeadline = 0
			}
		}
		if output.dueAt > now && r.hasMessagesForAllOutputs() { // the taker is late, and not silent
			output.dueAt = max(output.dueAt, now.Add(plan.MaxGap/2))
		}
		if r.cutIfDue(now, output); output.isTakePending() && output.dueAt > now {
			deadline = min(deadline, output.dueAt)
		}
	}
	return deadline
}

// hasReachedStart reports whether a message that is due belongs to the interval of output. Those
// of a site's output are due when they can leave its queue, which may have a backlog or wait for an earlier booking.
func (r *Receiver) hasReachedStart(output *Interval) bool {
	site := output.site
	// The queue of a standby can start with messages from before a loan, which a holder that has joined later never passes.
	if site == nil || (output.phase != nodeapi.LoanNone && site.isHeldByPartner()) {
		return r.releasedMark >= output.start
	}
	return site.queue.GetNextMark() >= output.start && (output.Access == schedule.AccessQueued || !slices.ContainsFunc(site.outputs, site.isBlockedBy))
}

// startsTake reports whether a message with mark must stay in the queue until cutTakes has seen it there.
func (s *siteOutputs) startsTake(now monotime.Time, mark nodeapi.Mark) bool {
	return slices.ContainsFunc(s.outputs, func(output *Interval) bool {
		return output.isTakePending() && (output.dueAt == 0 || output.dueAt > now) && mark >= output.start && now >= output.startAt
	})
}

// isReceivingBefore reports whether the stream is flowing, and its source has yet to mark a message with start.
func (r *Receiver) isReceivingBefore(now monotime.Time, start nodeapi.Mark) bool {
	return r.marks.Mark < start && now.Sub(r.marks.UndelayedArrival) < plan.MaxGap
}

// cutIfDue leaves the cut of a site's output to the gateway that sends the displaced stream, so that the two
// never send one stream each. Its claim for the taker then has sumTakeRanks as ClockOffset, and its partner follows.
func (r *Receiver) cutIfDue(now monotime.Time, output *Interval) {
	if !output.isTakePending() {
		return
	}
	isDue := output.isTakeDue(now) && !slices.ContainsFunc(output.Rivals, func(rival *outputBinding) bool {
		return rival.Access == schedule.AccessGranted && rival.Owner.mayPartnerSend
	})
	if site := output.site; site != nil {
		hasPartnerCut := site.lease.GetPartnerClaim().ClockOffset == sumTakeRanks(site.outputs) && !r.hasEndedAtSourceOnly()
		isDue = hasPartnerCut || (isDue && site.lease.GetTerm() != 0) // without a term, neither gateway could send the taker
	}
	if isDue {
		output.CutRank = output.TakeRank
		r.set.schedules.Reconcile()
	}
}

// sumTakeRanks changes with each new take of outputs, so a claim for an earlier one does not match.
func sumTakeRanks(outputs []*Interval) (sum uint32) {
	for _, output := range outputs {
		sum += uint32(output.TakeRank>>32) + uint32(output.TakeRank) // see nodeapi.OutputInterval.GetRank
		if output.phase != nodeapi.LoanNone {                        // The takes of one stream have one rank.
			sum += uint32(time.Duration(output.takenAt).Microseconds())
		}
	}
	return sum
}

// hasEndedAtSourceOnly reports whether the stream has played out, and this gateway's table does not have its end yet.
func (r *Receiver) hasEndedAtSourceOnly() bool {
	return r.drain.hasEndSignal && !r.stream.HasEnded && !r.hasMessages()
}

// cutTakes cuts the takes of s. It also cuts those that displace s, which must precede its backlog after a takeover.
func (s *siteOutputs) cutTakes(now monotime.Time) monotime.Time {
	deadline := s.receiver.cutTakes(now, s.outputs, s.queue.Len() > 0)
	for _, output := range s.outputs {
		for _, rival := range output.Rivals {
			rival.Owner.receiver.cutIfDue(now, rival.Owner)
		}
	}
	switch {
	case slices.ContainsFunc(s.outputs, hasReturned):
		s.lease.ClockOffset = ^sumTakeRanks(s.outputs)
	case s.hasCutOwnPart(now):
		s.lease.ClockOffset = sumTakeRanks(s.outputs)
	default:
		s.lease.ClockOffset = 0
	}
	return deadline
}

// hasCutOwnPart reports whether every take has cut, or else those from the streams that this gateway sends.
// With one displaced stream at each gateway, each would otherwise wait for the other's claim.
func (s *siteOutputs) hasCutOwnPart(now monotime.Time) bool {
	isPending, hasCut := false, false
	for _, output := range s.outputs {
		if output.isTakePending() && !output.isTakeDue(now) {
			return false
		}
		isPending = isPending || output.isTakePending()
		for _, rival := range output.Rivals {
			switch site := rival.Owner.site; {
			case site != nil && site.isHeldByPartner():
			case !output.isTakePending():
				hasCut = hasCut || rival.IsTakenBy(&output.outputBinding)
			case rival.Access == schedule.AccessGranted:
				return false
			}
		}
	}
	return !isPending || hasCut
}

// isAwaitingCut reports whether the taker's first messages wait for the partner's cut. A partner that lacks the table delays them by plan.MaxGap at most.
func (o *Interval) isAwaitingCut(now monotime.Time) bool {
	return o.isTakeDue(now) && now.Sub(o.dueAt) < plan.MaxGap
}

// isAwaitingReturn reports whether the messages that are now due at o were ingested after its taker's end, and only
// the taker's backlog precedes them. They then wait, like those of a booking behind its predecessor.
func (o *Interval) isAwaitingReturn(now monotime.Time) bool {
	if o.Access != schedule.AccessDisplaced || o.Holder.TakeRank < o.TakeRank {
		return false
	}
	taker := o.Holder.Owner.receiver
	return taker.stream.HasEnded && now.Sub(taker.stream.EndedAt) >= o.receiver.playout.GetLatency() && taker.playout.Len() == 0 && taker.hasMessages()
}

// deferTakes keeps the stream's pending takes from treating it as silent.
func (r *Receiver) deferTakes(now monotime.Time) {
	for _, output := range r.ListOutputs() {
		if output.isTakePending() && output.dueAt > now {
			output.dueAt = max(output.dueAt, now.Add(r.playout.GetLatency()+plan.MaxGap))
		}
	}
}
