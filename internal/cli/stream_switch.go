package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newStreamSwitchCommand() *cobra.Command {
	var flags streamFlags
	cmd := &cobra.Command{
		Use:   "switch ID primary|backup",
		Short: "Select one of a stream's two inputs",
		Long: `Select one of a stream's two inputs. The stream changes to it as soon as it has a signal,
and still changes to the other by itself if that signal is lost.`,
		Example:           "  treecast stream switch match-1 backup",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: flags.completeArgument(listStreamIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if arguments[1] == "" {
				return newUsageError("the input is empty, must be primary or backup")
			}
			return flags.runChange(cmd, func(ctx context.Context, apiClient *client.Client) (api.Stream, error) {
				return apiClient.UpdateStream(ctx, arguments[0], api.StreamPatch{SelectInput: api.InputName(arguments[1])})
			})
		},
	}
	flags.addChangeFlags(cmd, "the stream is active")
	return cmd
}
