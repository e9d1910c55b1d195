package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newLinkCommand() *cobra.Command {
	kind := drainTargetKind{parentCommand: "link", noun: "link or risk group", placeholder: "LINK", exampleID: "nyc:chi", listIDs: listLinkIDs}
	return newParentCommand("link", "List, test, derate and drain links",
		newLinkListCommand(), newLinkReportCommand(), newLinkTestCommand(), newLinkDerateCommand(), newDrainCommand(kind), newUndrainCommand(kind))
}

func newLinkListCommand() *cobra.Command {
	var flags apiFlags
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List each link's health, and its reservations and load in Mbit/s for each direction",
		Example: "  treecast link list\n  treecast link list --at \"2027-03-06 15:00\"",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			at, err := getTimeFlag(cmd, "at", time.Time{})
			if err != nil {
				return err
			}
			return runAPICall(cmd, &flags, writeLinkList, func(ctx context.Context, apiClient *client.Client) (api.LinkList, error) {
				links, err := apiClient.ListLinksAt(ctx, at)
				return api.LinkList{Links: links}, err
			})
		},
	}
	flags.addReadFlags(cmd)
	cmd.Flags().String("at", "", "show the reservations at a future `time`: "+timeSyntax)
	return cmd
}

func writeLinkList(output io.Writer, list api.LinkList) error {
	table := newTextTable(output, "LINK", "TO", "STATE", "DELAY MS", "CAPACITY", "PRIMARY", "SPARE", "FREE", "RESERVED", "MEASURED")
	for _, link := range list.Links {
		state := appendCause(string(link.State), link.DownReason)
		if link.DegradeReason != "" {
			state = appendCause("degraded", link.DegradeReason)
		}
		if link.BackupOnly {
			state += ", backup only"
		}
		if link.Drained {
			state += ", drained"
		}
		if link.AToB.DeratedBps+link.BToA.DeratedBps > 0 {
			state += ", derated"
		}
		addArc := func(to string, arc api.Arc) {
			reservedPercent := 100 * (arc.UsableBps - arc.FreeBps) / max(1, arc.UsableBps)
			table.addRow(link.ID, to, state, link.DelayMs, formatMbps(arc.CapacityBps), formatMbps(arc.PrimaryBps),
				formatMbps(arc.SpareBps), formatMbps(arc.FreeBps), fmt.Sprintf("%d%%", reservedPercent), formatMbps(arc.MeasuredBps))
		}
		addArc(link.B, link.AToB)
		addArc(link.A, link.BToA)
	}
	if err := table.flush(); err != nil {
		return err
	}
	for _, link := range list.Links {
		if link.DownDetail != "" {
			fmt.Fprintf(output, "%s is down: %s\n", link.ID, link.DownDetail)
		}
		writeUsableCapacity(output, link, link.B, link.AToB)
		writeUsableCapacity(output, link, link.A, link.BToA)
		for _, warning := range link.Warnings {
			fmt.Fprintf(output, "Warning: %s: %s\n", link.ID, warning)
		}
	}
	return writeDrainsOf(output, list.Links, func(link api.Link) []api.DrainWindow { return link.Drains })
}

// writeUsableCapacity explains why less than the capacity of the direction to node to can be reserved, if so.
func writeUsableCapacity(output io.Writer, link api.Link, to string, arc api.Arc) {
	var causes []string
	if arc.DeratedBps > 0 {
		causes = append(causes, "it is derated to "+formatMbps(arc.DeratedBps))
	}
	if arc.BurstLimitBps > 0 && arc.BurstLimitBps < arc.CapacityBps {
		causes = append(causes, fmt.Sprintf("burst_bytes %d limits it to %s", link.BurstBytes, formatMbps(arc.BurstLimitBps)))
	}
	if link.OverheadBytes > 0 {
		causes = append(causes, fmt.Sprintf("overhead_bytes is %d", link.OverheadBytes))
	}
	if len(causes) > 0 {
		fmt.Fprintf(output, "%s has %s usable Mbit/s to %s: %s\n", link.ID, formatMbps(arc.UsableBps), to, strings.Join(causes, ", and "))
	}
}
