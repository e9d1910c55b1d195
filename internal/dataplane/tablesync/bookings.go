package tablesync

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// teardownDelay exceeds the clock errors of two nodes and the time for which a receiver waits for the end of a stream.
const teardownDelay = 2*nodeapi.MaxClockError + 3*time.Second

// bookingPhase is what a node does with an entry that has a StartAt or an EndAt.
type bookingPhase int

const (
	// phaseAbsent keeps the entry from the engine, so that it uses no capacity outside its reservation.
	phaseAbsent bookingPhase = iota
	phaseSetup
	phaseOnAir
	phaseDraining
)

// bookingSchedule starts and ends bookings without a manager (P4). It rewrites the updates that the
// node installs, so the engine and the gateway see the end of a booking as a deletion.
type bookingSchedule struct {
	// bookings is keyed by stream number.
	bookings map[uint32]*booking
	// No phase changes from checkedAt until nextChangeAt, which is zero if none will.
	checkedAt, nextChangeAt time.Time
}

type booking struct {
	entry nodeapi.Stream
	phase bookingPhase
	// isInstalled is false while the node lacks entry.
	isInstalled bool
	// drainTime is the highest that entry has needed, because a lower burst or latency leaves the backlog as it is.
	drainTime time.Duration
}

// applyBookings puts all the transitions that are due into one update, so that a gateway hands an input over at one instant.
func (r *Replica) applyBookings(now monotime.Time) {
	s, managerTime := &r.schedule, r.clock.getTime(now)
	hasClockStepped := managerTime.Before(s.checkedAt) || managerTime.IsZero() != s.checkedAt.IsZero()
	isDue := !s.nextChangeAt.IsZero() && !managerTime.Before(s.nextChangeAt)
	if s.takeBookings(r.output.Update) || hasClockStepped || isDue {
		needsClock := hasClockStepped && r.config.IsGateway && r.CountStreams() > 0
		update := cmp.Or(r.output.Update, &nodeapi.Update{Position: r.installed.position})
		if s.addTransitions(update, managerTime, r.config.IsGateway); len(update.Streams)+len(update.RemovedStreams) > 0 || needsClock {
			r.output.Update = update
		}
	}
	if r.output.Update != nil && !managerTime.IsZero() {
		r.output.Update.ManagerClockOrigin = managerTime.Add(-time.Duration(now))
	}
	if !s.nextChangeAt.IsZero() {
		r.output.Deadline = min(r.output.Deadline, now.Add(min(s.nextChangeAt.Sub(managerTime), statusInterval)))
	}
}

// takeBookings moves the entries with times from update, which may be nil, into s. It reports whether there was one.
func (s *bookingSchedule) takeBookings(update *nodeapi.Update) (hasBooking bool) {
	if update == nil {
		return false
	}
	previous := s.bookings
	if update.Snapshot || s.bookings == nil {
		s.bookings = map[uint32]*booking{}
	}
	for _, number := range update.RemovedStreams {
		delete(s.bookings, number)
	}
	update.Streams = slices.DeleteFunc(update.Streams, func(entry nodeapi.Stream) bool {
		if entry.StartAt.IsZero() && entry.EndAt.IsZero() {
			delete(s.bookings, entry.Number)
			return false
		}
		b := &booking{entry: entry, drainTime: entry.Burst}
		if entry.Output != nil {
			b.drainTime += 2 * entry.Output.Latency
		}
		if earlier := previous[entry.Number]; earlier != nil {
			b.drainTime = max(b.drainTime, earlier.drainTime)
		}
		s.bookings[entry.Number], hasBooking = b, true
		return true
	})
	return hasBooking
}

func (s *bookingSchedule) addTransitions(update *nodeapi.Update, managerTime time.Time, isGateway bool) {
	s.checkedAt, s.nextChangeAt = managerTime, time.Time{}
	for _, number := range slices.Sorted(maps.Keys(s.bookings)) {
		b, phase, until := s.bookings[number], phaseAbsent, time.Time{}
		if !managerTime.IsZero() {
			phase, until = b.computePhase(managerTime)
		} else if !isGateway {
			phase = phaseOnAir // A relay without the time forwards whatever the gateways start.
		}
		if !until.IsZero() && (s.nextChangeAt.IsZero() || until.Before(s.nextChangeAt)) {
			s.nextChangeAt = until
		}
		switch entry := b.entry; {
		case b.isInstalled && phase == b.phase:
		case phase == phaseAbsent:
			update.RemovedStreams = append(update.RemovedStreams, number)
		default:
			entry.IsScheduled, entry.IsBookedEnd = phase == phaseSetup, phase == phaseDraining && !entry.IsDeleted
			entry.IsDeleted = entry.IsDeleted || entry.IsBookedEnd
			update.Streams = append(update.Streams, entry)
		}
		b.phase, b.isInstalled = phase, true
	}
}

// computePhase returns the phase of b at managerTime, and when that phase ends, or the zero Time.
func (b *booking) computePhase(managerTime time.Time) (phase bookingPhase, until time.Time) {
	entry := &b.entry
	setupAt, teardownAt := entry.StartAt.Add(-nodeapi.SetupTime), entry.EndAt.Add(b.drainTime+teardownDelay)
	switch {
	case managerTime.Before(setupAt):
		return phaseAbsent, setupAt
	case managerTime.Before(entry.StartAt):
		return phaseSetup, entry.StartAt
	case entry.EndAt.IsZero() || managerTime.Before(entry.EndAt):
		return phaseOnAir, entry.EndAt
	case managerTime.Before(teardownAt):
		return phaseDraining, teardownAt
	}
	return phaseAbsent, time.Time{}
}
