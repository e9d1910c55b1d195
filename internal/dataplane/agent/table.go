package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	tableFileName    = "table.json"
	tableFileVersion = 1
	// tableFileMode keeps the SRT passphrases in a gateway's table private.
	tableFileMode = 0o600
	// During a burst of changes, saves are spaced by the size of the table.
	saveDelayPerStream = 50 * time.Millisecond
	maxSaveDelay       = 5 * time.Second
)

// table is the node's slice of one committed state.
type table struct {
	position nodeapi.Position
	links    []nodeapi.Link
	streams  map[uint32]nodeapi.Stream
}

func newTable() *table { return &table{streams: map[uint32]nodeapi.Stream{}} }

func (t *table) hasStream(number uint32) bool {
	_, found := t.streams[number]
	return found
}

func (t *table) apply(update *nodeapi.Update) {
	t.position = update.Position
	if update.Links != nil {
		t.links = update.Links
	}
	for _, number := range update.RemovedStreams {
		delete(t.streams, number)
	}
	for _, stream := range update.Streams {
		t.streams[stream.Number] = stream
	}
}

func (t *table) buildSnapshot() *nodeapi.Update {
	streams := slices.SortedFunc(maps.Values(t.streams), func(a, b nodeapi.Stream) int { return cmp.Compare(a.Number, b.Number) })
	return &nodeapi.Update{Position: t.position, Snapshot: true, Links: t.links, Streams: streams}
}

// tableFile is the stored form of a table.
type tableFile struct {
	Version int `json:"version"`
	// Checksum is the CRC-32 of Snapshot, an encoded nodeapi.Update.
	Checksum uint32          `json:"checksum"`
	Snapshot json.RawMessage `json:"snapshot"`
}

func encodeTableFile(snapshot *nodeapi.Update) ([]byte, error) {
	encoded, err := json.Marshal(snapshot)
	if err != nil {
		return nil, err
	}
	// json.Marshal of a tableFile would scan encoded again, which costs as much as encoding it.
	return fmt.Appendf(nil, `{"version":%d,"checksum":%d,"snapshot":%s}`, tableFileVersion, crc32.ChecksumIEEE(encoded), encoded), nil
}

func decodeTableFile(data []byte) (*nodeapi.Update, error) {
	var file tableFile
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	if file.Version != tableFileVersion {
		return nil, fmt.Errorf("format version is %d, this node supports %d", file.Version, tableFileVersion)
	}
	if checksum := crc32.ChecksumIEEE(file.Snapshot); checksum != file.Checksum {
		return nil, fmt.Errorf("checksum is %d, expected %d", checksum, file.Checksum)
	}
	snapshot := &nodeapi.Update{}
	if err := json.Unmarshal(file.Snapshot, snapshot); err != nil {
		return nil, err
	}
	snapshot.Snapshot = true
	return snapshot, nil
}

// installSavedTable does nothing if the node has a table. A file that cannot be
// used is no reason to stop: the next snapshot from a manager replaces it.
func (a *Agent) installSavedTable(ctx context.Context) {
	if _, hasTable := a.getPosition(); hasTable || a.options.DataDirectory == "" {
		return
	}
	switch err := a.loadTable(ctx); {
	case err == nil:
		a.options.Logger.Warn("no manager answers; using the saved table", "path", a.tablePath)
	case !errors.Is(err, fs.ErrNotExist):
		a.options.Logger.Error("saved table is unusable; waiting for a manager", "path", a.tablePath, "error", err)
	}
}

func (a *Agent) loadTable(ctx context.Context) error {
	data, err := os.ReadFile(a.tablePath)
	if err != nil {
		return err
	}
	snapshot, err := decodeTableFile(data)
	if err != nil {
		return err
	}
	return a.installUpdate(ctx, snapshot)
}

func (a *Agent) requestSave() {
	select {
	case a.saveRequests <- struct{}{}:
	default:
	}
}

// saveTables writes the table after each change, and a pending one before it returns.
func (a *Agent) saveTables(ctx context.Context) {
	for ctx.Err() == nil || len(a.saveRequests) > 0 {
		select {
		case <-a.saveRequests:
			// A delta reaches all nodes at once, and those that share a host would stall it if they saved together.
			_ = ctxtime.Sleep(ctx, rand.N(a.getSaveInterval()))
			tryReceive(a.saveRequests)
			a.mutex.Lock()
			snapshot := a.table.buildSnapshot()
			a.mutex.Unlock()
			if err := a.saveTable(snapshot); err != nil {
				a.options.Logger.Error("cannot save the table", "path", a.tablePath, "error", err)
			}
			_ = ctxtime.Sleep(ctx, a.getSaveInterval()/2) // The loop checks ctx.
		case <-ctx.Done():
		}
	}
}

func (a *Agent) getSaveInterval() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return min(time.Duration(1+len(a.table.streams))*saveDelayPerStream, maxSaveDelay)
}

func (a *Agent) saveTable(snapshot *nodeapi.Update) error {
	data, err := encodeTableFile(snapshot)
	if err != nil {
		return err
	}
	return renameio.WriteFile(a.tablePath, data, tableFileMode, renameio.WithTempDir(a.options.DataDirectory))
}
