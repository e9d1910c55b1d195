package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/history"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// maxQueuedDiffCount bounds the memory of the plans that wait for a history which cannot be written.
const maxQueuedDiffCount = 10_000

// diffQueue holds the applied changes of streams until they are in the history. After a restart, the snapshot and the replay of the log refill it.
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

// savedDiff is one of the JSON lines that follow the state in a snapshot. Earlier releases do not read them.
type savedDiff struct {
	Time     time.Time             `json:"time"`
	HasEvent bool                  `json:"has_event"`
	Version  *state.EncodedVersion `json:"version"`
}

func writeDiffs(writer io.Writer, diffs []*state.AppliedDiff) error {
	encoder := json.NewEncoder(writer)
	for _, diff := range diffs {
		if version := history.EncodeDiffVersion(diff); version != nil {
			if err := encoder.Encode(savedDiff{diff.Time, diff.HasEvent, version}); err != nil {
				return fmt.Errorf("write snapshot diffs: %w", err)
			}
		}
	}
	return nil
}

func readDiffs(reader io.Reader) (diffs []*state.AppliedDiff, err error) {
	for decoder := json.NewDecoder(reader); ; {
		var saved savedDiff
		switch err := decoder.Decode(&saved); {
		case errors.Is(err, io.EOF):
			return diffs, nil
		case err != nil:
			return nil, fmt.Errorf("snapshot diff %d: %w", len(diffs)+1, err)
		}
		diffs = append(diffs, &state.AppliedDiff{Time: saved.Time, HasEvent: saved.HasEvent, Encoded: saved.Version})
	}
}

// ClearAppliedDiffs removes all queued diffs.
func (s *Store) ClearAppliedDiffs() {
	s.ReleaseAppliedDiffs(func(*state.AppliedDiff) bool { return true })
}
