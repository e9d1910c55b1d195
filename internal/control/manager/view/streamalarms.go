package view

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/idlist"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func (v View) addStreamAlarms(alarms alarm.Set, stream *state.Stream) {
	document := v.State.SummarizeStream(stream)
	if document.State == api.StreamPreempted {
		alarms.Add(api.Alarm{Kind: api.AlarmPreempted, Severity: api.SeverityCritical, Stream: stream.ID, Message: "stream " + document.PreemptedBy + " has displaced it"})
		return
	}
	if len(document.ExposedFailures) > 0 {
		alarms.Add(api.Alarm{Kind: api.AlarmExposed, Stream: stream.ID, Message: "it has no backup for a failure of " + idlist.Format(document.ExposedFailures)})
	}
	if document.State != api.StreamScheduled {
		v.addInputStatuses(&document, stream)
		v.addInputAlarms(alarms, stream, &document)
		v.addReceiverAlarms(alarms, stream, document.GetLiveInputStatus())
	}
}

func (v View) addInputAlarms(alarms alarm.Set, stream *state.Stream, document *api.Stream) {
	graph, live := v.State.Graph(), document.GetLiveInputStatus()
	isCovered := stream.Spec.BackupSource != "" && live != nil && live.State == api.EndpointOnAir
	for _, fault := range v.listInputFaults(stream) {
		if fault.Kind != api.AlarmInputLost || !isCovered {
			alarms.Add(fault)
		}
	}
	addStatus := func(gateway topology.NodeIndex, name string, status *api.InputStatus) {
		if status == nil {
			return
		}
		alarm := api.Alarm{Stream: stream.ID, Target: graph.NodeID(gateway), Message: name + ": " + cmp.Or(status.Error, "its state is "+string(status.State))}
		switch {
		case status.State != api.EndpointOnAir && isCovered:
			alarm.Kind = api.AlarmStandbyLost
		case status.State == api.EndpointLost || status.State == api.EndpointFailed:
			alarm.Kind, alarm.Severity = api.AlarmInputLost, api.SeverityCritical
		case status.ExcessBps > 0: // Until the policer drops a message, this is a warning.
			alarm.Kind, alarm.Message = api.AlarmOverRate, name+": "+status.Warning
		default:
			return
		}
		alarms.Add(alarm)
	}
	source, backup := graph.ResolveSources(stream.Spec.Source, stream.Spec.BackupSource)
	addStatus(source, "input", document.InputStatus)
	addStatus(backup, "backup-input", document.BackupInputStatus)
}

// addReceiverAlarms omits a receiver that is silent only because the input is.
func (v View) addReceiverAlarms(alarms alarm.Set, stream *state.Stream, input *api.InputStatus) {
	var downSites []string
	statuses := map[string]api.ReceiverStatus{}
	for _, site := range stream.Spec.Receivers {
		clear(statuses)
		status := v.addReceiverStatuses(statuses, stream, site)
		isSilent := status.State == api.EndpointLost || (status.State == api.EndpointWaiting && status.Path == "none" && stream.IsActive)
		if (status.Error == gatewayDownError || (isSilent && input != nil && input.State == api.EndpointOnAir)) && !slices.Contains(stream.SuspendedReceivers, site) {
			downSites = append(downSites, site)
		}
		for _, gatewayStatus := range statuses {
			if message := findOutputError(gatewayStatus); message != "" {
				alarms.Add(api.Alarm{Kind: api.AlarmOutputFailed, Severity: api.SeverityCritical, Stream: stream.ID, Target: site, Message: message})
			}
		}
	}
	if len(downSites) > 0 {
		message := fmt.Sprintf("%d of %d receivers get nothing: %s", len(downSites), len(stream.Spec.Receivers), idlist.Format(downSites))
		alarms.Add(api.Alarm{Kind: api.AlarmReceiversDown, Severity: api.SeverityCritical, Stream: stream.ID, Sites: downSites, Message: message})
	}
}

func findOutputError(status api.ReceiverStatus) string {
	if status.State == api.EndpointFailed {
		return status.Error
	}
	for _, output := range status.Outputs {
		if output.Error != "" {
			return output.URL + ": " + output.Error
		}
	}
	return ""
}
