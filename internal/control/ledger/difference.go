package ledger

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

// OmitUnchanged returns removed, which l has, and added, which replaces it, without the arcs on which they are equal and fit.
// The replacement then has the same result and the same shortfalls, and copies only the rows that it changes (I18).
func (l *Ledger) OmitUnchanged(removed, added Holding) (remainingRemoved, remainingAdded Holding) {
	if l.HasBookings() || !removed.isConstant() || !added.isConstant() || len(removed.Reservations) == 0 {
		return removed, added
	}
	before, after := removed.Reservations, added.Reservations
	removed.Reservations = nil
	added.Reservations = nil
	for _, reservation := range after {
		for len(before) > 0 && before[0].Arc < reservation.Arc {
			removed.Reservations = append(removed.Reservations, before[0])
			before = before[1:]
		}
		if len(before) > 0 && areEqual(before[0], reservation) && l.LoadBps(reservation.Arc) <= l.ReservableBps(reservation.Arc) {
			before = before[1:]
		} else {
			added.Reservations = append(added.Reservations, reservation)
		}
	}
	removed.Reservations = append(removed.Reservations, before...)
	return removed, added
}

func areEqual(a, b plan.ArcReservation) bool {
	return a.Arc == b.Arc && a.PrimaryBps == b.PrimaryBps && slices.Equal(a.Spare, b.Spare)
}
