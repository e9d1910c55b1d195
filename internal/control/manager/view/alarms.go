package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// alarmList holds at most one alarm for each kind, stream and target.
type alarmList map[[3]string]api.Alarm

func (l alarmList) add(alarm api.Alarm) {
	key := [3]string{string(alarm.Kind), alarm.Stream, alarm.Target}
	if _, isListed := l[key]; !isListed {
		alarm.Severity, alarm.Message = cmp.Or(alarm.Severity, api.SeverityWarning), endpoint.RedactStreamIDs(alarm.Message)
		l[key] = alarm
	}
}

// ListAlarms returns every fault that lasts now, critical ones first.
func (v View) ListAlarms(managers []api.ManagerStatus) []api.Alarm {
	alarms := alarmList{}
	listStreamAlarms := func(stream *state.Stream) alarmList {
		streamAlarms := alarmList{}
		if stream.Phase != state.PhaseDeferred {
			v.addStreamAlarms(streamAlarms, stream)
		}
		return streamAlarms
	}
	for _, streamAlarms := range convertInParallel(v.State.ListStreams(), listStreamAlarms) {
		maps.Copy(alarms, streamAlarms)
	}
	v.addNodeAlarms(alarms)
	v.addLinkAlarms(alarms)
	v.addManagerAlarms(alarms, managers)

	sorted, startTimes := make([]api.Alarm, 0, len(alarms)), admission.ListOpenAlarms(v.State)
	for _, alarm := range alarms {
		alarm.Since = startTimes[admission.AlarmKey{Kind: alarm.Kind, Subject: cmp.Or(alarm.Stream, alarm.Target)}]
		sorted = append(sorted, alarm)
	}
	slices.SortFunc(sorted, func(a, b api.Alarm) int {
		return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Target, b.Target))
	})
	return sorted
}

func (v View) addNodeAlarms(alarms alarmList) {
	graph := v.State.Graph()
	for node := range topology.NodeIndex(graph.NodeCount()) {
		id := graph.NodeID(node)
		_, reportedAt := v.health.GetReport(node)
		switch shed := v.health.ListShedStreams(v.State, node); {
		case v.health.GetNodeHealth(node) == api.HealthDown:
			alarms.add(api.Alarm{Kind: api.AlarmNodeDown, Target: id, Message: "all live neighbours report their links to it down"})
		case v.now.Sub(reportedAt) >= admission.ReportTimeout:
			alarms.add(api.Alarm{Kind: api.AlarmNoReport, Target: id, Message: "this manager has no recent report of the node"})
		case len(shed) > 0:
			alarms.add(api.Alarm{Kind: api.AlarmShedding, Target: id, Message: "it lacks CPU time, and has stopped carrying " + formatIDs(shed)})
		}
	}
}

// addLinkAlarms omits a link that is down because one of its nodes is.
func (v View) addLinkAlarms(alarms alarmList) {
	isNodeDown := func(id string) bool {
		node, _ := v.State.Graph().FindNode(id)
		return v.health.GetNodeHealth(node) == api.HealthDown
	}
	for _, link := range v.ListLinks() {
		addAlarm := func(kind api.AlarmKind, isActive bool, message string) {
			if isActive {
				alarms.add(api.Alarm{Kind: kind, Target: link.ID, Message: message})
			}
		}
		addAlarm(api.AlarmLinkDown, link.State == api.HealthDown && !isNodeDown(link.A) && !isNodeDown(link.B), cmp.Or(link.DownDetail, "it is down: "+link.DownReason))
		addAlarm(api.AlarmLinkDegraded, link.DegradeReason != "", "it does not deliver in time: "+link.DegradeReason)
		addAlarm(api.AlarmLinkDerated, link.AToB.DeratedBps+link.BToA.DeratedBps > 0, "an operator has lowered its capacity")
		addAlarm(api.AlarmLinkWarning, len(link.Warnings) > 0, strings.Join(link.Warnings, "; "))
	}
}

func (v View) addManagerAlarms(alarms alarmList, managers []api.ManagerStatus) {
	var memberIDs []string
	for _, manager := range managers {
		if memberIDs = append(memberIDs, manager.ID); manager.State != api.ManagerUp {
			alarms.add(api.Alarm{Kind: api.AlarmManagerDown, Target: manager.ID, Message: "its state is " + string(manager.State)})
		}
	}
	// Certificates are issued together, so they share one alarm.
	if warnings := admission.ListExpiryWarnings(admission.ListCertificates(v.State, memberIDs), v.now); len(warnings) > 0 {
		alarms.add(api.Alarm{Kind: api.AlarmCertificateExpiring, Message: strings.Join(warnings, "; ")})
	}
}

func formatIDs(ids []string) string {
	if len(ids) > maxListedNodeCount {
		return fmt.Sprintf("%s and %d more", strings.Join(ids[:maxListedNodeCount], ", "), len(ids)-maxListedNodeCount)
	}
	return strings.Join(ids, ", ")
}
