package view

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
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

// Verdict is the state of a stream or a receiver in one word.
type Verdict struct {
	Kind     string   `json:"kind"`
	Severity Severity `json:"severity"`
}

// The verdicts on a whole stream. The first three also apply to receivers.
var (
	verdictOnAir       = Verdict{"on-air", SeverityHealthy}
	verdictWaiting     = Verdict{"waiting", SeverityNeutral}
	verdictUnknown     = Verdict{"unknown", SeverityUnknown}
	verdictScheduled   = Verdict{"scheduled", SeverityNeutral}
	verdictInstalling  = Verdict{"installing", SeverityWarning}
	verdictPreempted   = Verdict{"preempted", SeverityCritical}
	verdictInputLost   = Verdict{"input-lost", SeverityCritical}
	verdictInputFailed = Verdict{"input-failed", SeverityCritical}
	verdictOverRate    = Verdict{"over-rate", SeverityCritical}
	verdictExposed     = Verdict{"exposed", SeverityWarning}
	verdictFailover    = Verdict{"failover", SeverityWarning}
	verdictWarning     = Verdict{"warning", SeverityWarning}
)

// Condition is a verdict with its reason.
type Condition struct {
	Verdict
	Reason string `json:"reason,omitempty"`
	// Sites lists the receivers that the condition concerns. A StreamPage has only the first few of SiteCount.
	Sites     []string `json:"sites,omitempty"`
	SiteCount int      `json:"site_count,omitempty"`
}

func (v Verdict) withReason(reason string) Condition { return Condition{Verdict: v, Reason: reason} }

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

// addCondition merges condition into one with the same verdict and reason. site may be empty.
func (r *StreamRow) addCondition(condition Condition, site string) {
	offset := slices.IndexFunc(r.Conditions, func(other Condition) bool {
		return other.Verdict == condition.Verdict && other.Reason == condition.Reason
	})
	if offset < 0 {
		offset, r.Conditions = len(r.Conditions), append(r.Conditions, condition)
	}
	if merged := &r.Conditions[offset]; site != "" {
		merged.Sites = append(merged.Sites, site)
		merged.SiteCount++
	}
}

// StreamAssessment is a stream with the dashboard's verdicts on it.
type StreamAssessment struct {
	Stream api.Stream `json:"stream"`
	Row    StreamRow  `json:"row"`
	// Receivers has each receiving site, and also each gateway of a pair.
	Receivers map[string]Condition `json:"receivers"`
}

// AssessStream returns the verdicts on stream and on each of its receivers.
func (v View) AssessStream(stream *state.Stream) StreamAssessment {
	receivers := map[string]Condition{}
	return StreamAssessment{Stream: v.DescribeStream(stream), Row: v.newAssessor().assessStream(stream, receivers), Receivers: receivers}
}

// AssessStreams returns a row for every stream, in order of severity and then of id.
func (v View) AssessStreams() []StreamRow {
	assessor := v.newAssessor()
	rows := convertInParallel(v.State.ListStreams(), func(stream *state.Stream) StreamRow { return assessor.assessStream(stream, nil) })
	slices.SortFunc(rows, func(a, b StreamRow) int {
		return cmp.Or(compareConditions(a.Conditions[0], b.Conditions[0]), compareNumberedIDs(a.ID, b.ID))
	})
	return rows
}

// compareNumberedIDs orders s2 before s10.
func compareNumberedIDs(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

// assessStream also fills receivers, unless that is nil.
func (a *assessor) assessStream(stream *state.Stream, receivers map[string]Condition) StreamRow {
	document := a.State.SummarizeStream(stream)
	row := StreamRow{
		ID: stream.ID, Source: document.Source, RateMbps: document.RateMbps, Labels: document.Labels,
		ReceiverCount: len(document.Receivers), receivers: document.Receivers,
	}
	switch document.State {
	case api.StreamScheduled:
		row.addCondition(verdictScheduled.withReason(""), "")
	case api.StreamPreempted:
		row.addCondition(verdictPreempted.withReason("displaced by "+document.PreemptedBy), "")
		return row
	case api.StreamInstalling:
		row.addCondition(verdictInstalling.withReason(""), "")
		fallthrough
	case api.StreamActive:
		a.addInputStatuses(&document, stream)
		input := assessInput(&document)
		for _, fault := range a.listInputFaults(stream) {
			// A silent input of a stream that is on air is its standby, for which document has a warning.
			if input.Verdict == verdictOnAir && fault.Kind != api.AlarmInputLost && fault.Severity == api.SeverityCritical {
				input = Verdict{string(fault.Kind), SeverityCritical}.withReason(fault.Message)
			}
		}
		a.assessDelivery(&row, stream, input, receivers)
	}
	if len(document.ExposedFailures) > 0 {
		row.addCondition(verdictExposed.withReason(""), "")
	}
	if !document.PreemptAt.IsZero() {
		row.addCondition(verdictWarning.withReason(document.PreemptedBy+" displaces it at "+document.PreemptAt.Format(time.RFC3339)), "")
	}
	for _, warning := range document.Warnings {
		if !slices.ContainsFunc(row.Conditions, func(condition Condition) bool { return condition.Reason == warning }) {
			row.addCondition(verdictWarning.withReason(warning), "")
		}
	}
	slices.SortStableFunc(row.Conditions, compareConditions)
	return row
}

// assessInput returns the condition of the input that the stream uses.
func assessInput(stream *api.Stream) Condition {
	input := stream.GetLiveInputStatus()
	if backup := stream.BackupInputStatus; input != nil && input.IsStandby && backup != nil && backup.State == api.EndpointOnAir {
		input = backup
	}
	switch {
	case input == nil:
		return verdictUnknown.withReason("the source has no recent report")
	case input.State == api.EndpointFailed:
		return verdictInputFailed.withReason(input.Error)
	case input.State == api.EndpointLost:
		return verdictInputLost.withReason(cmp.Or(input.Error, "the encoder has stopped sending"))
	case input.State != api.EndpointOnAir:
		return verdictWaiting.withReason("")
	case input.ExcessBps > 0:
		return verdictOverRate.withReason(input.Warning)
	}
	return verdictOnAir.withReason("")
}

// assessDelivery adds the conditions of the input and the receivers. The stream is on air only if every receiver that is not suspended is.
func (a *assessor) assessDelivery(row *StreamRow, stream *state.Stream, input Condition, receivers map[string]Condition) {
	failovers, suspendedCount := a.findFailovers(stream), 0
	for _, site := range stream.Spec.Receivers {
		condition, partner := a.assessSite(stream, site, receivers)
		switch condition.Verdict {
		case verdictOnAir:
			row.OnAirCount++
			if failure := failovers[site]; failure != "" {
				row.addCondition(verdictFailover.withReason("rerouted around "+failure), site)
			}
			if partner.Severity == SeverityCritical || partner.Severity == SeverityUnknown {
				row.addCondition(verdictOneGateway.withReason("the other of the pair is "+partner.Kind), site)
			}
			continue
		case verdictWaiting, verdictLost:
			if input.Verdict != verdictOnAir && input.Verdict != verdictOverRate && input.Verdict != verdictUnknown {
				continue // The input's condition explains it.
			}
		case verdictUnknown:
			row.UnknownCount++
		case verdictSuspended:
			suspendedCount++
		}
		row.addCondition(condition, site)
	}
	if input.Verdict != verdictOnAir || (row.OnAirCount > 0 && row.OnAirCount+suspendedCount == row.ReceiverCount) {
		row.addCondition(input, "")
	}
}
