package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
)

func writeStreamList(output io.Writer, list api.StreamList) error {
	table := newTextTable(output, "ID", "STATE", "SOURCE", "MBIT/S", "INPUT", "MEASURED", "POLICER DROPS", "RECEIVERS ON AIR", "EXPOSED", "LABELS")
	for _, stream := range list.Streams {
		var input api.InputStatus
		if live := stream.GetLiveInputStatus(); live != nil {
			input = *live
		}
		state := string(input.State)
		if input.Health == api.InputHealthDegraded {
			state = string(input.Health)
		}
		table.addRow(stream.ID, formatStreamState(stream), stream.Source, stream.RateMbps, state, formatMbps(input.OfferedBps), input.PolicerDropCount,
			formatOnAirCount(stream), formatIDList(stream.ExposedFailures), formatLabels(stream.Labels))
	}
	return table.flush()
}

func formatOnAirCount(stream api.Stream) string {
	var causes []string
	for _, cause := range slices.Sorted(maps.Keys(stream.ErroredReceiverCounts)) {
		causes = append(causes, string(cause))
	}
	return appendCause(fmt.Sprintf("%d/%d", stream.OnAirReceiverCount, len(stream.Receivers)), strings.Join(causes, ", "))
}

// writeStream writes a stream's fields, then a table each for its receivers, outputs and paths.
func writeStream(output io.Writer, stream api.Stream) error {
	table := newTextTable(output)
	addStreamFields(table, stream)
	addInputFields(table, stream)
	for _, warning := range stream.Warnings {
		table.addRow("Warning:", warning)
	}
	addPIDRows(table, "INPUT PID", stream.InputStatus)
	addPIDRows(table, "BACKUP PID", stream.BackupInputStatus)
	addReceiverRows(table, stream)
	addOutputRows(table, stream)
	addSRTRows(table, stream)
	if stream.Plan.Primary == nil { // A scope hides the plan of a stream that has other sites.
		return table.flush()
	}
	table.startSection("RECEIVER", "PRIMARY PATH", "BACKUP PATH")
	for _, site := range listReceivingGateways(stream) {
		table.addRow(site, formatPath(stream.Plan.Primary, stream.Plan.PrimaryLinks, site), formatPath(stream.Plan.Backup, stream.Plan.BackupLinks, site))
	}
	return table.flush()
}

func listReceivingGateways(stream api.Stream) (gateways []string) {
	for _, site := range stream.Receivers {
		gateways = append(gateways, stream.ListGateways(site)...)
	}
	return gateways
}

func addStreamFields(table textTable, stream api.Stream) {
	table.addRow("Stream:", stream.ID)
	table.addRow("State:", fmt.Sprintf("%s (generation %d)", stream.State, stream.Generation))
	addBookingFields(table, stream)
	table.addRow("Source:", stream.Source)
	table.addRow("Rate:", fmt.Sprintf("%g Mbit/s (%s Mbit/s reserved)", stream.RateMbps, formatMbps(stream.ReservedBps)))
	table.addRow("Mode:", stream.Mode)
	table.addRow("Protection:", stream.Protection)
	table.addRow("Exposed to:", formatIDList(stream.ExposedFailures))
	parts := stream.LatencyParts
	latency := fmt.Sprintf("automatic: path %.0f + failover %.0f + burst %.0f + slack %.0f ms", parts.PathMs, parts.FailoverMs, parts.BurstMs, parts.SlackMs)
	if parts.SkewMs > 0 {
		latency += fmt.Sprintf(" + skew %.0f ms", parts.SkewMs)
	}
	if stream.LatencyMs != nil {
		latency = fmt.Sprintf("%.0f ms (%s)", *stream.LatencyMs, latency)
	}
	table.addRow("Latency:", latency)
	if stream.MaxLatencyMs != nil && stream.CoveredBurstMs != nil {
		table.addRow("Guarantee:", fmt.Sprintf("%.0f ms through a failure, for bursts of up to %.0f ms", *stream.MaxLatencyMs, *stream.CoveredBurstMs))
	}
	if measured := formatMeasuredLatency(stream); measured != "" {
		table.addRow("Measured:", measured)
	}
	table.addRow("Labels:", formatLabels(stream.Labels))
}

