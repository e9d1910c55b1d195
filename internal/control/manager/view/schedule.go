package view

import (
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const (
	scheduleStepCount       = 48
	maxScheduleBookingCount = 200
)

// Schedule holds the bookings and the reserved capacity between two times.
type Schedule struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Link is set if Steps covers only that link.
	Link string `json:"link,omitempty"`
	// Steps divides the time into equal parts.
	Steps []ScheduleStep `json:"steps"`
	// Bookings holds the earliest of BookingCount bookings.
	Bookings     []Booking `json:"bookings"`
	BookingCount int       `json:"booking_count"`
}

// ScheduleStep describes the highest primary and spare reservations of each arc during a part of a Schedule.
type ScheduleStep struct {
	StartAt time.Time `json:"start_at"`
	// ReservedBps and ReservableBps are sums over the arcs.
	ReservedBps   int64 `json:"reserved_bps"`
	ReservableBps int64 `json:"reservable_bps"`
	// FullestLoad is the reserved fraction of the fuller direction of FullestLink.
	FullestLink string  `json:"fullest_link,omitempty"`
	FullestLoad float64 `json:"fullest_load"`
}

// Booking is a stream with a start, an end or both.
type Booking struct {
	ID       string          `json:"id"`
	State    api.StreamState `json:"state"`
	RateMbps float64         `json:"rate_mbps"`
	StartAt  time.Time       `json:"start_at,omitzero"`
	EndAt    time.Time       `json:"end_at,omitzero"`
}

// ScheduleFilter selects the content of a Schedule.
type ScheduleFilter struct {
	// From stands for now if it is in the past.
	From     time.Time
	Duration time.Duration
	// Link, unless empty, is the only link whose capacity counts.
	Link string
	// Search selects bookings by id, site and label.
	Search string
}

// BuildSchedule returns the schedule that filter selects.
func (v View) BuildSchedule(filter ScheduleFilter) Schedule {
	from := slices.MaxFunc([]time.Time{filter.From, v.now}, time.Time.Compare)
	schedule := Schedule{From: from, To: from.Add(filter.Duration), Link: filter.Link}
	stepDuration := filter.Duration / scheduleStepCount
	for index := range scheduleStepCount {
		schedule.Steps = append(schedule.Steps, v.computeScheduleStep(from.Add(time.Duration(index)*stepDuration), stepDuration, filter.Link))
	}
	bookings := v.listBookings(ledger.NewInterval(schedule.From, schedule.To), splitSearch(filter.Search))
	schedule.Bookings, schedule.BookingCount = bookings[:min(len(bookings), maxScheduleBookingCount)], len(bookings)
	return schedule
}

func (v View) computeScheduleStep(startAt time.Time, duration time.Duration, link string) ScheduleStep {
	graph, step := v.State.Graph(), ScheduleStep{StartAt: startAt}
	peak := v.State.Ledger().ComputePeak(ledger.Period{Reserved: ledger.NewInterval(startAt, startAt.Add(duration))})
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		if link != "" && graph.LinkID(arc.Link()) != link {
			continue
		}
		reservedBps, reservableBps := peak.LoadBps(arc), peak.ReservableBps(arc)
		step.ReservedBps += reservedBps
		step.ReservableBps += reservableBps
		if load := float64(reservedBps) / float64(max(reservableBps, 1)); load > step.FullestLoad {
			step.FullestLink, step.FullestLoad = graph.LinkID(arc.Link()), load
		}
	}
	return step
}

// listBookings returns the bookings in order of their start.
func (v View) listBookings(interval ledger.Interval, terms []string) []Booking {
	bookings := []Booking{}
	for _, stream := range v.State.ListStreams() {
		spec := &stream.Spec
		onAir := ledger.NewInterval(spec.StartAt, stream.GetEndAt())
		row := StreamRow{ID: stream.ID, Source: spec.Source, Labels: spec.Labels, receivers: spec.Receivers}
		if onAir != ledger.AllTime && onAir.Overlaps(interval) && row.matchesTerms(terms) {
			bookings = append(bookings, Booking{ID: stream.ID, State: stream.GetState(), RateMbps: spec.RateMbps, StartAt: spec.StartAt, EndAt: stream.GetEndAt()})
		}
	}
	slices.SortStableFunc(bookings, func(a, b Booking) int { return a.StartAt.Compare(b.StartAt) })
	return bookings
}
