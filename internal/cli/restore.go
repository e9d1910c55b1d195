package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/control/manager"
	"github.com/palomar-broadcast/treecast/internal/control/manager/store"
	"github.com/palomar-broadcast/treecast/internal/control/replica"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

func newRestoreCommand() *cobra.Command {
	var flags recoveryFlags
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Restore the managers' state from a backup",
		Long: `Start a new cluster epoch with the state in a backup. Changes made after the
backup are lost, except the revocations that any running node knows. Stop every
manager, run this on one of them, and then start all the managers that its node.json
lists. Relays and gateways keep running.`,
		Example: "  treecast restore --config /etc/treecast/manager/node.json --data-dir /var/lib/treecast/manager treecast.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			backup, err := os.Open(arguments[0])
			if err != nil {
				return wrapUsageError(err)
			}
			defer backup.Close()
			err = flags.startEpoch(cmd, func(recovery replica.Recovery) (replica.RecoveryResult, error) {
				return recovery.RestoreBackup(cmd.Context(), backup)
			})
			if errors.Is(err, replica.ErrInvalidBackup) {
				return newUsageError("%s: %w", arguments[0], err)
			}
			return err
		},
	}
	flags.addTo(cmd)
	return cmd
}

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
			return flags.startEpoch(cmd, func(recovery replica.Recovery) (replica.RecoveryResult, error) {
				return recovery.RecoverLog(cmd.Context())
			})
		},
	}
	flags.addTo(cmd)
	return cmd
}

// recoveryFlags holds the flags of the commands that start a cluster epoch.
type recoveryFlags struct {
	node     nodeFlags
	minEpoch uint64
	isJSON   bool
}

type recoveryResult struct {
	replica.RecoveryResult
	manager.EpochSummary
	StreamCount int      `json:"stream_count"`
	Managers    []string `json:"managers"`
}

func (f *recoveryFlags) addTo(cmd *cobra.Command) {
	f.node.addTo(cmd)
	cmd.Flags().Uint64Var(&f.minEpoch, "min-epoch", 0, "lowest `number` for the new epoch, if no relay can report the last one")
	addJSONFlag(cmd, &f.isJSON)
}

// startEpoch calls start for the manager that the flags select, and writes the result.
func (f *recoveryFlags) startEpoch(cmd *cobra.Command, start func(replica.Recovery) (replica.RecoveryResult, error)) error {
	node, credentials, err := f.node.loadNode(pki.RoleManager)
	if err != nil {
		return err
	}
	recovered := store.New()
	var summary manager.EpochSummary
	epoch, err := start(replica.Recovery{
		ID: node.ID, DataDirectory: node.DataDirectory, Members: node.Managers, StateMachine: recovered, MinEpoch: f.minEpoch,
		ClientTLS: func(peerID string) *tls.Config { return credentials.NewClientTLSConfig(pki.FormatServerName(peerID)) },
		Prepare: func(ctx context.Context, epoch uint64) (err error) {
			summary, err = manager.PrepareEpoch(ctx, recovered, credentials, node.Managers, epoch)
			return err
		},
	})
	if err != nil {
		return err
	}
	if epoch.RespondingRelayCount == 0 && f.minEpoch == 0 {
		cmd.PrintErrf("Warning: no relay responded. If the cluster has reached epoch %d before, repeat with a higher --min-epoch.\n", epoch.Epoch)
	}
	result := recoveryResult{
		RecoveryResult: epoch,
		EpochSummary:   summary,
		StreamCount:    len(recovered.Load().ListStreams()),
		Managers:       collectManagerIDs(node.Managers),
	}
	if f.isJSON {
		return writeJSON(cmd.OutOrStdout(), result)
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), result.formatText())
	return err
}

func (r recoveryResult) formatText() string {
	text := fmt.Sprintf("Epoch %d starts with %d streams. The previous storage is in %s.\n%d nodes responded, and added %d revocations.\n",
		r.Epoch, r.StreamCount, r.ArchiveDirectory, r.RespondingNodeCount, r.RecoveredRevocationCount)
	if r.AdminToken != "" {
		text += "Each admin token is revoked or expires. Save this new one, which cannot be read again: " + r.AdminToken + "\n"
	}
	return text + "Now start " + formatIDList(r.Managers) + ".\n"
}