func addInputFields(table textTable, stream api.Stream) {
	if stream.Input == "" {
		stream.Input = "native protocol (treecast send)"
	}
	table.addRow("Input:", stream.Input)
	addInputStatus(table, "Input", stream.InputStatus)
	if stream.BackupSource != "" {
		table.addRow("Backup input:", fmt.Sprintf("%s at %s (%s)", stream.BackupInput, stream.BackupSource, stream.SourceMode))
		addInputStatus(table, "Backup", stream.BackupInputStatus)
	}
	if stream.MaxSkewMs != nil && stream.InputStatus != nil {
		table.addRow("Skew:", fmt.Sprintf("%.0f ms, max_skew_ms is %g", stream.InputStatus.SkewMs, *stream.MaxSkewMs))
	}
}

func addInputStatus(table textTable, name string, status *api.InputStatus) {
	if status == nil {
		return
	}
	state := fmt.Sprintf("%s, %s Mbit/s", appendCause(string(status.State), status.Error), formatMbps(status.OfferedBps))
	if status.Sender != "" {
		state += " from " + status.Sender
	}
	if status.IsStandby {
		state += ", standby"
	}
	table.addRow(name+" state:", state)
	if status.Health != "" {
		table.addRow(name+" health:", appendCause(string(status.Health), status.HealthDetail))
	}
	table.addRow(name+" drops:", fmt.Sprintf("%d by the policer, %d by the socket, %d rejected, %d discarded",
		status.PolicerDropCount, status.SocketDropCount, status.RejectedCount, status.DiscardCount))
}

func addReceiverRows(table textTable, stream api.Stream) {
	if len(stream.ReceiverStatus) == 0 {
		return
	}
	table.startSection("RECEIVER", "STATE", "MBIT/S", "PATH", "REPAIRS", "DISCONTINUITIES", "LATE", "MAX GAP MS")
	for _, site := range listReceivingGateways(stream) {
		status := stream.ReceiverStatus[site]
		table.addRow(site, appendCause(string(status.State), cmp.Or(status.Error, status.CauseDetail, string(status.Cause))), formatMbps(status.RateBps), status.Path,
			status.RepairCount, status.DiscontinuityCount, status.LateCount, fmt.Sprintf("%.0f", status.MaxGapMs))
	}
}

func addOutputRows(table textTable, stream api.Stream) {
	if len(stream.Outputs) == 0 {
		return
	}
	table.startSection("RECEIVER", "OUTPUT", "CONNECTIONS", "DROPS", "ERROR")
	for _, site := range stream.Receivers {
		for _, key := range append([]string{site}, stream.Gateways[site]...) {
			statuses := stream.ReceiverStatus[key].Outputs
			for _, url := range stream.Outputs[key] {
				if index := slices.IndexFunc(statuses, func(status api.OutputStatus) bool { return status.URL == url }); index >= 0 {
					status := statuses[index]
					if status.TakenBy != "" {
						url += " (taken by " + status.TakenBy + ")"
					}
					table.addRow(key, url, status.ConnectionCount, status.DropCount, status.Error)
				} else {
					table.addRow(key, url, "", "", "")
				}
			}
		}
	}
}

// appendCause returns "state (cause)", or state if cause is empty.
func appendCause(state, cause string) string {
	if cause == "" {
		return state
	}
	return fmt.Sprintf("%s (%s)", state, cause)
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, ", ")
}

// formatPath returns the nodes from the root of a tree to node, or "" if node has no parent.
// It shows each link that has an id of its own.
func formatPath(parents, links map[string]string, node string) string {
	if parents[node] == "" {
		return ""
	}
	var path []string
	for ; node != "" && len(path) <= len(parents); node = parents[node] {
		if path = append(path, node); links[node] != "" && !strings.Contains(links[node], ":") {
			path = append(path, "("+links[node]+")")
		}
	}
	slices.Reverse(path)
	return strings.Join(path, " > ")
}

func formatMeasuredLatency(stream api.Stream) string {
	if stream.InputStatus == nil || stream.InputStatus.MaxBurstMs == 0 {
		return ""
	}
	text, cleanMs := fmt.Sprintf("longest burst %.0f ms", stream.InputStatus.MaxBurstMs), 0.0
	for _, receiver := range stream.ReceiverStatus {
		cleanMs = max(cleanMs, receiver.LowestCleanLatencyMs)
	}
	if cleanMs > 0 {
		text += fmt.Sprintf("; a latency of %.0f ms would have been clean", cleanMs)
	}
	return text
}
