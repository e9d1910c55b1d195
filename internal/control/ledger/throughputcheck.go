package ledger

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// CheckThroughput returns the shortfalls of the nodes whose throughput_mbps added would exceed, largest first. held is what
// the same stream has during the change, and l lacks both. A node sends a stream once on each arc of either, so unlike on an arc,
// two generations that each fit may not fit together. Only a failure under which added has a load beyond tolerated counts.
func (l *Ledger) CheckThroughput(added, held, tolerated plan.Reservations) (shortfalls []Shortfall) {
	if !l.graph.HasThroughputLimits() {
		return nil
	}
	var tight []topology.ThroughputLimit
	addedBoundsBps, heldBoundsBps := sumByLimit(l.graph, added), sumByLimit(l.graph, held)
	for index, limit := range l.graph.ListThroughputLimits() {
		if addedBoundsBps[index] > 0 && l.computeNodeBoundBps(limit)+addedBoundsBps[index]+heldBoundsBps[index] > limit.Bps {
			tight = append(tight, l.GetThroughputLimit(index))
		}
	}
	if len(tight) == 0 {
		return nil
	}
	arcPeaks := l.origin.computeArcPeaks(tight)
	shared, tolerated := ComputeMinimum(added, held), ComputeMinimum(added, tolerated)
	for _, limit := range tight {
		load, counted := newNodeLoad(l.graph), newNodeLoad(l.graph)
		load.addReservations(limit, held, 1)
		load.addReservations(limit, added, 1)
		load.addReservations(limit, shared, -1) // The higher of two loads is their sum less the lower.
		counted.addReservations(limit, added, 1)
		counted.addReservations(limit, tolerated, -1)
		if shortfall := l.findNodeExcess(limit, arcPeaks, load, counted); shortfall.Bps > 0 {
			shortfall.Arc = selectRaisedArc(l.graph, shortfall, added)
			shortfalls = append(shortfalls, shortfall)
		}
	}
	return sortShortfalls(shortfalls)
}

// sumByLimit returns an upper bound on the load that reservations put on the node of each limit.
func sumByLimit(graph *topology.Graph, reservations plan.Reservations) []int64 {
	boundsBps := make([]int64, len(graph.ListThroughputLimits()))
	for _, reservation := range reservations {
		for _, index := range graph.ListArcLimits(reservation.Arc) {
			boundsBps[index] += computeMaxBps(reservation)
		}
	}
	return boundsBps
}

// findWorstExcess considers the failures under which counted is positive, or all if it is nil.
func findWorstExcess(limit topology.ThroughputLimit, load, counted *nodeLoad) Shortfall {
	worst := Shortfall{Throughput: &limit}
	for failure := topology.NoFailure; int(failure) < len(load.changesBps); failure++ {
		if excessBps := load.getBps(failure) - limit.Bps; excessBps > worst.Bps && (counted == nil || counted.getBps(failure) > 0) {
			worst.Arc = limit.Arcs[0]
			worst.Failure, worst.Bps = failure, excessBps
		}
	}
	return worst
}

// selectRaisedArc returns an arc on which added takes part in shortfall. It prefers a detour, which a partial plan can omit.
func selectRaisedArc(graph *topology.Graph, shortfall Shortfall, added plan.Reservations) topology.ArcIndex {
	selected := shortfall.Arc
	for _, arc := range shortfall.ListArcs(graph) {
		reservation, _ := added.FindArc(arc)
		if reservation.SpareBps(shortfall.Failure) > 0 {
			return arc
		}
		if reservation.PrimaryBps > 0 {
			selected = arc
		}
	}
	return selected
}

// ListThroughputShortfalls returns the nodes whose load exceeds their throughput_mbps, largest shortfall first.
func (l *Ledger) ListThroughputShortfalls() (shortfalls []Shortfall) {
	var tight []topology.ThroughputLimit
	for index, limit := range l.graph.ListThroughputLimits() {
		if l.computeNodeBoundBps(limit) > limit.Bps {
			tight = append(tight, l.GetThroughputLimit(index))
		}
	}
	arcPeaks := l.origin.computeArcPeaks(tight)
	for _, limit := range tight {
		if shortfall := l.findNodeExcess(limit, arcPeaks, newNodeLoad(l.graph), nil); shortfall.Bps > 0 {
			shortfalls = append(shortfalls, shortfall)
		}
	}
	return sortShortfalls(shortfalls)
}

// ListArcs returns the arcs whose loads add up to that of the shortfall.
func (s Shortfall) ListArcs(graph *topology.Graph) []topology.ArcIndex {
	if s.Throughput == nil {
		return []topology.ArcIndex{s.Arc}
	}
	return slices.DeleteFunc(slices.Clone(s.Throughput.Arcs), func(arc topology.ArcIndex) bool {
		return s.Failure != topology.NoFailure && graph.DisablesArc(s.Failure, arc)
	})
}

// ComputeExcessOfEachArc divides the shortfall among the arcs on which reservations, which are of one plan, take part in it.
func (s Shortfall) ComputeExcessOfEachArc(graph *topology.Graph, reservations plan.Reservations) int64 {
	arcCount := int64(0)
	for _, arc := range s.ListArcs(graph) {
		if reservation, _ := reservations.FindArc(arc); reservation.PrimaryBps+reservation.SpareBps(s.Failure) > 0 {
			arcCount++
		}
	}
	return (s.Bps-1)/max(arcCount, 1) + 1
}

// HasArc reports whether arc is the shortfall's, or counts against the throughput of its node.
func (s Shortfall) HasArc(arc topology.ArcIndex) bool {
	return arc == s.Arc || (s.Throughput != nil && slices.Contains(s.Throughput.Arcs, arc))
}

// IsLoadedBy reports whether reservations have an arc for which HasArc is true.
func (s Shortfall) IsLoadedBy(reservations plan.Reservations) bool {
	_, found := reservations.FindArc(s.Arc)
	return found || (s.IsOfNode() && usesLimit(*s.Throughput, reservations))
}

// IsOfNode reports whether the shortfall is one of a node's throughput.
func (s Shortfall) IsOfNode() bool { return s.Throughput != nil }

// GetLimitBps returns the load that the arc or the node of shortfall may have.
func (l *Ledger) GetLimitBps(shortfall Shortfall) int64 {
	if shortfall.IsOfNode() {
		return shortfall.Throughput.Bps
	}
	return l.ReservableBps(shortfall.Arc)
}
