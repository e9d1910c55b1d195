package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/manager"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/control/tablediff"
)

func newRestoreCommand() *cobra.Command {
	var flags recoveryFlags
	var isDryRun bool
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Restore the managers' state from a backup",
		Long: `Start a new cluster epoch with the state in a backup. Changes made after the
backup are lost, except the revocations that any running node knows. Stop every
manager, run this on one of them, and then start all the managers that its node.json
lists. Relays and gateways keep running.

It asks the gateways what is on air, and lists what changes when the managers start.
With --dry-run it does only that, whether or not the managers run.`,
		Example: "  treecast restore --config /etc/treecast/manager/node.json --data-dir /var/lib/treecast/manager treecast.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			file, err := os.Open(arguments[0])
			if err != nil {
				return wrapUsageError(err)
			}
			defer file.Close()
			backup, err := verifyBackup(cmd, file)
			if err != nil {
				return newUsageError("%s: %w", arguments[0], err)
			}
			if isDryRun {
				return flags.previewBackup(cmd, backup)
			}
			return flags.restoreBackup(cmd, backup, file)
		},
	}
	flags.addTo(cmd)
	cmd.Flags().BoolVar(&isDryRun, "dry-run", false, "list what would change on air, and change nothing")
	return cmd
}

// verifiedBackup is a backup file that has been read once.
type verifiedBackup struct {
	store *store.Store
	// encodedState is the start of the file. The pages of the history follow it.
	encodedState []byte
	// historyRecordCount is zero unless the file has a complete history.
	historyRecordCount int
}

// verifyBackup only warns of a damaged history, which must not keep the cluster from being restored.
// It then leaves out the whole history, because a part would show the missing outages as good time.
func verifyBackup(cmd *cobra.Command, file io.Reader) (verifiedBackup, error) {
	var start bytes.Buffer
	restored, reader := store.New(), bufio.NewReader(io.TeeReader(file, &start))
	if _, err := replica.ReadBackup(reader, restored); err != nil {
		return verifiedBackup{}, err
	}
	backup := verifiedBackup{store: restored, encodedState: start.Next(start.Len() - reader.Buffered())}
	if recordCount, err := archive.ReadPages(io.MultiReader(&start, file), func(archive.Page) error { return nil }); err == nil {
		backup.historyRecordCount = recordCount
	} else {
		cmd.PrintErrf("Warning: the backup's history cannot be restored: %v\n", err)
	}
	return backup, nil
}

func (f *recoveryFlags) restoreBackup(cmd *cobra.Command, backup verifiedBackup, file io.ReaderAt) error {
	var expiredCount int
	result, err := f.startEpoch(cmd, func(recovery replica.Recovery) (_ replica.RecoveryResult, err error) {
		if backup.historyRecordCount > 0 {
			pages := io.NewSectionReader(file, int64(len(backup.encodedState)), math.MaxInt64)
			if expiredCount, err = manager.ImportHistory(cmd.Context(), recovery.DataDirectory, pages, f.node.newLogger(cmd)); err != nil {
				return replica.RecoveryResult{}, fmt.Errorf("restore the history, for which the manager must be stopped: %w", err)
			}
		}
		return recovery.RestoreBackup(cmd.Context(), bytes.NewReader(backup.encodedState))
	})
	if err != nil {
		return err
	}
	if expiredCount > 0 {
		cmd.PrintErrf("Warning: %d of the backup's %d history records were not restored. They are older than the retention, or than records that history_max_mb has deleted here.\n",
			expiredCount, backup.historyRecordCount)
	}
	result.HistoryRecordCount = backup.historyRecordCount - expiredCount
	return f.writeResult(cmd, result)
}

type backupPreview struct {
	manager.RestorePreview
	StreamCount        int `json:"stream_count"`
	HistoryRecordCount int `json:"history_record_count,omitempty"`
}

func (f *recoveryFlags) previewBackup(cmd *cobra.Command, backup verifiedBackup) error {
	node, credentials, err := f.loadManager()
	if err != nil {
		return err
	}
	if _, err := manager.PrepareEpoch(cmd.Context(), backup.store, credentials, node.Managers, backup.store.Load().Position().Epoch+1); err != nil {
		return err
	}
	restored := backup.store.Load()
	preview := manager.PreviewRestore(cmd.Context(), restored, manager.ReadStoredState(node.DataDirectory), credentials)
	cmd.PrintErrln("Dry run: nothing was changed.")
	return f.writeResult(cmd, backupPreview{preview, len(restored.ListStreams()), backup.historyRecordCount})
}

func (p backupPreview) formatText() string {
	return fmt.Sprintf("The backup has %d streams and %d history records.\n", p.StreamCount, p.HistoryRecordCount) + formatRestorePreview(p.RestorePreview)
}

func formatRestorePreview(preview manager.RestorePreview) string {
	var text strings.Builder
	if len(preview.Changes) > 0 {
		text.WriteString("Changes on air when the managers start with this state:\n")
	} else if len(preview.UnansweredGateways)+len(preview.NodeChanges) == 0 {
		text.WriteString("Nothing on air changes.\n")
	}
	for _, change := range preview.Changes {
		fmt.Fprintf(&text, "  %s, at %s\n", escapeText(change.Stream+" "+change.Effect), formatIDList(change.Gateways))
	}
	if len(preview.OutputChanges) > 0 {
		text.WriteString("Outputs whose content changes:\n")
	}
	for _, change := range preview.OutputChanges {
		fmt.Fprintf(&text, "  %s\n", escapeText(formatOutputChange(change)))
	}
	if len(preview.NodeChanges) > 0 {
		text.WriteString("Changes of the network:\n")
	}
	for _, change := range preview.NodeChanges {
		fmt.Fprintf(&text, "  %s\n", escapeText(change.Node+" "+change.Effect))
	}
	if version := preview.LoweredClusterVersion; version != nil {
		fmt.Fprintf(&text, "This state has cluster version %d, which undoes any later 'treecast cluster raise-version'.\n", *version)
	}
	if preview.LacksStoredState {
		text.WriteString("The changes of bookings that no gateway has yet are unknown, because this manager has no readable state.\n")
	}
	if len(preview.UnansweredGateways) > 0 {
		fmt.Fprintf(&text, "The changes at these gateways are unknown, because they did not answer: %s\n", formatIDList(preview.UnansweredGateways))
	}
	return text.String()
}

func formatOutputChange(change tablediff.OutputChange) string {
	if change.Before == change.After {
		return fmt.Sprintf("%s at %s: another input of %s", change.URL, change.Gateway, change.After)
	}
	return fmt.Sprintf("%s at %s: from %s to %s", change.URL, change.Gateway, cmp.Or(change.Before, "no stream"), cmp.Or(change.After, "no stream"))
}
