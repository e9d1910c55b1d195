// Package ledger sums the reservations of all streams on each arc and checks I3:
// the primary rate, the highest spare rate under any one failure and the control
// share together fit the arc's capacity.
//
// A booking holds its reservations for a Period only. ComputePeak reduces the time axis to the highest
// loads of one period, and the methods that take no Period see only the permanent reservations.
package ledger

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Ledger holds the reservations on one graph. Add and Remove need exclusive
// access; all other methods may run concurrently.
type Ledger struct {
	graph *topology.Graph
	share plan.ControlShare
	// reservableBps and deratedArcs are immutable and shared between clones.
	reservableBps []int64
	deratedArcs   []topology.ArcIndex
	rows          []row
	// timeline is nil without bookings.
	timeline *timeline
	// origin is set in a ledger of peaks on a graph with throughput limits.
	origin *peakOrigin
	// isBlocked, unless nil, selects the arcs that count against no throughput limit.
	isBlocked func(topology.ArcIndex) bool
}

// New returns an empty ledger with this build's control share.
func New(graph *topology.Graph) *Ledger { return NewWithControlShare(graph, plan.GetControlShare()) }

// NewWithControlShare returns an empty ledger that keeps share of each arc free.
func NewWithControlShare(graph *topology.Graph, share plan.ControlShare) *Ledger {
	l := &Ledger{graph: graph, share: share, reservableBps: make([]int64, graph.ArcCount()), rows: make([]row, graph.ArcCount())}
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		l.rows[arc].spare = emptySpareTable
		l.reservableBps[arc] = share.ComputeReservableBps(graph.BuildTableLink(arc))
	}
	return l
}

// Clone returns an independent ledger. Its cost is proportional to the number of arcs.
func (l *Ledger) Clone() *Ledger {
	clone := new(*l)
	clone.rows = slices.Clone(l.rows)
	return clone
}

// Graph returns the graph that the ledger's indices refer to.
func (l *Ledger) Graph() *topology.Graph { return l.graph }

// ReservableBps returns the usable capacity of arc minus its control share. The load of a derated arc may exceed it.
func (l *Ledger) ReservableBps(arc topology.ArcIndex) int64 { return l.reservableBps[arc] }

// PrimaryBps returns the rate reserved on arc when nothing has failed.
func (l *Ledger) PrimaryBps(arc topology.ArcIndex) int64 { return l.rows[arc].primaryBps }

// SpareBps returns the additional rate reserved on arc under failure.
func (l *Ledger) SpareBps(arc topology.ArcIndex, failure topology.FailureIndex) int64 {
	table := l.rows[arc].spare
	if offset, found := table.findOffset(failure); found {
		return table.ratesBps[offset]
	}
	return 0
}

// ListSpare returns the positive spare rates on arc in order of failure.
func (l *Ledger) ListSpare(arc topology.ArcIndex) []plan.SpareReservation {
	table := l.rows[arc].spare
	spare := make([]plan.SpareReservation, len(table.failures))
	for offset, failure := range table.failures {
		spare[offset] = plan.SpareReservation{Failure: failure, Bps: table.ratesBps[offset]}
	}
	return spare
}

// GetSpareRates returns the result of ListSpare as two parallel slices, which the caller must not modify.
func (l *Ledger) GetSpareRates(arc topology.ArcIndex) (failures []topology.FailureIndex, ratesBps []int64) {
	return l.rows[arc].spare.failures, l.rows[arc].spare.ratesBps
}

// MaxSpareBps returns the highest spare rate on arc over all failures.
func (l *Ledger) MaxSpareBps(arc topology.ArcIndex) int64 { return l.rows[arc].maxSpareBps }

// LoadBps returns the primary rate plus the highest spare rate on arc.
func (l *Ledger) LoadBps(arc topology.ArcIndex) int64 { return l.PrimaryBps(arc) + l.MaxSpareBps(arc) }

// FindWorstFailure returns the failure with the highest spare rate on arc, or topology.NoFailure.
func (l *Ledger) FindWorstFailure(arc topology.ArcIndex) topology.FailureIndex {
	table := l.rows[arc].spare
	if offset := slices.Index(table.ratesBps, l.MaxSpareBps(arc)); offset >= 0 {
		return table.failures[offset]
	}
	return topology.NoFailure
}

// IsEmpty reports whether nothing is reserved.
func (l *Ledger) IsEmpty() bool {
	return !l.HasBookings() && !slices.ContainsFunc(l.rows, func(r row) bool { return r.primaryBps != 0 || len(r.spare.failures) > 0 })
}

// Add records reservations, whether or not they fit. Call Check first to keep I3.
func (l *Ledger) Add(reservations plan.Reservations) { l.addWithSign(reservations, 1) }

// Remove releases reservations that were added before.
func (l *Ledger) Remove(reservations plan.Reservations) { l.addWithSign(reservations, -1) }

func (l *Ledger) addWithSign(reservations plan.Reservations, sign int64) {
	for _, reservation := range reservations {
		l.rows[reservation.Arc].addReservation(reservation, sign, new(ownsNothing))
	}
}

// RemoveLimits returns a clone of l in which any reservation fits on arcs.
func (l *Ledger) RemoveLimits(arcs []topology.ArcIndex) *Ledger {
	const unlimitedBps = 1 << 50
	clone := l.Clone()
	clone.reservableBps = slices.Clone(l.reservableBps)
	for _, arc := range arcs {
		clone.reservableBps[arc] = unlimitedBps
	}
	return clone
}
