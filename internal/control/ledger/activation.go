package ledger

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// AddPrimary raises the primary rate of arc. Like Add, it needs exclusive access.
func (l *Ledger) AddPrimary(arc topology.ArcIndex, addedBps int64) {
	l.rows[arc].primaryBps += addedBps
}

// ReplaceSpare replaces each spare rate of arc by the result of replace, which must not be negative. Like Add, it needs exclusive access.
func (l *Ledger) ReplaceSpare(arc topology.ArcIndex, replace func(failure topology.FailureIndex, spareBps int64) int64) {
	r := &l.rows[arc]
	count := len(r.spare.failures)
	table := &spareTable{failures: make([]topology.FailureIndex, 0, count), ratesBps: make([]int64, 0, count)}
	for offset, failure := range r.spare.failures {
		if spareBps := replace(failure, r.spare.ratesBps[offset]); spareBps > 0 {
			table.failures = append(table.failures, failure)
			table.ratesBps = append(table.ratesBps, spareBps)
		}
	}
	if len(table.failures) == 0 {
		r.spare, r.maxSpareBps = emptySpareTable, 0
		return
	}
	if len(table.failures) >= minIndexedCount {
		table.buildIndex()
	}
	r.spare, r.maxSpareBps = table, slices.Max(table.ratesBps)
}
