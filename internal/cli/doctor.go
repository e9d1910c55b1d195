package cli

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/internal/doctor"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func newDoctorCommand() *cobra.Command {
	var options doctor.Options
	var topologyFile string
	var isJSON bool
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check that this host can run a node",
		Long: `Check the kernel and the socket buffer limits of this host. With --config, also check the
node's certificate, key, data directory, ports, and its connection to each manager. With
--topology too, check the node's address and the route's MTU on each link.

Run it as the node's user. The exit status is 1 if a check fails, and 0 if there are only warnings.`,
		Example: `  treecast doctor
  treecast doctor --config /etc/treecast/relay/node.json --data-dir /var/lib/treecast/relay --topology topology.yaml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if options.NodeFile == "" && (topologyFile != "" || options.DataDirectory != "") {
				return newUsageError("--topology and --data-dir need --config")
			}
			if topologyFile != "" {
				network, err := topology.Load(topologyFile)
				if err == nil {
					options.Graph, err = topology.NewGraph(network)
				}
				if err != nil {
					return wrapUsageError(err)
				}
			}
			findings := doctor.RunChecks(cmd.Context(), options)
			if err := writeFindings(cmd, findings, isJSON); err != nil {
				return err
			}
			if slices.ContainsFunc(findings, func(finding doctor.Finding) bool { return finding.Result == doctor.Failed }) {
				return errors.New("a check failed")
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&options.NodeFile, "config", "", "node.json `file` of the node's bundle")
	cmd.Flags().StringVar(&options.DataDirectory, "data-dir", "", "`directory` for the node's state (default data_directory of node.json)")
	cmd.Flags().StringVar(&topologyFile, "topology", "", "topology `file` with addresses")
	addJSONFlag(cmd, &isJSON)
	return cmd
}

func writeFindings(cmd *cobra.Command, findings []doctor.Finding, isJSON bool) error {
	if isJSON {
		return writeJSON(cmd.OutOrStdout(), map[string]any{"checks": findings})
	}
	table := newTextTable(cmd.OutOrStdout(), "RESULT", "CHECK", "DETAIL")
	for _, finding := range findings {
		table.addRow(finding.Result, finding.Check, finding.Detail)
	}
	return table.flush()
}
