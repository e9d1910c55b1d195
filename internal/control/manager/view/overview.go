package view

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/control/verdict"
)

// Severity selects the colour of a Condition.
type Severity string

// Severities. SeverityHealthy needs a recent measurement.
const (
	SeverityCritical Severity = "critical"
	SeverityWarning  Severity = "warning"
	SeverityUnknown  Severity = "unknown"
	SeverityHealthy  Severity = "healthy"
	SeverityNeutral  Severity = "neutral"
)

// severityOrder is the order in which an operator reads conditions and streams.
var severityOrder = []Severity{SeverityCritical, SeverityWarning, SeverityUnknown, SeverityHealthy, SeverityNeutral}

// Badge is the state of a stream or a receiver in one word.
type Badge struct {
	Kind     string   `json:"kind"`
	Severity Severity `json:"severity"`
}

// The badges whose severity does not depend on a verdict.
var (
	badgeOnAir         = Badge{"on-air", SeverityHealthy}
	badgeReceiving     = Badge{"receiving", SeverityHealthy}
	badgeUnknown       = Badge{"unknown", SeverityUnknown}
	badgeWaiting       = Badge{"waiting", SeverityNeutral}
	badgeScheduled     = Badge{"scheduled", SeverityNeutral}
	badgeSuspended     = Badge{"suspended", SeverityNeutral}
	badgeStandby       = Badge{"standby", SeverityNeutral}
	badgeTaken         = Badge{"taken", SeverityNeutral}
	badgePreempted     = Badge{"preempted", SeverityCritical}
	badgeInstalling    = Badge{"installing", SeverityWarning}
	badgeExposed       = Badge{"exposed", SeverityWarning}
	badgeFailover      = Badge{"failover", SeverityWarning}
	badgeOneGateway    = Badge{"one-gateway", SeverityWarning}
	badgeNotConnected  = Badge{"not-connected", SeverityWarning}
	badgeBackupInput   = Badge{"backup-input", SeverityWarning}
	badgeStandbyLost   = Badge{string(api.AlarmStandbyLost), SeverityWarning}
	badgeSwitchPending = Badge{"switch-pending", SeverityWarning}
	badgeWarning       = Badge{"warning", SeverityWarning}
)

// Condition is a badge with its reason.
type Condition struct {
	Badge
	Reason string `json:"reason,omitempty"`
	// Sites lists the receivers that the condition concerns. A StreamPage has only the first few of SiteCount.
	Sites     []string `json:"sites,omitempty"`
	SiteCount int      `json:"site_count,omitempty"`
}

func (v Badge) withReason(reason string) Condition { return Condition{Badge: v, Reason: reason} }

func compareConditions(a, b Condition) int {
	return cmp.Compare(slices.Index(severityOrder, a.Severity), slices.Index(severityOrder, b.Severity))
}

// StreamRow is one line of the dashboard's stream list.
type StreamRow struct {
	ID            string            `json:"id"`
	Source        string            `json:"source"`
	RateMbps      float64           `json:"rate_mbps"`
	Labels        map[string]string `json:"labels,omitempty"`
	ReceiverCount int               `json:"receiver_count"`
	// OnAirCount counts the receivers whose outputs deliver, and UnknownCount those without a recent measurement.
	OnAirCount   int `json:"on_air_count"`
	UnknownCount int `json:"unknown_count"`
	// Conditions is never empty. The most severe one is first.
	Conditions []Condition `json:"conditions"`

	receivers []string
}

// addCondition merges condition into one with the same badge and reason. site may be empty.
func (r *StreamRow) addCondition(condition Condition, site string) {
	offset := slices.IndexFunc(r.Conditions, func(other Condition) bool {
		return other.Badge == condition.Badge && other.Reason == condition.Reason
	})
	if offset < 0 {
		offset, r.Conditions = len(r.Conditions), append(r.Conditions, condition)
	}
	if merged := &r.Conditions[offset]; site != "" {
		merged.Sites = append(merged.Sites, site)
		merged.SiteCount++
	}
}

// StreamAssessment is a stream with the dashboard's conditions for it.
type StreamAssessment struct {
	Stream api.Stream `json:"stream"`
	Row    StreamRow  `json:"row"`
	// Inputs has the input and then any backup input. It is empty outside the stream's period.
	Inputs []Condition `json:"inputs"`
	// Receivers has each receiving site, and also each gateway of a pair.
	Receivers map[string]Condition `json:"receivers"`
}

// AssessStream returns the conditions of stream and of each of its inputs and receivers.
func (v View) AssessStream(stream *state.Stream) StreamAssessment {
	result := StreamAssessment{Stream: v.DescribeStream(stream), Inputs: []Condition{}, Receivers: map[string]Condition{}}
	result.Row = v.assessStream(stream, &result)
	return result
}

