package input

import (
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/framing"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/messagequeue"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// backlogSpeed is how much faster than its arrival an inputBacklog enters the stream.
const backlogSpeed = 2

// inputBacklog is the Ingress of an input without backpressure, from the time that it replaces a BufferingInput until
// it has caught up. Outputs reproduce the spacing of ingest times, so the queued messages must not share one.
type inputBacklog struct {
	*Source
	queue messagequeue.Queue[inputRecord]
	// maxDelay sizes queue. Further messages wait in the input's own buffer.
	maxDelay time.Duration
	// The record of firstArrival is due at startAt, which is zero until the replaced input has closed.
	firstArrival, startAt monotime.Time
}

// Offer implements Ingress. The policer runs when the message leaves the queue.
func (b *inputBacklog) Offer(arrival monotime.Time, message []byte) bool {
	b.queue.Push(inputRecord{arrival: arrival}, message)
	return true
}

// ReportLoss implements Ingress.
func (b *inputBacklog) ReportLoss() {
	b.queue.Push(inputRecord{signal: framing.SignalInputLoss}, nil)
}

// pollQueued reads the input into the queue, and passes on the records that are due. It returns when to call it again.
func (b *inputBacklog) pollQueued(now monotime.Time) monotime.Time {
	pollAt := monotime.Never
	if b.Input.IsOpen && b.queue.Size() < pipeline.MinHoldSize+b.pipeline.Info.ComputeQueueLimit(b.maxDelay) {
		pollAt = b.Input.Handle.Poll(now, b)
	}
	if b.replaced != nil {
		return pollAt
	}
	for b.queue.Len() > 0 && !b.pipeline.HasEnded {
		if record, message := b.queue.Peek(); record.signal == 0 {
			if b.startAt == 0 {
				b.firstArrival, b.startAt = record.arrival, now
			}
			dueAt := b.startAt.Add(record.arrival.Sub(b.firstArrival) / backlogSpeed)
			if dueAt <= record.arrival {
				break
			}
			if dueAt > now {
				return min(pollAt, dueAt)
			}
			// offered measures the sender's rate, so the size shrinks by the same factor as the spacing.
			b.offerMessage(record.arrival, dueAt, message, len(message)/backlogSpeed)
		} else {
			b.Source.ReportLoss()
		}
		b.queue.Pop()
	}
	b.flushBacklog()
	return now
}

// flushBacklog passes on all of the source's backlog at once, and removes it.
func (s *Source) flushBacklog() {
	backlog := s.backlog
	for s.backlog = nil; backlog != nil && backlog.queue.Len() > 0; {
		if record, message := backlog.queue.Pop(); record.signal == 0 {
			s.Offer(record.arrival, message)
		} else {
			s.ReportLoss()
		}
	}
}
