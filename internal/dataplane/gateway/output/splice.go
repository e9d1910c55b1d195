package output

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/playout"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/schedule"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/mpegts"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// The forwarding engine decides where a stream cuts in at a take or at its return. This file makes the outputs follow that one playout latency later.

const (
	// spliceMargin is the time from the end of the leaving stream to the next one's access point. The outputs change
	// in its middle, so that either stream may be early or late by half of it.
	spliceMargin = plan.MaxLateness
	// maxInPointDistance is the most packets from an announced access point to the end of the message that has the picture's start.
	maxInPointDistance = 4
)

// loanState is the part of an Interval that a nodeapi.Take uses.
type loanState struct {
	phase nodeapi.LoanPhase
	// A lent interval does not cut before startAt, which is monotime.Never until the stream's cut is known.
	startAt monotime.Time
	// returnAt is when a lent interval ends. It is zero until the cut of its successor is known.
	returnAt monotime.Time
	// hasReturned is set from then on.
	hasReturned bool
	// Each point applies until its time. outEpoch is that of the messages that outPoint has scanned.
	inPoint                 *mpegts.InPoint
	outPoint                *mpegts.OutPoint
	inPointEnd, outPointEnd monotime.Time
	outEpoch                uint32
}

// configureLoan precedes the update of o.takenAt.
func (o *Interval) configureLoan(interval nodeapi.OutputInterval) {
	// A take resumes if the extension of one of its streams arrives after that stream's end.
	isResumed := o.phase == nodeapi.LoanReturning && interval.Loan == nodeapi.LoanStarting
	o.phase = interval.Loan
	if interval.TakenAt == o.takenAt && interval.Loan != nodeapi.LoanNone && !isResumed {
		return
	}
	if o.hasReturned {
		o.cancelCut()
	}
	o.startAt = 0
	if interval.Loan == nodeapi.LoanStarting && !o.receiver.hasFollowedCut() { // An output that the owner gets later starts at once.
		o.startAt = monotime.Never
	}
}

// cancelCut makes o pending again, for the next take of its stream.
func (o *Interval) cancelCut() {
	o.CutRank = 0
	o.dueAt = 0
	o.returnAt = 0
	o.hasReturned = false
	o.IsOver = o.isIdle()
}

func (r *Receiver) hasFollowedCut() bool {
	return !r.forwarder.IsCutPending() && r.forwarder.GetCut().DecidedAt == r.followedCutAt
}

// followCut runs before the playout buffer releases the messages of a step.
func (r *Receiver) followCut(now monotime.Time) {
	cut := r.forwarder.GetCut()
	if r.forwarder.IsCutPending() && !r.forwarder.AwaitsPicture() { // A stream that the gateway receives already needs only the mark.
		for _, output := range r.ListOutputs() {
			if r.marks.Mark >= output.start {
				output.startAt = 0
			}
		}
	}
	if cut.DecidedAt == r.followedCutAt || r.forwarder.IsCutPending() {
		return
	}
	inAt := r.findInPoint(cut.AccessPoint)
	mayArrive := r.position.GetSequence() <= cut.AccessPoint.Sequence+maxInPointDistance && now.Sub(cut.DecidedAt) < plan.MaxGap
	if inAt == monotime.Never && cut.AccessPoint.Epoch != 0 && (mayArrive || r.env.IsHeld) {
		return
	}
	r.followedCutAt = cut.DecidedAt
	if inAt != monotime.Never && !cut.WasReceived { // The new playout clock may still remove the backlog with which it has started.
		inAt = inAt.Add(-now.Sub(cut.AnnouncedAt))
	}
	var startAt monotime.Time
	if inAt != monotime.Never {
		startAt = inAt.Add(-spliceMargin / 2)
	}
	for _, output := range r.ListOutputs() {
		output.outPoint = nil
		output.startAt = min(output.startAt, startAt)
		if inAt != monotime.Never && output.Access == schedule.AccessDisplaced {
			output.spliceRivals(inAt)
		}
	}
}

// findInPoint returns the playout time of the first stored message from packet id on at which a decoder can start, or monotime.Never.
func (r *Receiver) findInPoint(id wire.PacketID) monotime.Time {
	for message, dueAt := range r.playout.IterateMessages() {
		if message.Position.Epoch == uint32(id.Epoch) && message.Position.GetSequence() >= id.Sequence && mpegts.HasInPoint(message.Data) {
			return dueAt
		}
	}
	return monotime.Never
}

