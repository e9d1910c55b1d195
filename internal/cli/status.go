package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newStatusCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Summarize the managers, nodes, links and streams",
		Example: `  treecast status --dir /tmp/cluster
  treecast status --wait --timeout 2m`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAPICall(cmd, &flags, writeStatus, func(ctx context.Context, apiClient *client.Client) (api.Status, error) {
				if flags.shouldWait {
					return apiClient.WaitUntilHealthy(ctx)
				}
				return apiClient.GetStatus(ctx)
			})
		},
	}
	flags.addReadFlags(cmd)
	cmd.Flags().BoolVar(&flags.shouldWait, "wait", false, "return only when every manager is ready, every node and link is up and every stream is active and protected")
	return cmd
}

func writeStatus(output io.Writer, status api.Status) error {
	table := newTextTable(output)
	table.addRow("Leader:", status.Leader)
	table.addRow("Managers:", formatManagers(status))
	table.addRow("Replica:", fmt.Sprintf("%s, version %s", status.Replica, status.Version))
	table.addRow("Log:", fmt.Sprintf("epoch %d, term %d, index %d", status.Epoch, status.Term, status.AppliedIndex))
	table.addRow("Topology:", fmt.Sprintf("version %d", status.TopologyVersion))
	table.addRow("Relays:", formatHealthCounts(status.Relays))
	table.addRow("Gateways:", formatHealthCounts(status.Gateways))
	table.addRow("Links:", formatHealthCounts(status.Links))
	table.addRow("Streams:", fmt.Sprintf("%d (%d installing, %d exposed)", status.StreamCount, status.InstallingStreamCount, status.ExposedStreamCount))
	if len(status.DrainingStreams) > 0 {
		table.addRow("Deleted, draining:", formatIDList(status.DrainingStreams))
	}
	addDrainRows(table, status.Drains)
	table.addRow("Cluster:", fmt.Sprintf("version %d", status.ClusterVersion))
	for _, build := range status.Builds {
		table.addRow("Build:", fmt.Sprintf("%s (up to cluster version %d) on %d managers, %d relays and %d gateways",
			build.Version, build.MaxClusterVersion, build.ManagerCount, build.RelayCount, build.GatewayCount))
	}
	for _, warning := range status.Warnings {
		table.addRow("Warning:", warning)
	}
	return table.flush()
}

// formatManagers lists the managers, with the state of each one that is not up.
func formatManagers(status api.Status) string {
	names := collectManagerIDs(status.Managers)
	for _, manager := range status.ManagerStates {
		if index := slices.Index(names, manager.ID); index >= 0 && manager.State != api.ManagerUp {
			names[index] = fmt.Sprintf("%s (%s)", manager.ID, manager.State)
		}
	}
	return formatIDList(names)
}

func formatHealthCounts(counts api.HealthCounts) string {
	return fmt.Sprintf("%d up, %d down, %d unknown", counts.Up, counts.Down, counts.Unknown)
}
