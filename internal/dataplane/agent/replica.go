package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/palomar-broadcast/treecast/internal/dataplane/tablesync"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// exchangeTables gives the replica the events of the node's links, and runs its timers.
func (a *Agent) exchangeTables(ctx context.Context) {
	for {
		var events []tablesync.Event
		select {
		case events = <-a.options.TableEvents:
		case <-a.stepTimer.C:
		case <-ctx.Done():
			return
		}
		if a.updateReplica(ctx, func(now monotime.Time) error { a.replica.HandleEvents(now, events); return nil }) != nil {
			return // The node has stopped.
		}
	}
}

// updateReplica calls change with the mutex held, steps the replica, and does what it outputs.
func (a *Agent) updateReplica(ctx context.Context, change func(now monotime.Time) error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now, previousQuery := monotime.Now(), a.replica.GetQuery()
	err := change(now)
	output := a.replica.Step(now)
	a.stepTimer.Reset(output.Deadline.Sub(now))
	a.watchPosition.Store(new(a.replica.GetWatchPosition()))
	if a.replica.GetQuery() != previousQuery {
		trySend(a.registrationRequests)
	}
	if output.NeedsSave {
		trySend(a.saveRequests)
	}
	if len(output.Errors) > 0 {
		a.rejectionLog.Do(func() { a.options.Logger.Warn("table data was rejected", "error", output.Errors[0]) })
	}
	return errors.Join(err, a.passOutput(ctx, &output))
}

func (a *Agent) passOutput(ctx context.Context, output *tablesync.Output) error {
	if update := output.Update; update != nil {
		if update.Snapshot {
			a.addresses.named = update.Links
			update.Links = a.addresses.updateInstalled()
			trySend(a.resolveRequests)
		}
		if err := a.options.Node.Apply(ctx, update); err != nil {
			return fmt.Errorf("install update at %+v: %w", update.Position, err)
		}
		a.installedPosition = update.Position
		// No answer waits for a mere position, which the next periodic report carries.
		if output.NeedsSave || update.Snapshot || len(update.Streams) > 0 || len(update.RemovedStreams) > 0 {
			trySend(a.installations)
		}
	}
	if output.AnsweredQuery != 0 {
		a.options.Logger.Info("table is current", "position", a.installedPosition)
	} else if len(output.Frames) == 0 {
		return nil
	}
	return a.options.Node.AcceptTableOutput(ctx, output)
}
