package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

// drainTargetKind holds what differs between the drain commands of relays and of links.
type drainTargetKind struct {
	parentCommand, noun, placeholder, exampleID string
	listIDs                                     idLister
}

// validateArguments accepts one id of this kind. Only a link id has a colon.
func (k drainTargetKind) validateArguments(cmd *cobra.Command, arguments []string) error {
	if err := cobra.ExactArgs(1)(cmd, arguments); err != nil {
		return err
	}
	if strings.Contains(arguments[0], ":") && !k.isLink() {
		return k.newTargetError(arguments[0])
	}
	return nil
}

func (k drainTargetKind) isLink() bool { return k.parentCommand == "link" }

func (k drainTargetKind) newTargetError(target string) error {
	return fmt.Errorf("%s is %q, must be a %s such as %s", k.placeholder, target, k.noun, k.exampleID)
}

// checkTarget keeps an incomplete link id, such as "nyc" for "nyc:chi", from draining a whole node.
func (k drainTargetKind) checkTarget(ctx context.Context, apiClient *client.Client, target string) error {
	if !k.isLink() || strings.Contains(target, ":") {
		return nil
	}
	nodes, err := apiClient.ListNodes(ctx)
	if slices.ContainsFunc(nodes, func(node api.Node) bool { return node.ID == target }) {
		return wrapUsageError(k.newTargetError(target))
	}
	return err
}

func newDrainCommand(kind drainTargetKind) *cobra.Command {
	var flags apiFlags
	var options client.DrainOptions
	cmd := &cobra.Command{
		Use:   "drain " + kind.placeholder,
		Short: "Move every stream off a " + kind.noun + " without packet loss",
		Long: "Move every stream off a " + kind.noun + ` without packet loss.

With --wait or --dry-run, the exit status is 0 only if the result is safe to power off.`,
		Example: fmt.Sprintf("  treecast %[1]s drain %[2]s --dry-run\n  treecast %[1]s drain %[2]s --allow-exposed --wait",
			kind.parentCommand, kind.exampleID),
		Args:              kind.validateArguments,
		ValidArgsFunction: flags.completeArgument(kind.listIDs),
		RunE: func(cmd *cobra.Command, arguments []string) (err error) {
			if options.StartAt, options.EndAt, err = getWindowFlags(cmd); err != nil {
				return err
			}
			return runDrain(cmd, &flags, kind, arguments[0], options)
		},
	}
	flags.addChangeFlags(cmd, "no stream is moving")
	addWindowFlags(cmd, "the maintenance window")
	cmd.Flags().BoolVar(&options.AllowExposed, "allow-exposed", false, "accept that streams lose protection without the "+kind.noun)
	return cmd
}

func runDrain(cmd *cobra.Command, flags *apiFlags, kind drainTargetKind, target string, options client.DrainOptions) error {
	var isSafe bool
	writeText := func(output io.Writer, drain api.Drain) error { return writeDrain(output, drain, flags.getResultVerb()) }
	err := runAPICall(cmd, flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.Drain, error) {
		if err := kind.checkTarget(ctx, apiClient, target); err != nil {
			return api.Drain{}, err
		}
		drain, err := apiClient.StartDrain(ctx, target, options)
		if err == nil && flags.isWaiting() {
			drain, err = apiClient.WaitUntilDrained(ctx, target)
		}
		isSafe = drain.SafeToPowerOff || (!flags.isDryRun && isBookedWithoutConflict(drain))
		return drain, err
	})
	if err == nil && !isSafe && (flags.shouldWait || flags.isDryRun) {
		return fmt.Errorf("%s %s unsafe to power off", target, flags.getResultVerb())
	}
	return err
}

func isBookedWithoutConflict(drain api.Drain) bool {
	return !drain.Drained && !drain.StartAt.IsZero() && len(drain.BlockedStreams)+len(drain.ExposedStreams) == 0
}

func writeDrain(output io.Writer, drain api.Drain, verb string) error {
	table := newTextTable(output)
	table.addRow("Moving streams:", formatIDList(drain.MovingStreams))
	table.addRow("Exposed streams:", strings.Join(drain.ExposedStreams, ", "))
	table.addRow("Blocked streams:", strings.Join(drain.BlockedStreams, ", "))
	verdict := "unsafe to power off: streams are still moving (--wait waits for them)"
	switch {
	case drain.SafeToPowerOff:
		verdict = "safe to power off"
	case isBookedWithoutConflict(drain):
		verdict = "booked for a drain from " + formatLocalTime(drain.StartAt, timeLayout)
	case len(drain.BlockedStreams) > 0:
		verdict = "unsafe to power off: the blocked streams have no plan without it"
	case len(drain.ExposedStreams) > 0:
		verdict = "unsafe to power off: the exposed streams lose protection (--allow-exposed --wait accepts that)"
	}
	table.addRow(fmt.Sprintf("%s %s %s.", drain.Target, verb, verdict))
	return table.flush()
}

func newUndrainCommand(kind drainTargetKind) *cobra.Command {
	var flags apiFlags
	writeText := func(output io.Writer, drain api.Drain) error {
		_, err := fmt.Fprintf(output, "%s %s in service.\n", drain.Target, flags.getResultVerb())
		return err
	}
	cmd := &cobra.Command{
		Use:               "undrain " + kind.placeholder,
		Short:             "Return a drained " + kind.noun + " to service",
		Example:           fmt.Sprintf("  treecast %s undrain %s --wait", kind.parentCommand, kind.exampleID),
		Args:              kind.validateArguments,
		ValidArgsFunction: flags.completeArgument(kind.listIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runAPICall(cmd, &flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.Drain, error) {
				if err := kind.checkTarget(ctx, apiClient, arguments[0]); err != nil {
					return api.Drain{}, err
				}
				if flags.isWaiting() {
					return endDrainAndWait(ctx, apiClient, arguments[0])
				}
				return apiClient.EndDrain(ctx, arguments[0])
			})
		},
	}
	flags.addChangeFlags(cmd, "the "+kind.noun+" is up and the streams are protected again; it stays drained until it is up")
	return cmd
}

func endDrainAndWait(ctx context.Context, apiClient *client.Client, target string) (api.Drain, error) {
	if err := apiClient.WaitUntilUp(ctx, target); err != nil {
		return api.Drain{}, err
	}
	drain, err := apiClient.EndDrain(ctx, target)
	if err != nil {
		return drain, err
	}
	if err := apiClient.WaitUntilProtected(ctx); err != nil {
		return drain, fmt.Errorf("%s is in service, but %w", drain.Target, err)
	}
	return drain, nil
}
