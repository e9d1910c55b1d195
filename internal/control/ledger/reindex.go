package ledger

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// translation maps the indices of one graph to those of another.
type translation struct {
	arcs     []topology.ArcIndex
	failures []topology.FailureIndex
}

func newTranslation(from, to *topology.Graph) (t translation, isIdentity bool) {
	isIdentity = from.ArcCount() == to.ArcCount()
	for previous := range topology.ArcIndex(from.ArcCount()) {
		arc, _ := to.TranslateArc(from, previous)
		t.arcs, isIdentity = append(t.arcs, arc), isIdentity && arc == previous
	}
	for previous := range topology.FailureIndex(from.FailureCount()) {
		failure, _ := to.FindFailure(from.FailureID(previous))
		t.failures, isIdentity = append(t.failures, failure), isIdentity && failure == previous
	}
	return t, isIdentity
}

func (t translation) translateReservations(reservations plan.Reservations) plan.Reservations {
	translated := make(plan.Reservations, len(reservations))
	for offset, reservation := range reservations {
		spare := slices.Clone(reservation.Spare)
		for index := range spare {
			spare[index].Failure = t.failures[spare[index].Failure]
		}
		slices.SortFunc(spare, func(a, b plan.SpareReservation) int { return cmp.Compare(a.Failure, b.Failure) })
		translated[offset] = plan.ArcReservation{Arc: t.arcs[reservation.Arc], PrimaryBps: reservation.PrimaryBps, Spare: spare}
	}
	slices.SortFunc(translated, func(a, b plan.ArcReservation) int { return cmp.Compare(a.Arc, b.Arc) })
	return translated
}

// Reindex returns a ledger of graph with the holdings of l and no deratings, which is far cheaper than summing
// the plans again. It requires a graph that has the relays and links of every plan, and so of every reservation.
func (l *Ledger) Reindex(graph *topology.Graph, share plan.ControlShare) *Ledger {
	reindexed := NewWithControlShare(graph, share)
	t, isIdentity := newTranslation(l.graph, graph)
	if isIdentity {
		reindexed.rows, reindexed.timeline = slices.Clone(l.rows), l.timeline
		return reindexed
	}
	for arc := range topology.ArcIndex(len(l.rows)) {
		if l.LoadBps(arc) != 0 {
			reindexed.Add(t.translateReservations(plan.Reservations{{Arc: arc, PrimaryBps: l.PrimaryBps(arc), Spare: l.ListSpare(arc)}}))
		}
	}
	if l.HasBookings() {
		reindexed.timeline = &timeline{allTimePeaks: make([]atomic.Pointer[plan.ArcReservation], len(reindexed.rows))}
		for _, booking := range l.timeline.bookings {
			reindexed.timeline.appendBooking(&Holding{Key: booking.Key, Period: booking.Period, Reservations: t.translateReservations(booking.Reservations)})
		}
	}
	return reindexed
}

// ListShortfallsSince is ListShortfalls at all times for a result of previous.Reindex. It checks only the arcs
// that have lost capacity, so it requires that previous has no shortfall without its deratings.
func (l *Ledger) ListShortfallsSince(previous *Ledger) []Shortfall {
	var reduced Holding
	for arc := range topology.ArcIndex(len(l.rows)) {
		if old, found := previous.graph.TranslateArc(l.graph, arc); found && l.ReservableBps(arc) < previous.computeReservableBps(old, previous.graph.Arc(old).CapacityBps) {
			reduced.Reservations = append(reduced.Reservations, plan.ArcReservation{Arc: arc})
		}
	}
	return l.ListShortfallsOf(reduced)
}
