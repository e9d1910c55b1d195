package agent

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/testwait"
)

func TestRestartWithoutManagersUsesTheSavedTable(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		watch.sendUpdate(newSnapshot(11))
		expected := f.listApplied()[1:]
		f.stop()
		if info, err := os.Stat(f.agent.getPath(TableFileName)); err != nil || info.Mode() != 0o600 {
			t.Fatalf("Stat of the saved table = %v, %v; expected mode 0600", info, err)
		}

		f.isDown.Store(true)
		f.startAgent()
		if applied := f.listApplied(); !reflect.DeepEqual(applied, expected) || len(applied[0].Streams) != 1 {
			t.Fatalf("the node got %+v, expected %+v", applied, expected)
		}

		time.Sleep(time.Minute)
		f.isDown.Store(false)
		returnedAt := time.Now()
		if watch := <-f.watches; watch.request.Position != newPosition(11) || time.Since(returnedAt) > maxRetryDelay {
			t.Errorf("watch from %+v after %v, expected the saved position within %v", watch.request.Position, time.Since(returnedAt), maxRetryDelay)
		}
	})
}

func TestFailedSaveIsRetried(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		if err := os.RemoveAll(f.directory); err != nil {
			t.Fatal(err)
		}
		watch.sendUpdate(newSnapshot(11))
		time.Sleep(time.Minute)
		if err := os.Mkdir(f.directory, 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(maxSaveDelay)
		data, err := os.ReadFile(f.agent.getPath(TableFileName))
		if err != nil || must.Get(DecodeTableFile(data))[0].Position != newPosition(11) {
			t.Errorf("the table at index 11 was not saved: %v", err)
		}
	})
}

func TestCorruptSavedTableWaitsForAManager(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, _ *openWatch) {
		f.stop()
		if err := os.Truncate(f.agent.getPath(TableFileName), 50); err != nil {
			t.Fatal(err)
		}
		f.startAgent()
		(<-f.watches).sendUpdate(newSnapshot(20))
		f.expectAppliedIndices(20)
	})
}

// A gateway of commit c0872c7 saved testdata/table.json.
func TestUnsealedTableOpensWholeAndIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		if err := os.CopyFS(f.directory, os.DirFS("testdata")); err != nil {
			t.Fatal(err)
		}
		f.startAgent()
		path := f.agent.getPath(unsealedFileName)
		installed := f.listApplied()[0]
		if encoded := must.Get(json.Marshal(installed)); !bytes.Contains(must.Get(os.ReadFile(path)), encoded) {
			t.Fatalf("the node got %s, which differs from the saved snapshot", encoded)
		}
		installed.Position.Index++
		(<-f.watches).sendUpdate(sealSnapshot(installed.Position, "127.0.0.1:7000"))
		f.stop()
		if _, err := os.Stat(path); !os.IsNotExist(err) {
			t.Errorf("Stat of %s returned %v, expected that the file with the passphrases is gone", path, err)
		}
	})
}

// Opening a named pipe blocks, as a stalled disk does.
func TestStalledDiskBlocksNeitherUpdatesNorReportsNorTheExit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	if err := syscall.Mkfifo(filepath.Join(f.directory, TableFileName), tableFileMode); err != nil {
		t.Fatal(err)
	}
	f.runAgent()
	if err := (<-f.watches).writeUpdate(newSnapshot(10)); err != nil {
		t.Fatal(err)
	}
	testwait.PollUntil(t, 10*time.Second, time.Millisecond, "the node has installed and reported the update", func() bool {
		trySend(f.changes)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return len(f.applied) == 1 && len(f.reports) > 0 && f.reports[len(f.reports)-1].NeighborCopies == newPosition(10)
	})
	f.stop()
}

func TestDecodeTableFileNamesTheCause(t *testing.T) {
	encoded := must.Get(encodeTableFile(newSnapshot(10).Tables))
	for _, test := range []struct{ old, replacement, expected string }{
		{"version\x02", "version\x03", "format version is 3, this node supports 2"},
		{"manager-1", "manager-2", "checksum is"},
	} {
		_, err := DecodeTableFile(bytes.Replace(encoded, []byte(test.old), []byte(test.replacement), 1))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error with %q = %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func FuzzDecodeTableFile(f *testing.F) {
	f.Add(must.Get(encodeTableFile(newSnapshot(10).Tables)))
	f.Add(must.Get(encodeTableFile([]nodeapi.SealedTable{})))
	f.Fuzz(func(t *testing.T, data []byte) {
		tables, err := DecodeTableFile(data)
		if err != nil {
			return
		}
		if decoded, err := DecodeTableFile(must.Get(encodeTableFile(tables))); err != nil || len(decoded) != len(tables) {
			t.Errorf("decoded tables do not survive a round trip: %v", err)
		}
	})
}
