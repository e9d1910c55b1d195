package scope

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// SelectStreams returns those of streams that the token sees.
func (s *Scope) SelectStreams(streams []*state.Stream) (selected []*state.Stream) {
	for _, stream := range streams {
		if s.SeesStream(stream.ID, &stream.Spec) {
			selected = append(selected, stream)
		}
	}
	return selected
}

// NarrowStream returns a copy of stream with only the scope's receivers, for its verdicts and counts.
// The copy is for reading only, and keeps the plan.
func (s *Scope) NarrowStream(current *state.State, stream *state.Stream) *state.Stream {
	if !s.IsSelective() {
		return stream
	}
	narrowed := new(*stream)
	narrowed.PreemptedBy = s.RedactStreamID(current, stream.PreemptedBy)
	if stream.ReplanRefusal != "" {
		narrowed.ReplanRefusal = api.HiddenID
	}
	if !s.HasAllEndpoints(&stream.Definition) {
		narrowed.Spec.Receivers = s.SelectSites(stream.Spec.Receivers)
		narrowed.Spec.Outputs = selectSiteValues(s, stream.Spec.Outputs)
		narrowed.TakenSites = selectSiteValues(s, stream.TakenSites)
		narrowed.SuspendedReceivers = s.SelectSites(stream.SuspendedReceivers)
	}
	return narrowed
}

// selectSiteValues returns the entries of values whose keys are the scope's sites and gateways.
func selectSiteValues[Value any](s *Scope, values map[string]Value) map[string]Value {
	selected := maps.Clone(values)
	maps.DeleteFunc(selected, func(id string, _ Value) bool { return !s.HasSite(id) })
	return selected
}

// RedactStreamID returns id, or api.HiddenID unless current has that stream and the token sees it.
func (s *Scope) RedactStreamID(current *state.State, id string) string {
	if stream := current.FindStream(id); id == "" || !s.IsSelective() || (stream != nil && s.SeesStream(id, &stream.Spec)) {
		return id
	}
	return api.HiddenID
}

// SelectStreamIDs returns those of ids that RedactStreamID keeps.
func (s *Scope) SelectStreamIDs(current *state.State, ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return s.RedactStreamID(current, id) != id })
}

// DescribeStream is State.DescribeStream with only what the token may read.
func (s *Scope) DescribeStream(current *state.State, stream *state.Stream) api.Stream {
	return s.RedactStream(current, stream, current.DescribeStream(s.NarrowStream(current, stream)))
}

// SummarizeStream is State.SummarizeStream with only what the token may read.
func (s *Scope) SummarizeStream(current *state.State, stream *state.Stream) api.Stream {
	return s.RedactStream(current, stream, current.SummarizeStream(s.NarrowStream(current, stream)))
}

// RedactStream takes the document of NarrowStream(stream). It copies only the fields that it names, so it hides a new one.
func (s *Scope) RedactStream(current *state.State, stream *state.Stream, document api.Stream) api.Stream {
	if !s.IsSelective() {
		return document
	}
	hasSources := s.HasSources(&stream.Spec)
	redacted := api.Stream{
		ID: document.ID, StreamSpec: document.StreamSpec, State: document.State, ETag: document.ETag, SuspendedReceivers: document.SuspendedReceivers,
		PreemptedBy: document.PreemptedBy, PreemptAt: document.PreemptAt, TakenSites: document.TakenSites,
		ExposedFailures: slices.DeleteFunc(slices.Clone(document.ExposedFailures), s.hidesElement),
		ReservedBps:     document.ReservedBps, Gateways: selectSiteValues(s, document.Gateways),
		Generation: document.Generation, BaseGeneration: document.BaseGeneration, LatencyParts: document.LatencyParts, CoveredBurstMs: document.CoveredBurstMs,
		InputStatus: document.InputStatus, BackupInputStatus: document.BackupInputStatus, ReceiverStatus: maps.Clone(document.ReceiverStatus),
		OnAirReceiverCount: document.OnAirReceiverCount, ErroredReceiverCounts: document.ErroredReceiverCounts,
	}
	if s.HasAllEndpoints(&stream.Definition) {
		redacted.Plan = document.Plan
		redacted.SuspendedSelectors = document.SuspendedSelectors
	}
	s.redactInput(&redacted.Source, &redacted.Input, &redacted.InputStatus)
	s.redactInput(&redacted.BackupSource, &redacted.BackupInput, &redacted.BackupInputStatus)
	for _, warning := range document.Warnings {
		if text := s.RedactText(warningKind, warning, hasSources); text != "" {
			redacted.Warnings = append(redacted.Warnings, text)
		}
	}
	for id, status := range redacted.ReceiverStatus {
		redacted.ReceiverStatus[id] = s.redactReceiver(current, status, hasSources)
	}
	return redacted
}

