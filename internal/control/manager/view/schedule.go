package view

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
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
	// PeakAt is the start of the booking with which the fullest link reaches its highest load, or From.
	PeakAt time.Time `json:"peak_at"`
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
	// Search selects the bookings whose elements of Rows match it.
	Search string
	Rows   []StreamRow
}

// BuildSchedule returns the schedule that filter selects.
func (v View) BuildSchedule(filter ScheduleFilter) Schedule {
	schedule := v.buildBookingSchedule(filter)
	schedule.Link = filter.Link
	stepDuration := filter.Duration / scheduleStepCount
	for index := range scheduleStepCount {
		schedule.Steps = append(schedule.Steps, v.computeScheduleStep(schedule.From.Add(time.Duration(index)*stepDuration), stepDuration, filter.Link))
	}
	schedule.PeakAt = v.findPeakTime(schedule.Steps, stepDuration, filter.Link)
	return schedule
}

// buildBookingSchedule returns a schedule without the reserved capacity.
func (v View) buildBookingSchedule(filter ScheduleFilter) Schedule {
	from := slices.MaxFunc([]time.Time{filter.From, v.now}, time.Time.Compare)
	schedule := Schedule{From: from, To: from.Add(filter.Duration), PeakAt: from, Steps: []ScheduleStep{}}
	bookings := v.listBookings(ledger.NewInterval(schedule.From, schedule.To), filter.Rows, splitSearch(filter.Search))
	schedule.Bookings, schedule.BookingCount = bookings[:min(len(bookings), maxScheduleBookingCount)], len(bookings)
	return schedule
}

// findPeakTime bisects the fullest step. A booking's reservation precedes its start by nodeapi.MaxClockError.
func (v View) findPeakTime(steps []ScheduleStep, stepDuration time.Duration, link string) time.Time {
	fullest := slices.MaxFunc(steps, func(a, b ScheduleStep) int { return cmp.Compare(a.FullestLoad, b.FullestLoad) })
	firstSecond := fullest.StartAt.Truncate(time.Second)
	offset := time.Second * time.Duration(sort.Search(int(stepDuration.Seconds()), func(seconds int) bool {
		duration := firstSecond.Add(time.Duration(seconds+1) * time.Second).Sub(fullest.StartAt)
		return v.computeScheduleStep(fullest.StartAt, duration, link).FullestLoad >= fullest.FullestLoad
	}))
	if offset == 0 && fullest == steps[0] {
		return fullest.StartAt
	}
	return firstSecond.Add(offset + nodeapi.MaxClockError)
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
func (v View) listBookings(interval ledger.Interval, rows []StreamRow, terms []string) []Booking {
	bookings := []Booking{}
	for _, row := range rows {
		stream := v.State.FindStream(row.ID)
		if stream == nil {
			continue // The rows can be of a newer state.
		}
		spec := &stream.Spec
		onAir := ledger.NewInterval(spec.StartAt, stream.GetEndAt())
		if onAir != ledger.AllTime && onAir.Overlaps(interval) && row.matchesTerms(terms) {
			bookings = append(bookings, Booking{ID: stream.ID, State: stream.GetState(), RateMbps: spec.RateMbps, StartAt: spec.StartAt, EndAt: stream.GetEndAt()})
		}
	}
	slices.SortFunc(bookings, func(a, b Booking) int { return cmp.Or(a.StartAt.Compare(b.StartAt), cmp.Compare(a.ID, b.ID)) })
	return bookings
}
