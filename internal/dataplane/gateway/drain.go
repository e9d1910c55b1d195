package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// A deleted stream drains without a manager. Its source closes the input and sends
// SignalStreamEnded behind the last message. Each receiver plays out all that precedes
// the signal, and then closes its outputs.
const (
	// endSignalInterval repeats the signal for a receiver that skipped it or joined after it.
	endSignalInterval = 250 * time.Millisecond
	// A receiver whose source is dead stops waiting for the signal after a silence
	// of the stream's burst plus drainTimeout. By then no log can repair a packet.
	drainTimeout = 2 * time.Second
)

// ListDrainingStreams returns the numbers of the deleted streams that may still send
// to their outputs. The result is valid until the next Apply or Step.
func (g *Gateway) ListDrainingStreams() []uint32 { return g.drainingStreams }

func (s *source) signalStreamEnd() {
	s.packRecord(inputRecord{arrival: s.now, signal: framing.SignalStreamEnded}, nil)
	s.endSignalAt = s.now.Add(endSignalInterval)
}

// drainState is a receiver's progress through the end of its stream.
type drainState struct {
	// isActive is set from the stream's deletion until its outputs close.
	isActive  bool
	startedAt monotime.Time
	// hasEndSignal is set while SignalStreamEnded is the latest record. It can precede the deletion in the table.
	hasEndSignal bool
}

func (r *receiver) startDrain(now monotime.Time) {
	if !r.drain.isActive {
		r.drain.isActive, r.drain.startedAt = true, cmp.Or(r.drain.startedAt, now)
		r.gateway.drainingStreams = append(r.gateway.drainingStreams, r.stream.info.Number)
	}
}

func (r *receiver) stopDrain() {
	r.drain.isActive = false
	r.gateway.drainingStreams = slices.DeleteFunc(r.gateway.drainingStreams, func(number uint32) bool { return number == r.stream.info.Number })
}

// closeIfDrained closes the outputs once they have had the last message. It returns when to check again.
func (r *receiver) closeIfDrained(now monotime.Time) monotime.Time {
	if !r.drain.isActive || r.playout.Len() > 0 || r.held.Len() > 0 || (r.site != nil && r.site.queue.Len() > 0) {
		return monotime.Never
	}
	timeoutAt := max(r.drain.startedAt, r.delivered.lastMessageAt).Add(r.stream.info.peakBurst + drainTimeout)
	if !r.drain.hasEndSignal && now < timeoutAt {
		return timeoutAt
	}
	r.stopDrain()
	r.handOverOutputs()
	r.closeOutputs()
	return monotime.Never
}
