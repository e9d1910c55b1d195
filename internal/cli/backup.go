package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/durable"
)

type backupResult struct {
	File        string           `json:"file"`
	Position    nodeapi.Position `json:"position"`
	StreamCount int              `json:"stream_count"`
}

func newBackupCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the managers' state to a file",
		Long: `Save the topology, streams, tokens and events of a running cluster, and verify
that the result can be restored. The file holds SRT passphrases, so it gets mode 0600.`,
		Example: "  treecast backup --config cluster.json treecast.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runAPICall(cmd, &flags, writeBackupText, func(ctx context.Context, apiClient *client.Client) (backupResult, error) {
				return saveBackup(ctx, apiClient, arguments[0])
			})
		},
	}
	flags.addTo(cmd)
	return cmd
}

// saveBackup replaces path only with a complete, verified backup.
func saveBackup(ctx context.Context, apiClient *client.Client, path string) (backupResult, error) {
	data, err := apiClient.GetBackup(ctx)
	if err != nil {
		return backupResult{}, err
	}
	restored := store.New()
	position, err := replica.ReadBackup(bytes.NewReader(data), restored)
	if err != nil {
		return backupResult{}, err
	}
	if err := durable.WriteFile(path, data, 0o600); err != nil {
		return backupResult{}, fmt.Errorf("write %s: %w", path, err)
	}
	return backupResult{File: path, Position: position, StreamCount: len(restored.Load().ListStreams())}, nil
}

func writeBackupText(output io.Writer, result backupResult) error {
	_, err := fmt.Fprintf(output, "Saved %d streams at log index %d to %s.\n", result.StreamCount, result.Position.Index, result.File)
	return err
}
