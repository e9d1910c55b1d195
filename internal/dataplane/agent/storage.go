package agent

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/durable"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	tableFileMode = 0o600
	// During a burst of changes, saves are spaced by the size of the table.
	saveDelayPerStream = 50 * time.Millisecond
	maxSaveDelay       = 5 * time.Second
	// diskTimeout is how long the agent waits for the disk when it starts and when it stops. Nothing else waits for it.
	diskTimeout = time.Second
)

// runStorage does all of the agent's disk I/O, and never holds the mutex meanwhile. It closes loaded once it has read the saved tables.
func (a *Agent) runStorage(ctx context.Context, loaded chan<- struct{}) {
	if a.options.DataDirectory == "" {
		close(loaded)
		return
	}
	if err := a.loadTables(ctx); err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.options.Logger.Error("saved table is unusable; waiting for a manager or a neighbour", "directory", a.options.DataDirectory, "error", err)
	}
	close(loaded)
	a.saveChanges(ctx)
}

func waitForDisk(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(diskTimeout):
	}
}

func (a *Agent) loadTables(ctx context.Context) error {
	data, err := os.ReadFile(a.getPath(TableFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return a.loadUnsealedTable(ctx)
	} else if err != nil {
		return err
	}
	tables, err := DecodeTableFile(data)
	if err != nil {
		return err
	}
	return a.updateReplica(ctx, func(monotime.Time) error { return a.replica.RestoreTables(tables) })
}

func (a *Agent) loadUnsealedTable(ctx context.Context) error {
	data, err := os.ReadFile(a.getPath(unsealedFileName))
	if err != nil {
		return err
	}
	snapshot, err := decodeUnsealedFile(data)
	if err != nil {
		return err
	}
	return a.updateReplica(ctx, func(monotime.Time) error {
		a.replica.RestoreUnsealedTable(snapshot)
		return nil
	})
}

// saveChanges writes the tables after each change, and a pending one before it returns.
func (a *Agent) saveChanges(ctx context.Context) {
	for ctx.Err() == nil || len(a.saveRequests) > 0 {
		select {
		case <-a.saveRequests:
			// A delta reaches all nodes at once, and those that share a host would stall it if they saved together.
			_ = ctxtime.Sleep(ctx, rand.N(a.getSaveInterval()))
			tryReceive(a.saveRequests)
			durable.SaveWithRetries(ctx, a.options.Logger, a.getPath(TableFileName), a.saveTables)
			_ = ctxtime.Sleep(ctx, a.getSaveInterval()/2) // The loop checks ctx.
		case <-ctx.Done():
		}
	}
}

func (a *Agent) getSaveInterval() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return min(time.Duration(1+a.replica.CountStreams())*saveDelayPerStream, maxSaveDelay)
}

func (a *Agent) saveTables() error {
	a.mutex.Lock()
	tables := a.replica.ListTables()
	a.mutex.Unlock()
	if len(tables) == 0 {
		return nil
	}
	data, err := encodeTableFile(tables)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(a.getPath(TableFileName), data, tableFileMode); err != nil {
		return err
	}
	return os.RemoveAll(a.getPath(unsealedFileName))
}

func (a *Agent) getPath(fileName string) string {
	return filepath.Join(a.options.DataDirectory, fileName)
}
