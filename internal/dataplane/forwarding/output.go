package forwarding

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/wire"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// DiscontinuityReason tells why a Sink does not get the next packet.
type DiscontinuityReason string

// Discontinuity reasons.
const (
	// ReasonJoined precedes the first packet of an output that starts in mid-stream:
	// an added receiver, or a restarted gateway.
	ReasonJoined DiscontinuityReason = "joined"
	// ReasonNewEpoch means that the source gateway restarted.
	ReasonNewEpoch DiscontinuityReason = "new-epoch"
	// ReasonNewTerm means that the stream's other source gateway has taken over.
	ReasonNewTerm DiscontinuityReason = "new-term"
	// ReasonLost means that packets could not be repaired in time.
	ReasonLost DiscontinuityReason = "lost"
)

// Discontinuity is an explicit gap in a stream (I9).
type Discontinuity struct {
	Reason DiscontinuityReason
	// LostCount is the number of packets skipped. It is known for ReasonLost only.
	LostCount uint64
}

// Sink takes a stream's packets at a receiving gateway, in order and once each.
// Its methods must not call the engine, except for Stream.GetOutputID.
type Sink interface {
	// Prefetch announces a call of Deliver, so that the sink can prefetch what that will touch.
	Prefetch()
	// Deliver passes the next packet. The payload is valid only during the call.
	Deliver(now monotime.Time, payload []byte)
	// Skip announces that the next packet does not follow the previous one.
	Skip(now monotime.Time, discontinuity Discontinuity)
}

type discardSink struct{}

func (discardSink) Prefetch()                         {}
func (discardSink) Deliver(monotime.Time, []byte)     {}
func (discardSink) Skip(monotime.Time, Discontinuity) {}

// SetSink directs the packets of a stream that this node receives to sink, or discards them if it is nil.
func (s *Stream) SetSink(sink Sink) {
	if sink == nil {
		sink = discardSink{}
	}
	if s.output != nil {
		s.output.sink = sink
	}
}

// GetOutputID returns the packet that the Sink is getting, or gets next.
func (s *Stream) GetOutputID() wire.PacketID { return s.getPacketID(s.output.next) }

// ResumeOutput makes a receiver that has had no packet yet start at next, without a discontinuity.
func (s *Stream) ResumeOutput(now monotime.Time, next wire.PacketID) {
	if s.output != nil && s.epoch == 0 {
		s.resetEpoch(now, next)
		s.output.next = next.Sequence
	}
}

// output releases packets in order. Unless the stream has children, the log holds only those that wait behind a hole.
type output struct {
	stream *Stream
	sink   Sink
	next   uint64
	// advancedAt is when the awaited packet last arrived. While a long hole is
	// being filled from its start, the wait for its remainder restarts.
	advancedAt monotime.Time
}

func (o *output) start(now monotime.Time, sequence uint64, previous wire.Epoch) {
	o.next = sequence
	switch {
	case o.stream.epoch.Supersedes(previous):
		o.sink.Skip(now, Discontinuity{Reason: ReasonNewTerm})
	case previous != 0:
		o.sink.Skip(now, Discontinuity{Reason: ReasonNewEpoch})
	case sequence > 0 || o.stream.yieldedAt.Epoch != 0: // The source may have restarted during a take.
		o.sink.Skip(now, Discontinuity{Reason: ReasonJoined})
	}
}

// deliverNext releases the awaited packet without copying it into the log.
func (o *output) deliverNext(now monotime.Time, payload []byte) {
	o.advancedAt = now
	o.deliver(now, payload)
	o.release(now)
}

func (o *output) deliver(now monotime.Time, payload []byte) {
	o.sink.Deliver(now, payload)
	o.advanceTo(o.next + 1)
}

func (o *output) skipTo(now monotime.Time, end uint64) {
	lostCount := end - o.next
	o.advanceTo(end)
	o.sink.Skip(now, Discontinuity{Reason: ReasonLost, LostCount: lostCount})
}

func (o *output) advanceTo(next uint64) {
	if o.next = next; !o.stream.isTransit {
		o.stream.log.ReleaseBefore(next) // The next table may give the gateway a child that lacks them.
	}
}

// deliverStored opens a packet for the second time. That fails only if its key has been replaced while it waited.
func (o *output) deliverStored(now monotime.Time, sealed []byte) {
	if payload, isAuthentic := o.stream.openPayload(o.next, sealed); isAuthentic {
		o.deliver(now, payload)
	} else {
		o.skipTo(now, o.next+1)
	}
}

// release delivers stored packets and skips the holes that have timed out. It
// schedules and returns the timeout of the hole at which it stops.
func (o *output) release(now monotime.Time) monotime.Time {
	log := &o.stream.log
	for o.next < log.Next() {
		if sealed := log.Get(o.next); sealed != nil {
			o.deliverStored(now, sealed)
			continue
		}
		end := max(o.next, log.Base())
		for end < log.Next() && log.Get(end) == nil && (end < o.stream.repair.floor || now >= o.getTimeout(end)) {
			end++
		}
		if end == o.next {
			o.stream.scheduleUpdate(o.getTimeout(end))
			return o.getTimeout(end)
		}
		o.skipTo(now, end)
	}
	return monotime.Never
}

func (o *output) getTimeout(hole uint64) monotime.Time {
	timeout := o.stream.getRetention()
	if o.stream.entry.Output.Mode == api.ModeBestEffort {
		timeout = plan.RepairTime
	}
	return max(o.stream.log.SeenAt(hole), o.advancedAt).Add(timeout)
}
