package pipeline

import (
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Period tells when a stream is on air at this gateway.
type Period struct {
	// IsScheduled is set before the start, and HasEnded from the end or the deletion. An extension clears it again.
	IsScheduled, HasEnded bool
	// IsBookedEnd is set if the end is that of the booking, so that EndedAt is exact even on a held gateway.
	IsBookedEnd bool
	// StartAt and EndAt are the booked times on the managers' clock, or zero.
	StartAt, EndAt time.Time
	// StartedAt and EndedAt are on this gateway's clock. They precede the update that announces them if that is late.
	StartedAt, EndedAt monotime.Time
}

// UpdatePeriod installs the times of entry.
func (p *Period) UpdatePeriod(now monotime.Time, clock managerClock, entry *nodeapi.Stream) {
	// The managers clear StartAt once it has passed, and when they move it into the past.
	if !entry.StartAt.IsZero() || clock.ConvertToLocal(now, p.StartAt) > now.Add(nodeapi.MaxClockError) {
		p.StartAt = entry.StartAt
	} else if p.StartAt.IsZero() {
		p.StartAt = entry.BookedStartAt
	}
	if p.EndAt = entry.EndAt; p.IsScheduled && !entry.IsScheduled {
		p.StartedAt = min(now, clock.ConvertToLocal(now, p.StartAt))
	}
	if entry.IsDeleted && !p.HasEnded {
		p.EndedAt = min(now, clock.ConvertToLocal(now, p.EndAt))
	}
	p.IsScheduled, p.HasEnded, p.IsBookedEnd = entry.IsScheduled, entry.IsDeleted, entry.IsBookedEnd
}

// IsOnAir reports whether the stream has started and not ended.
func (p *Period) IsOnAir() bool { return !p.IsScheduled && !p.HasEnded }

// PrecedesStart classifies a message by its arrival, because the gateway may read it much later.
func (p *Period) PrecedesStart(arrival monotime.Time) bool {
	return p.IsScheduled || arrival < p.StartedAt
}

// IsBookedBefore reports whether later is a booking that starts when or after p ends.
func (p *Period) IsBookedBefore(later *Period) bool {
	return !p.EndAt.IsZero() && !later.StartAt.Before(p.EndAt)
}
