package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func newStreamReportCommand() *cobra.Command {
	var flags reportFlags
	var filter client.HistoryFilter
	var labels []string
	cmd := &cobra.Command{
		Use:   "report [ID]",
		Short: "Report each receiver's availability, errored seconds and incidents",
		Long: `Report each receiver's availability, errored seconds and incidents, for up to 90 days.

With an id it covers that stream's life, even after its deletion. Without one it covers
the last 24 hours of every stream that --label and --site select.`,
		Example: `  treecast stream report match-1 --site lax-1 --from 15:40 --to 15:45
  treecast stream report --label customer=league --from 30d --csv`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: flags.completeArgument(listStreamIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			filter.From, filter.To = flags.from, flags.to
			writeList := func(output io.Writer, list api.StreamHistoryList) error {
				return writeStreamReports(cmd, output, list.Streams, flags.isCSV)
			}
			if len(arguments) == 0 {
				return runAPICall(cmd, &flags.apiFlags, writeList, func(ctx context.Context, apiClient *client.Client) (api.StreamHistoryList, error) {
					streams, err := apiClient.ListStreamHistories(ctx, labels, filter)
					return api.StreamHistoryList{Streams: streams}, err
				})
			}
			if len(labels) > 0 {
				return newUsageError("--label selects streams, so it cannot be combined with the id %q", arguments[0])
			}
			writeOne := func(output io.Writer, report api.StreamHistory) error {
				return writeList(output, api.StreamHistoryList{Streams: []api.StreamHistory{report}})
			}
			return runAPICall(cmd, &flags.apiFlags, writeOne, func(ctx context.Context, apiClient *client.Client) (api.StreamHistory, error) {
				return apiClient.GetStreamHistory(ctx, arguments[0], filter)
			})
		},
	}
	flags.addReportFlags(cmd)
	cmd.Flags().StringArrayVar(&labels, "label", nil, "select streams by `KEY[=VALUE]`; repeatable")
	cmd.Flags().StringVar(&filter.Site, "site", "", "report only the receiver `site`")
	cmd.Flags().IntVar(&filter.MaxIncidentCount, "limit", 10_000, "number of incidents to list for each stream; the newest are kept")
	return cmd
}

func writeStreamReports(cmd *cobra.Command, output io.Writer, reports []api.StreamHistory, isCSV bool) error {
	if len(reports) == 0 {
		cmd.PrintErrln("No stream matches in this period.")
	}
	for _, report := range reports {
		if report.OmittedIncidentCount > 0 {
			cmd.PrintErrf("Stream %s has %d older incidents. The totals include them; raise --limit to list them.\n", report.ID, report.OmittedIncidentCount)
		}
	}
	if isCSV {
		return writeStreamReportCSV(output, reports)
	}
	for index, report := range reports {
		if index > 0 {
			fmt.Fprintln(output)
		}
		if err := writeStreamReportTable(output, report); err != nil {
			return err
		}
	}
	return nil
}

func writeStreamReportTable(output io.Writer, report api.StreamHistory) error {
	fmt.Fprintf(output, "Stream %s from %s to %s\n\n", escapeText(report.ID), formatReportTime(report.From), formatReportTime(report.To))
	table := newTextTable(output, "SITE", "AVAILABILITY", "ON AIR S", "ERRORED S", "UNKNOWN S")
	for _, site := range slices.Sorted(maps.Keys(report.Receivers)) {
		totals, availability := report.Receivers[site], ""
		if totals.OnAirSeconds+totals.UnknownSeconds > 0 {
			availability = formatAvailability(totals.Availability)
		}
		table.addRow(site, availability, totals.OnAirSeconds, totals.ErroredSeconds, totals.UnknownSeconds)
	}
	if len(report.Incidents) > 0 {
		table.startSection("START", "DURATION", "SITE", "CAUSE", "TARGET", "LOST", "DETAIL")
	}
	for _, incident := range report.Incidents {
		detail := incident.Detail
		if counts := incident.InputErrorCounts; counts != (api.InputErrorCounts{}) {
			detail += fmt.Sprintf(" (sync %d, continuity %d, sequence %d)", counts.SyncErrorCount, counts.ContinuityErrorCount, counts.SequenceErrorCount)
		}
		table.addRow(formatReportTime(incident.StartAt), formatReportDuration(incident.DurationMs, incident.IsOngoing),
			incident.Site, incident.Cause, incident.Target, incident.LostCount, detail)
	}
	return table.flush()
}

// writeStreamReportCSV writes one table, in which the first column tells a receiver's totals from an incident.
func writeStreamReportCSV(output io.Writer, reports []api.StreamHistory) error {
	table := newCSVTable(output, "record", "stream", "site", "start_at", "duration_ms", "availability", "on_air_s", "errored_s", "unknown_s",
		"cause", "target", "lost_count", "sync_error_count", "continuity_error_count", "sequence_error_count", "ongoing", "detail", "labels")
	for _, report := range reports {
		var labels []string
		for _, key := range slices.Sorted(maps.Keys(report.Labels)) {
			labels = append(labels, key+"="+report.Labels[key])
		}
		labelText := strings.Join(labels, "; ")
		for _, site := range slices.Sorted(maps.Keys(report.Receivers)) {
			totals := report.Receivers[site]
			table.addRow("receiver", report.ID, site, formatReportTime(report.From), report.To.Sub(report.From).Milliseconds(),
				totals.Availability, totals.OnAirSeconds, totals.ErroredSeconds, totals.UnknownSeconds, "", "", "", "", "", "", "", "", labelText)
		}
		for _, incident := range report.Incidents {
			table.addRow("incident", report.ID, incident.Site, formatReportTime(incident.StartAt), incident.DurationMs, "", "", "", "",
				string(incident.Cause), incident.Target, incident.LostCount,
				incident.SyncErrorCount, incident.ContinuityErrorCount, incident.SequenceErrorCount, incident.IsOngoing, incident.Detail, labelText)
		}
	}
	return table.flush()
}
