package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newStreamSuspendCommand() *cobra.Command {
	return newSuspensionCommand("suspend", "Stop the delivery to receivers at once, and keep their reservations and outputs",
		func(receivers []string) api.StreamPatch { return api.StreamPatch{SuspendReceivers: receivers} })
}

func newStreamResumeCommand() *cobra.Command {
	return newSuspensionCommand("resume", "Deliver to suspended receivers again, which needs no capacity",
		func(receivers []string) api.StreamPatch { return api.StreamPatch{ResumeReceivers: receivers} })
}

func newSuspensionCommand(verb, summary string, buildPatch func(receivers []string) api.StreamPatch) *cobra.Command {
	var flags apiFlags
	var receivers []string
	cmd := &cobra.Command{
		Use:               verb + " ID --receivers SITE,...",
		Short:             summary,
		Example:           "  treecast stream " + verb + " match-1 --receivers lax-1,region=east",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: flags.completeArgument(listStreamIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if len(receivers) == 0 {
				return newUsageError("--receivers is missing or empty, must name a site or a label")
			}
			return runAPICall(cmd, &flags, writeStream, func(ctx context.Context, apiClient *client.Client) (api.Stream, error) {
				return apiClient.UpdateStream(ctx, arguments[0], buildPatch(receivers))
			})
		},
	}
	cmd.Flags().StringSliceVar(&receivers, "receivers", nil, "comma-separated `sites`; KEY=VALUE selects the receivers with that label")
	flags.addChangeFlags(cmd, waitUntilCommitted)
	return cmd
}
