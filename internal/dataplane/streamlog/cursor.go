package streamlog

import "github.com/palomar-broadcast/treecast/internal/monotime"

// maxResendRun bounds the resends between two new packets. A long repair for one
// receiver must not stall the others behind the same child.
const maxResendRun = 3

// Cursor is one child's position in a Log. It skips holes, and returns to them
// when they are filled.
type Cursor struct {
	// start is the lowest sequence that the child has asked for.
	start uint64
	next  uint64
	// resends holds the sequences below next that go before new packets.
	resends   rangeSet
	resendRun int
	catchUp   catchUpQueue
	// lastResent is the latest run of consecutive sequences that ReadResend has returned.
	lastResent Range
	// hasOvertaken is set if the latest resend went ahead of an older one. The two then take turns.
	hasOvertaken bool
}

// MoveTo moves the cursor to sequence and drops its resends.
func (c *Cursor) MoveTo(sequence uint64) {
	c.start, c.next, c.resends = sequence, sequence, c.resends[:0]
	c.lastResent = Range{}
	c.CancelCatchUp()
}

// SkipTo drops the packets before sequence from the backlog and from the resends, but not from a catch-up.
func (c *Cursor) SkipTo(sequence uint64) {
	c.next = max(c.next, sequence)
	c.resends.removeBefore(sequence)
}

// Next returns the first sequence that the cursor has not passed.
func (c *Cursor) Next() uint64 { return c.next }

// FirstUnsent returns the lowest sequence that the cursor has yet to read.
func (c *Cursor) FirstUnsent() uint64 {
	return c.catchUp.queued.getMinimum(c.resends.getMinimum(c.next))
}

// ExcludeBefore stops the cursor from following the holes before sequence, until Repair names them.
func (c *Cursor) ExcludeBefore(sequence uint64) { c.start = max(c.start, sequence) }

// Repair queues the packets that a child lacks, and makes the cursor follow the
// holes among them. It leaves out a packet that filled a hole after inFlightSince:
// that one has been resent already, and crossed the request. So has the start of a
// repair that is still in progress. If that start was lost, the rest reveals it to the child.
func (c *Cursor) Repair(log *Log, missing Range, inFlightSince monotime.Time) {
	previousStart := c.start
	c.start = min(c.start, missing.From)
	if run := c.lastResent; run.From <= missing.From && run.To < min(missing.To, c.next) && run.To == c.resends.getMinimum(c.next) {
		missing.From = max(missing.From, run.To)
	}
	for sequence := max(missing.From, log.base); sequence < min(missing.To, log.next); sequence++ {
		if entry := log.getSlot(sequence); !entry.isHole() && (entry.filledAt <= inFlightSince || sequence < previousStart) {
			c.Resend(sequence)
		}
	}
	if missing.CanOvertake(Range{c.resends.getMinimum(c.next), missing.From}) {
		c.resends.splitAt(missing.From)
		c.resends.splitAt(missing.To)
	}
}

// Resend queues sequence, once, if the cursor has passed it.
func (c *Cursor) Resend(sequence uint64) {
	switch {
	case sequence >= c.next:
	case sequence >= c.start:
		c.resends.add(sequence)
	case c.catchUp.requested.From <= sequence && sequence < c.catchUp.requested.To:
		c.catchUp.queued.add(sequence)
	}
}

// ReadResend returns the oldest queued packet that log still has. It returns nil
// if there is none, or if it is the turn of ReadNext.
func (c *Cursor) ReadResend(now monotime.Time, log *Log) (sequence uint64, packet []byte) {
	if c.resendRun >= maxResendRun && c.next < log.next {
		return 0, nil
	}
	if sequence, packet = c.readCatchUp(now, log); packet != nil {
		return sequence, packet
	}
	sequence, packet = c.resends.takePacket(log, !c.hasOvertaken)
	if packet == nil {
		return 0, nil
	}
	c.hasOvertaken = sequence > c.resends.getMinimum(c.next)
	if sequence != c.lastResent.To {
		c.lastResent.From = sequence
	}
	c.lastResent.To = sequence + 1
	c.resendRun++
	return sequence, packet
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
func (c *Cursor) HasBacklog(log *Log) bool {
	return c.next < log.next || len(c.resends)+len(c.catchUp.queued) > 0
}
