package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// maxLatency is the path delay, a failover and a full burst. A stream that gets
// less than its rate falls further behind, which makes it a violation of P2.
const maxLatency = 1500 * time.Millisecond

// Extremes holds the worst values at the receivers that are not exempt.
type Extremes struct {
	Gap, Latency time.Duration
	// GapReceiver is the "stream@site" that saw Gap.
	GapReceiver string
}

// TakeExtremes returns the worst values since the previous call.
func (n *Network) TakeExtremes() (extremes Extremes) {
	extremes, n.extremes = n.extremes, Extremes{}
	return extremes
}

// receiver checks what one site gets of one stream. It implements forwarding.Sink.
type receiver struct {
	stream *stream
	id     string
	// While isRequired, the receiver must get the packets from index requiredFrom on.
	isRequired      bool
	requiredFrom    uint64
	nextIndex       uint64
	isSkipAnnounced bool
	deliveredAt     monotime.Time
	sentAt          monotime.Time
}

func (r *receiver) isPacketRequired(index uint64) bool {
	return r.isRequired && !r.stream.isExempt && r.stream.committed != nil && index >= r.requiredFrom
}

func (r *receiver) isComplete() bool {
	return r.nextIndex == r.stream.sentCount || !r.isPacketRequired(r.stream.sentCount-1)
}

// Prefetch implements forwarding.Sink.
func (*receiver) Prefetch() {}

// Skip implements forwarding.Sink.
func (r *receiver) Skip(monotime.Time, forwarding.Discontinuity) { r.isSkipAnnounced = true }

// Deliver implements forwarding.Sink.
func (r *receiver) Deliver(_ monotime.Time, payload []byte) {
	index := binary.BigEndian.Uint64(payload)
	switch {
	case !bytes.Equal(payload[fillerOffset:], r.stream.payload[fillerOffset:]):
		r.recordViolation("corrupt", "got wrong bytes in packet %d", index)
	case index < r.nextIndex:
		r.recordViolation("duplicate or reordered", "got packet %d after %d", index, r.nextIndex-1)
	case index > r.nextIndex && !r.isSkipAnnounced && r.nextIndex > 0:
		r.recordViolation("silent gap", "got packet %d, expected %d", index, r.nextIndex)
	case index > r.nextIndex && r.isPacketRequired(index-1):
		r.recordViolation("lost", "got packet %d, expected %d", index, r.nextIndex)
	}
	r.nextIndex, r.isSkipAnnounced = index+1, false
	if r.isPacketRequired(index) {
		r.checkTiming(monotime.Time(binary.BigEndian.Uint64(payload[8:])))
	}
}

func (r *receiver) checkTiming(sentAt monotime.Time) {
	network := r.stream.network
	latency, gap := network.now.Sub(sentAt), network.now.Sub(r.deliveredAt)
	if r.deliveredAt == 0 || sentAt.Sub(r.sentAt) > plan.MaxGap {
		gap = 0 // the first packet, or the first after a pause of the sender
	}
	r.deliveredAt, r.sentAt = network.now, sentAt
	if gap > network.extremes.Gap {
		network.extremes.Gap, network.extremes.GapReceiver = gap, r.stream.id+"@"+r.id
	}
	network.extremes.Latency = max(network.extremes.Latency, latency)
	if gap > plan.MaxGap {
		r.recordViolation("gap", "waited %v for packet %d", gap, r.nextIndex-1)
	}
	if latency > maxLatency {
		r.recordViolation("starved", "got packet %d after %v", r.nextIndex-1, latency)
	}
}

func (r *receiver) recordViolation(kind, format string, arguments ...any) {
	r.stream.network.recordViolation(kind, "%s@%s %s", r.stream.id, r.id, fmt.Sprintf(format, arguments...))
}
