package api

import (
	"slices"
	"strings"
	"time"
)

// HistoryRetention is how long the managers keep incidents and events.
const HistoryRetention = 90 * 24 * time.Hour

// The operations that read the history. They need no quorum.
var (
	RouteGetStreamHistory  = Route{"GET", "/v1/streams/{id}/history", RoleViewer} // StreamHistory
	RouteListStreamHistory = Route{"GET", "/v1/history", RoleViewer}              // StreamHistoryList
	RouteGetLinkHistory    = Route{"GET", "/v1/links/{id}/history", RoleViewer}   // LinkHistory
)

// Query parameters of the history and of the events. Times are in RFC 3339 format.
const (
	QueryFrom = "from"
	QueryTo   = "to"
	// QueryStream, QueryTarget, QuerySince and QueryUntil are the fields of an EventFilter.
	QueryStream = "stream"
	QueryTarget = "target"
	QuerySince  = "since"
	QueryUntil  = "until"
)

// Cause classifies an Incident.
type Cause string

// Causes.
const (
	// CauseInputLost means that the encoder sent nothing, or no programme.
	CauseInputLost Cause = "input-lost"
	// CauseInputErrors means that the input had MPEG-TS or RTP errors, or lost messages ahead of the policer.
	CauseInputErrors Cause = "input-errors"
	// CauseInputDefect means that the input's transport stream lacked its PAT, a PMT, video, audio or its PCRs.
	CauseInputDefect Cause = "input-defect"
	// CauseInputReplaced means that another sender took over the input.
	CauseInputReplaced Cause = "input-replaced"
	CauseOverRate      Cause = "over-rate"
	CauseSourceSwitch  Cause = "source-switch"
	CauseGatewayDown   Cause = "gateway-down"
	CauseOutputFailed  Cause = "output-failed"
	CauseNetworkLoss   Cause = "network-loss"
	// CauseLate means that the output stalled because messages arrived after their playout time.
	CauseLate      Cause = "late"
	CausePreempted Cause = "preempted"
	// CauseFailover is a failure that the decoder did not see. Like the next two causes, it has no errored seconds.
	CauseFailover Cause = "failover"
	// CauseSuspended means that an operator had suspended the receiver.
	CauseSuspended Cause = "suspended"
	// CauseNoOutput means that the stream reached a site without an output for it, or whose outputs another stream had taken.
	CauseNoOutput Cause = "no-output"
)

// InputErrorCounts counts the errors in an input as it reached the source gateway.
type InputErrorCounts struct {
	// SyncErrorCount and ContinuityErrorCount are for MPEG-TS (ETSI TR 101 290, indicators 1.2 and 1.4).
	SyncErrorCount       uint64 `json:"sync_error_count,omitempty"`
	ContinuityErrorCount uint64 `json:"continuity_error_count,omitempty"`
	// TransportErrorCount counts the MPEG-TS packets whose transport_error_indicator is set (indicator 2.1).
	TransportErrorCount uint64 `json:"transport_error_count,omitempty"`
	// TableErrorCount counts the scrambled, corrupt or foreign sections in place of the PAT or a PMT (indicators 1.3, 1.5 and 2.2).
	TableErrorCount uint64 `json:"table_error_count,omitempty"`
	// PCRErrorCount counts the jumps of a PCR without a discontinuity_indicator (indicator 2.3b).
	PCRErrorCount uint64 `json:"pcr_error_count,omitempty"`
	// SequenceErrorCount counts the RTP packets that do not follow the previous one.
	SequenceErrorCount uint64 `json:"sequence_error_count,omitempty"`
}

// Add adds each count of other.
func (c *InputErrorCounts) Add(other InputErrorCounts) {
	c.SyncErrorCount += other.SyncErrorCount
	c.ContinuityErrorCount += other.ContinuityErrorCount
	c.TransportErrorCount += other.TransportErrorCount
	c.TableErrorCount += other.TableErrorCount
	c.PCRErrorCount += other.PCRErrorCount
	c.SequenceErrorCount += other.SequenceErrorCount
}

