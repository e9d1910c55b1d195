package ledger

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Holding is what one stream reserves, and when. One without reservations stands for nothing.
type Holding struct {
	// Key is unique among the holdings of a ledger.
	Key          uint32
	Period       Period
	Reservations plan.Reservations
	// Reduced, unless nil, replaces Reservations from ReducedAt on, which is within Period.
	Reduced   plan.Reservations
	ReducedAt Instant
}

// ListParts returns holdings without a reduction that add up to h, in order of time.
func (h Holding) ListParts() []Holding {
	if h.Reduced == nil {
		return []Holding{h}
	}
	early := Period{OnAir: cmp.Or(h.Period.OnAir, AllTime), Reserved: h.Period.GetReserved(), HandoverKey: h.Period.HandoverKey}
	late := early
	early.OnAir.End, early.Reserved.End, late.OnAir.Start, late.Reserved.Start = h.ReducedAt, h.ReducedAt, h.ReducedAt, h.ReducedAt
	return []Holding{{Key: h.Key, Period: early, Reservations: h.Reservations}, {Key: h.Key, Period: late, Reservations: h.Reduced}}
}

func (h Holding) isConstant() bool {
	return (h.Period.IsPermanent() && h.Reduced == nil) || len(h.Reservations) == 0
}

// timeline is a ledger's time axis. It is immutable, except for its cache.
type timeline struct {
	// bookings has the parts of the holdings that are not constant, in order of Key.
	bookings []*booking
	// groups sums bookings, in order of interval.
	groups []*bookingGroup
	// allTimePeaks caches the result of computePeaks for AllTime, by arc.
	allTimePeaks []atomic.Pointer[plan.ArcReservation]
}

// HasBookings reports whether any holding is limited in time.
func (l *Ledger) HasBookings() bool { return l.timeline != nil }

// Replace returns a clone of l with added in place of removed, whether or not it fits.
func (l *Ledger) Replace(removed, added Holding) *Ledger {
	editor := NewEditor(l)
	editor.RemoveHolding(removed)
	editor.AddHolding(added)
	return editor.Result
}

// AddHolding records holding, whether or not it fits.
func (e *Editor) AddHolding(holding Holding) {
	if holding.isConstant() {
		e.Add(holding.Reservations)
		return
	}
	t, offset := e.editTimeline(holding)
	for _, part := range holding.ListParts() {
		t.bookings = slices.Insert(t.bookings, offset, newBooking(part))
		t.addToGroup(&part, 1)
	}
}

// RemoveHolding releases a holding that was added before.
func (e *Editor) RemoveHolding(holding Holding) {
	if holding.isConstant() {
		e.Remove(holding.Reservations)
		return
	}
	t, offset := e.editTimeline(holding)
	end := offset + len(holding.ListParts())
	for _, part := range t.bookings[offset:end] {
		t.addToGroup(&part.Holding, -1)
	}
	if t.bookings = slices.Delete(t.bookings, offset, end); len(t.bookings) == 0 {
		e.Result.timeline, e.ownsTimeline = nil, false
	}
}

// editTimeline returns the editor's own copy of the timeline, without the cached peaks that holding affects, and the offset of holding in it.
func (e *Editor) editTimeline(holding Holding) (t *timeline, offset int) {
	if shared := e.Result.timeline; !e.ownsTimeline {
		t = &timeline{allTimePeaks: make([]atomic.Pointer[plan.ArcReservation], len(e.Result.rows))}
		if shared != nil {
			t.bookings = append(make([]*booking, 0, len(shared.bookings)+1), shared.bookings...)
			t.groups = slices.Clone(shared.groups)
			for arc := range t.allTimePeaks {
				t.allTimePeaks[arc].Store(shared.allTimePeaks[arc].Load())
			}
		}
		e.Result.timeline, e.ownsTimeline = t, true
	}
	t = e.Result.timeline
	for _, reservation := range holding.Reservations {
		t.allTimePeaks[reservation.Arc].Store(nil)
	}
	offset, _ = slices.BinarySearchFunc(t.bookings, holding.Key, func(other *booking, key uint32) int { return cmp.Compare(other.Key, key) })
	return t, offset
}

