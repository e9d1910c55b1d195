package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newStreamCommand() *cobra.Command {
	return newParentCommand("stream", "Create, inspect, change and delete streams",
		newStreamCreateCommand(), newStreamListCommand(), newStreamShowCommand(), newStreamReportCommand(), newStreamUpdateCommand(), newStreamSwitchCommand(),
		newStreamSuspendCommand(), newStreamResumeCommand(), newStreamTakeCommand(), newStreamReleaseCommand(), newStreamDeleteCommand(),
		newStreamExportCommand(), newStreamDiffCommand(), newStreamApplyCommand())
}

func newStreamListCommand() *cobra.Command {
	var flags apiFlags
	var filter client.StreamFilter
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List streams and whether they are on air",
		Example: `  treecast stream list
  treecast stream list --label event=final --site lax-1 --state lost`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if filter.From, err = getTimeFlag(cmd, "from", time.Time{}); err != nil {
				return err
			}
			if filter.To, err = getTimeFlag(cmd, "to", filter.From); err != nil {
				return err
			}
			if cmd.Flag("limit").Changed && filter.Limit < 1 {
				return newUsageError("--limit is %d, must be at least 1", filter.Limit)
			}
			filter.Summary = !flags.isJSON
			return runAPICall(cmd, &flags, writeStreamList, func(ctx context.Context, apiClient *client.Client) (api.StreamList, error) {
				streams, err := apiClient.ListStreams(ctx, filter)
				return api.StreamList{Streams: streams}, err
			})
		},
	}
	flags.addReadFlags(cmd)
	cmd.Flags().StringArrayVar(&filter.Labels, "label", nil, "select by `KEY[=VALUE]`; repeatable")
	cmd.Flags().StringVar(&filter.Site, "site", "", "select the streams that a `site` sends or receives")
	cmd.Flags().StringVar(&filter.State, "state", "", "select by `state`: scheduled, installing, active, preempted, or the input's waiting, on-air, lost or failed")
	cmd.Flags().String("from", "", "select the streams that end after this `time`: "+timeSyntax)
	cmd.Flags().String("to", "", "select the streams that start before this `time`")
	cmd.Flags().StringVar(&filter.After, "after", "", "list the streams whose ids follow this `id`")
	cmd.Flags().IntVar(&filter.Limit, "limit", 0, "list at most this `number` of streams (default all)")
	return cmd
}

func newStreamShowCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:               "show ID",
		Short:             "Show a stream's specification, paths and measurements",
		Example:           "  treecast stream show match-1",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: flags.completeArgument(listStreamIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runAPICall(cmd, &flags, writeStream, func(ctx context.Context, apiClient *client.Client) (api.Stream, error) {
				return apiClient.GetStream(ctx, arguments[0])
			})
		},
	}
	flags.addReadFlags(cmd)
	return cmd
}

func newStreamDeleteCommand() *cobra.Command {
	var flags apiFlags
	writeText := func(output io.Writer, stream api.Stream) error {
		_, err := fmt.Fprintf(output, "Stream %s %s deleted.\n", stream.ID, flags.getResultVerb())
		return err
	}
	var selectors []string
	var selection, etag string
	cmd := &cobra.Command{
		Use:     "delete {ID | --label KEY[=VALUE]}",
		Short:   "Close a stream's input, deliver what it accepted and release its reservations",
		Example: "  treecast stream delete match-1\n  treecast stream delete --label event=final --dry-run",
		Args: func(cmd *cobra.Command, arguments []string) error {
			if len(selectors) == 0 {
				return cobra.ExactArgs(1)(cmd, arguments)
			} else if len(arguments) > 0 {
				return errors.New("an ID and --label exclude each other")
			}
			return nil
		},
		ValidArgsFunction: flags.completeArgument(listStreamIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if cmd.Flags().Changed("selection") && (selection == "" || len(selectors) == 0) {
				return newUsageError("--selection needs --label, and the value that --dry-run printed")
			}
			if len(selectors) > 0 {
				return deleteStreamsByLabel(cmd, &flags, selectors, selection)
			}
			return runAPICall(cmd, &flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.Stream, error) {
				stream, err := apiClient.DeleteStreamIfMatch(ctx, arguments[0], etag)
				if err == nil && flags.isWaiting() {
					err = wrapWaitError(apiClient.WaitUntilReleased(ctx, arguments[0]))
				}
				return stream, err
			})
		},
	}
	cmd.Flags().StringArrayVar(&selectors, "label", nil, "delete every stream that has `KEY[=VALUE]`; repeatable, and all must match")
	cmd.Flags().StringVar(&selection, "selection", "", "with --label, delete only the streams of the --dry-run that printed this `value`")
	cmd.Flags().StringVar(&etag, "if-match", "", "delete the stream only if it still has this `etag`")
	cmd.MarkFlagsMutuallyExclusive("label", "if-match")
	flags.addChangeFlags(cmd, "the stream has drained and its reservations are released")
	return cmd
}

func deleteStreamsByLabel(cmd *cobra.Command, flags *apiFlags, selectors []string, selection string) error {
	writeText := func(output io.Writer, list api.StreamDeletion) error {
		table := newTextTable(output)
		for _, stream := range list.Streams {
			table.addRow(fmt.Sprintf("Stream %s %s deleted.", stream.ID, flags.getResultVerb()))
		}
		if len(list.Streams) == 0 {
			table.addRow("No stream matches.")
		} else if flags.isDryRun {
			table.addRow("To delete only these, replace --dry-run by --selection " + list.Selection)
		}
		return table.flush()
	}
	return runAPICall(cmd, flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.StreamDeletion, error) {
		deletion, err := apiClient.DeleteSelectedStreams(ctx, selection, selectors...)
		for _, stream := range deletion.Streams {
			if err == nil && flags.isWaiting() {
				err = wrapWaitError(apiClient.WaitUntilReleased(ctx, stream.ID))
			}
		}
		return deletion, err
	})
}
