package api

import "time"

// RouteListAlarms answers with an AlarmList.
var RouteListAlarms = Route{"GET", "/v1/alarms", RoleViewer}

// The kinds of the events that start and end the alarms of inputs and managers.
const (
	EventInputLost          EventKind = "input-lost"
	EventInputRestored      EventKind = "input-restored"
	EventInputOverRate      EventKind = "input-over-rate"
	EventInputOverRateEnded EventKind = "input-over-rate-ended"
	EventInputErrors        EventKind = "input-errors"
	EventInputErrorsEnded   EventKind = "input-errors-ended"
	EventInputDefect        EventKind = "input-defect"
	EventInputDefectEnded   EventKind = "input-defect-ended"
	EventInputReplaced      EventKind = "input-replaced"
	EventInputReplacedEnded EventKind = "input-replaced-ended"
	// EventInputSwitched means that a stream has changed to its other input. It belongs to no alarm.
	EventInputSwitched EventKind = "input-switched"
	// EventQuorumLost has the time at which the managers last had a leader. The next leader writes it, together with EventQuorumRestored.
	EventQuorumLost     EventKind = "quorum-lost"
	EventQuorumRestored EventKind = "quorum-restored"
	EventManagerDown    EventKind = "manager-down"
	EventManagerUp      EventKind = "manager-up"

	// The alarms without events of their own share these. Each message starts with the AlarmKind and a colon.
	EventAlarmRaised        EventKind = "alarm-raised"
	EventAlarmCleared       EventKind = "alarm-cleared"
	EventStreamAlarmRaised  EventKind = "stream-alarm-raised"
	EventStreamAlarmCleared EventKind = "stream-alarm-cleared"
)

// AlarmKind classifies an Alarm.
type AlarmKind string

// The kinds of the alarms that have a Stream.
const (
	AlarmInputLost     AlarmKind = "input-lost"
	AlarmOverRate      AlarmKind = "over-rate"
	AlarmInputErrors   AlarmKind = "input-errors"
	AlarmInputReplaced AlarmKind = "input-replaced"
	// AlarmInputDefect means that an input's transport stream lacks its PAT, a PMT, video, audio or its PCRs.
	AlarmInputDefect AlarmKind = "input-defect"
	// AlarmStandbyLost means that only one of a stream's two inputs is on air.
	AlarmStandbyLost   AlarmKind = "standby-lost"
	AlarmOutputFailed  AlarmKind = "output-failed"
	AlarmReceiversDown AlarmKind = "receivers-down"
	AlarmExposed       AlarmKind = "exposed"
	AlarmPreempted     AlarmKind = "preempted"
	// AlarmNoOutput means that the stream reaches a site that has no output for it and no native receiver.
	AlarmNoOutput AlarmKind = "no-output"
	// AlarmInputSkew means that one input of a merged stream cannot fill the holes of the other.
	AlarmInputSkew AlarmKind = "input-skew"
	// AlarmSharedOutput means that two streams have one output address, which an earlier release admitted.
	AlarmSharedOutput AlarmKind = "shared-output"
)

// The kinds of the alarms that have only a Target.
const (
	AlarmNodeDown            AlarmKind = "node-down"
	AlarmShedding            AlarmKind = "shedding"
	AlarmLinkDown            AlarmKind = "link-down"
	AlarmLinkDegraded        AlarmKind = "link-degraded"
	AlarmLinkDerated         AlarmKind = "link-derated"
	AlarmLinkWarning         AlarmKind = "link-warning"
	AlarmManagerDown         AlarmKind = "manager-down"
	AlarmCertificateExpiring AlarmKind = "certificate-expiring"
	// AlarmNodeUnreachable means that a node runs, but all its links are down.
	AlarmNodeUnreachable AlarmKind = "node-unreachable"
	// AlarmNodeNotForwarding means that a node's links to its children are up, but they get streams only from their detours.
	AlarmNodeNotForwarding AlarmKind = "node-not-forwarding"
	// AlarmNodeBusy means that one of a node's event loops exceeds MaxLoopUtilization.
	AlarmNodeBusy AlarmKind = "node-busy"
	// AlarmHistoryFailed means that a manager cannot write its history, for example because the disk is full.
	AlarmHistoryFailed AlarmKind = "history-failed"
	// AlarmHistoryTruncated means that a manager's history_max_mb holds less than HistoryRetention.
	AlarmHistoryTruncated AlarmKind = "history-truncated"
	// AlarmNoReport means that the replica has no recent report of a node, whose streams may therefore have further faults.
	AlarmNoReport AlarmKind = "no-report"
)

// MaxLoopUtilization is the share of the time that a node's event loop may be busy, with room left for a failover.
const MaxLoopUtilization = 0.7

// Severity ranks alarms.
type Severity string

// Severities.
const (
	// SeverityCritical means that a receiver is not getting its stream intact.
	SeverityCritical Severity = "critical"
	// SeverityWarning means that redundancy or monitoring is reduced.
	SeverityWarning Severity = "warning"
)

// Alarm is a fault that lasts now. Kind, Stream and Target together identify it.
type Alarm struct {
	Kind     AlarmKind `json:"kind"`
	Severity Severity  `json:"severity"`
	Stream   string    `json:"stream,omitempty"`
	// Target is the id of a node, a site, a link or a manager.
	Target string `json:"target,omitempty"`
	// Cause is that of the incident in the stream's history, for an alarm about what its receivers get.
	Cause Cause `json:"cause,omitempty"`
	// Sites lists the receivers of AlarmReceiversDown, or of another fault that more than eight of a stream's receivers have. Target is then empty.
	Sites   []string `json:"sites,omitempty"`
	Message string   `json:"message"`
	// Since is when the fault began.
	Since time.Time `json:"since,omitzero" required:"false"`
}

// AlarmList is the response that lists the active alarms, critical ones first.
type AlarmList struct {
	Alarms []Alarm `json:"alarms"`
}