// ComputePeak returns a ledger without bookings in which each arc has, under each failure, the highest load that
// it has in l during period. Reservations fit that ledger exactly if they fit l at every instant of period.
// The result is l itself if l has no bookings.
func (l *Ledger) ComputePeak(period Period) *Ledger {
	if !l.HasBookings() {
		return l
	}
	everyArc := make(plan.Reservations, len(l.rows))
	for arc := range everyArc {
		everyArc[arc].Arc = topology.ArcIndex(arc)
	}
	peak := l.ComputePeakOnArcs(Holding{Period: period, Reservations: everyArc})
	peak.recordOrigin(l, period, true)
	return peak
}

// ComputePeakOnArcs is ComputePeak for holding.Period, but its result is valid only on the arcs of holding.
func (l *Ledger) ComputePeakOnArcs(holding Holding) *Ledger {
	if !l.HasBookings() {
		return l
	}
	var peaks plan.Reservations
	if holding.Period.IsPermanent() {
		peaks = l.getAllTimePeaks(holding.Reservations)
	} else {
		peaks = l.computePeaks(holding.Period, holding.Reservations)
	}
	result := l.Clone()
	result.timeline = nil
	for _, peak := range peaks {
		result.rows[peak.Arc].mergeReservation(peak)
	}
	return result
}

// CheckHolding is Check at every instant of holding.Period.
func (l *Ledger) CheckHolding(holding Holding) []Shortfall {
	return l.ComputeBound(holding).Check(holding.Reservations)
}

// ListShortfallsOf returns the shortfalls on the arcs of holding, and of their nodes, during its period. l includes holding.
func (l *Ledger) ListShortfallsOf(holding Holding) []Shortfall {
	shortfalls := l.ComputePeakOnArcs(holding).ListShortfalls()
	if l.graph.HasThroughputLimits() {
		shortfalls = append(shortfalls, l.ComputeBound(holding).ListThroughputShortfalls()...)
	}
	return slices.DeleteFunc(shortfalls, func(shortfall Shortfall) bool { return !shortfall.IsLoadedBy(holding.Reservations) })
}

// FindFirstShortfall returns the first instant at which holding does not fit. The load rises only where a booking starts.
func (l *Ledger) FindFirstShortfall(holding Holding) (Instant, bool) {
	window := holding.Period.GetReserved()
	starts := []Instant{window.Start}
	for _, booking := range cmp.Or(l.timeline, new(timeline)).bookings {
		if start := booking.Period.Reserved.Start; window.Start < start && start < window.End {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	index := sort.Search(len(starts), func(index int) bool {
		holding.Period.Reserved = Interval{window.Start, starts[index] + 1}
		return len(l.CheckHolding(holding)) > 0
	})
	return append(starts, window.End)[index], index < len(starts)
}

// getAllTimeLoadBps returns the highest LoadBps of arc at any instant.
func (l *Ledger) getAllTimeLoadBps(arc topology.ArcIndex) int64 {
	if !l.HasBookings() {
		return l.LoadBps(arc)
	}
	peak, spareBps := l.getAllTimePeaks(plan.Reservations{{Arc: arc}})[0], l.MaxSpareBps(arc)
	for _, spare := range peak.Spare {
		spareBps = max(spareBps, l.SpareBps(arc, spare.Failure)+spare.Bps)
	}
	return l.PrimaryBps(arc) + peak.PrimaryBps + spareBps
}

func (l *Ledger) getAllTimePeaks(selected plan.Reservations) plan.Reservations {
	cache, peaks := l.timeline.allTimePeaks, slices.Clone(selected)
	if missing := slices.DeleteFunc(peaks, func(r plan.ArcReservation) bool { return cache[r.Arc].Load() != nil }); len(missing) > 0 {
		for _, peak := range l.computePeaks(Period{}, missing) {
			cache[peak.Arc].Store(&peak)
		}
	}
	for offset, reservation := range selected {
		peaks[offset] = *cache[reservation.Arc].Load()
	}
	return peaks
}

// RemoveMargins returns a clone of l in which each booking is reserved only while it is on air.
func (l *Ledger) RemoveMargins() *Ledger {
	clone := l.Clone()
	if l.HasBookings() {
		clone.timeline = &timeline{allTimePeaks: make([]atomic.Pointer[plan.ArcReservation], len(l.rows))}
		for _, booking := range l.timeline.bookings {
			clone.timeline.appendBooking(&Holding{Key: booking.Key, Period: Period{Reserved: booking.Period.OnAir}, Reservations: booking.Reservations})
		}
	}
	return clone
}
