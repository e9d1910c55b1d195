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
	var isJSON, measuresThroughput bool
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check that this host can run a node",
		Long: `Check the kernel and the socket buffer limits of this host. With --config, also check the
node's certificate, key, data directory, ports, and its connection to each manager. With
--topology too, check the node's address and the route's MTU on each link.

--measure-throughput finds the throughput_mbps of a relay on this host. It loads every core for
one or two minutes, so do not use it beside a node that carries streams.

Run it as the node's user. The exit status is 1 if a check fails, and 0 if there are only warnings.`,
		Example: `  treecast doctor
  treecast doctor --measure-throughput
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
			report := doctorReport{Checks: findings}
			if measuresThroughput {
				finding, throughputMbps := measureThroughput(cmd)
				report = doctorReport{append(findings, finding), throughputMbps}
			}
			if err := writeFindings(cmd, report, isJSON); err != nil {
				return err
			}
			if slices.ContainsFunc(report.Checks, func(finding doctor.Finding) bool { return finding.Result == doctor.Failed }) {
				return errors.New("a check failed")
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&options.NodeFile, "config", "", "node.json `file` of the node's bundle")
	cmd.Flags().StringVar(&options.DataDirectory, "data-dir", "", "`directory` for the node's state (default data_directory of node.json)")
	cmd.Flags().StringVar(&topologyFile, "topology", "", "topology `file` with addresses")
	cmd.Flags().BoolVar(&measuresThroughput, "measure-throughput", false, "also measure the rate that a relay sustains on this host")
	addJSONFlag(cmd, &isJSON)
	return cmd
}

type doctorReport struct {
	Checks         []doctor.Finding `json:"checks"`
	ThroughputMbps int64            `json:"throughput_mbps,omitempty"`
}

func writeFindings(cmd *cobra.Command, report doctorReport, isJSON bool) error {
	if isJSON {
		return writeJSON(cmd.OutOrStdout(), report)
	}
	table := newTextTable(cmd.OutOrStdout(), "RESULT", "CHECK", "DETAIL")
	for _, finding := range report.Checks {
		table.addRow(finding.Result, finding.Check, finding.Detail)
	}
	return table.flush()
}
