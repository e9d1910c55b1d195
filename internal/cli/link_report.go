package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newLinkReportCommand() *cobra.Command {
	var flags reportFlags
	cmd := &cobra.Command{
		Use:               "report LINK",
		Short:             "Report a circuit's downtime, apart from maintenance and that of its nodes",
		Example:           "  treecast link report nyc:chi --from 2027-03-01 --to 2027-04-01 --csv",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: flags.completeArgument(listLinkIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			writeText := writeLinkReportTable
			if flags.isCSV {
				writeText = writeLinkReportCSV
			}
			return runAPICall(cmd, &flags.apiFlags, writeText, func(ctx context.Context, apiClient *client.Client) (api.LinkHistory, error) {
				return apiClient.GetLinkHistory(ctx, arguments[0], flags.from, flags.to)
			})
		},
	}
	flags.addReportFlags(cmd)
	return cmd
}

func writeLinkReportTable(output io.Writer, report api.LinkHistory) error {
	fmt.Fprintf(output, "Link %s from %s to %s\n\n", escapeText(report.ID), formatReportTime(report.From), formatReportTime(report.To))
	formatSeconds := func(seconds float64) string { return strconv.FormatFloat(seconds, 'f', 3, 64) }
	table := newTextTable(output, "AVAILABILITY", "MONITORED S", "DOWN S", "DEGRADED S", "MAINTENANCE S", "UNKNOWN S")
	table.addRow(formatAvailability(report.Availability),
		formatSeconds(report.MonitoredSeconds), formatSeconds(report.DownSeconds), formatSeconds(report.DegradedSeconds),
		formatSeconds(report.MaintenanceSeconds), formatSeconds(report.UnknownSeconds))
	if len(report.Outages) > 0 {
		table.startSection("START", "DURATION", "CAUSE", "REASON")
	}
	for _, outage := range report.Outages {
		table.addRow(formatReportTime(outage.StartAt), formatReportDuration(outage.DurationMs, outage.IsOngoing), outage.Cause, outage.Reason)
	}
	return table.flush()
}

func writeLinkReportCSV(output io.Writer, report api.LinkHistory) error {
	table := newCSVTable(output, "link", "start_at", "duration_ms", "cause", "reason", "ongoing", "start_utc")
	for _, outage := range report.Outages {
		table.addRow(report.ID, formatReportTime(outage.StartAt), outage.DurationMs, outage.Cause, outage.Reason, outage.IsOngoing, outage.StartAt)
	}
	return table.flush()
}
