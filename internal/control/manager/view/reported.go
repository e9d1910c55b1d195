package view

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// listReportedAlarms returns the alarms and the input faults in the latest report of each node that is not down.
func (v View) listReportedAlarms() (alarms []api.Alarm) {
	graph := v.State.Graph()
	hasInputFaults := false
	for node := range topology.NodeIndex(graph.NodeCount()) {
		report := v.getReportUnlessDown(node)
		hasInputFaults = hasInputFaults || len(report.InputFaults) > 0
		for _, reported := range report.Alarms {
			if reported.Stream == "" || v.State.FindStream(reported.Stream) != nil {
				alarms = append(alarms, sanitizeAlarm(reported, graph.NodeID(node)))
			}
		}
	}
	alarms = alarm.MergeTargets(alarms)
	for _, stream := range v.State.ListStreams() {
		if hasInputFaults && stream.Phase == state.PhaseStarted {
			alarms = append(alarms, v.listInputFaults(stream)...)
		}
	}
	return alarms
}

// getReportUnlessDown returns an empty report for a node that is down and silent, because that cannot end the faults in its last one.
func (v View) getReportUnlessDown(node topology.NodeIndex) (report nodeapi.Report) {
	if v.health.GetNodeHealth(node) != api.HealthDown || v.hasRecentReport(node) {
		report, _ = v.health.GetReport(node)
	}
	return report
}

// listInputFaults returns the faults of the stream's inputs, from each source gateway's latest report.
func (v View) listInputFaults(stream *state.Stream) (alarms []api.Alarm) {
	source, backup := v.State.Graph().ResolveSources(stream.Spec.Source, stream.Spec.BackupSource)
	for _, gateway := range slices.Compact([]topology.NodeIndex{source, backup}) {
		if gateway == topology.NoNode {
			continue
		}
		for _, fault := range v.getReportUnlessDown(gateway).InputFaults {
			if fault.Stream != stream.Number {
				continue
			}
			reported := api.Alarm{Kind: api.AlarmKind(fault.Cause), Stream: stream.ID, Message: fault.Detail}
			if !fault.IsRedundant {
				reported.Severity, reported.Cause = api.SeverityCritical, fault.Cause
			}
			alarms = append(alarms, sanitizeAlarm(reported, v.State.Graph().NodeID(gateway)))
		}
	}
	return alarms
}

// sanitizeAlarm bounds the text that a node can put into the replicated event log, and makes that node the target.
func sanitizeAlarm(reported api.Alarm, nodeID string) api.Alarm {
	kind, _, _ := strings.Cut(fmt.Sprintf("%.40s", reported.Kind), ":")
	reported.Kind, reported.Target, reported.Message = api.AlarmKind(kind), nodeID, fmt.Sprintf("%.200s", endpoint.RedactStreamIDs(reported.Message))
	if reported.Severity != api.SeverityCritical {
		reported.Severity = api.SeverityWarning
	}
	return reported
}

// ListSwitchEvents returns an event for each reported change of a stream's input that the event log lacks.
func (v View) ListSwitchEvents() (events []api.Event) {
	graph := v.State.Graph()
	for node := range topology.NodeIndex(graph.NodeCount()) {
		report, receivedAt := v.health.GetReport(node)
		for _, record := range report.InputSwitches {
			if v.State.FindStream(record.StreamID) != nil && v.now.Sub(receivedAt) < admission.ReportTimeout {
				message := fmt.Sprintf("%s, %.200s", graph.NodeID(node), record.Detail)
				events = append(events, api.Event{Time: time.Unix(0, record.EndAt).UTC(), Kind: api.EventInputSwitched, Subject: record.StreamID, Message: message})
			}
		}
	}
	for logged := range v.State.IterateEvents() {
		if logged.Kind == api.EventInputSwitched {
			events = slices.DeleteFunc(events, func(event api.Event) bool { return event.Subject == logged.Subject && event.Time.Equal(logged.Time) })
		}
	}
	return events
}
