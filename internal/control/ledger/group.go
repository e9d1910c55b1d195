package ledger

import (
	"cmp"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

// bookingGroup is the sum of the bookings that are reserved for one interval. It is immutable.
// The streams of a production share their times, so a sweep over groups is as short as one over a single stream.
type bookingGroup struct {
	interval     Interval
	bookingCount int
	reservations plan.Reservations
}

// addToGroup adds sign times booking to its group. t must be the caller's own copy.
func (t *timeline) addToGroup(booking *Holding, sign int) {
	interval := booking.Period.Reserved
	offset, found := slices.BinarySearchFunc(t.groups, interval, func(group *bookingGroup, interval Interval) int {
		return cmp.Or(cmp.Compare(group.interval.Start, interval.Start), cmp.Compare(group.interval.End, interval.End))
	})
	if !found {
		t.groups = slices.Insert(t.groups, offset, &bookingGroup{interval, 1, booking.Reservations})
		return
	}
	previous := t.groups[offset]
	if previous.bookingCount+sign == 0 {
		t.groups = slices.Delete(t.groups, offset, offset+1)
		return
	}
	t.groups[offset] = &bookingGroup{interval, previous.bookingCount + sign, sumReservations(previous.reservations, booking.Reservations, int64(sign))}
}

// appendBooking adds a booking whose Key is not below those of t, which must be the caller's own copy.
func (t *timeline) appendBooking(booking *Holding) {
	t.bookings = append(t.bookings, newBooking(*booking))
	t.addToGroup(booking, 1)
}

// sumReservations returns total plus sign times added, without the arcs that are left empty.
func sumReservations(total, added plan.Reservations, sign int64) plan.Reservations {
	sum := make(plan.Reservations, 0, len(total)+len(added))
	for _, change := range added {
		for len(total) > 0 && total[0].Arc < change.Arc {
			sum = append(sum, total[0])
			total = total[1:]
		}
		next := plan.ArcReservation{Arc: change.Arc}
		if len(total) > 0 && total[0].Arc == change.Arc {
			next = total[0]
			total = total[1:]
		}
		next.PrimaryBps += sign * change.PrimaryBps
		next.Spare = sumSpare(next.Spare, change.Spare, sign)
		if next.PrimaryBps != 0 || len(next.Spare) > 0 {
			sum = append(sum, next)
		}
	}
	return append(sum, total...)
}

func sumSpare(total, added []plan.SpareReservation, sign int64) []plan.SpareReservation {
	if len(added) == 0 {
		return total
	}
	sum := make([]plan.SpareReservation, 0, len(total)+len(added))
	for _, change := range added {
		for len(total) > 0 && total[0].Failure < change.Failure {
			sum = append(sum, total[0])
			total = total[1:]
		}
		change.Bps *= sign
		if len(total) > 0 && total[0].Failure == change.Failure {
			change.Bps += total[0].Bps
			total = total[1:]
		}
		if change.Bps != 0 {
			sum = append(sum, change)
		}
	}
	return append(sum, total...)
}
