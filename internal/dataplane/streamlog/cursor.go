package streamlog

import (
	"slices"
	"sort"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxResendRun bounds the resends between two new packets. A long repair for one
// receiver must not stall the others behind the same child.
const maxResendRun = 3

// Cursor is one child's position in a Log. It skips holes, and returns to them
// when they are filled.
type Cursor struct {
	// start is the lowest sequence that the child has asked for.
	start uint64
	next  uint64
	// resends holds sorted, disjoint ranges below next.
	resends   []Range
	resendRun int
}

// MoveTo moves the cursor to sequence and drops its resends.
func (c *Cursor) MoveTo(sequence uint64) {
	c.start, c.next, c.resends = sequence, sequence, c.resends[:0]
}

// SkipTo drops the packets before sequence from the backlog and from the resends.
func (c *Cursor) SkipTo(sequence uint64) {
	c.next = max(c.next, sequence)
	c.resends = slices.DeleteFunc(c.resends, func(resend Range) bool { return resend.To <= sequence })
	if len(c.resends) > 0 {
		c.resends[0].From = max(c.resends[0].From, sequence)
	}
}

// Next returns the first sequence that the cursor has not passed.
func (c *Cursor) Next() uint64 { return c.next }

// FirstUnsent returns the lowest sequence that the cursor has yet to read.
func (c *Cursor) FirstUnsent() uint64 {
	if len(c.resends) > 0 {
		return c.resends[0].From
	}
	return c.next
}

// ExcludeBefore stops the cursor from following the holes before sequence, until Repair names them.
func (c *Cursor) ExcludeBefore(sequence uint64) { c.start = max(c.start, sequence) }

// Repair queues the packets that a child lacks, and makes the cursor follow the
// holes among them. It leaves out a packet that filled a hole after inFlightSince:
// that one has been resent already, and crossed the request.
func (c *Cursor) Repair(log *Log, missing Range, inFlightSince monotime.Time) {
	previousStart := c.start
	c.start = min(c.start, missing.From)
	for sequence := max(missing.From, log.base); sequence < min(missing.To, log.next); sequence++ {
		if entry := log.getSlot(sequence); !entry.isHole() && (entry.filledAt <= inFlightSince || sequence < previousStart) {
			c.Resend(sequence)
		}
	}
}

// Resend queues sequence, once, if the cursor has passed it.
func (c *Cursor) Resend(sequence uint64) {
	if sequence >= c.next || sequence < c.start {
		return
	}
	index := sort.Search(len(c.resends), func(i int) bool { return c.resends[i].To > sequence })
	switch {
	case index < len(c.resends) && c.resends[index].From <= sequence:
	case index > 0 && c.resends[index-1].To == sequence:
		c.resends[index-1].To++
	default:
		c.resends = slices.Insert(c.resends, index, Range{sequence, sequence + 1})
	}
}

// ReadResend returns the oldest queued packet that log still has. It returns nil
// if there is none, or if it is the turn of ReadNext.
func (c *Cursor) ReadResend(log *Log) (sequence uint64, packet []byte) {
	if c.resendRun >= maxResendRun && c.next < log.next {
		return 0, nil
	}
	for len(c.resends) > 0 {
		sequence = c.resends[0].From
		if c.resends[0].From++; c.resends[0].IsEmpty() {
			c.resends = slices.Delete(c.resends, 0, 1)
		}
		if packet = log.Get(sequence); packet != nil {
			c.resendRun++
			return sequence, packet
		}
	}
	return 0, nil
}

// ReadNext advances past the next packet of log and returns it, or nil at the end.
func (c *Cursor) ReadNext(log *Log) (sequence uint64, packet []byte) {
	c.resendRun = 0
	for c.next = max(c.next, log.base); c.next < log.next; {
		c.next++
		if packet = log.Get(c.next - 1); packet != nil {
			return c.next - 1, packet
		}
	}
	return 0, nil
}

// HasBacklogSince reports whether the cursor has yet to pass a sequence that log has known since start.
func (c *Cursor) HasBacklogSince(log *Log, start monotime.Time) bool {
	next := max(c.next, log.base)
	return next < log.next && log.SeenAt(next) <= start
}

// HasBacklog reports whether a read might return a packet.
func (c *Cursor) HasBacklog(log *Log) bool { return c.next < log.next || len(c.resends) > 0 }