// Incident is one fault of a stream at one site.
type Incident struct {
	// StartAt is when the fault reached the site's outputs.
	StartAt    time.Time `json:"start_at"`
	DurationMs int64     `json:"duration_ms"`
	// Site is the receiver. For a fault of an input that the stream's other input covered, it is the source.
	Site  string `json:"site"`
	Cause Cause  `json:"cause"`
	// Target is the id of the node or link at fault. It is empty if no record names one.
	Target string `json:"target"`
	// LostCount counts the messages that the encoder sent and the site did not get. It is an estimate for CauseGatewayDown.
	LostCount uint64 `json:"lost_count"`
	InputErrorCounts
	Detail    string `json:"detail,omitempty"`
	IsOngoing bool   `json:"ongoing,omitempty"`
}

// ReceiverHistory holds the totals of one receiver.
type ReceiverHistory struct {
	// OnAirSeconds runs from start_at, or else the first message, until the stream ends or its sender finishes. It includes
	// ErroredSeconds, and omits the time in which the receiver was suspended or had no output.
	OnAirSeconds int64 `json:"on_air_s"`
	// ErroredSeconds counts the seconds of the clock that an incident touches.
	ErroredSeconds int64 `json:"errored_s"`
	// UnknownSeconds is the time for which the receiver has no record.
	UnknownSeconds int64 `json:"unknown_s"`
	// Availability is (on_air_s - errored_s) / (on_air_s + unknown_s), or zero if the divisor is zero.
	Availability float64 `json:"availability"`
}

// Add returns the totals of both h and other.
func (h ReceiverHistory) Add(other ReceiverHistory) ReceiverHistory {
	h.OnAirSeconds += other.OnAirSeconds
	h.ErroredSeconds += other.ErroredSeconds
	h.UnknownSeconds += other.UnknownSeconds
	if totalSeconds := h.OnAirSeconds + h.UnknownSeconds; totalSeconds > 0 {
		h.Availability = float64(h.OnAirSeconds-h.ErroredSeconds) / float64(totalSeconds)
	}
	return h
}

// StreamHistory is the delivery history of one stream between From and To.
type StreamHistory struct {
	ID     string            `json:"id"`
	Labels map[string]string `json:"labels,omitempty"`
	From   time.Time         `json:"from"`
	To     time.Time         `json:"to"`
	// StartAt and EndAt bound the time between From and To in which a receiver was to get the stream. Both are zero if there is none.
	StartAt time.Time `json:"start_at,omitzero" required:"false"`
	EndAt   time.Time `json:"end_at,omitzero" required:"false"`
	// Incidents is in order of StartAt. It lacks the oldest OmittedIncidentCount, which exceed QueryLimit. The totals include those.
	Incidents            []Incident `json:"incidents"`
	OmittedIncidentCount int        `json:"omitted_incident_count,omitempty"`
	// Receivers is keyed by site.
	Receivers map[string]ReceiverHistory `json:"receivers"`
	// LabelTotals is set if the id had other labels than Labels for a part of the time. It sums the receivers for the time with each "key=value".
	LabelTotals map[string]ReceiverHistory `json:"label_totals,omitempty"`
}

// StreamHistoryList is the response that lists the histories of several streams, ordered by id.
type StreamHistoryList struct {
	Streams []StreamHistory `json:"streams"`
	// Total sums all receivers of Streams. SiteTotals divides it by site, and LabelTotals by "key=value" of the streams' labels.
	Total       ReceiverHistory            `json:"total"`
	SiteTotals  map[string]ReceiverHistory `json:"site_totals"`
	LabelTotals map[string]ReceiverHistory `json:"label_totals"`
}

// NewStreamHistoryList returns streams with their totals.
func NewStreamHistoryList(streams []StreamHistory) StreamHistoryList {
	list := StreamHistoryList{Streams: streams, SiteTotals: map[string]ReceiverHistory{}, LabelTotals: map[string]ReceiverHistory{}}
	for _, stream := range streams {
		list.AddTotals(stream)
	}
	return list
}

