package ledger

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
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

// mergeReservation adds a reservation that has many failures. It copies the table once, where addReservation inserts each failure.
func (r *row) mergeReservation(reservation plan.ArcReservation) {
	r.primaryBps += reservation.PrimaryBps
	if len(reservation.Spare) == 0 {
		return
	}
	base, newCount := r.spare, 0
	for _, added := range reservation.Spare {
		if _, found := base.findOffset(added.Failure); !found {
			newCount++
		}
	}
	merged := &spareTable{index: base.index, failures: base.failures}
	if newCount == 0 {
		merged.ratesBps = slices.Clone(base.ratesBps)
	} else {
		merged = base.copyWithFailures(reservation.Spare, newCount)
	}
	for _, added := range reservation.Spare {
		offset, _ := merged.findOffset(added.Failure)
		merged.ratesBps[offset] += added.Bps
		r.maxSpareBps = max(r.maxSpareBps, merged.ratesBps[offset])
	}
	r.spare = merged
}
