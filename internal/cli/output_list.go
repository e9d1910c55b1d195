package cli

import (
	"cmp"
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newOutputCommand() *cobra.Command {
	return newParentCommand("output", "Inspect the outputs of the sites", newOutputListCommand())
}

func newOutputListCommand() *cobra.Command {
	var flags apiFlags
	var filter client.OutputFilter
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List what each output carries, and what comes next",
		Example: `  treecast output list
  treecast output list --site region=east --stream game`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAPICall(cmd, &flags, writeOutputList, func(ctx context.Context, apiClient *client.Client) (api.OutputList, error) {
				outputs, err := apiClient.ListOutputs(ctx, filter)
				return api.OutputList{Outputs: outputs}, err
			})
		},
	}
	flags.addReadFlags(cmd)
	cmd.Flags().StringSliceVar(&filter.Sites, "site", nil, "comma-separated `sites`; KEY=VALUE selects the sites with that label")
	cmd.Flags().StringVar(&filter.Stream, "stream", "", "select the outputs that this `stream` has, carries or will carry")
	return cmd
}

func writeOutputList(writer io.Writer, list api.OutputList) error {
	table := newTextTable(writer, "SITE", "OUTPUT", "STREAM", "CARRIES", "NEXT", "AT")
	for _, output := range list.Outputs {
		carries, next, at := output.Carries, "", ""
		if output.IsSuspended {
			carries = appendCause(carries, "suspended")
		}
		if len(output.Next) > 0 {
			next = cmp.Or(output.Next[0].Stream, "nothing")
			at = formatLocalTime(output.Next[0].At, timeLayout)
		}
		table.addRow(cmp.Or(output.Gateway, output.Site), output.URL, output.Stream, carries, next, at)
	}
	return table.flush()
}