// AssessStreams returns a row for every stream, in order of severity and then of id.
func (v View) AssessStreams() []StreamRow {
	return sortRows(convertInParallel(v.State.ListStreams(), func(stream *state.Stream) StreamRow { return v.assessStream(stream, nil) }))
}

func sortRows(rows []StreamRow) []StreamRow {
	keys := make([]rowKey, len(rows))
	for index := range rows {
		row := &rows[index]
		keys[index] = rowKey{row, slices.Index(severityOrder, row.Conditions[0].Severity), strings.TrimRight(row.ID, "0123456789")}
	}
	slices.SortFunc(keys, compareRowKeys)
	sorted := make([]StreamRow, len(rows))
	for index, key := range keys {
		sorted[index] = *key.row
	}
	return sorted
}

// rowKey orders rows by severity, and then s2 before s10.
type rowKey struct {
	row           *StreamRow
	severityIndex int
	// idPrefix is the id without its last digits.
	idPrefix string
}

func compareRowKeys(a, b rowKey) int {
	if a.severityIndex != b.severityIndex {
		return a.severityIndex - b.severityIndex
	}
	return cmp.Or(strings.Compare(a.idPrefix, b.idPrefix), len(a.row.ID)-len(b.row.ID), strings.Compare(a.row.ID, b.row.ID))
}

// assessStream also fills the Inputs and Receivers of details, unless that is nil.
func (v View) assessStream(stream *state.Stream, details *StreamAssessment) StreamRow {
	document := v.State.SummarizeWithoutURLs(stream)
	row := StreamRow{
		ID: stream.ID, Source: document.Source, RateMbps: document.RateMbps, Labels: document.Labels,
		ReceiverCount: len(document.Receivers), receivers: document.Receivers,
	}
	switch schedule := v.getSchedule(stream); {
	case schedule == verdict.Preempted, stream.IsPreempted():
		row.addCondition(badgePreempted.withReason("displaced by "+document.PreemptedBy), "")
		return row
	case v.now.Before(stream.Spec.StartAt):
		row.addCondition(badgeScheduled.withReason("starts at "+stream.Spec.StartAt.UTC().Format(time.RFC3339)), "")
		for _, site := range stream.SuspendedReceivers {
			row.addCondition(badgeSuspended.withReason(""), site)
		}
	case schedule == verdict.Unscheduled:
		row.addCondition(badgeWaiting.withReason("it has ended"), "")
	default:
		if document.State == api.StreamInstalling {
			row.addCondition(badgeInstalling.withReason(""), "")
		}
		verdicts, delivered := v.judgeDelivery(stream)
		verdicts.addInputStatuses(&document)
		row.addDelivery(verdicts, delivered)
		if details != nil {
			v.judgeSites(verdicts)
			details.Inputs, details.Receivers = verdicts.describeInputs(), verdicts.describeReceivers()
		}
	}
	if len(document.ExposedFailures) > 0 && document.Protection != api.ProtectionNone {
		row.addCondition(badgeExposed.withReason(""), "")
	}
	if !document.PreemptAt.IsZero() {
		row.addCondition(badgeWarning.withReason(document.PreemptedBy+" displaces it at "+document.PreemptAt.Format(time.RFC3339)), "")
	}
	for _, warning := range document.Warnings {
		if !slices.ContainsFunc(row.Conditions, func(condition Condition) bool { return condition.Reason == warning }) {
			row.addCondition(badgeWarning.withReason(warning), "")
		}
	}
	slices.SortStableFunc(row.Conditions, compareConditions)
	return row
}

// addDelivery adds the conditions of the receivers and the input. The stream is on air only if every receiver that is due is.
func (r *StreamRow) addDelivery(s *streamVerdict, delivered *delivery) {
	r.Conditions = slices.Concat(r.Conditions, delivered.failovers, delivered.row.Conditions)
	r.OnAirCount, r.UnknownCount = delivered.row.OnAirCount, delivered.row.UnknownCount
	if input := s.describeInput(); input.Badge != badgeOnAir || (r.OnAirCount > 0 && r.OnAirCount == delivered.dueCount) {
		r.addCondition(input, "")
	}
	for _, condition := range s.describeSelection() {
		r.addCondition(condition, "")
	}
}

// addRedundancyConditions adds the failure of a gateway that a delivering site has survived.
func (s *streamVerdict) addRedundancyConditions(row *StreamRow, site *siteVerdict) {
	for _, gateway := range site.gateways {
		if gateway.measured.id == site.measured.id {
			continue
		}
		if partner := s.describeReceiver(&gateway); partner.Severity == SeverityCritical || partner.Severity == SeverityUnknown {
			row.addCondition(badgeOneGateway.withReason("the other of the pair is "+partner.Kind), site.id)
		}
	}
}
