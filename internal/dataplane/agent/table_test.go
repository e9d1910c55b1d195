package agent

import (
	"bytes"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestRestartWithoutManagersUsesTheSavedTable(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, watch *openWatch) {
		changed := nodeapi.Stream{Number: 2, Input: &nodeapi.Input{URL: "srt://:9000?mode=listener&passphrase=0123456789"}}
		delta := newDelta(10, 11, changed)
		delta.RemovedStreams = []uint32{1}
		watch.sendUpdate(delta)
		f.stop()
		if info, err := os.Stat(f.agent.tablePath); err != nil || info.Mode() != 0o600 {
			t.Fatalf("Stat of the saved table = %v, %v; expected mode 0600", info, err)
		}

		f.isDown.Store(true)
		f.startAgent()
		if applied, expected := f.listApplied(), []nodeapi.Update{newSnapshot(11, changed)}; !reflect.DeepEqual(applied, expected) {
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

func TestRestartPrefersAManagerToTheSavedTable(t *testing.T) {
	runConnected(t, func(_ *testing.T, f *fixture, _ *openWatch) {
		f.stop()
		f.startAgent()
		(<-f.watches).sendUpdate(newSnapshot(20))
		f.expectAppliedIndices(20)
	})
}

func TestRestartWithSilentManagersUsesTheSavedTable(t *testing.T) {
	runConnected(t, func(_ *testing.T, f *fixture, _ *openWatch) {
		f.stop()
		f.startAgent()
		time.Sleep(3*watchTimeout + time.Millisecond)
		f.expectAppliedIndices(10)
	})
}

func TestCorruptSavedTableWaitsForAManager(t *testing.T) {
	runConnected(t, func(t *testing.T, f *fixture, _ *openWatch) {
		f.stop()
		if err := os.Truncate(f.agent.tablePath, 50); err != nil {
			t.Fatal(err)
		}
		f.isDown.Store(true)
		f.startAgent()
		f.isDown.Store(false)
		(<-f.watches).sendUpdate(newSnapshot(20))
		f.expectAppliedIndices(20)
	})
}

func TestDecodeTableFileNamesTheCause(t *testing.T) {
	encoded, err := encodeTableFile(new(newSnapshot(10)))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ old, replacement, expected string }{
		{`"version":1`, `"version":2`, "format version is 2, this node supports 1"},
		{`"index":10`, `"index":11`, "checksum is"},
	} {
		_, err := decodeTableFile(bytes.Replace(encoded, []byte(test.old), []byte(test.replacement), 1))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error with %s = %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func FuzzDecodeTableFile(f *testing.F) {
	seed, _ := encodeTableFile(new(newSnapshot(10, nodeapi.Stream{Number: 1, Routes: []nodeapi.Route{{Generation: 1}}})))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		snapshot, err := decodeTableFile(data)
		if err != nil {
			return
		}
		encoded, _ := encodeTableFile(snapshot)
		if decoded, err := decodeTableFile(encoded); err != nil || decoded.Position != snapshot.Position {
			t.Errorf("a decoded table does not survive a round trip: %v", err)
		}
	})
}
