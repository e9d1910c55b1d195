package daemon

import (
	"context"
	"encoding/json"
	"os"

	"github.com/palomar-broadcast/treecast/internal/durable"
	"github.com/palomar-broadcast/treecast/internal/must"
)

const (
	selectionFileName = "selections.json"
	termFileName      = "term.json"
)

// sourceStateFile keeps a source gateway's spent selections, or its highest lease term, across a restart or a crash.
type sourceStateFile[T any] checkpointFile

// loadValue returns the zero value unless the file is readable.
func (f sourceStateFile[T]) loadValue() T {
	var value, zero T
	isLoaded := checkpointFile(f).runWithTimeout("cannot load the sources' state", func() error {
		data, err := os.ReadFile(f.path)
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &value)
	})
	if !isLoaded {
		return zero
	}
	return value
}

// startWriter returns a function for one goroutine, which replaces the file's content without waiting for the disk.
func (f sourceStateFile[T]) startWriter(ctx context.Context) (saveValue func(T)) {
	pending := make(chan T, 1)
	go func() {
		for {
			select {
			case value := <-pending:
				data := must.Get(json.Marshal(value))
				durable.SaveWithRetries(ctx, f.logger, f.path, func() error { return durable.WriteFile(f.path, data, 0o600) })
			case <-ctx.Done():
				return
			}
		}
	}()
	return func(value T) {
		select {
		case <-pending:
		default:
		}
		pending <- value
	}
}
