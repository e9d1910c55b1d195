package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

// Files that the launcher adds to a node's bundle directory.
const (
	// LogFileName holds the output of all the node's processes.
	LogFileName = "log"
	pidFileName = "pid"
	// staleDirectoryName is a copy of the data directory from before the node's latest normal start.
	staleDirectoryName = "stale-data"

	privateFileMode      = 0o600
	privateDirectoryMode = 0o700
)

// ReadBundle returns the files of a node's bundle by name.
func ReadBundle(clusterDirectory, id string) (map[string][]byte, error) {
	directory := config.GetBundleDirectory(clusterDirectory, id)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	for _, entry := range entries {
		if files[entry.Name()], err = os.ReadFile(filepath.Join(directory, entry.Name())); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func writeBundle(directory string, files map[string][]byte) error {
	if err := os.MkdirAll(directory, privateDirectoryMode); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, data := range files {
		err = errors.Join(err, root.WriteFile(name, data, privateFileMode))
	}
	return err
}

// prepareDisk gives a stopped node the data directory that disk selects.
func prepareDisk(directory string, disk workload.Disk) error {
	data, stale := filepath.Join(directory, config.DataDirectoryName), filepath.Join(directory, staleDirectoryName)
	var err error
	switch disk {
	case workload.DiskEmpty:
		err = clearDirectory(data)
	case workload.DiskStale:
		err = replaceDirectory(data, stale)
	default:
		err = errors.Join(os.MkdirAll(data, privateDirectoryMode), replaceDirectory(stale, data))
	}
	if err != nil {
		return fmt.Errorf("prepare data directory: %w", err)
	}
	return nil
}

func clearDirectory(directory string) error {
	return errors.Join(os.RemoveAll(directory), os.Mkdir(directory, privateDirectoryMode))
}

// replaceDirectory makes destination a copy of source that only the owner can read.
func replaceDirectory(destination, source string) error {
	if err := errors.Join(clearDirectory(destination), os.CopyFS(destination, os.DirFS(source))); err != nil {
		return err
	}
	return filepath.WalkDir(destination, func(path string, entry os.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return os.Chmod(path, privateFileMode)
	})
}
