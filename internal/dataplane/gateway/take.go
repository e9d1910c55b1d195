package gateway

import (
	"cmp"
	"slices"
	"time"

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
	// setupDeadline is set until the source has the stream. A silence is not the encoder's before that, so dueAt follows the clock.
	setupDeadline monotime.Time
}

func (o *streamOutput) isTakePending() bool { return o.takeRank > 0 && !o.hasCut }

func (o *streamOutput) isTakeDue(now monotime.Time) bool {
	return o.isTakePending() && o.dueAt != 0 && now >= o.dueAt
}

func (o *streamOutput) resetTake(rank uint64) {
	o.takeRank, o.hasCut, o.takeTimer = rank, false, takeTimer{}
}

func (r *receiver) configureTake(now monotime.Time, output *streamOutput, rank uint64, latency time.Duration) {
	if output.takeRank != rank {
		output.resetTake(rank)
	}
	switch {
	case !output.isTakePending() || !r.stream.isOnAir():
		output.dueAt, output.setupDeadline = 0, 0
	case output.dueAt != 0:
	case r.env.isHeld: // the take may have begun long ago
		output.dueAt = now
	default:
		output.dueAt, output.setupDeadline = now.Add(latency+plan.MaxGap), now.Add(latency+takeSetupTimeout)
	}
}

// cutTakes runs before outputs get the messages of a step. It returns when the next take is due.
func (r *receiver) cutTakes(now monotime.Time, outputs []*streamOutput, hasMessage bool) monotime.Time {
	deadline := monotime.Never
	for _, output := range outputs {
		switch {
		case output.hasCut && !hasMessage && r.hasEndedAtSourceOnly():
			output.resetTake(output.takeRank)
			r.set.schedules.reconcile()
		case !output.isTakePending():
		// One that follows another take cuts at once, so that the displaced stream does not return in between.
		case hasMessage || (output.dueAt != 0 && output.access == accessQueued):
			output.dueAt, output.setupDeadline = min(now, cmp.Or(output.dueAt, now)), 0
		case output.setupDeadline != 0:
			output.dueAt = max(output.dueAt, min(now.Add(r.playout.GetLatency()+plan.MaxGap/2), output.setupDeadline))
			if r.forwarder.GetEpoch() != 0 {
				output.setupDeadline = 0
			}
		}
		if r.cutIfDue(now, output); output.isTakePending() && output.dueAt > now {
			deadline = min(deadline, output.dueAt)
		}
	}
	return deadline
}

// cutIfDue leaves the cut of a site's output to the gateway that sends the displaced stream, so that the two
// never send one stream each. Its claim for the taker then has sumTakeRanks as ClockOffset, and its partner follows.
func (r *receiver) cutIfDue(now monotime.Time, output *streamOutput) {
	if !output.isTakePending() {
		return
	}
	isDue := output.isTakeDue(now) && !slices.ContainsFunc(output.rivals, func(rival *outputBinding) bool {
		return rival.access == accessGranted && rival.owner.mayPartnerSend
	})
	if site := r.site; site != nil && slices.Contains(site.outputs, output) {
		hasPartnerCut := site.lease.GetPartnerClaim().ClockOffset == sumTakeRanks(site.outputs) && !r.hasEndedAtSourceOnly()
		isDue = hasPartnerCut || (isDue && site.lease.GetTerm() != 0) // without a term, neither gateway could send the taker
	}
	if isDue {
		output.hasCut = true
		r.set.schedules.reconcile()
	}
}

// sumTakeRanks changes with each new take of outputs, so a claim for an earlier one does not match.
func sumTakeRanks(outputs []*streamOutput) (sum uint32) {
	for _, output := range outputs {
		sum += uint32(output.takeRank)
	}
	return sum
}

// hasEndedAtSourceOnly reports whether the stream has played out, and this gateway's table does not have its end yet.
func (r *receiver) hasEndedAtSourceOnly() bool {
	return r.drain.hasEndSignal && !r.stream.hasEnded && !r.hasMessages()
}

// cutTakes cuts the takes of s. It also cuts those that displace s, which must precede its backlog after a takeover.
func (s *siteOutputs) cutTakes(now monotime.Time) monotime.Time {
	deadline := s.receiver.cutTakes(now, s.outputs, s.queue.Len() > 0)
	s.lease.ClockOffset = sumTakeRanks(s.outputs)
	for _, output := range s.outputs {
		for _, rival := range output.rivals {
			rival.owner.receiver.cutIfDue(now, rival.owner)
		}
		if output.isTakePending() {
			s.lease.ClockOffset = 0
		}
	}
	return deadline
}

// isAwaitingCut reports whether the taker's first messages wait for the partner's cut. A partner that lacks the table delays them by plan.MaxGap at most.
func (o *streamOutput) isAwaitingCut(now monotime.Time) bool {
	return o.isTakeDue(now) && now.Sub(o.dueAt) < plan.MaxGap
}
