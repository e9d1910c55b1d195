package view

import (
	"cmp"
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
	// OwnID is the id of that replica.
	OwnID    string
	Statuses []api.ManagerStatus
	// Alarms holds the faults that the managers report of themselves.
	Alarms []api.Alarm
}

// ListLoggedAlarms returns the alarms that need events, critical ones first. Those include api.AlarmInputLost for a silent standby input.
func (v View) ListLoggedAlarms(managers Managers) []api.Alarm {
	reported := v.listReportedAlarms()
	alarms := v.collectAlarms(managers, reported)
	alarms.Add(reported...)
	return alarms.List()
}

// DiffAlarmEvents returns the events that current lacks for active, which is a result of ListLoggedAlarms.
func (v View) DiffAlarmEvents(current *state.State, active []api.Alarm) []api.Event {
	return v.cache.alarmLog.DiffEvents(v.now, current, active)
}

// ListAlarms returns every fault that lasts now, critical ones first.
func (v View) ListAlarms(managers Managers) []api.Alarm {
	sorted := v.collectAlarms(managers, v.listReportedAlarms()).List()
	v.fillStartTimes(sorted)
	return sorted
}

func (v View) collectAlarms(managers Managers, reported []api.Alarm) alarm.Set {
	alarms := alarm.Set{}
	alarms.Add(slices.Concat(convertInParallel(v.State.ListStreams(), v.listStreamAlarms)...)...)
	for _, collision := range v.State.ListSharedOutputs(v.now) {
		for _, stream := range []*state.Stream{collision.Stream, collision.Other} {
			alarms.Add(api.Alarm{Kind: api.AlarmSharedOutput, Stream: stream.ID, Message: "stream " + collision.Stream.ID + ": " + collision.Describe()})
		}
	}
	// Whether a silent input is api.AlarmInputLost or api.AlarmStandbyLost depends on the stream's other input.
	alarms.Add(slices.DeleteFunc(slices.Clone(reported), func(fault api.Alarm) bool { return fault.Kind == api.AlarmInputLost })...)
	alarms.Add(v.listStarvingParents()...)
	alarms.Add(v.listDownManagers(managers)...)
	alarms.Add(managers.Alarms...)
	v.addNodeAlarms(alarms)
	v.addLinkAlarms(alarms)
	v.addCertificateAlarm(alarms, managers.Statuses)
	return alarms
}

func (v View) addNodeAlarms(alarms alarm.Set) {
	graph := v.State.Graph()
	for node := range topology.NodeIndex(graph.NodeCount()) {
		id := graph.NodeID(node)
		_, reportedAt := v.health.GetReport(node)
		switch shed := v.health.ListShedStreams(v.State, node); {
		case v.isUnreachable(node):
			alarms.Add(api.Alarm{Kind: api.AlarmNodeUnreachable, Target: id, Message: "it " + v.describeUnreachable(node)})
		case v.health.GetNodeHealth(node) == api.HealthDown:
			alarms.Add(api.Alarm{Kind: api.AlarmNodeDown, Target: id, Message: "it does not report, and its neighbours report its links down: " + v.formatLinkIDs(node)})
		case v.now.Sub(reportedAt) >= admission.ReportTimeout:
			alarms.Add(api.Alarm{Kind: api.AlarmNoReport, Target: id, Message: "this manager has no recent report of the node", Since: reportedAt.UTC()})
		case len(shed) > 0:
			alarms.Add(api.Alarm{Kind: api.AlarmShedding, Target: id, Message: "it lacks CPU time, and has stopped carrying " + idlist.Format(shed)})
		}
	}
}

// addLinkAlarms omits a link that is down because one of its nodes is.
func (v View) addLinkAlarms(alarms alarm.Set) {
	graph := v.State.Graph()
	isNodeDown := func(node topology.NodeIndex) bool {
		return v.health.GetNodeHealth(node) == api.HealthDown && !v.isUnreachable(node)
	}
	isDerated := func(arc topology.ArcIndex) bool {
		derating, _ := v.State.FindDerating(arc)
		return derating.CapacityBps > 0
	}
	for link := range topology.LinkIndex(graph.LinkCount()) {
		addAlarm := func(kind api.AlarmKind, message string) {
			alarms.Add(api.Alarm{Kind: kind, Target: graph.LinkID(link), Message: message})
		}
		arcs := link.Arcs()
		health, downReason := v.health.GetLinkHealth(link)
		if ends := graph.Arc(arcs[0]); health == api.HealthDown && !isNodeDown(ends.From) && !isNodeDown(ends.To) {
			addAlarm(api.AlarmLinkDown, cmp.Or(v.health.GetLinkDownDetail(link), "it is down: "+downReason))
		}
		if reason := v.health.GetDegradeReason(link); reason != "" {
			addAlarm(api.AlarmLinkDegraded, "it does not deliver in time: "+reason)
		}
		if slices.ContainsFunc(arcs[:], isDerated) {
			addAlarm(api.AlarmLinkDerated, "an operator has lowered its capacity")
		}
		if warnings := v.health.ListLinkWarnings(v.State, link); len(warnings) > 0 {
			addAlarm(api.AlarmLinkWarning, strings.Join(warnings, "; "))
		}
	}
}

// listDownManagers omits a manager that is behind for a moment, but one that returns must catch up.
func (v View) listDownManagers(managers Managers) (alarms []api.Alarm) {
	for _, manager := range managers.Statuses {
		if manager.ID == managers.OwnID && manager.State != api.ManagerDiskStalled {
			continue
		}
		down := api.Alarm{Kind: api.AlarmManagerDown, Target: manager.ID, Message: "its state is " + string(manager.State)}
		if manager.State != api.ManagerUp && (manager.State != api.ManagerBehind || v.cache.alarmLog.ListOpenEvents(v.State)[alarm.GetID(down)] != nil) {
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
	certificates := slices.DeleteFunc(certificate.List(v.State, memberIDs), func(listed api.Certificate) bool { return listed.ExpiresAt.IsZero() })
	if warnings := certificate.ListExpiryWarnings(certificates, v.now); len(warnings) > 0 {
		first := slices.MinFunc(certificates, func(a, b api.Certificate) int { return a.ExpiresAt.Compare(b.ExpiresAt) })
		alarms.Add(api.Alarm{Kind: api.AlarmCertificateExpiring, Message: strings.Join(warnings, "; "), Since: first.ExpiresAt.Add(-api.CertificateWarningPeriod)})
	}
}
