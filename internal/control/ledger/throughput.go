package ledger

import (
	"slices"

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
	for _, failures := range n.graph.ListDisablingFailures(reservation.Arc) {
		for _, failure := range failures {
			n.changesBps[failure] -= sign * (reservation.PrimaryBps + reservation.SpareBps(failure))
		}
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

func usesLimit(limit topology.ThroughputLimit, reservations plan.Reservations) bool {
	return slices.ContainsFunc(limit.Arcs, func(arc topology.ArcIndex) bool {
		_, found := reservations.FindArc(arc)
		return found
	})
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
	limit := l.GetThroughputLimit(limitIndex)
	load := newNodeLoad(l.graph)
	load.addRows(limit, l.rows, 1)
	if l.origin != nil {
		load.addRows(limit, l.origin.initialRows, -1)
		l.origin.addNodePeak(load, limit)
	}
	return load.primaryBps + max(0, slices.Max(load.changesBps))
}
