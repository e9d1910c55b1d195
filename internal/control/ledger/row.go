package ledger

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// row is the sum of all reservations on one arc. Its slices are replaced rather
// than modified, so clones share them. They are separate so that a search reads
// few cache lines, and so that most additions copy only the rates.
type row struct {
	primaryBps, maxSpareBps int64
	// failures is sorted. spareBps is parallel to it and holds no zero.
	failures []topology.FailureIndex
	spareBps []int64
}

func (r *row) getSpareBps(failure topology.FailureIndex) int64 {
	if offset, found := slices.BinarySearch(r.failures, failure); found {
		return r.spareBps[offset]
	}
	return 0
}

// tryRaiseSpare adds changes if the row already has each of their failures.
func (r *row) tryRaiseSpare(changes []plan.SpareReservation) bool {
	if slices.ContainsFunc(changes, func(change plan.SpareReservation) bool { return r.getSpareBps(change.Failure) == 0 }) {
		return false
	}
	r.spareBps = slices.Clone(r.spareBps)
	for _, change := range changes {
		offset, _ := slices.BinarySearch(r.failures, change.Failure)
		r.spareBps[offset] += change.Bps
		r.maxSpareBps = max(r.maxSpareBps, r.spareBps[offset])
	}
	return true
}

// mergeSpare adds sign * changes.
func (r *row) mergeSpare(changes []plan.SpareReservation, sign int64) {
	capacity := len(r.failures) + len(changes)
	failures, spareBps := make([]topology.FailureIndex, 0, capacity), make([]int64, 0, capacity)
	start := 0
	for _, change := range changes {
		end, found := slices.BinarySearch(r.failures, change.Failure)
		failures, spareBps = append(failures, r.failures[start:end]...), append(spareBps, r.spareBps[start:end]...)
		totalBps := sign * change.Bps
		if start = end; found {
			totalBps += r.spareBps[end]
			start++
		}
		if totalBps != 0 {
			failures, spareBps = append(failures, change.Failure), append(spareBps, totalBps)
		}
	}
	r.failures, r.spareBps = append(failures, r.failures[start:]...), append(spareBps, r.spareBps[start:]...)
	r.maxSpareBps = 0
	if len(r.spareBps) > 0 {
		r.maxSpareBps = max(0, slices.Max(r.spareBps))
	}
}
