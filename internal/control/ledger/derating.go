package ledger

import (
	"maps"
	"slices"
	"sort"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A derated arc has a lower capacity than the graph gives it. It is overbooked while the reservations that
// were made before exceed that capacity. Check then refuses every new one that would add to the excess.

// Derate returns a clone in which the arcs of capacitiesBps have those capacities, and all others that of the graph.
func (l *Ledger) Derate(capacitiesBps map[topology.ArcIndex]int64) *Ledger {
	derated := l.Clone()
	derated.reservableBps, derated.deratedArcs = slices.Clone(l.reservableBps), slices.Sorted(maps.Keys(capacitiesBps))
	for _, arc := range l.deratedArcs {
		derated.reservableBps[arc] = l.computeReservableBps(arc, l.graph.Arc(arc).CapacityBps)
	}
	for arc, capacityBps := range capacitiesBps {
		derated.reservableBps[arc] = l.computeReservableBps(arc, capacityBps)
	}
	return derated
}

func (l *Ledger) computeReservableBps(arc topology.ArcIndex, capacityBps int64) int64 {
	link := l.graph.BuildTableLink(arc)
	link.CapacityBps = capacityBps
	return l.share.ComputeReservableBps(link)
}

// ControlShare returns the share that the ledger keeps free.
func (l *Ledger) ControlShare() plan.ControlShare { return l.share }

// ComputeRequiredCapacityBps returns the lowest capacity that holds the reservations on arc.
func (l *Ledger) ComputeRequiredCapacityBps(arc topology.ArcIndex) int64 {
	loadBps := l.getAllTimeLoadBps(arc)
	return int64(sort.Search(int(l.graph.Arc(arc).CapacityBps), func(capacityBps int) bool {
		return l.computeReservableBps(arc, int64(capacityBps)) >= loadBps
	}))
}

// IsOverbooked reports whether the load of arc exceeds its reservable capacity at any instant.
func (l *Ledger) IsOverbooked(arc topology.ArcIndex) bool {
	return l.getAllTimeLoadBps(arc) > l.ReservableBps(arc)
}

// ListOverbookedArcs returns the derated arcs that are overbooked.
func (l *Ledger) ListOverbookedArcs() []topology.ArcIndex {
	return slices.DeleteFunc(slices.Clone(l.deratedArcs), func(arc topology.ArcIndex) bool { return !l.IsOverbooked(arc) })
}

// KeepLoad returns the ledger for a change to the stream that holds held. Each overbooked arc of held is exactly full in
// it, so the stream may stay there, but cannot raise the load. Without such an arc, the result is l itself.
func (l *Ledger) KeepLoad(held plan.Reservations) *Ledger {
	kept := l
	for _, arc := range l.ListOverbookedArcs() {
		if _, isHeld := held.FindArc(arc); !isHeld {
			continue
		}
		if kept == l {
			kept = l.Clone()
			kept.reservableBps = slices.Clone(l.reservableBps)
		}
		kept.reservableBps[arc] = l.LoadBps(arc)
	}
	return kept
}

// CheckReplacement is CheckArcs for a stream whose earlier reservations, removed, have just left l. It has the tolerance of KeepLoad.
func (l *Ledger) CheckReplacement(reservations, removed plan.Reservations) []Shortfall {
	if shortfalls := l.CheckArcs(reservations); len(shortfalls) == 0 || len(l.deratedArcs) == 0 {
		return shortfalls
	}
	previous := l.Clone()
	previous.Add(removed)
	kept := previous.KeepLoad(removed)
	kept.Remove(removed)
	return kept.CheckArcs(reservations)
}

// CloneCapacities returns an empty ledger with the capacities at which the nodes pace: those of l, or the load of an overbooked arc.
func (l *Ledger) CloneCapacities() *Ledger {
	empty := NewWithControlShare(l.graph, l.share)
	for _, arc := range l.deratedArcs {
		empty.reservableBps[arc] = max(l.ReservableBps(arc), l.LoadBps(arc))
	}
	return empty
}
