package view

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/certificate"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/idlist"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Managers is what the replica that builds a view knows about the managers.
type Managers struct {
	Statuses []api.ManagerStatus
	// Alarms holds the faults that the managers report of themselves.
	Alarms []api.Alarm
}

// ListLoggedAlarms returns the alarms whose events come from alarm.DiffEvents. The leader
// calls it twice a second, so it must not read the nodes' measurements, which are costly to decode.
func (v View) ListLoggedAlarms(managers Managers) []api.Alarm {
	return slices.Concat(
		v.listReportedAlarms(),
		v.listDownManagers(managers.Statuses),
		managers.Alarms,
	)
}

// ListAlarms returns every fault that lasts now, critical ones first.
func (v View) ListAlarms(managers Managers) []api.Alarm {
	alarms := alarm.Set{}
	listStreamAlarms := func(stream *state.Stream) alarm.Set {
		streamAlarms := alarm.Set{}
		if stream.Phase != state.PhaseDeferred {
			v.addStreamAlarms(streamAlarms, stream)
		}
		return streamAlarms
	}
	for _, streamAlarms := range convertInParallel(v.State.ListStreams(), listStreamAlarms) {
		maps.Copy(alarms, streamAlarms)
	}
	// Whether a silent input is api.AlarmInputLost or api.AlarmStandbyLost depends on the stream's other input.
	alarms.Add(slices.DeleteFunc(v.ListLoggedAlarms(managers), func(logged api.Alarm) bool { return logged.Kind == api.AlarmInputLost })...)
	v.addNodeAlarms(alarms)
	v.addLinkAlarms(alarms)
	v.addCertificateAlarm(alarms, managers.Statuses)

	sorted, startEvents := alarms.List(), alarm.ListOpenEvents(v.State)
	for index := range sorted {
		if start := startEvents[alarm.GetEventKey(sorted[index])]; start != nil {
			sorted[index].Since = start.Time
		}
	}
	return sorted
}

func (v View) addNodeAlarms(alarms alarm.Set) {
	graph := v.State.Graph()
	for node := range topology.NodeIndex(graph.NodeCount()) {
		id := graph.NodeID(node)
		_, reportedAt := v.health.GetReport(node)
		switch shed := v.health.ListShedStreams(v.State, node); {
		case v.health.GetNodeHealth(node) == api.HealthDown:
			alarms.Add(api.Alarm{Kind: api.AlarmNodeDown, Target: id, Message: "all live neighbours report their links to it down"})
		case v.now.Sub(reportedAt) >= admission.ReportTimeout:
			alarms.Add(api.Alarm{Kind: api.AlarmNoReport, Target: id, Message: "this manager has no recent report of the node"})
		case len(shed) > 0:
			alarms.Add(api.Alarm{Kind: api.AlarmShedding, Target: id, Message: "it lacks CPU time, and has stopped carrying " + idlist.Format(shed)})
		}
	}
}

// addLinkAlarms omits a link that is down because one of its nodes is.
func (v View) addLinkAlarms(alarms alarm.Set) {
	isNodeDown := func(id string) bool {
		node, _ := v.State.Graph().FindNode(id)
		return v.health.GetNodeHealth(node) == api.HealthDown
	}
	for _, link := range v.ListLinks() {
		addAlarm := func(kind api.AlarmKind, isActive bool, message string) {
			if isActive {
				alarms.Add(api.Alarm{Kind: kind, Target: link.ID, Message: message})
			}
		}
		addAlarm(api.AlarmLinkDown, link.State == api.HealthDown && !isNodeDown(link.A) && !isNodeDown(link.B), cmp.Or(link.DownDetail, "it is down: "+link.DownReason))
		addAlarm(api.AlarmLinkDegraded, link.DegradeReason != "", "it does not deliver in time: "+link.DegradeReason)
		addAlarm(api.AlarmLinkDerated, link.AToB.DeratedBps+link.BToA.DeratedBps > 0, "an operator has lowered its capacity")
		addAlarm(api.AlarmLinkWarning, len(link.Warnings) > 0, strings.Join(link.Warnings, "; "))
	}
}

// listDownManagers omits a manager that is behind for a moment, but one that returns must catch up.
func (v View) listDownManagers(managers []api.ManagerStatus) (alarms []api.Alarm) {
	for _, manager := range managers {
		down := api.Alarm{Kind: api.AlarmManagerDown, Target: manager.ID, Message: "its state is " + string(manager.State)}
		if manager.State != api.ManagerUp && (manager.State != api.ManagerBehind || alarm.ListOpenEvents(v.State)[alarm.GetEventKey(down)] != nil) {
			alarms = append(alarms, down)
		}
	}
	return alarms
}

// addCertificateAlarm adds one alarm for all certificates, because they are usually issued together.
func (v View) addCertificateAlarm(alarms alarm.Set, managers []api.ManagerStatus) {
	var memberIDs []string
	for _, manager := range managers {
		memberIDs = append(memberIDs, manager.ID)
	}
	if warnings := certificate.ListExpiryWarnings(certificate.List(v.State, memberIDs), v.now); len(warnings) > 0 {
		alarms.Add(api.Alarm{Kind: api.AlarmCertificateExpiring, Message: strings.Join(warnings, "; ")})
	}
}
