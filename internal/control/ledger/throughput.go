package ledger

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A node's load under a failure is the sum of the loads of its arcs that the failure leaves in service. The
// ledger stores nothing for it. The sum of those arcs' highest loads is an upper bound, and only a node
// that this does not clear gets the sum for each failure.

// nodeLoad is the load of one node under each failure.
type nodeLoad struct {
	graph      *topology.Graph
	primaryBps int64
	// changesBps is what each failure adds to primaryBps. It is negative where the failure disables arcs.
	changesBps []int64
}

func newNodeLoad(graph *topology.Graph) *nodeLoad {
	return &nodeLoad{graph: graph, changesBps: make([]int64, graph.FailureCount())}
}

func (n *nodeLoad) getBps(failure topology.FailureIndex) int64 {
	if failure == topology.NoFailure {
		return n.primaryBps
	}
	return n.primaryBps + n.changesBps[failure]
}

func (n *nodeLoad) addReservation(reservation plan.ArcReservation, sign int64) {
	n.primaryBps += sign * reservation.PrimaryBps
	for _, spare := range reservation.Spare {
		n.changesBps[spare.Failure] += sign * spare.Bps
	}
	for _, failure := range n.graph.ListDisablingFailures(reservation.Arc) {
		n.changesBps[failure] -= sign * (reservation.PrimaryBps + reservation.SpareBps(failure))
	}
}

func (n *nodeLoad) addReservations(limit topology.ThroughputLimit, reservations plan.Reservations, sign int64) {
	for _, arc := range limit.Arcs {
		if reservation, found := reservations.FindArc(arc); found {
			n.addReservation(reservation, sign)
		}
	}
}

func (n *nodeLoad) addRows(limit topology.ThroughputLimit, rows []row, sign int64) {
	reserved := Ledger{rows: rows}
	for _, arc := range limit.Arcs {
		n.addReservation(plan.ArcReservation{Arc: arc, PrimaryBps: reserved.PrimaryBps(arc), Spare: reserved.ListSpare(arc)}, sign)
	}
}

// raiseTo makes the load under each failure at least that of other.
func (n *nodeLoad) raiseTo(other *nodeLoad) {
	primaryBps := max(n.primaryBps, other.primaryBps)
	for failure, changeBps := range n.changesBps {
		n.changesBps[failure] = max(n.primaryBps+changeBps, other.primaryBps+other.changesBps[failure]) - primaryBps
	}
	n.primaryBps = primaryBps
}

// peakOrigin is what a ledger of peaks was computed from. Two arcs may peak at different times, so the sum of their rows is too high.
type peakOrigin struct {
	graph                   *topology.Graph
	permanentRows, peakRows []row
	listChanges             func() []loadChange
	// corrections caches the result of computeCorrection for each limit of graph.
	corrections []atomic.Pointer[nodeLoad]
}

// recordOrigin completes l, whose rows are at least the peaks of origin during period.
func (l *Ledger) recordOrigin(origin *Ledger, period Period) {
	if !l.graph.HasThroughputLimits() {
		return
	}
	bookings := origin.timeline
	l.origin = &peakOrigin{
		graph: l.graph, permanentRows: slices.Clone(origin.rows), peakRows: slices.Clone(l.rows),
		listChanges: sync.OnceValue(func() []loadChange { return bookings.listLoadChanges(period) }),
		corrections: make([]atomic.Pointer[nodeLoad], len(l.graph.ListThroughputLimits())),
	}
}

// computeCorrection returns what turns the sum of the rows of limit into its node's own peak. limit may lack arcs of the one with index.
func (o *peakOrigin) computeCorrection(index int, limit topology.ThroughputLimit) *nodeLoad {
	isWhole := len(limit.Arcs) == len(o.graph.ListThroughputLimits()[index].Arcs)
	if cached := o.corrections[index].Load(); cached != nil && isWhole {
		return cached
	}
	correction := computeNodePeak(o.graph, limit, o.listChanges())
	correction.addRows(limit, o.permanentRows, 1)
	correction.addRows(limit, o.peakRows, -1)
	if isWhole {
		o.corrections[index].Store(correction)
	}
	return correction
}

// BlockArcs returns a copy of l in which the arcs that isBlocked selects count against no node, because they carry nothing
// during an outage. The copy shares the rows of l, so it replaces l or is only read.
func (l *Ledger) BlockArcs(isBlocked func(topology.ArcIndex) bool) *Ledger {
	blocked := new(*l)
	blocked.isBlocked = isBlocked
	return blocked
}

// GetThroughputLimit returns the graph's limit with the given index, without the blocked arcs.
func (l *Ledger) GetThroughputLimit(index int) topology.ThroughputLimit {
	limit := l.graph.ListThroughputLimits()[index]
	if l.isBlocked != nil && slices.ContainsFunc(limit.Arcs, l.isBlocked) {
		limit.Arcs = slices.DeleteFunc(slices.Clone(limit.Arcs), l.isBlocked)
	}
	return limit
}

// computeNodePeak returns the highest load that changes put on the node of limit, under each failure.
func computeNodePeak(graph *topology.Graph, limit topology.ThroughputLimit, changes []loadChange) *nodeLoad {
	peak, current, hasRisen := newNodeLoad(graph), newNodeLoad(graph), false
	for _, change := range changes {
		if !usesLimit(limit, change.reservations) {
			continue
		}
		if change.sign < 0 && hasRisen { // A peak can only precede the first decrease after an increase.
			peak.raiseTo(current)
		}
		hasRisen = change.sign > 0
		current.addReservations(limit, change.reservations, change.sign)
	}
	peak.raiseTo(current)
	return peak
}

func usesLimit(limit topology.ThroughputLimit, reservations plan.Reservations) bool {
	return slices.ContainsFunc(limit.Arcs, func(arc topology.ArcIndex) bool {
		_, found := reservations.FindArc(arc)
		return found
	})
}

// computeNodeLoad returns the load of the node of the limit with the given index.
func (l *Ledger) computeNodeLoad(limitIndex int) *nodeLoad {
	load, limit := newNodeLoad(l.graph), l.GetThroughputLimit(limitIndex)
	if l.origin != nil {
		correction := l.origin.computeCorrection(limitIndex, limit)
		load.primaryBps = correction.primaryBps
		copy(load.changesBps, correction.changesBps)
	}
	load.addRows(limit, l.rows, 1)
	return load
}

// computeNodeBoundBps returns an upper bound on the load of the node of limit under any failure.
func (l *Ledger) computeNodeBoundBps(limit topology.ThroughputLimit) (boundBps int64) {
	for _, arc := range limit.Arcs {
		boundBps += l.LoadBps(arc)
	}
	return boundBps
}

// ComputeNodeLoadBps returns the highest load under any one failure of the node of the limit with the given index.
func (l *Ledger) ComputeNodeLoadBps(limitIndex int) int64 {
	load := l.computeNodeLoad(limitIndex)
	return load.primaryBps + max(0, slices.Max(load.changesBps))
}
