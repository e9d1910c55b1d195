// Package durable stores files so that a crash leaves the old or the new content, and so that a reader detects corruption.
package durable

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/palomar-broadcast/treecast/internal/ctxtime"
)

const (
	bufferSize    = 64 << 10
	retryInterval = 2 * time.Second
)

// WriteFile replaces the file at path atomically, and returns once the disk has the content and the directory entry.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return WriteStream(path, mode, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteStream is WriteFile for the content that encode writes.
func WriteStream(path string, mode fs.FileMode, encode func(io.Writer) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(mode))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // It only removes the temporary file after another error.
	buffered := bufio.NewWriterSize(file, bufferSize)
	if err := encode(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// Rename is os.Rename within one directory, and returns once the disk has the new name.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(newPath))
}

// SyncDirectory returns once the disk has the entries of the directory at path.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// SaveWithRetries calls save until it succeeds, or until it has failed after the end of ctx. It logs the first failure.
func SaveWithRetries(ctx context.Context, logger *slog.Logger, path string, save func() error) {
	err := save()
	if err != nil {
		logger.Error("cannot save a file", "path", path, "retry_interval", retryInterval, "error", err)
	}
	for ; err != nil && ctx.Err() == nil; err = save() {
		_ = ctxtime.Sleep(ctx, retryInterval) // The loop checks ctx.
	}
}
