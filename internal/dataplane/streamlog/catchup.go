package streamlog

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// catchUpQueue holds the old packets that a Cursor resends for receivers that have had an outage.
type catchUpQueue struct {
	// requested spans all requests, and queued has a range for each position at which a receiver waits.
	requested Range
	queued    rangeSet
	// isShared is set if the child also has receivers that need the new packets first.
	isShared bool
	// requestedAt and readAt are the times of the latest request and packet.
	requestedAt, readAt monotime.Time
	// readLag is the result of getLag at readAt.
	readLag time.Duration
	// The lowest range gets every second turn, and the others rotate. The next of those starts above rotation.
	isRotationNext bool
	rotation       uint64
}

// ExtendsCatchUp reports whether a request from sequence on continues the previous one, so that no receiver waits at sequence yet.
func (c *Cursor) ExtendsCatchUp(sequence uint64) bool { return sequence == c.catchUp.requested.To }

// CatchUp is Repair for old packets. They follow the other repairs, and with isShared also the new packets.
func (c *Cursor) CatchUp(now monotime.Time, log *Log, missing Range, isShared bool) {
	q := &c.catchUp
	// Once the new packets are late for the catch-up, their receivers gain little from going first.
	q.isShared = isShared && (!c.IsCatchUpFirst(now) || c.getLag(now, log) <= plan.MaxGap)
	q.requestedAt = now
	q.queued.splitAt(missing.From)
	if q.requested.IsEmpty() {
		q.requested = missing
	}
	q.requested = Range{min(q.requested.From, missing.From), max(q.requested.To, missing.To)}
	for sequence := max(missing.From, log.base); sequence < min(missing.To, log.next, c.next); sequence++ {
		if !log.getSlot(sequence).isHole() && !c.resends.contains(sequence) {
			q.queued.add(sequence)
		}
	}
}

// IsCatchUpFirst reports whether all the child's receivers are waiting for old packets.
func (c *Cursor) IsCatchUpFirst(now monotime.Time) bool {
	q := &c.catchUp
	return !q.requested.IsEmpty() && !q.isShared && now.Sub(max(q.requestedAt, q.readAt)) < plan.MaxGap
}

// CancelCatchUp drops what CatchUp has requested.
func (c *Cursor) CancelCatchUp() { c.catchUp = catchUpQueue{} }

func (c *Cursor) readCatchUp(now monotime.Time, log *Log) (sequence uint64, packet []byte) {
	q := &c.catchUp
	if len(q.queued) == 0 || !c.isCatchUpDue(now, log) {
		return 0, nil
	}
	q.queued.removeBefore(log.base)
	for packet == nil && len(q.queued) > 0 {
		sequence = q.takeSequence()
		packet = log.Get(sequence)
	}
	q.readAt = now
	q.readLag = c.getLag(now, log)
	c.resendRun++
	return sequence, packet
}

// getLag returns how long the next new packet has waited, or -1 if there is none.
func (c *Cursor) getLag(now monotime.Time, log *Log) time.Duration {
	if next := max(c.next, log.base); next < log.next {
		return now.Sub(log.SeenAt(next))
	}
	return -1
}

// isCatchUpDue lets repairs go first, and gives a shared catch-up what the new packets leave without falling further behind.
// So that a busy link cannot starve it, one packet leaves in each interval.
// That may exceed the headroom of a slow stream, so it grows when new ones wait.
func (c *Cursor) isCatchUpDue(now monotime.Time, log *Log) bool {
	lag := c.getLag(now, log)
	if len(c.resends) == 0 && (!c.catchUp.isShared || lag < 0 || lag < c.catchUp.readLag) {
		return true
	}
	interval := plan.DetectionTime
	if lag >= plan.MaxLateness && c.catchUp.isShared {
		interval = 2 * plan.MaxGap
	}
	return now.Sub(c.catchUp.readAt) > interval
}

func (q *catchUpQueue) takeSequence() uint64 {
	index := 0
	if q.isRotationNext && len(q.queued) > 1 {
		index = 1 + max(0, slices.IndexFunc(q.queued[1:], func(r Range) bool { return r.From > q.rotation }))
		q.rotation = q.queued[index].From + 1
	}
	q.isRotationNext = !q.isRotationNext
	return q.queued.takeFirst(index)
}
