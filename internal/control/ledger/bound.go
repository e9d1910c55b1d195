package ledger

import (
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// booking is a part of a holding that is limited in time, with a summary of its reservations. It is immutable.
type booking struct {
	Holding
	arcs []topology.ArcIndex
	// maxBps is the highest rate that it has on any arc under any failure.
	maxBps int64
}

func newBooking(part Holding) *booking {
	b := &booking{Holding: part, arcs: make([]topology.ArcIndex, len(part.Reservations))}
	for offset, reservation := range part.Reservations {
		b.arcs[offset] = reservation.Arc
		b.maxBps = max(b.maxBps, computeMaxBps(reservation))
	}
	return b
}

func computeMaxBps(reservation plan.ArcReservation) int64 {
	var spareBps int64
	for _, spare := range reservation.Spare {
		spareBps = max(spareBps, spare.Bps)
	}
	return reservation.PrimaryBps + spareBps
}

// ComputeBound returns a ledger without bookings whose loads are at least those of ComputePeak for holding.Period, and
// in which holding has the same shortfalls. It counts the bookings as if they were all concurrent and shared no spare,
// and computes the peak only of those arcs of holding on which that leaves too little. The result is l itself if l has no bookings.
func (l *Ledger) ComputeBound(holding Holding) *Ledger {
	if !l.HasBookings() {
		return l
	}
	boundsBps := make([]int64, len(l.rows))
	for _, booking := range l.timeline.bookings {
		if holding.Period.CompetesWith(booking.Period) {
			for _, arc := range booking.arcs {
				boundsBps[arc] += booking.maxBps
			}
		}
	}
	var tight plan.Reservations
	for _, reservation := range holding.Reservations {
		if arc := reservation.Arc; l.LoadBps(arc)+boundsBps[arc]+computeMaxBps(reservation) > l.ReservableBps(arc) {
			tight = append(tight, reservation)
			boundsBps[arc] = 0
		}
	}
	bound := l.ComputePeakOnArcs(Holding{Period: holding.Period, Reservations: tight})
	for arc, boundBps := range boundsBps {
		bound.rows[arc].primaryBps += boundBps
	}
	bound.recordOrigin(l, holding.Period, false)
	return bound
}
