package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/document"
	"github.com/palomar-broadcast/treecast/internal/lineup"
)

func newStreamExportCommand() *cobra.Command {
	var flags apiFlags
	var selectors []string
	cmd := &cobra.Command{
		Use:     "export",
		Short:   "Write the specifications of streams as YAML, without their secrets",
		Example: "  treecast stream export --label event=final > final.yaml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAPICall(cmd, &flags, writeLineupYAML, func(ctx context.Context, apiClient *client.Client) (api.Lineup, error) {
				return apiClient.GetLineup(ctx, selectors...)
			})
		},
	}
	flags.addReadFlags(cmd)
	cmd.Flags().StringArrayVar(&selectors, "label", nil, "select by `KEY[=VALUE]`; repeatable, and all must match")
	return cmd
}

func writeLineupYAML(output io.Writer, exported api.Lineup) error {
	return document.WriteYAML(output, exported)
}

// lineupFlags holds the flags that stream apply and stream diff share.
type lineupFlags struct {
	apiFlags
	options     client.ApplyOptions
	shouldPrune bool
}

func (f *lineupFlags) addPruneFlags(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.shouldPrune, "prune", false, "delete the streams that match --label and that FILE omits")
	cmd.Flags().StringArrayVar(&f.options.PruneLabels, "label", nil, "with --prune, `KEY[=VALUE]` of the streams that may be deleted; repeatable, and all must match")
}

func newStreamApplyCommand() *cobra.Command {
	var flags lineupFlags
	cmd := &cobra.Command{
		Use:   "apply FILE",
		Short: "Create and update the streams of a YAML or JSON file, all or none",
		Long: `Create and update the streams of a YAML or JSON file, all or none. A FILE of - is standard input.

A field that FILE omits returns to its default, but a URL keeps a secret that is omitted or REDACTED.
Streams that FILE omits stay as they are, unless --prune and --label select them.`,
		Example: `  treecast stream export --label event=final > final.yaml   # then edit it
  treecast stream diff final.yaml --prune --label event=final
  treecast stream apply final.yaml --prune --label event=final --wait`,
		Args: cobra.ExactArgs(1),
		RunE: flags.applyFile,
	}
	flags.addChangeFlags(cmd, "each changed stream is active, scheduled or released")
	flags.addPruneFlags(cmd)
	addLineupSelectionFlag(cmd, &flags.options.Selection)
	return cmd
}

func newStreamDiffCommand() *cobra.Command {
	flags := lineupFlags{apiFlags: apiFlags{isDryRun: true}}
	cmd := &cobra.Command{
		Use:     "diff FILE",
		Short:   "List what 'stream apply FILE' would create (+), delete (-) and update (~)",
		Example: "  treecast stream diff final.yaml",
		Args:    cobra.ExactArgs(1),
		RunE:    flags.applyFile,
	}
	flags.addTo(cmd)
	flags.addPruneFlags(cmd)
	return cmd
}

func addLineupSelectionFlag(cmd *cobra.Command, selection *string) {
	cmd.Flags().StringVar(selection, "selection", "", "fail if one of the streams has changed since the dry run that printed this `value`")
}

func (f *lineupFlags) applyFile(cmd *cobra.Command, arguments []string) error {
	if f.shouldPrune != (len(f.options.PruneLabels) > 0) {
		return newUsageError("--prune and --label need each other: the label selects the streams that may be deleted")
	}
	parsed, err := readLineupFile(cmd, arguments[0])
	if err != nil {
		return wrapUsageError(err)
	}
	return runLineupChange(cmd, &f.apiFlags, func(ctx context.Context, apiClient *client.Client) (api.LineupDiff, error) {
		return apiClient.ApplyLineup(ctx, parsed, f.options)
	})
}

func readLineupFile(cmd *cobra.Command, path string) (api.Lineup, error) {
	if path == "-" {
		return lineup.Read("standard input", cmd.InOrStdin())
	}
	file, err := os.Open(path)
	if err != nil {
		return api.Lineup{}, fmt.Errorf("read lineup: %w", err)
	}
	defer file.Close()
	return lineup.Read(path, file)
}

// runLineupChange submits a change of many streams, waits for it if --wait is set, and writes the differences.
func runLineupChange(cmd *cobra.Command, flags *apiFlags, submit func(context.Context, *client.Client) (api.LineupDiff, error)) error {
	if selection := cmd.Flag("selection"); selection != nil && selection.Changed && selection.Value.String() == "" {
		return newUsageError("--selection is empty, must be the value that a dry run printed")
	}
	writeText := func(output io.Writer, diff api.LineupDiff) error {
		return writeLineupDiff(output, diff, flags.isDryRun)
	}
	return runAPICall(cmd, flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.LineupDiff, error) {
		diff, err := submit(ctx, apiClient)
		if err == nil && flags.isWaiting() {
			err = wrapWaitError(apiClient.WaitUntilApplied(ctx, diff))
		}
		return diff, err
	})
}

var lineupActionSigns = map[api.LineupAction]string{api.LineupCreate: "+", api.LineupUpdate: "~", api.LineupDelete: "-"}

func writeLineupDiff(output io.Writer, diff api.LineupDiff, isDryRun bool) error {
	buffer := bufio.NewWriter(output)
	for _, change := range diff.Changes {
		fmt.Fprintln(buffer, lineupActionSigns[change.Action], "stream", escapeText(change.ID))
		for _, field := range change.Fields {
			fmt.Fprintf(buffer, "    %s: %s\n", escapeText(field.Name), escapeText(field.Describe()))
		}
	}
	fmt.Fprintf(buffer, "Changes: %d. Unchanged streams: %d.\n", len(diff.Changes), diff.UnchangedCount)
	if isDryRun && len(diff.Changes) > 0 {
		fmt.Fprintln(buffer, "To fail if one of these streams changes meanwhile, add --selection", escapeText(diff.Selection))
	}
	return buffer.Flush()
}
