package watch

import (
	"context"
	"errors"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// minHandoverNodeCount is the size of a network from which its tables would take a core of a busy leader.
	minHandoverNodeCount = 512
	// Each handoverInterval, handoverBatchSize watches end. That spreads the followers' resumptions over seconds.
	handoverInterval  = 100 * time.Millisecond
	handoverBatchSize = 16
)

var errHandover = errors.New("the leader leaves its watches to the followers")

// HandOverWatches ends the watches of a large network while two followers are up, until ctx ends. Their nodes resume on the next replica.
// It ends one watch of each node, so a node that reaches no other replica returns and stays. The leader calls it.
func (h *Hub) HandOverWatches(ctx context.Context, countFollowers func() int) {
	isHandedOver := map[string]bool{}
	for ctxtime.Sleep(ctx, handoverInterval) == nil {
		if current := h.store.Load(); current.HasTopology() && current.Graph().NodeCount() >= minHandoverNodeCount && countFollowers() >= 2 {
			h.endWatches(isHandedOver)
		}
	}
}

// endWatches ends up to handoverBatchSize watches of nodes that isHandedOver lacks, and adds those.
func (h *Hub) endWatches(isHandedOver map[string]bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maxCount := len(isHandedOver) + handoverBatchSize
	for wakeups, nodeID := range h.watches {
		if !isHandedOver[nodeID] && len(isHandedOver) < maxCount {
			isHandedOver[nodeID] = true
			h.cancelFuncs[wakeups](errHandover)
		}
	}
}