// redactInput keeps only what a receiver could measure of an input at a site outside the scope.
func (s *Scope) redactInput(source, url *string, status **api.InputStatus) {
	if *source == "" || s.HasSite(*source) {
		return
	}
	*source = api.HiddenID
	if *url != "" {
		*url = api.HiddenID
	}
	if full := *status; full != nil {
		*status = &api.InputStatus{
			State: full.State, Health: full.Health, HealthCause: full.HealthCause, IsStandby: full.IsStandby,
			HasFinished: full.HasFinished, LastFinish: full.LastFinish, OnAirMs: full.OnAirMs, OfferedBps: full.OfferedBps,
			TransportStream: full.TransportStream,
		}
	}
}

func (s *Scope) redactReceiver(current *state.State, status api.ReceiverStatus, hasSources bool) api.ReceiverStatus {
	status.CauseDetail = s.RedactText(string(status.Cause), status.CauseDetail, hasSources)
	status.Outputs = slices.Clone(status.Outputs)
	for index, output := range status.Outputs {
		status.Outputs[index].TakenBy = s.RedactStreamID(current, output.TakenBy)
	}
	return status
}

// RedactAlarm takes an alarm of a narrowed stream that the token sees, or one without a stream. It returns false if the token does not see it.
func (s *Scope) RedactAlarm(current *state.State, alarm api.Alarm) (api.Alarm, bool) {
	if !s.IsSelective() {
		return alarm, true
	}
	stream := current.FindStream(alarm.Stream)
	if stream == nil && !s.hasElement(alarm.Target) {
		return api.Alarm{}, false
	}
	text := s.RedactText(string(alarm.Kind), alarm.Message, stream != nil && s.HasSources(&stream.Spec))
	if alarm.Kind == api.AlarmExposed && stream != nil && !s.SeesExposure(current, stream) {
		return api.Alarm{}, false
	}
	alarm.Message = cmp.Or(text, string(alarm.Kind))
	alarm.Target = s.RedactElement(alarm.Target)
	alarm.Sites = s.SelectSites(alarm.Sites)
	return alarm, true
}

// SeesExposure reports whether stream is exposed to a failure that is not that of a site outside the scope.
func (s *Scope) SeesExposure(current *state.State, stream *state.Stream) bool {
	return slices.ContainsFunc(current.ListExposedFailureIDs(stream), func(id string) bool { return !s.hidesElement(id) })
}

// RedactTopology keeps only the scope's sites of exported, which it modifies.
func (s *Scope) RedactTopology(exported api.Topology) api.Topology {
	if !s.IsSelective() {
		return exported
	}
	sites := slices.DeleteFunc(exported.Sites, func(site api.TopologyNode) bool { return !s.HasSite(site.ID) })
	return api.Topology{Version: exported.Version, Relays: []api.TopologyNode{}, Sites: sites, Links: []api.TopologyLink{}}
}

// RedactHistory takes a history that has only the scope's sites, and modifies its incidents.
func (s *Scope) RedactHistory(history *api.StreamHistory) {
	for index := range history.Incidents {
		incident := &history.Incidents[index]
		// The target of a fault of the input is the source gateway.
		incident.Detail = s.RedactText(string(incident.Cause), incident.Detail, s.HasSite(incident.Target))
		incident.Target = s.RedactElement(incident.Target)
	}
}
