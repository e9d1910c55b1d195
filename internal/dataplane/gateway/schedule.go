package gateway

import (
	"cmp"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// The schedule of an address is the set of the bindings that name it. Each is one interval:
// its stream's period, and a rank. This file decides which of them has the address (I15).

// period tells when a stream is on air at this gateway.
type period struct {
	// isScheduled is set before the start, and hasEnded from the end or the deletion. An extension clears it again.
	isScheduled, hasEnded bool
	// isBookedEnd is set if the end is that of the booking, so that endedAt is exact even on a held gateway.
	isBookedEnd bool
	// startAt and endAt are the booked times on the managers' clock, or zero.
	startAt, endAt time.Time
	// startedAt and endedAt are on this gateway's clock. They precede the update that announces them if that is late.
	startedAt, endedAt monotime.Time
}

func (p *period) updatePeriod(now monotime.Time, clock managerClock, entry *nodeapi.Stream) {
	// The managers clear StartAt once it has passed, and when they move it into the past.
	if !entry.StartAt.IsZero() || clock.convertToLocal(now, p.startAt) > now.Add(nodeapi.MaxClockError) {
		p.startAt = entry.StartAt
	}
	if p.endAt = entry.EndAt; p.isScheduled && !entry.IsScheduled {
		p.startedAt = min(now, clock.convertToLocal(now, p.startAt))
	}
	if entry.IsDeleted && !p.hasEnded {
		p.endedAt = min(now, clock.convertToLocal(now, p.endAt))
	}
	p.isScheduled, p.hasEnded, p.isBookedEnd = entry.IsScheduled, entry.IsDeleted, entry.IsBookedEnd
}

func (p *period) isOnAir() bool { return !p.isScheduled && !p.hasEnded }

// isBookedBefore reports whether later is a booking that starts when or after p ends.
func (p *period) isBookedBefore(later *period) bool {
	return !p.endAt.IsZero() && !later.startAt.Before(p.endAt)
}

// access is what a binding may do with its address.
type access uint8

const (
	// accessNone follows the end of the interval.
	accessNone access = iota
	// accessGranted lets the stream use the address.
	accessGranted
	// accessQueued means that an earlier interval is not over. The messages for an output wait.
	accessQueued
	// accessDisplaced means that a concurrent interval has the output. The messages for it are discarded.
	accessDisplaced
)

// decideAccess also returns the rival that keeps b from its address, if there is one.
func (b *binding[T]) decideAccess() (result access, holder *binding[T]) {
	if b.isOver {
		return accessNone, nil
	}
	result = accessGranted
	for _, rival := range b.rivals {
		switch {
		case rival.isOver || b.precedes(rival):
		case rival.precedes(b):
			if result != accessQueued || rival.precedes(holder) {
				result, holder = accessQueued, rival
			}
		case rival.take.rank > b.take.rank && rival.take.hasCut:
			return accessDisplaced, rival
		case rival.take.rank < b.take.rank && !b.take.hasCut && result == accessGranted:
			result, holder = accessDisplaced, rival
		}
	}
	return result, holder
}

// precedes reports whether other must wait until b is over. If neither precedes the other and their ranks are
// equal, both are granted: inputs may share a multicast group, and earlier releases let outputs share an address.
func (b *binding[T]) precedes(other *binding[T]) bool {
	own, rival := b.stream, other.stream
	switch {
	case own.isBookedBefore(&rival.period):
		return b.take.rank >= other.take.rank // a take does not wait for the playout of what it outranks
	case rival.isBookedBefore(&own.period) || !own.hasEnded || b.take.rank != other.take.rank:
		return false
	}
	return !rival.hasEnded || cmp.Or(cmp.Compare(own.endedAt, rival.endedAt), cmp.Compare(own.info.Number, rival.info.Number)) < 0
}
