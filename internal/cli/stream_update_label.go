package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

// validateArguments requires an ID, or else --label, which then selects the streams and sets no label.
func (f *streamUpdateFlags) validateArguments(cmd *cobra.Command, arguments []string) error {
	if len(arguments) > 0 || len(f.labels) == 0 {
		if cmd.Flags().Changed("selection") {
			return errors.New("--selection needs --label without an ID")
		}
		return cobra.ExactArgs(1)(cmd, arguments)
	}
	for _, name := range []string{"if-match", "preempt", "take-outputs"} {
		if cmd.Flags().Changed(name) {
			return errors.New("--" + name + " needs an ID")
		}
	}
	// Cobra checks its flag groups next. As a selector, --label is no change, and --file does not exclude it.
	f.selectors = f.labels
	f.labels = nil
	cmd.Flag("label").Changed = false
	return nil
}

func (f *streamUpdateFlags) updateByLabel(cmd *cobra.Command) error {
	return runLineupChange(cmd, &f.apiFlags, func(ctx context.Context, apiClient *client.Client) (api.LineupDiff, error) {
		if err := f.completeRemovedOutputs(ctx, apiClient); err != nil {
			return api.LineupDiff{}, err
		}
		return apiClient.UpdateStreams(ctx, f.patch, client.UpdateOptions{Labels: f.selectors, Extension: f.extension, Selection: f.selection})
	})
}
