package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newManagerAddCommand() *cobra.Command {
	var flags apiFlags
	var member api.TopologyManager
	cmd := &cobra.Command{
		Use:   "add ID",
		Short: "Add a manager to the cluster",
		Long: `Add a manager that already runs with an empty data directory, or change the
addresses of a member. The manager gets a vote once it has stored the log.`,
		Example: "  treecast manager add manager-4 --address 10.0.0.4:7400 --config cluster.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			member.ID = arguments[0]
			return runAPICall(cmd, &flags, writeManagersText, func(ctx context.Context, apiClient *client.Client) (api.Status, error) {
				return apiClient.AddManager(ctx, member)
			})
		},
	}
	flags.addTo(cmd)
	cmd.Flags().StringVar(&member.Address, "address", "", "`host:port` of the manager's API")
	cmd.Flags().StringVar(&member.RaftAddress, "raft-address", "", "`host:port` for replication (default the port after --address)")
	requireFlags(cmd, "address")
	return cmd
}

func newManagerRemoveCommand() *cobra.Command {
	return newManagerRevocationCommand("remove", "Remove a manager, and revoke its credentials until it is added again", (*client.Client).RemoveManager)
}

func newManagerRevokeCommand() *cobra.Command {
	cmd := newManagerRevocationCommand("revoke", "Revoke a manager's id permanently, and remove it if it is a member", (*client.Client).RevokeManager)
	cmd.Flags().Bool("allow-unknown", false, "accept an id of which the cluster has no record")
	return cmd
}

func newManagerRevocationCommand(name, summary string, call func(*client.Client, context.Context, string) (api.Status, error)) *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:     name + " ID",
		Short:   summary,
		Long:    summary + ".\nThe command refuses to leave fewer than two managers, or no responding majority.",
		Example: "  treecast manager " + name + " manager-2 --config cluster.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if allowsUnknown, _ := cmd.Flags().GetBool("allow-unknown"); allowsUnknown { // Only revoke has this flag.
				call = (*client.Client).RevokeUnknownManager
			}
			return runAPICall(cmd, &flags, writeManagersText, func(ctx context.Context, apiClient *client.Client) (api.Status, error) {
				return call(apiClient, ctx, arguments[0])
			})
		},
	}
	flags.addTo(cmd)
	return cmd
}

func writeManagersText(output io.Writer, status api.Status) error {
	table := newTextTable(output, "MANAGER", "ADDRESS", "RAFT ADDRESS")
	for _, member := range status.Managers {
		table.addRow(member.ID, member.Address, member.RaftAddress)
	}
	return table.flush()
}

func collectManagerIDs(managers []api.TopologyManager) []string {
	return collectIDs(managers, func(manager api.TopologyManager) string { return manager.ID })
}
