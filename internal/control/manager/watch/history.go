package watch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

// A node can resume its watch for maxCheckpointCount times checkpointInterval.
const (
	checkpointInterval = time.Second
	maxCheckpointCount = 60
)

// history holds the tables of recent states. The zero value is ready to use, and it is safe for concurrent use.
type history struct {
	mutex sync.Mutex
	// checkpoints is in order of position.
	checkpoints []*state.State
}

// recordCheckpoints runs until ctx ends.
func (h *history) recordCheckpoints(ctx context.Context, applied *store.Store) {
	for ctx.Err() == nil {
		h.mutex.Lock()
		if len(h.checkpoints) == maxCheckpointCount {
			h.checkpoints = slices.Delete(h.checkpoints, 0, 1)
		}
		h.checkpoints = append(h.checkpoints, applied.Load().CloneTables())
		h.mutex.Unlock()
		_ = ctxtime.Sleep(ctx, checkpointInterval) // The loop checks ctx.
	}
}

// findCheckpoint returns the newest checkpoint at or before position, or nil.
func (h *history) findCheckpoint(position nodeapi.Position) *state.State {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, checkpoint := range slices.Backward(h.checkpoints) {
		if checkpoint.Position().Compare(position) <= 0 {
			return checkpoint
		}
	}
	return nil
}
