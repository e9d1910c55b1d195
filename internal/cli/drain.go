package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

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
			drain, err = apiClient.WaitUntilDrainedAt(ctx, target, drain.StartAt)
			err = wrapWaitError(err)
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
	return !drain.Drained && !drain.StartAt.IsZero() && len(drain.BlockedStreams) == 0 && (drain.AllowExposed || len(drain.ExposedStreams) == 0)
}

func writeDrain(output io.Writer, drain api.Drain, verb string) error {
	table := newTextTable(output)
	table.addRow("Moving streams:", formatIDList(drain.MovingStreams))
	table.addRow("Exposed streams:", strings.Join(drain.ExposedStreams, ", "))
	table.addRow("Blocked streams:", strings.Join(drain.BlockedStreams, ", "))
	for _, warning := range drain.Warnings {
		table.addRow("Warning:", warning)
	}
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
		table, verdict := newTextTable(output), "in service"
		if drain.Drained {
			verdict = "still drained"
		}
		addDrainRows(table, drain.Drains)
		table.addRow(fmt.Sprintf("%s %s %s.", drain.Target, flags.getResultVerb(), verdict))
		return table.flush()
	}
	cmd := &cobra.Command{
		Use:               "undrain " + kind.placeholder,
		Short:             "Return a drained " + kind.noun + " to service",
		Example:           fmt.Sprintf("  treecast %s undrain %s --wait", kind.parentCommand, kind.exampleID),
		Args:              kind.validateArguments,
		ValidArgsFunction: flags.completeArgument(kind.listIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			startAt, err := getTimeFlag(cmd, "start", time.Time{})
			if err != nil {
				return err
			}
			return runAPICall(cmd, &flags, writeText, func(ctx context.Context, apiClient *client.Client) (api.Drain, error) {
				if err := kind.checkTarget(ctx, apiClient, arguments[0]); err != nil {
					return api.Drain{}, err
				}
				return endDrain(ctx, apiClient, arguments[0], startAt, flags.isWaiting())
			})
		},
	}
	cmd.Flags().String("start", "", "cancel the maintenance window that starts at this `time` (default: the drain in force, or else the only window, which a repeated undrain spares)")
	flags.addChangeFlags(cmd, "the "+kind.noun+" is up and the streams are protected again; it stays drained until it is up")
	return cmd
}

func endDrain(ctx context.Context, apiClient *client.Client, target string, startAt time.Time, shouldWait bool) (drain api.Drain, err error) {
	if shouldWait {
		if err := apiClient.WaitUntilUp(ctx, target); err != nil {
			return drain, err
		}
	}
	if startAt.IsZero() {
		drain, err = apiClient.EndDrain(ctx, target)
	} else {
		drain, err = apiClient.EndDrainAt(ctx, target, startAt)
	}
	if err != nil || !shouldWait {
		return drain, err
	}
	if err := apiClient.WaitUntilInService(ctx, target); err != nil {
		return drain, wrapWaitError(fmt.Errorf("%s is in service, but %w", drain.Target, err))
	}
	return drain, nil
}

// addDrainRows adds a row for each distinct drain, in order of start.
func addDrainRows(table textTable, drains []api.DrainWindow) {
	slices.SortFunc(drains, func(a, b api.DrainWindow) int {
		return cmp.Or(a.StartAt.Compare(b.StartAt), cmp.Compare(a.Target, b.Target))
	})
	for _, drain := range slices.Compact(drains) {
		name, text := "Booked drain:", drain.Target
		if drain.Drained {
			name = "Drain:"
		}
		if !drain.StartAt.IsZero() {
			text += ", from " + formatLocalTime(drain.StartAt, timeLayout)
		}
		if !drain.EndAt.IsZero() {
			text += ", until " + formatLocalTime(drain.EndAt, timeLayout)
		}
		if drain.AllowExposed {
			text += ", with --allow-exposed"
		}
		table.addRow(name, text)
	}
}

// writeDrainsOf writes the drains of a list of nodes or links.
func writeDrainsOf[Item any](output io.Writer, items []Item, getDrains func(Item) []api.DrainWindow) error {
	var drains []api.DrainWindow
	for _, item := range items {
		drains = append(drains, getDrains(item)...)
	}
	table := newTextTable(output)
	addDrainRows(table, drains)
	return table.flush()
}
