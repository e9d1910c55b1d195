package output

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A stream that has ended drains without a manager. Its source sends SignalStreamEnded behind the last
// message. The intervals of a receiver's outputs are over when it has sent all that precedes the signal.

// A receiver whose source is dead stops waiting for the signal after a silence
// of the stream's burst plus drainTimeout. By then no log can repair a packet.
const drainTimeout = 2 * time.Second

// drainState is a receiver's progress through the end of its stream.
type drainState struct {
	// hasEndSignal is set while SignalStreamEnded is the latest record. It can precede the end in the table.
	hasEndSignal bool
	isComplete   bool
	// precedesRestart is set if the previous process has left the messages of the ended stream in its checkpoint.
	precedesRestart bool
	// startedAt is when the receiver began to wait for the signal. It is zero unless the stream has ended.
	startedAt monotime.Time
}

func (d *drainState) update(now monotime.Time, hasEnded bool) {
	if hasEnded && d.startedAt == 0 {
		d.startedAt = now
	} else if !hasEnded && d.startedAt != 0 {
		*d = drainState{}
	}
}

// hasMessages reports whether the receiver stores a message that an output may still get.
func (r *Receiver) hasMessages() bool { return r.hasMessagesForAllOutputs() || r.hasOutputBacklog() }

func (r *Receiver) hasMessagesForAllOutputs() bool {
	return r.playout.Len() > 0 || r.held.Len() > 0 || slices.ContainsFunc(r.sites, func(site *siteOutputs) bool {
		return site.queue.Len() > 0 && !site.isIdle()
	})
}

func (r *Receiver) hasOutputBacklog() bool {
	return slices.ContainsFunc(r.ListOutputs(), func(output *Interval) bool { return output.Backlog.Len() > 0 })
}

// completeDrain ends the intervals of the outputs once they have had the last message. It returns when to check again.
func (r *Receiver) completeDrain(now monotime.Time) monotime.Time {
	if r.drain.startedAt == 0 || r.drain.isComplete || r.hasMessagesForAllOutputs() {
		return monotime.Never
	}
	if r.env.IsHeld { // the silence is then not the source's
		r.drain.startedAt = now
	}
	// A standby that has restarted lacks the last messages, which its partner has yet to send. The next stream must still wait for them.
	playedOutAt := r.stream.EndedAt.Add(r.playout.GetLatency() + plan.MaxGap)
	lacksMessages := func(site *siteOutputs) bool {
		return len(site.outputs) > 0 && !site.isIdle() && site.isHeldByPartner() && !site.isComplete()
	}
	if now < playedOutAt && slices.ContainsFunc(r.sites, lacksMessages) {
		return playedOutAt
	}
	timeoutAt := max(r.drain.startedAt, r.delivered.LastMessageAt).Add(r.stream.Info.PeakBurst + drainTimeout)
	if !r.drain.hasEndSignal && now < timeoutAt && r.env.Engine.FindStream(r.info.Number) != nil {
		r.yieldOutputs(now)
		return timeoutAt
	}
	hasChanged := false
	r.drain.isComplete = !r.hasOutputBacklog()
	for _, output := range r.ListOutputs() {
		hasChanged = output.endInterval() || hasChanged
		r.drain.isComplete = r.drain.isComplete && output.IsOver
	}
	if !hasChanged && !r.drain.isComplete {
		return monotime.Never
	}
	r.set.schedules.Reconcile()
	return now // the next interval may belong to a receiver that has had its step
}

// endInterval reports whether this call has ended the interval, which lasts while the output has a backlog.
// That may wait long for an SRT peer, but for no more than maxHoldTime at the expense of the next stream.
func (o *Interval) endInterval() bool {
	if slices.ContainsFunc(o.Rivals, func(rival *outputBinding) bool { return rival.Holder == &o.outputBinding }) {
		o.peerDeadline = min(o.peerDeadline, o.awaitedAt.Add(pipeline.MaxHoldTime))
	}
	wasOver := o.IsOver
	o.IsOver = wasOver || (o.Backlog.Len() == 0 && (o.Adapter == nil || o.Adapter.Drain()))
	return o.IsOver != wasOver
}

// yieldOutputs keeps the failed source of an ended stream from delaying another stream. It ends each
// interval whose last message is overdue, while the stream that is next at its address is flowing.
func (r *Receiver) yieldOutputs(now monotime.Time) {
	overdueAt := max(r.stream.EndedAt.Add(r.playout.GetLatency()), r.delivered.LastMessageAt.Add(plan.MaxGap))
	if now < overdueAt {
		return
	}
	for _, output := range r.ListOutputs() {
		if slices.ContainsFunc(output.Rivals, func(rival *outputBinding) bool {
			return rival.Holder == &output.outputBinding && rival.Owner.receiver.delivered.LastMessageAt > overdueAt
		}) && output.endInterval() {
			r.set.schedules.Reconcile()
		}
	}
}

// IsDraining reports whether the stream has ended, and may still send to an output.
func (r *Receiver) IsDraining() bool { return r.stream.HasEnded && !r.drain.isComplete }

// OutlastsEntry reports whether a stream that has left the table must still play out: a short booking whose messages
// wait behind those of an earlier one. Until the managers have deleted it, an operator may have removed the receiver instead.
func (r *Receiver) OutlastsEntry(now monotime.Time) bool {
	if r.drain.precedesRestart {
		return r.IsDraining()
	}
	return !r.env.IsHeld && r.IsDraining() && r.drain.hasEndSignal && (!r.stream.IsBookedEnd || now.Sub(r.stream.EndedAt) > 2*nodeapi.MaxClockError)
}
