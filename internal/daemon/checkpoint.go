package daemon

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/pipeline"
	"github.com/palomar-broadcast/treecast/internal/durable"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	checkpointFileName = "playout.gob"
	// checkpointTimeout bounds how long a stalled disk delays a gateway's start or exit.
	checkpointTimeout = time.Second
)

// checkpointFile carries a gateway's playout buffers from one process to the next.
type checkpointFile struct {
	path   string
	logger *slog.Logger
}

// storedCheckpoint dates a checkpoint by the wall clock, which two processes share.
type storedCheckpoint struct {
	TakenAt time.Time
	Streams []pipeline.StreamCheckpoint
	Takes   pipeline.TakeCheckpoint
}

func (c *storedCheckpoint) decode(data []byte) error {
	reader := bytes.NewReader(data)
	// A checkpoint of the build 79b422b ends without a checksum.
	if err := gob.NewDecoder(reader).Decode(c); err != nil || reader.Len() == 0 {
		return err
	}
	_, err := durable.VerifyChecksum(data)
	return err
}

// save does not sync the file, because a checkpoint is obsolete before a host can reboot.
func (f checkpointFile) save(checkpoint pipeline.Checkpoint) {
	if len(checkpoint.Streams) == 0 {
		return
	}
	stored := storedCheckpoint{TakenAt: time.Now().Add(checkpoint.TakenAt.Sub(monotime.Now())), Streams: checkpoint.Streams, Takes: checkpoint.Takes}
	f.runWithTimeout("cannot save the playout buffers", func() error {
		var encoded bytes.Buffer
		if err := gob.NewEncoder(&encoded).Encode(stored); err != nil {
			return err
		}
		return os.WriteFile(f.path, durable.AppendChecksum(encoded.Bytes()), 0o600)
	})
}

// load also deletes the file, so that no message is played out twice.
func (f checkpointFile) load() pipeline.Checkpoint {
	var stored storedCheckpoint
	isLoaded := f.runWithTimeout("cannot load the playout buffers", func() error {
		data, err := os.ReadFile(f.path)
		if err != nil {
			return err
		}
		return errors.Join(os.Remove(f.path), stored.decode(data))
	})
	if !isLoaded {
		return pipeline.Checkpoint{}
	}
	return pipeline.Checkpoint{TakenAt: monotime.Now().Add(time.Until(stored.TakenAt)), Streams: stored.Streams, Takes: stored.Takes}
}

// runWithTimeout reports whether access has succeeded. It logs any failure but a missing file.
func (f checkpointFile) runWithTimeout(failureMessage string, access func() error) bool {
	result := make(chan error, 1)
	go func() { result <- access() }()
	var err error
	select {
	case err = <-result:
	case <-time.After(checkpointTimeout):
		err = fmt.Errorf("the disk has not answered in %v", checkpointTimeout)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn(failureMessage, "path", f.path, "error", err)
	}
	return err == nil
}
