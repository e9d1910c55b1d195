package scope

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/label"
)

// An event outlives its stream, whose id another party may then use. So the leader stores with each event its
// audience: the tokens' selectors that matched the stream at that time. Each ends with audienceSeparator.
const (
	audienceSeparator = "\n"
	// siteSelectorPrefix marks a selector of sites. No stream's id or label has a control character.
	siteSelectorPrefix = "\t"
)

// listAudienceSelectors returns the selectors that decide which streams limits sees. limits may be nil.
func listAudienceSelectors(limits *api.TokenScope) (selectors []string) {
	if limits == nil {
		return nil
	}
	if limits.Streams != nil {
		return limits.Streams
	}
	for _, selector := range limits.Sites {
		selectors = append(selectors, siteSelectorPrefix+selector)
	}
	return selectors
}

// AddAudiences sets the audience of each event of command that is about a stream. current is the state before command.
func AddAudiences(current *state.State, command *state.Command) {
	if len(command.Steps) > 0 || !slices.ContainsFunc(command.Events, api.Event.IsAboutStream) { // Each step has its audiences.
		return
	}
	isInUse := map[string]bool{}
	for token := range current.IterateScopedTokens() {
		for _, selector := range listAudienceSelectors(token.Scope) {
			isInUse[selector] = true
		}
	}
	if len(isInUse) == 0 {
		return
	}
	specs := map[string]*api.StreamSpec{}
	for _, change := range command.Streams {
		if change.Definition != nil {
			specs[change.ID] = &change.Definition.Spec
		}
	}
	for index := range command.Events {
		event := &command.Events[index]
		if !event.IsAboutStream() {
			continue
		}
		matches := listMatchingSelectors(current, event.Subject, specs[event.Subject])
		if stored := current.FindStream(event.Subject); stored != nil {
			matches = append(matches, listMatchingSelectors(current, event.Subject, &stored.Spec)...)
		}
		matches = slices.DeleteFunc(matches, func(selector string) bool { return !isInUse[selector] })
		slices.Sort(matches)
		event.Audience = strings.Join(append(slices.Compact(matches), ""), audienceSeparator)
	}
}

// listMatchingSelectors returns every selector that matches the stream. spec may be nil.
func listMatchingSelectors(current *state.State, id string, spec *api.StreamSpec) []string {
	if spec == nil {
		return nil
	}
	selectors := append(label.ListSelectors(spec.Labels), id)
	for length := range len(id) + 1 {
		selectors = append(selectors, id[:length]+"*")
	}
	graph, siteSelectors := current.Graph(), map[string]bool{}
	for _, siteID := range append([]string{spec.Source, spec.BackupSource}, spec.Receivers...) {
		if gateways := graph.FindGateways(siteID); gateways != nil {
			site := graph.Site(graph.NodeSite(gateways[0]))
			for _, selector := range append(label.ListSelectors(site.Labels), site.ID) {
				siteSelectors[siteSelectorPrefix+selector] = true
			}
		}
	}
	return slices.AppendSeq(selectors, maps.Keys(siteSelectors))
}

// ListEvents is State.ListEvents with only what the token may read.
func (s *Scope) ListEvents(current *state.State, after uint64, limit int) []api.Event {
	filter, events := s.NewEventFilter(current), []api.Event{}
	for _, event := range current.ListEvents(after, s.countSearchedEvents(limit)) {
		if len(events) < limit && filter.SeesEvent(event) {
			events = append(events, filter.RedactEvent(event))
		}
	}
	return events
}

// ListNewestEvents is State.ListNewestEvents with only what the token may read.
func (s *Scope) ListNewestEvents(current *state.State, limit int) []api.Event {
	filter, events := s.NewEventFilter(current), []api.Event{}
	for _, event := range slices.Backward(current.ListNewestEvents(s.countSearchedEvents(limit))) {
		if len(events) < limit && filter.SeesEvent(event) {
			events = append(events, filter.RedactEvent(event))
		}
	}
	slices.Reverse(events)
	return events
}

func (s *Scope) countSearchedEvents(limit int) int {
	if s.IsSelective() {
		return state.MaxEventCount
	}
	return limit
}

// EventFilter selects and redacts the events for one scope.
type EventFilter struct {
	scope     *Scope
	current   *state.State
	selectors map[string]bool
	// creations holds the sequence number of each id's latest creation in the event log, and oldestSequence that of the log's first event.
	creations      map[string]uint64
	oldestSequence uint64
}

