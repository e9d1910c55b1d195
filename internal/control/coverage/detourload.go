package coverage

import (
	"iter"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// RecountDetourLoad corrects load, the result of ListDetourLoad(reserved), on the arcs that isSelected accepts: a stream that
// several failures detour over one arc is sent once. streams must yield the ListStreamDetours of every stream in reserved.
func (o *Outage) RecountDetourLoad(
	load plan.Reservations, reserved *ledger.Ledger, streams iter.Seq[plan.Reservations], isSelected func(plan.ArcReservation) bool,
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
	sumsBps := make([]int64, o.graph.ArcCount())
	for detours := range streams {
		for _, detour := range detours {
			sumsBps[detour.Arc] += detour.PrimaryBps
		}
	}
	for _, offset := range offsets {
		// The sum may be the higher value, because it includes bookings that are not concurrent.
		arc := load[offset].Arc
		load[offset].PrimaryBps = min(load[offset].PrimaryBps, max(sumsBps[arc], o.findMaxSpareBps(reserved, arc)))
	}
}

// SumDetourBps returns the rate of the detours that the outage activates on arc. A stream that two failures detour over it counts twice.
func (o *Outage) SumDetourBps(reserved *ledger.Ledger, arc topology.ArcIndex) (sumBps int64) {
	for _, failure := range o.causes {
		sumBps += reserved.SpareBps(arc, failure)
	}
	return sumBps
}

// findMaxSpareBps returns the highest spare rate of arc under one of the outage's failures.
func (o *Outage) findMaxSpareBps(reserved *ledger.Ledger, arc topology.ArcIndex) (maxBps int64) {
	for _, failure := range o.causes {
		maxBps = max(maxBps, reserved.SpareBps(arc, failure))
	}
	return maxBps
}

// ListStreamDetours returns the detours of one stream that the outage activates, as primary reservations.
func (o *Outage) ListStreamDetours(generations []plan.Generation) (detours plan.Reservations) {
	isActivated := o.markDetourArcs(generations)
	if isActivated == nil {
		return nil
	}
	for _, reservation := range plan.ComputeSelectedReservations(o.graph, isActivated, generations...) {
		detour := plan.ArcReservation{Arc: reservation.Arc}
		for _, failure := range o.causes {
			detour.PrimaryBps = max(detour.PrimaryBps, reservation.SpareBps(failure))
		}
		if detour.PrimaryBps > 0 {
			detours = append(detours, detour)
		}
	}
	return detours
}

// markDetourArcs returns, by arc, a superset of those on which the outage activates a detour of generations, or nil if there are none.
func (o *Outage) markDetourArcs(generations []plan.Generation) (isMarked []bool) {
	for _, generation := range generations {
		p := generation.Plan
		if p.RemoteBackup != nil || o.graph.HasPartner(p.Source) { // Some of their detours are derived.
			return slices.Repeat([]bool{true}, o.graph.ArcCount())
		}
		for _, failure := range o.causes {
			for node := range p.IterateDetouredNodes(o.graph, failure) {
				if isMarked == nil {
					isMarked = make([]bool, o.graph.ArcCount())
				}
				for range node.DetourHops {
					isMarked[node.BackupArc] = true
					node, _ = p.FindNode(o.graph.Arc(node.BackupArc).From)
				}
			}
		}
	}
	return isMarked
}
