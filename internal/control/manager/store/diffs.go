package store

import (
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// maxQueuedDiffCount bounds the memory of the plans that wait for a history which cannot be written.
const maxQueuedDiffCount = 10_000

// diffQueue holds the applied changes of streams until they are in the history. After a restart, the replay of the log refills it.
type diffQueue struct {
	mutex sync.Mutex
	diffs []*state.AppliedDiff
}

func (q *diffQueue) add(diffs []*state.AppliedDiff) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.diffs = append(q.diffs, diffs...)
	q.diffs = q.diffs[max(0, len(q.diffs)-maxQueuedDiffCount):]
}

// ListAppliedDiffs returns the queued diffs, oldest first.
func (s *Store) ListAppliedDiffs() []*state.AppliedDiff {
	q := &s.diffs
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.diffs)
}

// ReleaseAppliedDiffs removes the queued diffs for which isReleased returns true.
func (s *Store) ReleaseAppliedDiffs(isReleased func(*state.AppliedDiff) bool) {
	q := &s.diffs
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.diffs = append([]*state.AppliedDiff(nil), slices.DeleteFunc(q.diffs, isReleased)...) // The old array references the diffs that add has dropped.
}
