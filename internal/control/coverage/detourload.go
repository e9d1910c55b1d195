package coverage

import (
	"iter"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// RecountDetourLoad corrects load, the result of ListDetourLoad(reserved), on the arcs that isSelected accepts: a stream that
// several failures detour over one arc is sent once. streams must yield the generations of every stream in reserved.
func (o *Outage) RecountDetourLoad(
	load plan.Reservations, reserved *ledger.Ledger, streams iter.Seq[[]plan.Generation], isSelected func(plan.ArcReservation) bool,
) {
	var offsets []int
	for offset, reservation := range load {
		if reservation.PrimaryBps > o.findMaxSpareBps(reserved, reservation.Arc) && isSelected(reservation) {
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) == 0 {
		return
	}
	sumsBps := make([]int64, len(offsets))
	for generations := range streams {
		for index, offset := range offsets {
			sumsBps[index] += o.computeDetourBps(generations, load[offset].Arc)
		}
	}
	for index, offset := range offsets {
		// The sum may be the higher value, because it includes bookings that are not concurrent.
		load[offset].PrimaryBps = min(load[offset].PrimaryBps, max(sumsBps[index], o.findMaxSpareBps(reserved, load[offset].Arc)))
	}
}

// findMaxSpareBps returns the highest spare rate of arc under one of the outage's failures.
func (o *Outage) findMaxSpareBps(reserved *ledger.Ledger, arc topology.ArcIndex) (maxBps int64) {
	for _, failure := range o.causes {
		maxBps = max(maxBps, reserved.SpareBps(arc, failure))
	}
	return maxBps
}

// computeDetourBps returns the rate that the outage adds to the primary rate of one stream on arc.
func (o *Outage) computeDetourBps(generations []plan.Generation, arc topology.ArcIndex) (detourBps int64) {
	if slices.ContainsFunc(generations, func(generation plan.Generation) bool { return generation.Plan.RemoteBackup != nil }) {
		// A contribution adds to the stream's own rate, which Plan.ReservesArc does not show.
		reservation, _ := plan.ComputeReservations(o.graph, generations...).FindArc(arc)
		for _, failure := range o.causes {
			detourBps = max(detourBps, reservation.SpareBps(failure))
		}
		return detourBps
	}
	var primaryBps int64
	for _, generation := range generations {
		reservesArc := func(failure topology.FailureIndex) bool { return generation.Plan.ReservesArc(o.graph, arc, failure) }
		if slices.ContainsFunc(o.causes, reservesArc) {
			detourBps = max(detourBps, generation.ReservedBps)
			if reservesArc(topology.NoFailure) {
				primaryBps = max(primaryBps, generation.ReservedBps)
			}
		}
	}
	return detourBps - primaryBps
}
