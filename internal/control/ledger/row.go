package ledger

import (
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// row is the sum of all reservations on one arc.
type row struct {
	primaryBps, maxSpareBps int64
	// spare is never nil. Clones of the ledger share it.
	spare *spareTable
}

// ownership tells how much of a row's spareTable no other ledger shares.
type ownership uint8

const (
	ownsNothing ownership = iota
	ownsRates
	ownsFailures
)

// addReservation adds sign * reservation. It first copies the shared parts that it modifies, and records that in owned.
func (r *row) addReservation(reservation plan.ArcReservation, sign int64, owned *ownership) {
	r.primaryBps += sign * reservation.PrimaryBps
	if len(reservation.Spare) == 0 {
		return
	}
	if *owned == ownsNothing {
		r.spare, *owned = new(*r.spare), ownsRates
		r.spare.ratesBps = slices.Clone(r.spare.ratesBps)
	}
	table := r.spare
	for _, change := range reservation.Spare {
		offset, found := table.findOffset(change.Failure)
		totalBps := sign * change.Bps
		if found {
			totalBps += table.ratesBps[offset]
		}
		r.maxSpareBps = max(r.maxSpareBps, totalBps)
		if found && totalBps != 0 {
			table.ratesBps[offset] = totalBps
			continue
		}
		if *owned != ownsFailures {
			table.failures, table.index, *owned = slices.Clone(table.failures), slices.Clone(table.index), ownsFailures
		}
		if found {
			table.deleteEntry(offset)
		} else if totalBps != 0 {
			table.insertEntry(offset, change.Failure, totalBps)
		}
	}
	if len(table.failures) == 0 {
		r.spare, r.maxSpareBps, *owned = emptySpareTable, 0, ownsNothing
	} else if sign < 0 {
		r.maxSpareBps = max(0, slices.Max(table.ratesBps))
	}
}

// mergeReservation adds a reservation that has many failures. It builds the table once, where addReservation inserts each failure.
func (r *row) mergeReservation(reservation plan.ArcReservation) {
	if r.primaryBps += reservation.PrimaryBps; len(reservation.Spare) == 0 {
		return
	}
	added, offset, count := reservation.Spare, 0, len(r.spare.failures)+len(reservation.Spare)
	merged := &spareTable{failures: make([]topology.FailureIndex, 0, count), ratesBps: make([]int64, 0, count)}
	for len(added) > 0 || offset < len(r.spare.failures) {
		next := plan.SpareReservation{Failure: math.MaxInt32}
		if offset < len(r.spare.failures) && (len(added) == 0 || r.spare.failures[offset] <= added[0].Failure) {
			next, offset = plan.SpareReservation{Failure: r.spare.failures[offset], Bps: r.spare.ratesBps[offset]}, offset+1
		}
		if len(added) > 0 && added[0].Failure <= next.Failure {
			next.Failure, next.Bps, added = added[0].Failure, next.Bps+added[0].Bps, added[1:]
		}
		merged.failures, merged.ratesBps = append(merged.failures, next.Failure), append(merged.ratesBps, next.Bps)
	}
	if len(merged.failures) >= minIndexedCount {
		merged.buildIndex()
	}
	r.spare, r.maxSpareBps = merged, slices.Max(merged.ratesBps)
}