// spliceRivals makes o start at the access point that is due at inAt, and the other streams at its address end before that.
func (o *Interval) spliceRivals(inAt monotime.Time) {
	o.inPoint = new(mpegts.InPoint)
	o.inPointEnd = inAt.Add(2 * plan.MaxGap) // the longest backlog, and then the longest wait for a unit of each PID
	for _, rival := range o.Rivals {
		if rival.IsOver || !o.SharesAddress(rival) {
			continue
		}
		leaving := rival.Owner
		leaving.outPoint = new(mpegts.OutPoint)
		leaving.outPointEnd = o.inPointEnd
		leaving.outEpoch = leaving.receiver.position.Epoch
		for message, dueAt := range leaving.receiver.playout.IterateMessages() {
			if message.Position.Epoch == leaving.outEpoch && dueAt <= inAt.Add(-spliceMargin) {
				leaving.outPoint.ScanMessage(message.Position.Offset, message.Data)
			}
		}
		if leaving.phase == nodeapi.LoanReturning && leaving.returnAt == 0 {
			leaving.returnAt = inAt.Add(-spliceMargin / 2)
		}
	}
}

// returnLoans ends the lent intervals of outputs that have played out. It returns when the next one will have.
func (r *Receiver) returnLoans(now monotime.Time, outputs []*Interval) monotime.Time {
	deadline := monotime.Never
	for _, output := range outputs {
		if output.phase == nodeapi.LoanNone {
			continue
		}
		hasPartnerCut, hasPartnerReturned := output.site.getPartnerProgress()
		if output.hasReturned {
			if output.phase == nodeapi.LoanStarting && !hasPartnerReturned { // This gateway has followed a return that its table lacks.
				output.cancelCut()
				r.set.schedules.Reconcile()
			}
			continue
		}
		if output.phase == nodeapi.LoanReturning && output.returnAt == 0 && output.followRivalCuts(now) {
			output.returnAt = max(now, r.playout.GetLatestPlayoutTime())
		}
		isDue := output.returnAt != 0 && now >= output.returnAt
		// A standby returns the outputs together with the holder, because the next stream's lease may be at either gateway.
		isStandby := output.site != nil && output.site.isHeldByPartner()
		switch {
		case isStandby && hasPartnerReturned, isDue && (!isStandby || !hasPartnerCut) && output.phase == nodeapi.LoanReturning:
			output.hasReturned = true
			output.IsOver = true
			output.Backlog.Clear()
			r.set.schedules.Reconcile()
		case isDue && output.phase != nodeapi.LoanReturning:
			output.cancelCut()
			r.set.schedules.Reconcile()
		case output.returnAt > now:
			deadline = min(deadline, output.returnAt)
		}
	}
	return deadline
}

// followRivalCuts reports whether each other stream at the address of o has followed its cut, if that may be at a random-access point.
func (o *Interval) followRivalCuts(now monotime.Time) (areFollowed bool) {
	areFollowed = true
	for _, rival := range o.Rivals {
		if r := rival.Owner.receiver; !rival.IsOver {
			r.followCut(now)
			areFollowed = areFollowed && (r.hasFollowedCut() || (r.forwarder.IsCutPending() && !r.forwarder.AwaitsPicture()))
		}
	}
	return areFollowed
}

// getPartnerProgress returns what the partner's current claim tells of the takes of s, which may be nil.
func (s *siteOutputs) getPartnerProgress() (hasCut, hasReturned bool) {
	if s == nil || !s.lease.HasCurrentClaim() {
		return false, false
	}
	claimed, sum := s.lease.GetPartnerClaim().ClockOffset, sumTakeRanks(s.outputs)
	return claimed == sum, claimed == ^sum
}

func hasReturned(output *Interval) bool { return output.hasReturned }

// hasOnlyReturnedOutputs reports whether s has nothing to send until its stream takes the outputs again.
func (s *siteOutputs) hasOnlyReturnedOutputs() bool {
	return len(s.outputs) > 0 && !slices.ContainsFunc(s.outputs, func(output *Interval) bool { return !output.hasReturned })
}

// isTaken reports whether takes have all the outputs of s.
func (s *siteOutputs) isTaken() bool {
	return !slices.ContainsFunc(s.outputs, func(output *Interval) bool { return output.FindTaker() == nil })
}

// spliceMessages returns what the points of o leave of messages, which it does not modify.
func (o *Interval) spliceMessages(now monotime.Time, messages []playout.Message) (spliced []playout.Message) {
	if now >= o.inPointEnd {
		o.inPoint = nil
	}
	if now >= o.outPointEnd {
		o.outPoint = nil
	}
	for _, message := range messages {
		if o.outPoint != nil && message.Position.Epoch == o.outEpoch {
			message.Data = o.outPoint.FilterMessage(message.Position.Offset, message.Data)
		}
		if o.inPoint != nil {
			message.Data = o.inPoint.FilterMessage(message.Data)
		}
		if message.Data != nil {
			spliced = append(spliced, message)
		}
	}
	return spliced
}
