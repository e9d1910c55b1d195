package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// watchTimeout is the silence after which the agent tries another replica.
	watchTimeout = 3 * nodeapi.HeartbeatInterval
	// After each round in which every replica has failed, the delay grows by retryDelayStep.
	retryDelayStep = 50 * time.Millisecond
	maxRetryDelay  = 500 * time.Millisecond
)

var errWatchTimeout = fmt.Errorf("no update or heartbeat for %v", watchTimeout)

// watchTable follows one replica after another. When none has answered since the
// process started, it installs the saved table (I7).
func (a *Agent) watchTable(ctx context.Context) {
	managerCount := len(a.options.ManagerURLs)
	for failureCount := 1; ; failureCount++ {
		err := a.followReplica(ctx)
		if ctx.Err() != nil {
			return
		}
		if a.isConnected.Swap(false) {
			failureCount = 1
		}
		if failureCount <= managerCount {
			a.options.Logger.Warn("watch failed", "manager", a.getManagerURL(), "error", err)
		}
		if failureCount == managerCount {
			a.installSavedTable(ctx)
		}
		a.managerIndex.Add(1)
		if failureCount%managerCount == 0 {
			delay := min(time.Duration(failureCount/managerCount)*retryDelayStep, maxRetryDelay)
			_ = ctxtime.Sleep(ctx, delay/2+rand.N(delay/2)) // The loop checks ctx.
		}
	}
}

// followReplica installs the updates of one watch, and returns why it ended.
func (a *Agent) followReplica(ctx context.Context) error {
	watchCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(watchTimeout, func() { cancel(errWatchTimeout) })
	defer watchdog.Stop()

	position, _ := a.getPosition()
	body, err := a.post(watchCtx, nodeapi.WatchPath, nodeapi.WatchRequest{Position: position})
	if err != nil {
		return err
	}
	defer body.Close()
	for decoder := json.NewDecoder(body); ; watchdog.Reset(watchTimeout) {
		update := &nodeapi.Update{}
		if err := decoder.Decode(update); err != nil {
			return fmt.Errorf("read update: %w", cmp.Or(context.Cause(watchCtx), err))
		}
		watchdog.Stop()
		if err := a.checkUpdate(update); err != nil {
			return err
		}
		if err := a.installUpdate(ctx, update); err != nil {
			return err
		}
		if !a.isConnected.Swap(true) {
			a.options.Logger.Info("watch is open", "manager", a.getManagerURL(), "position", update.Position)
		}
	}
}

// checkUpdate refuses an update that would move the node back or skip a delta.
func (a *Agent) checkUpdate(update *nodeapi.Update) error {
	position, hasTable := a.getPosition()
	switch {
	case update.Position.Compare(position) < 0:
		return fmt.Errorf("update at %+v is older than the installed table at %+v", update.Position, position)
	case !update.Snapshot && (!hasTable || update.Previous != position):
		return fmt.Errorf("delta applies to %+v, but the installed table is at %+v", update.Previous, position)
	}
	return nil
}

func (a *Agent) getPosition() (position nodeapi.Position, hasTable bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.table == nil {
		return nodeapi.Position{}, false
	}
	return a.table.position, true
}

func (a *Agent) installUpdate(ctx context.Context, update *nodeapi.Update) error {
	a.resolveAddresses(ctx, update.Links)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	hasChanges := update.Snapshot || update.Links != nil || len(update.Streams)+len(update.RemovedStreams) > 0
	if !hasChanges && update.Position == a.table.position {
		return nil
	}
	resolved := *update
	resolved.Links = a.substituteAddresses(update.Links)
	if err := a.options.Node.Apply(ctx, &resolved); err != nil {
		return fmt.Errorf("install update at %+v: %w", update.Position, err)
	}
	if update.Snapshot {
		a.table = newTable()
	}
	a.table.apply(update)
	if hasChanges && a.options.DataDirectory != "" {
		a.requestSave()
	}
	return nil
}
