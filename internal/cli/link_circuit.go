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

func newLinkTestCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:   "test LINK",
		Short: "Measure a link's capacity, delay, loss and MTU on air",
		Long: `Measure a link's capacity, delay, loss and MTU in both directions, in up to a minute.

The test fills idle capacity at a rising rate, and backs off at the first sign of a queue or of
loss, so streams stay on air. The exit status is 0 only if the results confirm the topology.`,
		Example:           "  treecast link test nyc:chi",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: flags.completeArgument(listLinkIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			var test api.LinkTest
			err := runAPICall(cmd, &flags, writeLinkTest, func(ctx context.Context, apiClient *client.Client) (_ api.LinkTest, err error) {
				test, err = apiClient.TestLink(ctx, arguments[0])
				return test, err
			})
			if err == nil && len(test.Warnings) > 0 {
				return fmt.Errorf("the test of %s does not confirm the topology", test.Link)
			}
			return err
		},
	}
	flags.addTo(cmd)
	return cmd
}

func writeLinkTest(output io.Writer, test api.LinkTest) error {
	table := newTextTable(output, "FROM", "TO", "MBIT/S", "DECLARED", "LIMIT", "DELAY MS", "LOSS", "DATAGRAMS", "MTU")
	for _, arc := range []api.ArcTest{test.AToB, test.BToA} {
		table.addRow(arc.From, arc.To, formatMbps(arc.CapacityBps), formatMbps(arc.DeclaredCapacityBps), arc.Limit,
			test.DelayMs, fmt.Sprintf("%.2f%%", arc.LossPercent), arc.DatagramCount, arc.MTU)
	}
	for _, warning := range test.Warnings {
		table.addRow("Warning: " + warning)
	}
	return table.flush()
}

func newLinkDerateCommand() *cobra.Command {
	var flags apiFlags
	var spec api.DeratingSpec
	var reverseMbps float64
	var isCleared bool
	cmd := &cobra.Command{
		Use:   "derate LINK (--capacity-mbps RATE | --clear)",
		Short: "Lower a link's capacity, and move streams off it until the others fit",
		Long: `Lower a link's capacity, and move streams off it without packet loss until the others fit.

Streams that have no other plan stay on the link, with an alarm. With --wait or --dry-run, the
exit status is 0 only if the reservations fit.`,
		Example:           "  treecast link derate nyc:chi --capacity-mbps 200 --wait\n  treecast link derate nyc:chi --clear",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: flags.completeArgument(listLinkIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if cmd.Flags().Changed("reverse-capacity-mbps") {
				spec.ReverseCapacityMbps = &reverseMbps
			}
			if isCleared == cmd.Flags().Changed("capacity-mbps") || (isCleared && spec.ReverseCapacityMbps != nil) {
				return newUsageError("give either --capacity-mbps, with an optional --reverse-capacity-mbps, or --clear")
			}
			var derating api.Derating
			writeText := func(output io.Writer, derating api.Derating) error {
				return writeDerating(output, derating, flags.getResultVerb())
			}
			err := runAPICall(cmd, &flags, writeText, func(ctx context.Context, apiClient *client.Client) (_ api.Derating, err error) {
				if isCleared {
					derating, err = apiClient.EndDerating(ctx, arguments[0])
				} else if derating, err = apiClient.DerateLink(ctx, arguments[0], spec); err == nil && flags.isWaiting() {
					derating, err = apiClient.WaitUntilDerated(ctx, arguments[0])
					err = wrapWaitError(err)
				}
				return derating, err
			})
			if err == nil && !derating.Fits && (flags.shouldWait || flags.isDryRun) {
				return fmt.Errorf("%s %s overbooked", derating.Link, flags.getResultVerb())
			}
			return err
		},
	}
	flags.addChangeFlags(cmd, "no stream is moving")
	cmd.Flags().Float64Var(&spec.CapacityMbps, "capacity-mbps", 0, "`rate` that the link delivers from its first end to its second")
	cmd.Flags().Float64Var(&reverseMbps, "reverse-capacity-mbps", 0, "`rate` of the other direction (default --capacity-mbps)")
	cmd.Flags().BoolVar(&isCleared, "clear", false, "restore the capacity of the topology")
	return cmd
}

func writeDerating(output io.Writer, derating api.Derating, verb string) error {
	table := newTextTable(output)
	if !derating.Derated {
		table.addRow(fmt.Sprintf("%s %s at the capacity of the topology.", derating.Link, verb))
		return table.flush()
	}
	table.addRow("Capacity:", fmt.Sprintf("%v Mbit/s, and %v in reverse", derating.CapacityMbps, derating.ReverseCapacityMbps))
	table.addRow("Moving streams:", formatIDList(derating.MovingStreams))
	if !slices.Equal(derating.MovedStreams, derating.MovingStreams) { // A preview has the same streams in both.
		table.addRow("Moved streams:", formatIDList(derating.MovedStreams))
	}
	table.addRow("Blocked streams:", strings.Join(derating.BlockedStreams, ", "))
	verdict := "streams are still moving (--wait waits for them)"
	if derating.Fits {
		verdict = "its reservations fit"
	} else if len(derating.BlockedStreams) > 0 {
		verdict = "the blocked streams exceed it: lower a rate, delete a stream or free capacity elsewhere"
	}
	table.addRow(fmt.Sprintf("%s %s derated, and %s.", derating.Link, verb, verdict))
	return table.flush()
}
