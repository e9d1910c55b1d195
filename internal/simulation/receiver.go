package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

const (
	// maxLatencyBeyondBurst is the path delay and a failover. A stream that gets less than
	// its rate falls further behind than that and its burst, which makes it a violation of P2.
	maxLatencyBeyondBurst = 500 * time.Millisecond
	// switchoverTime is how long before and after MarkSwitchover a best-effort message may be lost.
	switchoverTime = time.Second
	// A playout buffer that releases at twice the stream's rate gains at least 1 s in offsetDecayDivisor seconds.
	offsetDecayDivisor = 2
)

// Extremes holds the worst values at the receivers that are not exempt, ahead of any playout buffer.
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

// MarkSwitchover allows best-effort receivers to lose the messages that are sent
// within switchoverTime of now. Without it they may lose none.
func (n *Network) MarkSwitchover() { n.switchovers = append(n.switchovers, n.now) }

// DeferTimingChecks makes receivers check gaps only from gapDelay after now, and latencies from latencyDelay after now.
func (n *Network) DeferTimingChecks(gapDelay, latencyDelay time.Duration) {
	n.gapCheckStart, n.latencyCheckStart = n.now.Add(gapDelay), n.now.Add(latencyDelay)
}

// SetMaxGap replaces the limit of P3, for faults that it does not cover.
func (n *Network) SetMaxGap(limit time.Duration) { n.extraGap = limit - plan.MaxGap }

// receiver checks what one output gets of one stream.
type receiver struct {
	stream *stream
	// partner is set for an output of a site with two gateways, and writer is then the one that sent last.
	site, partner, writer *node
	// encoder is that of the latest message, and switchCount counts its changes.
	encoder     byte
	switchCount int
	// id is the result of formatOutputID.
	id string
	// maxLatency is the highest latency of a native output.
	maxLatency time.Duration
	// playoutLatency is zero for a native output, which is ahead of the playout buffer.
	playoutLatency time.Duration
	// playoutOffset is how far the stream was behind when the playout buffer set its clock. It must end with that backlog.
	playoutOffset time.Duration
	// isListed is true while the committed stream has the output, and removedAt is when its removal was acknowledged.
	isListed  bool
	removedAt monotime.Time
	// While isRequired, the receiver must get the messages from index requiredFrom on.
	isRequired      bool
	requiredFrom    uint64
	nextIndex       uint64
	isSkipAnnounced bool
	deliveredAt     monotime.Time
	sentAt          monotime.Time
	minLatency      time.Duration
	// lostAfter is when the message before the latest loss was sent, or zero.
	lostAfter monotime.Time
}

func (r *receiver) isMessageRequired(index uint64) bool {
	return r.isRequired && !r.stream.isSourceExempt() && !areExempt(r.site, r.partner) && index >= r.requiredFrom
}

func (r *receiver) requireNextMessage() { r.requiredFrom, r.deliveredAt = r.stream.sentCount, 0 }

func (r *receiver) isComplete() bool {
	return r.nextIndex == r.stream.sentCount || !r.isMessageRequired(r.stream.sentCount-1)
}

// isLossAllowed reports whether the messages between the previous one and the one of sentAt fall into a switchover.
func (r *receiver) isLossAllowed(sentAt monotime.Time) bool {
	margin := switchoverTime + r.stream.burstInterval
	return r.stream.spec.Mode == api.ModeBestEffort && slices.ContainsFunc(r.stream.network.switchovers, func(at monotime.Time) bool {
		return at.Sub(r.sentAt) <= margin && sentAt.Sub(at) <= margin
	})
}

// startOutput precedes the first message of an output that has just opened. It may skip messages, but must repeat none.
func (r *receiver) startOutput() {
	r.isSkipAnnounced = true
	if r.playoutLatency > 0 {
		r.playoutOffset = r.measureBacklog()
	}
}

// measureBacklog returns the age of the latest message that has entered the playout buffer.
func (r *receiver) measureBacklog() time.Duration {
	return r.stream.network.now.Sub(r.stream.receivers[r.site.id].sentAt)
}

func (r *receiver) checkMessage(message []byte) {
	index, sentAt := binary.BigEndian.Uint64(message[indexOffset:]), monotime.Time(binary.BigEndian.Uint64(message[sentAtOffset:]))
	switch {
	case !bytes.Equal(message[fillerOffset:], r.stream.payload[fillerOffset:]):
		r.recordViolation("corrupt", "got wrong bytes in message %d", index)
	case sentAt > r.removedAt:
		r.recordViolation("not removed", "got message %d, which was sent %v after the removal", index, sentAt.Sub(r.removedAt))
	case index < r.nextIndex:
		r.recordViolation("duplicate or reordered", "got message %d after %d", index, r.nextIndex-1)
	case index > r.nextIndex && !r.isSkipAnnounced && r.nextIndex > 0:
		r.recordViolation("silent gap", "got message %d, expected %d", index, r.nextIndex)
	case index > r.nextIndex && r.isMessageRequired(index-1) && !r.isLossAllowed(sentAt):
		r.lostAfter = r.sentAt
		r.recordBrokenPromise("lost", "got message %d, expected %d", index, r.nextIndex)
	}
	r.nextIndex, r.isSkipAnnounced, r.sentAt = index+1, false, sentAt
	if r.isMessageRequired(index) {
		r.checkTiming()
	}
}

func (r *receiver) checkTiming() {
	network := r.stream.network
	latency := network.now.Sub(r.sentAt)
	if r.deliveredAt == 0 {
		r.deliveredAt, r.minLatency = network.now, latency
	}
	r.minLatency = min(r.minLatency, latency)
	// A gap includes the spacing of an evenly paced sender, but not a longer pause of the sender.
	gap := min(network.now.Sub(r.deliveredAt), latency-r.minLatency+r.stream.maxSpacing+Period)
	if r.playoutLatency == 0 {
		r.recordExtremes(gap, latency)
	} else {
		r.playoutOffset = min(r.playoutOffset, max(r.measureBacklog(), r.playoutOffset-network.now.Sub(r.deliveredAt)/offsetDecayDivisor))
	}
	r.deliveredAt = network.now
	if min(gap, network.now.Sub(network.gapCheckStart)) > plan.MaxGap+network.extraGap {
		r.recordBrokenPromise("gap", "waited %v for message %d", gap, r.nextIndex-1)
	}
	if latency > max(r.playoutLatency+r.playoutOffset, r.stream.getBurst())+maxLatencyBeyondBurst+network.extraGap {
		if network.starvedAt = network.now; network.now >= network.latencyCheckStart {
			r.recordBrokenPromise("starved", "got message %d after %v", r.nextIndex-1, latency)
		}
	}
}

func (r *receiver) recordExtremes(gap, latency time.Duration) {
	extremes := &r.stream.network.extremes
	if gap > extremes.Gap {
		extremes.Gap, extremes.GapReceiver = gap, r.stream.id+"@"+r.id
	}
	extremes.Latency = max(extremes.Latency, latency)
	r.maxLatency = max(r.maxLatency, latency)
}

func (r *receiver) recordViolation(kind, format string, arguments ...any) {
	r.stream.network.recordViolation(kind, "%s@%s %s", r.stream.id, r.id, fmt.Sprintf(format, arguments...))
}

func (r *receiver) recordBrokenPromise(kind, format string, arguments ...any) {
	r.stream.recordBrokenPromise(kind, "%s@%s %s", r.stream.id, r.id, fmt.Sprintf(format, arguments...))
}
