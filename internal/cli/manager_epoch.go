package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/control/manager"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func newManagerNewEpochCommand() *cobra.Command {
	var flags recoveryFlags
	cmd := &cobra.Command{
		Use:   "new-epoch",
		Short: "Recover a cluster from the disk of one manager",
		Long: `Start a new cluster epoch with this manager's stored state, after most managers or
most witnesses are permanently lost. Changes that this manager has not stored are lost.
Stop every manager, run this on one of them, and then start all the managers that
its node.json lists.`,
		Example: "  treecast manager new-epoch --config /etc/treecast/manager/node.json --data-dir /var/lib/treecast/manager",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result, err := flags.startEpoch(cmd, func(recovery replica.Recovery) (replica.RecoveryResult, error) {
				return recovery.RecoverLog(cmd.Context())
			})
			if err != nil {
				return err
			}
			return flags.writeResult(cmd, result)
		},
	}
	flags.addTo(cmd)
	return cmd
}

// recoveryFlags holds the flags of the commands that start a cluster epoch.
type recoveryFlags struct {
	node          nodeFlags
	minEpoch      uint64
	assumeStopped bool
	isJSON        bool
}

type recoveryResult struct {
	replica.RecoveryResult
	manager.EpochSummary
	manager.RestorePreview
	StreamCount        int      `json:"stream_count"`
	Managers           []string `json:"managers"`
	HistoryRecordCount int      `json:"history_record_count,omitempty"`
}

func (f *recoveryFlags) addTo(cmd *cobra.Command) {
	f.node.addTo(cmd)
	cmd.Flags().Uint64Var(&f.minEpoch, "min-epoch", 0, "lowest `number` for the new epoch, if no relay can report the last one")
	cmd.Flags().BoolVar(&f.assumeStopped, "assume-stopped", false, "continue although several managers or relays are unreachable; they must not be running")
	addJSONFlag(cmd, &f.isJSON)
}

// loadManager refuses the default data directory in the package's layout, because the unit does not use it.
func (f *recoveryFlags) loadManager() (*config.Node, *pki.Credentials, error) {
	const packagedDefault, unitDirectory = "/etc/treecast/manager/data", "/var/lib/treecast/manager"
	node, credentials, err := f.node.loadNode(pki.RoleManager)
	if err == nil && f.node.dataDirectory == "" && strings.HasSuffix(node.DataDirectory, packagedDefault) {
		if _, statErr := os.Stat(node.DataDirectory); statErr != nil {
			err = newUsageError("--data-dir is required, because the default %s does not exist; the package's unit uses %s", node.DataDirectory, unitDirectory)
		}
	}
	return node, credentials, err
}

// startEpoch calls start for the manager that the flags select.
func (f *recoveryFlags) startEpoch(cmd *cobra.Command, start func(replica.Recovery) (replica.RecoveryResult, error)) (recoveryResult, error) {
	node, credentials, err := f.loadManager()
	if err != nil {
		return recoveryResult{}, err
	}
	recovered, stored := store.New(), manager.ReadStoredState(node.DataDirectory)
	var summary manager.EpochSummary
	epoch, err := start(replica.Recovery{
		ID: node.ID, DataDirectory: node.DataDirectory, Members: node.Managers, StateMachine: recovered, MinEpoch: f.minEpoch, AssumeStopped: f.assumeStopped,
		ClientTLS: func(peerID string) *tls.Config { return credentials.NewClientTLSConfig(pki.FormatServerName(peerID)) },
		Prepare: func(ctx context.Context, epoch uint64) (err error) {
			summary, err = manager.PrepareEpoch(ctx, recovered, credentials, node.Managers, epoch)
			return err
		},
	})
	if errors.Is(err, replica.ErrUnreachableWitnesses) {
		err = fmt.Errorf("%w; make them reachable, or check that they are stopped and repeat with --assume-stopped", err)
	}
	if err != nil {
		return recoveryResult{}, err
	}
	if epoch.RespondingRelayCount == 0 && f.minEpoch == 0 {
		cmd.PrintErrf("Warning: no relay responded. If the cluster has reached epoch %d before, repeat with a higher --min-epoch.\n", epoch.Epoch)
	}
	if stored == nil {
		cmd.PrintErrf("Warning: %s had no readable state. This has an effect only if %s is started with that data directory.\n", node.DataDirectory, node.ID)
	}
	if len(epoch.UnansweredRelays) > 0 {
		cmd.PrintErrf("Warning: these relays did not answer, and may still support the previous epoch: %s. Start %s before the other managers.\n",
			formatIDList(epoch.UnansweredRelays), node.ID)
	}
	return recoveryResult{
		RestorePreview: manager.PreviewRestore(context.WithoutCancel(cmd.Context()), recovered.Load(), stored, credentials),
		RecoveryResult: epoch,
		EpochSummary:   summary,
		StreamCount:    len(recovered.Load().ListStreams()),
		Managers:       collectManagerIDs(node.Managers),
	}, nil
}

func (f *recoveryFlags) writeResult(cmd *cobra.Command, result interface{ formatText() string }) error {
	if f.isJSON {
		return writeJSON(cmd.OutOrStdout(), result)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), result.formatText())
	return err
}

func (r recoveryResult) formatText() string {
	text := fmt.Sprintf("Epoch %d starts with %d streams. The previous storage is in %s.\n%d nodes responded, and added %d revocations.\n",
		r.Epoch, r.StreamCount, r.ArchiveDirectory, r.RespondingNodeCount, r.RecoveredRevocationCount)
	if r.AdminToken != "" {
		text += "Each admin token is revoked or expires. Save this new one, which cannot be read again: " + r.AdminToken + "\n"
	}
	if r.HistoryRecordCount > 0 {
		text += fmt.Sprintf("The history now includes the backup's %d records.\n", r.HistoryRecordCount)
	}
	return text + formatRestorePreview(r.RestorePreview) + "Now start " + formatIDList(r.Managers) + ".\n"
}
