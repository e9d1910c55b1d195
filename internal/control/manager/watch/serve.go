package watch

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/tablefeed"
	"github.com/palomar-broadcast/treecast/internal/sealedtable"
)

const (
	// heartbeatPeriod leaves a margin for scheduling within nodeapi.HeartbeatInterval.
	heartbeatPeriod = nodeapi.HeartbeatInterval * 9 / 10
	// catchUpTimeout is how long a new watch waits for a replica that is behind the node.
	catchUpTimeout = 2 * nodeapi.HeartbeatInterval
	// nonceBufferBytes lets one read from the kernel serve about 40 records.
	nonceBufferBytes = 1024
)

var (
	errRevoked  = errors.New("the node was revoked")
	errNoLeader = errors.New("this replica has lost contact with the leader")
)

// watch is the state of one call of ServeWatch.
type watch struct {
	hub     *Hub
	nodeID  string
	request nodeapi.WatchRequest
	send    func(*nodeapi.WatchUpdate) error
	feed    *tablefeed.Feed
	// position is that of the last update. It is valid once hasSentUpdate is set.
	position      nodeapi.Position
	hasSentUpdate bool
	heartbeat     *time.Timer
}

// builtUpdate is the result of watch.buildUpdate.
type builtUpdate struct {
	update    *nodeapi.WatchUpdate
	isRevoked bool
	err       error
}

// ServeWatch calls send with the node's table at or after request.Position, and then with
// deltas, until ctx ends or send fails. It returns an *api.Problem only before the first call.
func (h *Hub) ServeWatch(ctx context.Context, nodeID string, request nodeapi.WatchRequest, send func(*nodeapi.WatchUpdate) error) error {
	ctx, cancel := context.WithCancelCause(ctx) // The end of the watch takes its update out of the builders' queue.
	defer cancel(nil)
	wakeups := h.addWatch(nodeID, cancel)
	defer h.removeWatch(wakeups)
	if err := h.waitForPosition(ctx, request.Position); err != nil {
		return err
	}
	if err := sealedtable.ValidatePublicKey(request.PublicKey); err != nil {
		return api.NewProblem(api.ProblemInvalid, "%v", err)
	}
	w := &watch{
		hub: h, nodeID: nodeID, request: request, send: send, heartbeat: time.NewTimer(heartbeatPeriod),
		feed: tablefeed.New(h.identity, bufio.NewReaderSize(rand.Reader, nonceBufferBytes), nodeID, request.PublicKey),
	}
	for {
		if err := w.sendNextUpdate(ctx); err != nil {
			return err
		}
		if err := w.waitForChange(ctx, wakeups); err != nil {
			return err
		}
	}
}

func (h *Hub) waitForPosition(ctx context.Context, position nodeapi.Position) error {
	if !h.isCurrent() {
		return api.NewProblem(api.ProblemNoQuorum, "this replica is not in contact with a leader")
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	current, hasReached := h.store.WaitUntil(ctx, func(current *state.State) bool { return hasTablesAt(current, position) })
	if !hasReached {
		return api.NewProblem(api.ProblemNoQuorum, "this replica is at %+v, behind the node's position %+v", current.Position(), position)
	}
	return nil
}

func hasTablesAt(current *state.State, minPosition nodeapi.Position) bool {
	return current.HasTopology() && current.Position().Compare(minPosition) >= 0
}

// waitForChange sends heartbeats until the node's table has changed, or a heartbeat is due and the position or the certificate has.
func (w *watch) waitForChange(ctx context.Context, wakeups <-chan struct{}) error {
	for {
		select {
		case <-wakeups:
			return nil
		case <-w.heartbeat.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if w.hub.isCurrent() && !w.feed.IsUpToDate(w.hub.latest.Load().batch.State) {
			w.heartbeat.Reset(nodeapi.HeartbeatInterval - heartbeatPeriod)
			return nil
		}
		if err := w.sendHeartbeat(); err != nil {
			return err
		}
	}
}

// sendNextUpdate sends heartbeats until a builder has built the update.
func (w *watch) sendNextUpdate(ctx context.Context) error {
	results := make(chan builtUpdate, 1)
	go func() {
		if err := w.queueBuild(ctx, results); err != nil {
			results <- builtUpdate{err: err}
		}
	}()
	for {
		select {
		case built := <-results:
			return w.sendUpdate(built)
		case <-w.heartbeat.C:
			if err := w.sendHeartbeat(); err != nil {
				return err
			}
		}
	}
}

// queueBuild returns nil once a builder has started, which sends its result.
func (w *watch) queueBuild(ctx context.Context, results chan<- builtUpdate) error {
	for latest := w.hub.latest.Load(); !hasTablesAt(latest.batch.State, w.request.Position); latest = w.hub.latest.Load() {
		select {
		case <-latest.replaced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	select {
	case w.hub.builds <- func() { results <- w.buildUpdate() }:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// buildUpdate builds the update to the latest batch.
func (w *watch) buildUpdate() builtUpdate {
	batch := w.hub.latest.Load().batch
	if w.request.Resume && !w.hasSentUpdate {
		w.feed.Resume(w.request.Position, w.hub.findCheckpoint(w.request.Position))
	}
	update, err := w.feed.BuildBatchUpdate(batch)
	return builtUpdate{update, batch.State.IsRevoked(w.nodeID), err}
}

func (h *Hub) findCheckpoint(position nodeapi.Position) *state.State {
	if exact := h.store.FindRecentTables(position); exact != nil {
		return exact
	}
	return h.history.findCheckpoint(position)
}

func (w *watch) sendUpdate(built builtUpdate) error {
	if built.err != nil {
		return built.err
	}
	w.position, w.hasSentUpdate = built.update.Position, true
	if err := w.send(built.update); err != nil {
		return err
	}
	if built.isRevoked {
		return errRevoked
	}
	w.heartbeat.Reset(heartbeatPeriod)
	return nil
}

// sendHeartbeat ends the watch of a replica without a leader, because another leader's answers may be waiting for the node.
func (w *watch) sendHeartbeat() error {
	defer w.heartbeat.Reset(heartbeatPeriod)
	switch {
	case !w.hub.isCurrent():
		return errNoLeader
	case w.hasSentUpdate:
		return w.send(&nodeapi.WatchUpdate{Position: w.position, Previous: w.position})
	case w.request.AcceptsPending:
		return w.send(&nodeapi.WatchUpdate{IsPending: true})
	}
	return nil
}
