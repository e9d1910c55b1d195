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
		c.packer.SetMark(now, owner.marks.GetMark(arrival, owner.Env.Clock, &owner.Info))
		c.packer.Append(now, framing.NewTimestamp(arrival), message)
	}
}

func (c *contribution) step(now monotime.Time) monotime.Time {
	// The backup source can start a booking slightly earlier or later than this gateway.
	for owner := c.merge.selector.pipeline; c.received.Len() > 0 && !owner.IsScheduled && !owner.awaitsPredecessor(now); {
		origin, message := c.received.Pop()
		c.merge.acceptPacket(now, origin, message)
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
		selector.pipeline.marks.RecordContribution(now, c.unpacker.GetMark())
	}
	if next := c.merge.selector.pipeline.successor.findMergePoint(); next != nil {
		if now.Sub(c.merge.selector.pipeline.EndedAt) > plan.MaxGap {
			return // A backlog of this booking must not reach the receivers of the next one.
		}
		c = &next.contribution
	}
	c.health.Record(now, message)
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
func (*contribution) HandleSignal(monotime.Time, framing.Signal) {}
