package input

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/health"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/rtp"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// contribution is either end of the flow that carries a merged stream's backup input to the
// source gateway. There it implements forwarding.Sink and framing.Handler.
type contribution struct {
	merge *mergePoint
	// packer is set at the backup source.
	packer    *framing.Packer
	forwarder *forwarding.Stream

	unpacker framing.Unpacker
	health   health.Monitor
	// received holds messages and their arrivals until the next step, because a Sink must not publish.
	received pipeline.HoldQueue[rtp.Origin]
	// endDeadline is set while a stream that depends on the backup input waits for what that has received before its end.
	endDeadline monotime.Time
}

// updateEnd follows the end of the stream or its extension. It precedes the handover of the primary input.
func (c *contribution) updateEnd(now monotime.Time) {
	c.endDeadline = 0
	owner := c.merge.selector.pipeline
	isNeeded := owner.source != nil && owner.source.health.GetScore(now, true) == health.ScoreFailed
	if owner.HasEnded && isNeeded && c.forwarder != nil && c.merge.merger != nil {
		c.endDeadline = now.Add(plan.MaxGap)
	}
}

// hasMessages includes those that are still on their way to a stream that has ended.
func (c *contribution) hasMessages() bool { return c.received.Len() > 0 || c.endDeadline != 0 }

// sendEnd follows the last message of a stream that has ended.
func (c *contribution) sendEnd(now monotime.Time) {
	if c.packer != nil {
		c.packer.AppendSignal(now, framing.NewTimestamp(now), framing.SignalStreamEnded)
	}
}

func (c *contribution) configure(merge *mergePoint, mtu int) {
	owner := merge.selector.pipeline
	if forwarder := owner.Env.Engine.FindContribution(owner.Info.Number); c.merge == nil || forwarder != c.forwarder {
		*c = contribution{merge: merge, forwarder: forwarder}
	}
	switch {
	case c.forwarder == nil:
	case owner.source != nil:
		c.forwarder.SetSink(c)
	case c.packer == nil:
		c.packer = framing.NewPacker(c.forwarder, mtu, owner.Info.RateBps)
	default:
		c.packer.SetRate(owner.Info.RateBps)
	}
}

func (c *contribution) send(now, arrival monotime.Time, message []byte) {
	if c.packer != nil && now.Sub(arrival) < pipeline.MaxTimestampStep {
		owner := c.merge.selector.pipeline
		c.packer.SetMark(now, owner.marks.GetMark(arrival, arrival, owner.Env.Clock, &owner.Info))
		c.packer.Append(now, framing.NewTimestamp(arrival), message)
	}
}

func (c *contribution) step(now monotime.Time) monotime.Time {
	// The backup source can start a booking slightly earlier or later than this gateway.
	for owner := c.merge.selector.pipeline; c.received.Len() > 0 && !owner.IsScheduled && !owner.awaitsPredecessor(now); {
		origin, message := c.received.Pop()
		c.merge.acceptPacket(now, origin, message)
	}
	if now >= c.endDeadline {
		c.endDeadline = 0
	}
	if c.packer == nil {
		return monotime.Never
	}
	return c.packer.Flush(now)
}

// Prefetch implements forwarding.Sink.
func (*contribution) Prefetch() {}

// Deliver implements forwarding.Sink.
func (c *contribution) Deliver(now monotime.Time, payload []byte) {
	if c.unpacker.Unpack(now, payload, c) != nil {
		c.unpacker.Reset()
	}
}

// Skip implements forwarding.Sink. The merger finds the missing packets by their sequence numbers.
func (c *contribution) Skip(monotime.Time, forwarding.Discontinuity) { c.unpacker.Reset() }

// HandleMessage implements framing.Handler.
func (c *contribution) HandleMessage(now monotime.Time, ingest framing.Timestamp, message []byte) {
	if selector := c.merge.selector; selector.local.health.GetScore(now, true) != health.ScoreGood {
		selector.pipeline.marks.RecordContribution(now, selector.pipeline.Env.Clock, c.unpacker.GetMark())
	}
	if c.endDeadline != 0 && now.Add(-c.computeDelay(now, ingest)) < c.merge.selector.pipeline.EndedAt {
		c.endDeadline = now.Add(plan.MaxGap)
	} else if next := c.merge.selector.pipeline.successor.findMergePoint(); next != nil {
		if now.Sub(c.merge.selector.pipeline.EndedAt) > plan.MaxGap {
			return // A backlog of this booking must not reach the receivers of the next one.
		}
		c = &next.contribution
	} else if c.merge.selector.local.hasSignaledDeletion() {
		return // The backup source has yet to learn of it. A receiver would take this message for an extension.
	}
	c.health.Record(now, message)
	if local := c.merge.selector.local; local.health.GetScore(now, true) == health.ScoreFailed {
		local.recordDefect(&c.health, now) // The backup source cannot tell that the receivers depend on its input.
	}
	c.received.Add(&c.merge.selector.pipeline.Info, rtp.Origin{InputIndex: backupIndex, Arrival: now, Delay: c.computeDelay(now, ingest)}, message)
}

// computeDelay returns how long ago the backup source received a message. ingest is on that gateway's clock.
func (c *contribution) computeDelay(now monotime.Time, ingest framing.Timestamp) time.Duration {
	shared := c.merge.selector.lease
	if shared == nil || !shared.HasPartnerClaimed() {
		return 0
	}
	return max(time.Duration(int32(framing.NewTimestamp(now)+framing.Timestamp(shared.GetPartnerClockOffset())-ingest))*time.Microsecond, 0)
}

// HandleSignal implements framing.Handler.
func (c *contribution) HandleSignal(_ monotime.Time, signal framing.Signal) {
	if signal == framing.SignalStreamEnded {
		c.endDeadline = 0
	}
}
