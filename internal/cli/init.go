package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func newInitCommand() *cobra.Command {
	var topologyFile, directory string
	var metricsPort uint16
	var isJSON bool
	cmd := &cobra.Command{
		Use:   "init --topology FILE --dir DIRECTORY",
		Short: "Write credentials and configuration for each node of a topology",
		Long: `Write a certificate authority, the first admin token, cluster.json and one bundle for
each node (DIRECTORY/nodes/ID). The topology must list managers and every address.

Run on an existing DIRECTORY, init adds the missing bundles and updates the list of
managers in the others. It never replaces a key. In the topology that the managers start
with, it changes only their addresses: use 'treecast topology apply' for the rest. To issue
a bundle again, for example for a new address, delete its directory first.`,
		Example: "  treecast init --topology topology.yaml --dir cluster --metrics-port 7410",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			network, err := topology.Load(topologyFile)
			if err != nil {
				return wrapUsageError(err)
			}
			if err := config.ValidateDeployment(network); err != nil {
				return newUsageError("%s: %w", topologyFile, err)
			}
			summaries, err := config.SyncBundles(directory, network, metricsPort)
			if err != nil {
				return err
			}
			return writeBundleSummaries(cmd, summaries, isJSON)
		},
	}
	cmd.Flags().StringVar(&topologyFile, "topology", "", "topology `file` with managers and addresses")
	cmd.Flags().StringVar(&directory, "dir", "", "output `directory`")
	cmd.Flags().Uint16Var(&metricsPort, "metrics-port", 0, "`port` on which relays and gateways serve metrics without authentication (default none)")
	addJSONFlag(cmd, &isJSON)
	requireFlags(cmd, "topology", "dir")
	return cmd
}

func writeBundleSummaries(cmd *cobra.Command, summaries []config.BundleSummary, isJSON bool) error {
	if isJSON {
		return writeJSON(cmd.OutOrStdout(), map[string]any{"bundles": summaries})
	}
	table := newTextTable(cmd.OutOrStdout(), "ID", "ROLE", "LISTEN ADDRESS", "CERTIFICATE", "EXPIRES", "BUNDLE")
	for _, summary := range summaries {
		action := "kept"
		if summary.IsIssued {
			action = "issued"
		}
		table.addRow(summary.ID, summary.Role, summary.ListenAddress, action, summary.ExpiresAt.Format(time.DateOnly), summary.Directory)
	}
	return table.flush()
}