// AddTotals adds stream to the totals of a result of NewStreamHistoryList, but not to its Streams.
func (l *StreamHistoryList) AddTotals(stream StreamHistory) {
	var streamTotal ReceiverHistory
	for site, totals := range stream.Receivers {
		streamTotal, l.SiteTotals[site] = streamTotal.Add(totals), l.SiteTotals[site].Add(totals)
	}
	for label, totals := range stream.LabelTotals {
		l.LabelTotals[label] = l.LabelTotals[label].Add(totals)
	}
	if len(stream.LabelTotals) == 0 {
		for key, value := range stream.Labels {
			l.LabelTotals[key+"="+value] = l.LabelTotals[key+"="+value].Add(streamTotal)
		}
	}
	l.Total = l.Total.Add(streamTotal)
}

// OutageCause classifies a LinkOutage.
type OutageCause string

// Outage causes.
const (
	// OutageCircuitDown means that the link was down while both of its nodes were running.
	OutageCircuitDown OutageCause = "circuit-down"
	// OutageDegraded means that the link was up, but did not deliver in time.
	OutageDegraded OutageCause = "degraded"
	// OutageNodeDown means that the link was down while one of its nodes was not known to be running.
	OutageNodeDown OutageCause = "node-down"
	// OutageMaintenance means that the link failed or degraded while it, one of its nodes or a risk group of theirs was drained.
	OutageMaintenance OutageCause = "maintenance"
)

// LinkOutage is one period in which a link did not work.
type LinkOutage struct {
	StartAt    time.Time   `json:"start_at"`
	DurationMs int64       `json:"duration_ms"`
	Cause      OutageCause `json:"cause"`
	// Reason is a Link's DownReason or DegradeReason.
	Reason    string `json:"reason,omitempty"`
	IsOngoing bool   `json:"ongoing,omitempty"`
}

// LinkHistory is the downtime of one link between From and To.
type LinkHistory struct {
	ID      string       `json:"id"`
	From    time.Time    `json:"from"`
	To      time.Time    `json:"to"`
	Outages []LinkOutage `json:"outages"`
	// MonitoredSeconds is the time in which the link was in the topology and both nodes were running, and UnknownSeconds is the remainder.
	MonitoredSeconds float64 `json:"monitored_s"`
	UnknownSeconds   float64 `json:"unknown_s"`
	// DownSeconds sums the outages with OutageCircuitDown, and DegradedSeconds those with OutageDegraded.
	DownSeconds     float64 `json:"down_s"`
	DegradedSeconds float64 `json:"degraded_s"`
	// MaintenanceSeconds sums the outages with OutageMaintenance.
	MaintenanceSeconds float64 `json:"maintenance_s"`
	// Availability is 1 - down_s / monitored_s, or zero if the divisor is zero.
	Availability float64 `json:"availability"`
}

// EventFilter selects events. An empty field matches every event.
type EventFilter struct {
	// Stream is the id of a stream, and Target that of a node, a link, a risk group, a manager or a token.
	Stream, Target string
	// Since is inclusive and Until is exclusive.
	Since, Until time.Time
}

// Matches reports whether the filter selects event.
func (f EventFilter) Matches(event Event) bool {
	isStreamEvent := event.IsAboutStream()
	a, b, _ := strings.Cut(f.Target, ":")
	isTarget := event.Subject == f.Target || event.Subject == b+":"+a // A link's ends may be in either order.
	return (f.Stream == "" || (isStreamEvent && event.Subject == f.Stream)) && (f.Target == "" || (!isStreamEvent && isTarget)) &&
		!event.Time.Before(f.Since) && (f.Until.IsZero() || event.Time.Before(f.Until))
}

// IsAboutStream reports whether the event's Subject is a stream.
func (e Event) IsAboutStream() bool {
	return slices.ContainsFunc([]string{"stream-", "input-", "change-"}, func(prefix string) bool { return strings.HasPrefix(string(e.Kind), prefix) })
}
