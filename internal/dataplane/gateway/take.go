package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// take is the part of an output's interval that displaces those of a lower rank. It cuts at
// output time, when its own first message is due, so the output does not pause for its latency.
type take struct {
	rank   uint64
	hasCut bool
	// deadline is when it cuts without a message. It is zero until the stream is on air.
	deadline monotime.Time
}

func (t *take) isPending() bool { return t.rank > 0 && !t.hasCut }

func (r *receiver) configureTake(now monotime.Time, t *take, rank uint64, latency time.Duration) {
	if t.rank != rank {
		*t = take{rank: rank}
	}
	switch {
	case !t.isPending() || !r.stream.isOnAir():
		t.deadline = 0
	case t.deadline != 0:
	case r.gateway.isHeld: // the take may have begun long ago
		t.hasCut = true
	default:
		t.deadline = now.Add(latency + plan.MaxGap)
	}
}

// cutTakes runs before outputs get the messages of a step. It returns the next deadline of a take.
func (r *receiver) cutTakes(now monotime.Time, outputs []*binding[Output], hasMessage bool) monotime.Time {
	deadline := monotime.Never
	for _, output := range outputs {
		switch t := &output.take; {
		case t.hasCut && r.drain.hasEndSignal && !r.stream.hasEnded && !hasMessage && !r.hasMessages():
			*t = take{rank: t.rank} // The source knows of the end before this gateway does.
			r.gateway.reconcileOutputs()
		case !t.isPending():
		// One that follows another take cuts at once, so that the displaced stream does not return in between.
		case hasMessage || (t.deadline != 0 && (now >= t.deadline || output.access == accessQueued)):
			t.hasCut = true
			r.gateway.reconcileOutputs()
		case t.deadline != 0:
			deadline = min(deadline, t.deadline)
		}
	}
	return deadline
}

// getTakerID returns api.OutputStatus.TakenBy.
func (b *binding[T]) getTakerID() string {
	taker := b
	for taker.access == accessDisplaced && taker.holder.take.rank > taker.take.rank {
		taker = taker.holder
	}
	if taker == b {
		return ""
	}
	return taker.stream.info.ID
}
