package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newStreamTakeCommand() *cobra.Command {
	var flags apiFlags
	var spec api.TakeSpec
	cmd := &cobra.Command{
		Use:   "take ID --receivers SITE,...",
		Short: "Switch the outputs of sites to this stream, now or between two times",
		Example: `  treecast stream take game --receivers region=east --dry-run
  treecast stream take game --receivers region=east --start 19:00 --end 22:00`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: flags.completeArgument(listStreamIDs),
		RunE: func(cmd *cobra.Command, arguments []string) (err error) {
			if len(spec.Receivers) == 0 {
				return newUsageError("--receivers is missing or empty, must name a site or a label")
			}
			if spec.StartAt, spec.EndAt, err = getWindowFlags(cmd); err != nil {
				return err
			}
			return runAPICall(cmd, &flags, writeTakes, func(ctx context.Context, apiClient *client.Client) (api.TakeResult, error) {
				return apiClient.TakeStream(ctx, arguments[0], spec)
			})
		},
	}
	cmd.Flags().StringSliceVar(&spec.Receivers, "receivers", nil, "comma-separated `sites`; KEY=VALUE selects the sites with that label")
	cmd.Flags().StringVar(&spec.From, "from", "", "the `stream` that has the outputs, where several streams have some")
	addWindowFlags(cmd, "the take")
	flags.addChangeFlags(cmd, waitUntilCommitted)
	return cmd
}

func newStreamReleaseCommand() *cobra.Command {
	var flags apiFlags
	var receivers []string
	cmd := &cobra.Command{
		Use:   "release ID",
		Short: "Return the outputs that this stream has taken, and cancel its booked takes",
		Example: `  treecast stream release game
  treecast stream release game --receivers bos-1`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: flags.completeArgument(listStreamIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if cmd.Flags().Changed("receivers") && len(receivers) == 0 {
				return newUsageError("--receivers is empty, must name a site or a label; omit it to release every site")
			}
			writeText := func(output io.Writer, result api.TakeResult) error {
				return writeRelease(output, result, flags.getResultVerb())
			}
			return runAPICall(cmd, &flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.TakeResult, error) {
				return apiClient.ReleaseStream(ctx, arguments[0], receivers...)
			})
		},
	}
	cmd.Flags().StringSliceVar(&receivers, "receivers", nil, "comma-separated `sites`; KEY=VALUE selects the sites with that label (default all)")
	flags.addChangeFlags(cmd, waitUntilCommitted)
	return cmd
}

func writeTakes(output io.Writer, result api.TakeResult) error {
	table := newTextTable(output, "SITE", "FROM", "TO", "START", "END", "PAUSE MS", "RETURN PAUSE MS")
	for _, take := range result.Takes {
		table.addRow(take.Site, take.From, take.Stream, formatLocalTime(take.StartAt, timeLayout), formatLocalTime(take.EndAt, timeLayout),
			take.StartPauseMs, take.ReturnPauseMs)
	}
	if err := table.flush(); err != nil {
		return err
	}
	if len(result.SkippedSites) > 0 {
		fmt.Fprintf(output, "Skipped, because they have no outputs: %s.\n", escapeText(formatIDList(result.SkippedSites)))
	}
	startMs, returnMs := result.GetLongestPauses()
	_, err := fmt.Fprintf(output, "Decoders pause for up to %v ms at the take and %v ms at the return.\n", startMs, returnMs)
	return err
}

func writeRelease(output io.Writer, result api.TakeResult, verb string) error {
	if len(result.Takes) == 0 {
		_, err := fmt.Fprintln(output, "The stream has no take to release.")
		return err
	}
	table := newTextTable(output, "SITE", "RETURNS TO", "START", "END", "PAUSE MS")
	for _, take := range result.Takes {
		table.addRow(take.Site, take.From, formatLocalTime(take.StartAt, timeLayout), formatLocalTime(take.EndAt, timeLayout), take.ReturnPauseMs)
	}
	if err := table.flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "Each of these takes %s released.\n", verb)
	return err
}
