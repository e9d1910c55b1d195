package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/client"
)

func newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Raise the cluster version after an upgrade", newRaiseVersionCommand())
}

func newRaiseVersionCommand() *cobra.Command {
	var flags apiFlags
	var version uint32
	writeText := func(output io.Writer, result api.ClusterVersion) error {
		_, err := fmt.Fprintf(output, "The cluster version %s %d.\n", flags.getResultVerb(), result.ClusterVersion)
		return err
	}
	cmd := &cobra.Command{
		Use:   "raise-version",
		Short: "Enable the behaviour of a newer build",
		Long: `Enable the behaviour of a newer build. This is refused unless every manager, relay and
gateway reports that it supports the version. Older builds cannot be used afterwards.`,
		Example: "  treecast cluster raise-version --dry-run",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAPICall(cmd, &flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.ClusterVersion, error) {
				return apiClient.RaiseClusterVersion(ctx, version)
			})
		},
	}
	flags.addChangeFlags(cmd, waitUntilCommitted)
	cmd.Flags().Uint32Var(&version, "to", nodeapi.MaxClusterVersion, "new cluster `version`")
	return cmd
}
