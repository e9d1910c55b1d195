// Package ledger sums the reservations of all streams on each arc and checks I3:
// the primary rate, the highest spare rate under any one failure and the control
// share together fit the arc's capacity.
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
	// reservableBps is immutable and shared between clones.
	reservableBps []int64
	rows          []row
}

// row is the sum of all reservations on one arc. Its Spare slice is replaced
// rather than modified, so clones share it.
type row struct {
	plan.ArcReservation
	maxSpareBps int64
}

// New returns an empty ledger.
func New(graph *topology.Graph) *Ledger {
	l := &Ledger{graph: graph, reservableBps: make([]int64, graph.ArcCount()), rows: make([]row, graph.ArcCount())}
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		capacityBps := graph.Arc(arc).CapacityBps
		l.reservableBps[arc] = max(0, capacityBps-plan.ComputeControlBps(capacityBps))
		l.rows[arc].Arc = arc
	}
	return l
}

// Clone returns an independent ledger. Its cost is proportional to the number of arcs.
func (l *Ledger) Clone() *Ledger {
	return &Ledger{graph: l.graph, reservableBps: l.reservableBps, rows: slices.Clone(l.rows)}
}

// Graph returns the graph that the ledger's indices refer to.
func (l *Ledger) Graph() *topology.Graph { return l.graph }

// ReservableBps returns the capacity of arc minus its control share.
func (l *Ledger) ReservableBps(arc topology.ArcIndex) int64 { return l.reservableBps[arc] }

// PrimaryBps returns the rate reserved on arc when nothing has failed.
func (l *Ledger) PrimaryBps(arc topology.ArcIndex) int64 { return l.rows[arc].PrimaryBps }

// SpareBps returns the additional rate reserved on arc under failure.
func (l *Ledger) SpareBps(arc topology.ArcIndex, failure topology.FailureIndex) int64 {
	return l.rows[arc].SpareBps(failure)
}

// ListSpare returns the positive spare rates on arc in order of failure. Callers must not modify it.
func (l *Ledger) ListSpare(arc topology.ArcIndex) []plan.SpareReservation { return l.rows[arc].Spare }

// MaxSpareBps returns the highest spare rate on arc over all failures.
func (l *Ledger) MaxSpareBps(arc topology.ArcIndex) int64 { return l.rows[arc].maxSpareBps }

// LoadBps returns the primary rate plus the highest spare rate on arc.
func (l *Ledger) LoadBps(arc topology.ArcIndex) int64 { return l.PrimaryBps(arc) + l.MaxSpareBps(arc) }

// FindWorstFailure returns the failure with the highest spare rate on arc, or topology.NoFailure.
func (l *Ledger) FindWorstFailure(arc topology.ArcIndex) topology.FailureIndex {
	for _, spare := range l.rows[arc].Spare {
		if spare.Bps == l.rows[arc].maxSpareBps {
			return spare.Failure
		}
	}
	return topology.NoFailure
}

// IsEmpty reports whether nothing is reserved.
func (l *Ledger) IsEmpty() bool {
	return !slices.ContainsFunc(l.rows, func(r row) bool { return r.PrimaryBps != 0 || len(r.Spare) > 0 })
}

// Add records reservations, whether or not they fit. Call Check first to keep I3.
func (l *Ledger) Add(reservations plan.Reservations) { l.addWithSign(reservations, 1) }

// Remove releases reservations that were added before.
func (l *Ledger) Remove(reservations plan.Reservations) { l.addWithSign(reservations, -1) }

func (l *Ledger) addWithSign(reservations plan.Reservations, sign int64) {
	for _, reservation := range reservations {
		r := &l.rows[reservation.Arc]
		r.PrimaryBps += sign * reservation.PrimaryBps
		if len(reservation.Spare) == 0 {
			continue
		}
		r.Spare = mergeSpare(r.Spare, reservation.Spare, sign)
		r.maxSpareBps = 0
		for _, spare := range r.Spare {
			r.maxSpareBps = max(r.maxSpareBps, spare.Bps)
		}
	}
}

// mergeSpare returns totals + sign * changes as a new slice without zero rates.
func mergeSpare(totals, changes []plan.SpareReservation, sign int64) []plan.SpareReservation {
	merged := make([]plan.SpareReservation, 0, len(totals)+len(changes))
	for _, change := range changes {
		for len(totals) > 0 && totals[0].Failure < change.Failure {
			merged, totals = append(merged, totals[0]), totals[1:]
		}
		change.Bps *= sign
		if len(totals) > 0 && totals[0].Failure == change.Failure {
			change.Bps += totals[0].Bps
			totals = totals[1:]
		}
		if change.Bps != 0 {
			merged = append(merged, change)
		}
	}
	return append(merged, totals...)
}