// NewEventFilter returns a filter of the events up to the newest one in current.
func (s *Scope) NewEventFilter(current *state.State) *EventFilter {
	filter := &EventFilter{scope: s, current: current, selectors: map[string]bool{}}
	if s != nil {
		for _, selector := range listAudienceSelectors(&s.limits) {
			filter.selectors[selector] = true
		}
	}
	return filter
}

// SeesEvent reports whether event is about the token's sites, or about a stream that it saw then or sees now.
func (f *EventFilter) SeesEvent(event api.Event) bool {
	s := f.scope
	switch {
	case !s.IsSelective():
		return true
	case !event.IsAboutStream():
		return s.hasElement(event.Subject) && slices.ContainsFunc(elementEventPrefixes, func(prefix string) bool { return strings.HasPrefix(string(event.Kind), prefix) })
	case event.Kind == api.EventStreamRefused:
		return f.isOwnEvent(event)
	case f.concernsOtherSites(event):
		return false
	}
	for selector := range strings.SplitSeq(event.Audience, audienceSeparator) {
		if f.selectors[selector] {
			return true
		}
	}
	stream := f.current.FindStream(event.Subject)
	return stream != nil && s.SeesStream(stream.ID, &stream.Spec) && event.Sequence >= f.findCreation(stream.ID)
}

// elementEventPrefixes start the kinds of the events whose subject is a node or a link. A token may have a site's id as its name.
var elementEventPrefixes = []string{"node-", "link-", "alarm-", "shedding-", "drain", "undrained"}

func (f *EventFilter) isOwnEvent(event api.Event) bool {
	return event.Actor == f.scope.token.Name && !event.Time.Before(f.scope.token.CreatedAt)
}

// concernsOtherSites reports whether event is an alarm that names none of the scope's sites, or an update that names only others.
func (f *EventFilter) concernsOtherSites(event api.Event) bool {
	isAlarm := event.Kind == api.EventStreamAlarmRaised || event.Kind == api.EventStreamAlarmCleared
	if f.scope.HasAllSites() || (event.Kind != api.EventStreamUpdated && !isAlarm) {
		return false
	}
	words := wordPattern.FindAllString(event.Message, -1)
	namesOthers := isAlarm || slices.ContainsFunc(words, f.scope.isHiddenSite)
	return namesOthers && !slices.ContainsFunc(words, f.scope.HasSite)
}

// findCreation returns a sequence number from which on every event with the subject id is about its current stream.
func (f *EventFilter) findCreation(id string) uint64 {
	if f.creations == nil {
		f.creations = map[string]uint64{}
		for event := range f.current.IterateEvents() {
			f.oldestSequence = cmp.Or(f.oldestSequence, event.Sequence)
			if event.Kind == api.EventStreamCreated {
				f.creations[event.Subject] = event.Sequence
			}
		}
	}
	return cmp.Or(f.creations[id], f.oldestSequence)
}

// RedactEvent returns what the token may read of an event that it sees.
func (f *EventFilter) RedactEvent(event api.Event) api.Event {
	s := f.scope
	event.Audience = ""
	if !s.IsSelective() {
		return event
	}
	event.IsFiltered = true
	stream := f.current.FindStream(event.Subject)
	hasSources := s.HasAllSites() || (stream != nil && s.HasSources(&stream.Spec) && event.Sequence >= f.findCreation(stream.ID))
	switch event.Kind {
	case api.EventStreamAlarmRaised, api.EventStreamAlarmCleared, api.EventAlarmRaised, api.EventAlarmCleared:
		id, _ := alarm.ParseEvent(&event)
		event.Message = s.RedactText(string(id.Kind), event.Message, hasSources)
		if event.Message == "" || (id.Target == "" && !s.HasAllSites()) { // Without a target, it describes all receivers.
			event.Message = string(id.Kind)
		}
	case api.EventStreamCreated, api.EventStreamUpdated, api.EventStreamDeleted:
		if !f.isOwnEvent(event) { // The message of the token's own request names only what it sees.
			event.Message = ""
		}
	default:
		event.Message = s.RedactText(string(event.Kind), event.Message, hasSources)
	}
	if event.Actor != "" && !f.isOwnEvent(event) {
		event.Actor = api.HiddenID
	}
	return event
}
