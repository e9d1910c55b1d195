package control

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
)

const savedRunFile = "benchmark.json"

// savedRun is what Options.StateDirectory holds besides a copy of the cluster's directory.
type savedRun struct {
	Topology   api.Topology `json:"topology"`
	DrawnCount int          `json:"drawn_count"`
	StreamIDs  []string     `json:"stream_ids"`
}

// loadCluster copies the cluster that saveCluster has stored, and reports whether there is one.
func (b *benchmark) loadCluster() (isLoaded bool, err error) {
	if b.options.StateDirectory == "" {
		return false, nil
	}
	encoded, err := os.ReadFile(filepath.Join(b.options.StateDirectory, savedRunFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var saved savedRun
	if err := errors.Join(err, json.Unmarshal(encoded, &saved)); err != nil {
		return false, err
	}
	b.topology = saved.Topology
	b.drawnCount = saved.DrawnCount
	b.streamIDs = saved.StreamIDs
	if err := copyDirectory(b.directory, b.options.StateDirectory); err != nil {
		return false, err
	}
	b.config, err = config.BuildClusterConfig(b.directory, b.topology.Managers)
	return true, err
}

// saveCluster copies the cluster to Options.StateDirectory, for which it stops the managers.
func (b *benchmark) saveCluster(ctx context.Context) error {
	encoded, err := json.Marshal(savedRun{b.topology, b.drawnCount, b.streamIDs})
	if err != nil {
		return err
	}
	if err := b.killManagers(); err != nil {
		return err
	}
	if err := copyDirectory(b.options.StateDirectory, b.directory); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(b.options.StateDirectory, savedRunFile), encoded, 0o600); err != nil {
		return err
	}
	if err := b.startManagers(); err != nil {
		return err
	}
	return b.waitUntilSettled(ctx)
}

// copyDirectory is os.CopyFS that keeps the copies private, as keys must be.
func copyDirectory(destination, source string) error {
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		return err
	}
	return filepath.WalkDir(destination, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chmod(path, 0o700))
	})
}
