package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/durable"
)

type backupResult struct {
	File               string           `json:"file"`
	Position           nodeapi.Position `json:"position"`
	StreamCount        int              `json:"stream_count"`
	HistoryRecordCount int              `json:"history_record_count"`
}

func newBackupCommand() *cobra.Command {
	var flags apiFlags
	var includesHistory bool
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the managers' state to a file",
		Long: `Save the topology, streams, tokens and events of a running cluster, and verify
that the result can be restored. The file holds SRT passphrases, so it gets mode 0600.`,
		Example: "  treecast backup --config cluster.json treecast.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runAPICall(cmd, &flags, writeBackupText, func(ctx context.Context, apiClient *client.Client) (backupResult, error) {
				return saveBackup(ctx, apiClient, arguments[0], func(file io.Writer) (int, error) {
					if !includesHistory {
						return 0, nil
					}
					return copyHistory(cmd.Context(), apiClient, file, flags.timeout)
				})
			})
		},
	}
	flags.addTo(cmd)
	cmd.Flags().BoolVar(&includesHistory, "history", false, "also save the delivery history; --timeout then applies to each of its pages")
	return cmd
}

// saveBackup replaces path only with a complete, verified backup.
func saveBackup(ctx context.Context, apiClient *client.Client, path string, appendHistory func(io.Writer) (recordCount int, err error)) (backupResult, error) {
	target, err := resolveBackupFile(path)
	if err != nil {
		return backupResult{}, err
	}
	data, err := apiClient.GetBackup(ctx)
	if err != nil {
		return backupResult{}, err
	}
	restored := store.New()
	position, err := replica.ReadBackup(bytes.NewReader(data), restored)
	if err != nil {
		return backupResult{}, err
	}
	result := backupResult{File: path, Position: position, StreamCount: len(restored.Load().ListStreams())}
	err = durable.WriteStream(target, 0o600, func(file io.Writer) (err error) {
		if _, err = file.Write(data); err == nil {
			result.HistoryRecordCount, err = appendHistory(file)
		}
		return err
	})
	if err != nil {
		return backupResult{}, fmt.Errorf("write %s: %w", path, err)
	}
	return result, nil
}

// resolveBackupFile returns the file that a backup to path replaces or creates.
func resolveBackupFile(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", newUsageError("%s is not a regular file", path)
	}
	return filepath.EvalSymlinks(path)
}

// copyHistory verifies each page of the history and writes it to file.
func copyHistory(ctx context.Context, apiClient *client.Client, file io.Writer, pageTimeout time.Duration) (recordCount int, err error) {
	for lastKey := ""; ; {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := apiClient.GetHistoryBackupPage(pageContext, lastKey)
		if cancel(); err != nil {
			return 0, fmt.Errorf("get the history: %w", err)
		}
		content, err := archive.ReadPage(bufio.NewReader(bytes.NewReader(page)))
		if err == nil {
			_, err = file.Write(page)
		}
		entries := content.Entries
		if err != nil || len(entries) == 0 {
			return recordCount, err
		}
		lastKey, recordCount = entries[len(entries)-1].Key, recordCount+len(entries)
	}
}

func writeBackupText(output io.Writer, result backupResult) error {
	_, err := fmt.Fprintf(output, "Saved %d streams at log index %d, and %d history records, to %s.\n", result.StreamCount, result.Position.Index, result.HistoryRecordCount, result.File)
	return err
}
