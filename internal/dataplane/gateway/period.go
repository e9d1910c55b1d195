package gateway

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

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

// precedesStart classifies a message by its arrival, because the gateway may read it much later.
func (p *period) precedesStart(arrival monotime.Time) bool {
	return p.isScheduled || arrival < p.startedAt
}

// isBookedBefore reports whether later is a booking that starts when or after p ends.
func (p *period) isBookedBefore(later *period) bool {
	return !p.endAt.IsZero() && !later.startAt.Before(p.endAt)
}
