// Package watch sends each node its own table and its neighbours': a snapshot,
// then deltas and heartbeats.
//
// A watch has no queue. It remembers the state that it sent last and sends the
// difference to the newest one, so a slow node gets fewer, larger deltas. A node
// that comes from another replica resumes with a delta, because snapshots for all
// nodes at once would prolong the overload that made their watches time out.
package watch

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/tablefeed"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

const (
	// heartbeatPeriod leaves a margin for scheduling within nodeapi.HeartbeatInterval.
	heartbeatPeriod = nodeapi.HeartbeatInterval * 9 / 10
	// catchUpTimeout is how long a new watch waits for a replica that is behind the node.
	catchUpTimeout = 2 * nodeapi.HeartbeatInterval
	// After it has woken watches, the hub waits delayPerWakeup for each of them. That bounds the updates
	// and reports of a burst, and delays no change in a small cluster. See journal/table-copies.md.
	delayPerWakeup = 700 * time.Microsecond
	// maxWakeupDelay is below the 500 ms for which a node waits for its parent to accept a subscription.
	maxWakeupDelay = 300 * time.Millisecond
	// nonceBufferBytes lets one read from the kernel serve about 40 records.
	nonceBufferBytes = 1024
)

var (
	errRevoked  = errors.New("the node was revoked")
	errNoLeader = errors.New("this replica has lost contact with the leader")
)

// Hub serves the watches of one replica. It is safe for concurrent use.
type Hub struct {
	store     *store.Store
	identity  sealedtable.Identity
	isCurrent func() bool
	history   history
	// batch is what the hub last woke watches for.
	batch atomic.Pointer[tablefeed.Batch]

	mutex   sync.Mutex
	watches watchSet
}

// watchSet maps the wakeup channel of each watch to the id of its node.
type watchSet map[chan struct{}]string

// NewHub returns a Hub that seals tables with identity. isCurrent reports
// whether the replica has caught up and is in contact with a leader.
func NewHub(applied *store.Store, identity sealedtable.Identity, isCurrent func() bool) *Hub {
	return &Hub{store: applied, identity: identity, isCurrent: isCurrent, watches: watchSet{}}
}

// Run wakes the watches whose tables have changed, until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	var recorder sync.WaitGroup
	defer recorder.Wait()
	recorder.Go(func() { h.history.recordCheckpoints(ctx, h.store) })
	for previous := state.New(); ctx.Err() == nil; {
		current, _ := h.store.WaitUntil(ctx, func(current *state.State) bool { return current != previous })
		affected := h.listAffectedWatches(previous, current)
		if len(affected) > 0 {
			h.batch.Store(tablefeed.NewBatch(previous, current, h.listWatcherIDs(), store.RunInParallel))
		} else {
			h.batch.Store(&tablefeed.Batch{State: current}) // This frees the previous state.
		}
		wakeWatches(affected)
		previous = current
		_ = ctxtime.Sleep(ctx, min(time.Duration(len(affected))*delayPerWakeup, maxWakeupDelay)) // The loop checks ctx.
	}
}

// CountWatches returns the number of open watches.
func (h *Hub) CountWatches() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.watches)
}

// ServeWatch calls send with the node's table at or after request.Position, and then with
// deltas, until ctx ends or send fails. It returns an *api.Problem only before the first call.
func (h *Hub) ServeWatch(ctx context.Context, nodeID string, request nodeapi.WatchRequest, send func(*nodeapi.WatchUpdate) error) error {
	wakeups := h.addWatch(nodeID)
	defer h.removeWatch(wakeups)
	current, err := h.waitForPosition(ctx, request.Position)
	if err != nil {
		return err
	}
	if err := sealedtable.ValidatePublicKey(request.PublicKey); err != nil {
		return api.NewProblem(api.ProblemInvalid, "%v", err)
	}
	feed := tablefeed.New(h.identity, bufio.NewReaderSize(rand.Reader, nonceBufferBytes), nodeID, request.PublicKey)
	if request.Resume {
		feed.Resume(request.Position, h.findCheckpoint(current, request.Position))
	}
	for batch := (&tablefeed.Batch{State: current}); ; {
		isRevoked, position := batch.State.IsRevoked(nodeID), batch.State.Position()
		update, err := feed.BuildBatchUpdate(batch)
		if err != nil {
			return err
		}
		if err := send(update); err != nil {
			return err
		}
		if isRevoked {
			return errRevoked
		}
		if batch, err = h.waitUntilDue(ctx, wakeups, position); err != nil {
			return err
		}
	}
}

func (h *Hub) findCheckpoint(current *state.State, position nodeapi.Position) *state.State {
	if current.Position() == position {
		return current.CloneTables()
	}
	return h.history.findCheckpoint(position)
}

func (h *Hub) waitForPosition(ctx context.Context, position nodeapi.Position) (*state.State, error) {
	if !h.isCurrent() {
		return nil, api.NewProblem(api.ProblemNoQuorum, "this replica is not in contact with a leader")
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	current, hasReached := h.store.WaitUntil(ctx, func(current *state.State) bool {
		return current.HasTopology() && current.Position().Compare(position) >= 0
	})
	if !hasReached {
		return nil, api.NewProblem(api.ProblemNoQuorum, "this replica is at %+v, behind the node's position %+v", current.Position(), position)
	}
	return current, nil
}

// waitUntilDue returns a batch at or after minPosition when the table has changed or a heartbeat is due. A replica without
// a leader ends the watch in place of a heartbeat, because another leader's answers may be waiting for the node.
func (h *Hub) waitUntilDue(ctx context.Context, wakeups <-chan struct{}, minPosition nodeapi.Position) (*tablefeed.Batch, error) {
	select {
	case <-wakeups:
	case <-time.After(heartbeatPeriod):
		if !h.isCurrent() {
			return nil, errNoLeader
		}
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if batch := h.batch.Load(); batch != nil && batch.State.Position().Compare(minPosition) >= 0 {
		return batch, nil
	}
	return &tablefeed.Batch{State: h.store.Load()}, nil // A new watch can be ahead of the hub.
}

func (h *Hub) addWatch(nodeID string) chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	wakeups := make(chan struct{}, 1)
	h.watches[wakeups] = nodeID
	return wakeups
}

func (h *Hub) removeWatch(wakeups chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.watches, wakeups)
}

func (h *Hub) listWatcherIDs() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Values(h.watches))
}

func (h *Hub) listAffectedWatches(previous, current *state.State) watchSet {
	affectedIDs, affectsAll := current.ListAffectedNodes(previous)
	isAffected := make(map[string]bool, len(affectedIDs))
	for _, id := range affectedIDs {
		isAffected[id] = true
	}
	h.mutex.Lock()
	affected := maps.Clone(h.watches)
	h.mutex.Unlock()
	maps.DeleteFunc(affected, func(_ chan struct{}, nodeID string) bool { return !affectsAll && !isAffected[nodeID] })
	return affected
}

func wakeWatches(watches watchSet) {
	for wakeups := range watches {
		select {
		case wakeups <- struct{}{}:
		default:
		}
	}
}
