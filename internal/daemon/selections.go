package daemon

import (
	"context"
	"encoding/json"
	"os"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/durable"
	"github.com/palomar-broadcast/treecast/internal/must"
)

const selectionFileName = "selections.json"

// selectionFile keeps a gateway's spent selections across a restart or a crash.
type selectionFile checkpointFile

func (f selectionFile) loadSelections() []gateway.SpentSelection {
	var selections []gateway.SpentSelection
	isLoaded := checkpointFile(f).runWithTimeout("cannot load the spent input selections", func() error {
		data, err := os.ReadFile(f.path)
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &selections)
	})
	if !isLoaded {
		return nil
	}
	return selections
}

// startWriter returns a function for one goroutine, which replaces the file's content without waiting for the disk.
func (f selectionFile) startWriter(ctx context.Context) (saveSelections func([]gateway.SpentSelection)) {
	pending := make(chan []gateway.SpentSelection, 1)
	go func() {
		for {
			select {
			case selections := <-pending:
				data := must.Get(json.Marshal(selections))
				durable.SaveWithRetries(ctx, f.logger, f.path, func() error { return durable.WriteFile(f.path, data, 0o600) })
			case <-ctx.Done():
				return
			}
		}
	}()
	return func(selections []gateway.SpentSelection) {
		select {
		case <-pending:
		default:
		}
		pending <- selections
	}
}
