package ledger

import (
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// peakOrigin is what a ledger without bookings was computed from. Two arcs may peak at different times, so the
// sum of their rows can exceed the peak of their node. Changes of the rows after initialRows apply to the whole period.
type peakOrigin struct {
	ledger      *Ledger
	period      Period
	initialRows []row
	// hasArcPeaks tells that initialRows holds the peak of each arc, and not just a bound.
	hasArcPeaks bool
	listChanges func() []loadChange
}

// recordOrigin completes l, whose rows are at least the peaks of origin during period.
func (l *Ledger) recordOrigin(origin *Ledger, period Period, hasArcPeaks bool) {
	if !l.graph.HasThroughputLimits() {
		return
	}
	origin = origin.Clone()
	l.origin = &peakOrigin{
		ledger: origin, period: period, initialRows: slices.Clone(l.rows), hasArcPeaks: hasArcPeaks,
		listChanges: sync.OnceValue(func() []loadChange { return origin.timeline.listLoadChanges(period) }),
	}
}

// computeArcPeaks returns rows that hold the peak of each arc of limits. o may be nil.
func (o *peakOrigin) computeArcPeaks(limits []topology.ThroughputLimit) []row {
	if o == nil || len(limits) == 0 {
		return nil
	}
	if o.hasArcPeaks {
		return o.initialRows
	}
	var arcs []topology.ArcIndex
	for _, limit := range limits {
		arcs = append(arcs, limit.Arcs...)
	}
	slices.Sort(arcs)
	selected := Holding{Period: o.period}
	for _, arc := range slices.Compact(arcs) {
		selected.Reservations = append(selected.Reservations, plan.ArcReservation{Arc: arc})
	}
	return o.ledger.ComputePeakOnArcs(selected).rows
}

// addNodePeak adds to load the highest load of the node of limit during the period, under each failure.
func (o *peakOrigin) addNodePeak(load *nodeLoad, limit topology.ThroughputLimit) {
	graph := o.ledger.graph
	isCounted := make([]bool, graph.ArcCount())
	for _, arc := range limit.Arcs {
		isCounted[arc] = true
	}
	peak, current, hasRisen := newNodeLoad(graph), newNodeLoad(graph), false
	for _, change := range o.listChanges() {
		for index := range change.reservations {
			if !isCounted[change.reservations[index].Arc] {
				continue
			}
			if change.sign < 0 && hasRisen { // A peak can only precede the first decrease after an increase.
				peak.raiseTo(current)
			}
			hasRisen = change.sign > 0
			current.addReservation(change.reservations[index], change.sign)
		}
	}
	peak.raiseTo(current)
	load.primaryBps += peak.primaryBps
	for failure, changeBps := range peak.changesBps {
		load.changesBps[failure] += changeBps
	}
	load.addRows(limit, o.ledger.rows, 1)
}

// findNodeExcess returns the worst excess of the node of limit over the failures under which counted is positive,
// or over all if that is nil. load is what comes on top of l, and is modified. arcPeaks is a result of computeArcPeaks.
func (l *Ledger) findNodeExcess(limit topology.ThroughputLimit, arcPeaks []row, load, counted *nodeLoad) Shortfall {
	load.addRows(limit, l.rows, 1)
	if l.origin == nil {
		return findWorstExcess(limit, load, counted)
	}
	load.addRows(limit, l.origin.initialRows, -1)
	load.addRows(limit, arcPeaks, 1)
	if bound := findWorstExcess(limit, load, counted); bound.Bps == 0 {
		return bound
	}
	load.addRows(limit, arcPeaks, -1)
	l.origin.addNodePeak(load, limit)
	return findWorstExcess(limit, load, counted)
}
