package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/link"
	"github.com/palomar-broadcast/treecast/internal/dataplane/protection"
	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// A node that cannot keep up would make every stream late, and then lose packets of all.
// So it sheds whole streams, and the others keep their promises. Every node sheds in the
// same order, so an overload of several nodes hurts no more streams than that of the worst.

const (
	// As in CoDel (RFC 8289), the sign of an overload is a standing queue: one whose lowest
	// delay stays positive. It is sampled in each sheddingInterval, and must last for
	// sheddingDelay, in which dropping the standby feeds may already have removed it.
	sheddingInterval = plan.MaxLateness
	sheddingDelay    = 2 * plan.DetectionTime
	// drainShare is the part of a node's capacity that shedding frees, to drain the queue.
	drainShare = 0.1
	// After each restoreInterval without a queue, the node restores drainShare of its load, then twice that, and so on.
	restoreInterval = 250 * time.Millisecond
)

// carriage tells whether a node carries a stream.
type carriage uint8

const (
	carried carriage = iota
	shed
	// restored lasts until the first packet or marker. What the node has missed before that is lost.
	restored
)

// shedder decides which streams an overloaded node carries.
type shedder struct {
	// measureInputDelay is set at a gateway.
	measureInputDelay func(now monotime.Time) time.Duration
	// socketDelay is how long the latest hello waited in the socket, and minSocketDelay its minimum since sampledAt.
	socketDelay, minSocketDelay time.Duration
	sampledAt                   monotime.Time
	// While a queue stands, queueDelay is what it had at queueSince. Otherwise it is zero, and has been since then.
	queueDelay time.Duration
	queueSince monotime.Time
	// effectiveAt is when the queue no longer holds packets of the streams that were shed last.
	effectiveAt  monotime.Time
	restoreShare float64
	isShedding   bool
}

// SetInputDelayMeter makes a gateway's inputs count for shedding. measure must return the
// lowest delay that messages have had in the inputs' queues since its previous call.
func (e *Engine) SetInputDelayMeter(measure func(now monotime.Time) time.Duration) {
	e.shedder.measureInputDelay = measure
}

// IsShed reports whether the node has stopped carrying the stream for lack of CPU time.
func (s *Stream) IsShed() bool { return s.carriage == shed }

func (e *Engine) updateShedding(now monotime.Time) {
	s := &e.shedder
	if !e.node.hasUnreadDatagrams {
		s.socketDelay = 0
	}
	if s.minSocketDelay = min(s.minSocketDelay, s.socketDelay); now.Sub(s.sampledAt) < sheddingInterval {
		return
	}
	delay := s.minSocketDelay
	if s.sampledAt, s.minSocketDelay = now, s.socketDelay; s.measureInputDelay != nil {
		delay = max(delay, s.measureInputDelay(now))
	}
	if delay < link.HelloInterval {
		delay = 0
	}
	switch elapsed := now.Sub(s.queueSince); {
	case (delay > 0 && now < s.effectiveAt) || (delay == 0) != (s.queueDelay == 0):
		s.queueDelay, s.queueSince = delay, now
	case delay == 0 && s.isShedding && elapsed >= restoreInterval && e.node.load == protection.OnTime:
		e.restoreStreams(now, s.restoreShare)
		s.restoreShare, s.queueSince = 2*s.restoreShare, now
	case delay > 0 && elapsed >= sheddingDelay:
		// The delay grows by the share of the load that the node cannot handle. If it
		// stands still, the node has no capacity to spare, or its socket overflows.
		if growth := (delay - s.queueDelay).Seconds() / elapsed.Seconds(); growth > -drainShare/4 {
			e.shedStreams(now, (1-min(growth, 0.5))*(1-drainShare))
			s.restoreShare, s.effectiveAt = drainShare, now.Add(2*delay+plan.DetectionTime)
		}
		s.queueDelay, s.queueSince = delay, now
	}
}

// listStreamsByRank returns the streams, from the one to keep longest, and the load of those that are not shed.
func (e *Engine) listStreamsByRank() (streams []*Stream, carriedLoad float64) {
	streams = slices.SortedFunc(slices.Values(e.timers), func(a, b *Stream) int {
		return cmp.Or(cmp.Compare(b.entry.Priority, a.entry.Priority), cmp.Compare(a.number, b.number))
	})
	for _, stream := range streams {
		if !stream.IsShed() {
			carriedLoad += stream.estimateLoad()
		}
	}
	return streams, carriedLoad
}

// estimateLoad returns the rate at which a stream enters and leaves the node, if its sender uses its reservation.
func (s *Stream) estimateLoad() float64 {
	copyCount := len(s.branches)
	if s.output != nil {
		copyCount += max(1, len(s.entry.Output.URLs)+len(s.entry.Output.SiteURLs))
	}
	if copyCount == 0 {
		return 0
	}
	return float64(s.entry.RateBps) * float64(1+copyCount)
}

// shedStreams reduces the load to keptShare of what it is. It keeps at least one stream.
func (e *Engine) shedStreams(now monotime.Time, keptShare float64) {
	streams, load := e.listStreamsByRank()
	keptLoad := 0.0
	for _, stream := range streams {
		if stream.IsShed() {
			continue
		}
		isFirst := keptLoad == 0
		if keptLoad += stream.estimateLoad(); !isFirst && keptLoad > keptShare*load {
			stream.carriage, e.shedder.isShedding = shed, true
			stream.scheduleUpdate(now)
			e.emitEvent(Event{Time: now, Kind: StreamShed, Stream: stream.number, Detail: stream.entry.ID})
		}
	}
}

// restoreStreams raises the load by addedShare of what it is, and by at least one stream.
func (e *Engine) restoreStreams(now monotime.Time, addedShare float64) {
	streams, load := e.listStreamsByRank()
	e.shedder.isShedding = false
	addedLoad := 0.0
	for _, stream := range streams {
		if !stream.IsShed() {
			continue
		}
		if addedLoad > addedShare*load {
			e.shedder.isShedding = true
			return
		}
		addedLoad += stream.estimateLoad()
		stream.carriage = restored
		stream.scheduleUpdate(now)
		e.emitEvent(Event{Time: now, Kind: StreamRestored, Stream: stream.number, Detail: stream.entry.ID})
	}
}

func (e *Engine) listShedStreams() (numbers []uint32) {
	for _, stream := range e.timers {
		if stream.IsShed() && !stream.isContribution() {
			numbers = append(numbers, stream.number)
		}
	}
	slices.Sort(numbers)
	return numbers
}
