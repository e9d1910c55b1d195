package cli

import (
	"cmp"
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
the last 24 hours of every stream that --label and --site select, with totals by site and label.`,
		Example: `  treecast stream report match-1 --site lax-1 --from 15:40 --to 15:45
  treecast stream report --label customer=league --from 30d --csv`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: flags.completeArgument(listStreamIDs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			filter.From, filter.To = flags.from, flags.to
			writeList := func(output io.Writer, list api.StreamHistoryList) error {
				return writeStreamReports(cmd, output, list, flags.isCSV)
			}
			if len(arguments) == 0 {
				return runAPICall(cmd, &flags.apiFlags, writeList, func(ctx context.Context, apiClient *client.Client) (api.StreamHistoryList, error) {
					streams, err := apiClient.ListStreamHistories(ctx, labels, filter)
					return api.NewStreamHistoryList(streams), err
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

func writeStreamReports(cmd *cobra.Command, output io.Writer, list api.StreamHistoryList, isCSV bool) error {
	reports := list.Streams
	if len(reports) == 0 {
		cmd.PrintErrln("No stream matches in this period.")
	}
	for _, report := range reports {
		if report.OmittedIncidentCount > 0 {
			cmd.PrintErrf("Stream %s has %d older incidents. The totals include them; raise --limit to list them.\n", report.ID, report.OmittedIncidentCount)
		}
	}
	if isCSV {
		return writeStreamReportCSV(output, list)
	}
	for index, report := range reports {
		if index > 0 {
			fmt.Fprintln(output)
		}
		if err := writeStreamReportTable(output, report); err != nil {
			return err
		}
	}
	if len(list.SiteTotals) == 0 {
		return nil
	}
	table := newTextTable(output)
	addTotalsSection(table, "TOTAL OF SITE", list.SiteTotals)
	addTotalsSection(table, "TOTAL OF LABEL", list.LabelTotals)
	addTotalsSection(table, "TOTAL", map[string]api.ReceiverHistory{"all receivers": list.Total})
	return table.flush()
}

func addTotalsSection(table textTable, header string, totalsByName map[string]api.ReceiverHistory) {
	if len(totalsByName) > 0 {
		table.startSection(header, "AVAILABILITY", "ON AIR S", "ERRORED S", "UNKNOWN S")
	}
	for _, name := range slices.Sorted(maps.Keys(totalsByName)) {
		totals, availability := totalsByName[name], ""
		if totals.OnAirSeconds+totals.UnknownSeconds > 0 {
			availability = formatAvailability(totals.Availability)
		}
		table.addRow(name, availability, totals.OnAirSeconds, totals.ErroredSeconds, totals.UnknownSeconds)
	}
}

func writeStreamReportTable(output io.Writer, report api.StreamHistory) error {
	fmt.Fprintf(output, "Stream %s from %s to %s\n", escapeText(report.ID), formatReportTime(cmp.Or(report.StartAt, report.From)), formatReportTime(cmp.Or(report.EndAt, report.To)))
	table := newTextTable(output)
	addTotalsSection(table, "SITE", report.Receivers)
	if len(report.Incidents) > 0 {
		table.startSection("START", "DURATION", "SITE", "CAUSE", "TARGET", "LOST", "DETAIL")
	}
	for _, incident := range report.Incidents {
		detail := incident.Detail
		if counts := incident.InputErrorCounts; counts != (api.InputErrorCounts{}) {
			detail += fmt.Sprintf(" (sync %d, continuity %d, transport %d, sequence %d, table %d, PCR %d)", counts.SyncErrorCount,
				counts.ContinuityErrorCount, counts.TransportErrorCount, counts.SequenceErrorCount, counts.TableErrorCount, counts.PCRErrorCount)
		}
		table.addRow(formatReportTime(incident.StartAt), formatReportDuration(incident.DurationMs, incident.IsOngoing),
			incident.Site, incident.Cause, incident.Target, incident.LostCount, detail)
	}
	return table.flush()
}

// writeStreamReportCSV writes one table, in which the first column tells the kind of each row.
func writeStreamReportCSV(output io.Writer, list api.StreamHistoryList) error {
	table := newCSVTable(output, "record", "stream", "site", "start_at", "duration_ms", "availability", "on_air_s", "errored_s", "unknown_s",
		"cause", "target", "lost_count", "sync_error_count", "continuity_error_count", "sequence_error_count", "ongoing", "detail", "labels",
		"transport_error_count", "start_utc", "table_error_count", "pcr_error_count")
	addTotals := func(record string, report api.StreamHistory, site, labels string, totals api.ReceiverHistory) {
		var startText, start, durationMs, availability any = "", "", "", ""
		if !report.StartAt.IsZero() {
			startText, start, durationMs = formatReportTime(report.StartAt), report.StartAt, report.EndAt.Sub(report.StartAt).Milliseconds()
		}
		if totals.OnAirSeconds+totals.UnknownSeconds > 0 {
			availability = totals.Availability
		}
		table.addRow(record, report.ID, site, startText, durationMs, availability, totals.OnAirSeconds, totals.ErroredSeconds, totals.UnknownSeconds,
			"", "", "", "", "", "", "", "", labels, "", start, "", "")
	}
	for _, report := range list.Streams {
		var labels []string
		for _, key := range slices.Sorted(maps.Keys(report.Labels)) {
			labels = append(labels, key+"="+report.Labels[key])
		}
		labelText := strings.Join(labels, "; ")
		for _, site := range slices.Sorted(maps.Keys(report.Receivers)) {
			addTotals("receiver", report, site, labelText, report.Receivers[site])
		}
		for _, incident := range report.Incidents {
			table.addRow("incident", report.ID, incident.Site, formatReportTime(incident.StartAt), incident.DurationMs, "", "", "", "",
				string(incident.Cause), incident.Target, incident.LostCount,
				incident.SyncErrorCount, incident.ContinuityErrorCount, incident.SequenceErrorCount, incident.IsOngoing, incident.Detail, labelText,
				incident.TransportErrorCount, incident.StartAt, incident.TableErrorCount, incident.PCRErrorCount)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(list.SiteTotals)) {
		addTotals("site", api.StreamHistory{}, site, "", list.SiteTotals[site])
	}
	for _, label := range slices.Sorted(maps.Keys(list.LabelTotals)) {
		addTotals("label", api.StreamHistory{}, "", label, list.LabelTotals[label])
	}
	if len(list.SiteTotals) > 0 {
		addTotals("total", api.StreamHistory{}, "", "", list.Total)
	}
	return table.flush()
}
