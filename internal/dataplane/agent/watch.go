package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	// After each round in which every replica has failed, the delay grows by retryDelayStep.
	retryDelayStep = 50 * time.Millisecond
	maxRetryDelay  = 500 * time.Millisecond
)

// watchTable follows one replica after another. When none has answered since the
// process started, it installs the saved table (I7).
func (a *Agent) watchTable(ctx context.Context) {
	managerCount := len(a.options.ManagerURLs)
	silence := &silenceTimer{replicaCount: managerCount}
	for failureCount := 1; ; failureCount++ {
		err := a.followReplica(ctx, silence)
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
		if cancelReport := a.cancelReport.Load(); cancelReport != nil && (errors.Is(err, errWatchTimeout) || os.IsTimeout(err)) {
			(*cancelReport)()
		}
		if failureCount%managerCount == 0 {
			delay := min(time.Duration(failureCount/managerCount)*retryDelayStep, maxRetryDelay)
			_ = ctxtime.Sleep(ctx, delay/2+rand.N(delay/2)) // The loop checks ctx.
		}
	}
}

// followReplica installs the updates of one watch, and returns why it ended.
func (a *Agent) followReplica(ctx context.Context, silence *silenceTimer) error {
	watchCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence.startWatch(cancel)

	position, _ := a.getPosition()
	silence.startWait()
	body, err := a.post(watchCtx, nodeapi.WatchPath, nodeapi.WatchRequest{Position: position, Resume: a.canResume})
	silence.endWait()
	if err != nil {
		return cmp.Or(context.Cause(watchCtx), err)
	}
	defer body.Close()
	for decoder := json.NewDecoder(timedReader{body, silence}); ; {
		update := &nodeapi.Update{}
		if err := decoder.Decode(update); err != nil {
			return fmt.Errorf("read update: %w", cmp.Or(context.Cause(watchCtx), err))
		}
		if err := a.checkUpdate(update); err != nil {
			return err
		}
		if err := a.installUpdate(ctx, update); err != nil {
			return err
		}
		a.canResume = true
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
	update.RemovedStreams = slices.DeleteFunc(update.RemovedStreams, func(number uint32) bool { return update.Snapshot || !a.table.hasStream(number) })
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
