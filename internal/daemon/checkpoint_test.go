package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/durable"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestCorruptCheckpointIsDiscarded(t *testing.T) {
	file := checkpointFile{path: filepath.Join(t.TempDir(), checkpointFileName), logger: slog.New(slog.DiscardHandler)}
	streams := []pipeline.StreamCheckpoint{{Number: 7}, {Number: 9000}}
	file.save(pipeline.Checkpoint{Streams: streams})
	data := must.Get(os.ReadFile(file.path))
	loadStreams := func(content []byte) []pipeline.StreamCheckpoint {
		if err := os.WriteFile(file.path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return file.load().Streams
	}
	for _, intact := range [][]byte{data, data[:len(data)-durable.ChecksumSize]} {
		if loaded := loadStreams(intact); !reflect.DeepEqual(loaded, streams) {
			t.Errorf("an intact file of %d bytes has the streams %+v, expected %+v", len(intact), loaded, streams)
		}
	}
	for bit := range 8 * len(data) {
		corrupt := slices.Clone(data)
		corrupt[bit/8] ^= 1 << (bit % 8)
		if loaded := loadStreams(corrupt); loaded != nil && !reflect.DeepEqual(loaded, streams) {
			t.Fatalf("with bit %d flipped, the streams are %+v", bit, loaded)
		}
	}
}

func TestCheckpointKeepsItsTakes(t *testing.T) {
	file := checkpointFile{path: filepath.Join(t.TempDir(), checkpointFileName), logger: slog.New(slog.DiscardHandler)}
	expected := pipeline.TakeCheckpoint{IsComplete: true, Entries: []pipeline.SavedTake{{Number: 7, URL: "udp://192.0.2.1:6000", DueIn: 1e9}}}
	file.save(pipeline.Checkpoint{Streams: []pipeline.StreamCheckpoint{{Number: 7}}, Takes: expected})
	if loaded := file.load().Takes; !reflect.DeepEqual(loaded, expected) {
		t.Errorf("the takes are %+v, expected %+v", loaded, expected)
	}
}

// test/upgrade/testdata/record.sh has recorded the file.
func TestCheckpointOfTheReleasedBuildOpensWhole(t *testing.T) {
	var stored storedCheckpoint
	if err := stored.decode(must.Get(os.ReadFile("testdata/playout-79b422b.gob"))); err != nil || len(stored.Streams) != 1 {
		t.Fatalf("decode returned %v and %d streams, expected one", err, len(stored.Streams))
	}
	if s := stored.Streams[0]; s.ID != "feed" || s.Next.Epoch == 0 || len(s.Messages) != 1 || string(s.Messages[0].Data) != "buffered\n" {
		t.Errorf("the stream is %+v, expected feed with its position and one message", s)
	}
}
