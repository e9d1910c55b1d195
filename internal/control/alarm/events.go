package alarm

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// eventPair holds the kinds of the events that start and end an alarm.
type eventPair struct {
	start, end api.EventKind
	// endMessage is empty if the events are part of the command that changes the state, and not results of DiffEvents.
	endMessage string
}

// eventPairs holds the alarms whose events have their own kinds. Any other alarm shares a pair, and its messages start with its kind.
var eventPairs = map[api.AlarmKind]eventPair{
	api.AlarmInputLost:     {api.EventInputLost, api.EventInputRestored, "the gateway no longer reports a silence"},
	api.AlarmOverRate:      {api.EventInputOverRate, api.EventInputOverRateEnded, "the policer no longer drops messages"},
	api.AlarmInputErrors:   {api.EventInputErrors, api.EventInputErrorsEnded, "the input no longer has errors"},
	api.AlarmInputReplaced: {api.EventInputReplaced, api.EventInputReplacedEnded, "the sender has not changed again"},
	api.AlarmManagerDown:   {api.EventManagerDown, api.EventManagerUp, "it is up again, or is no longer a member"},
	api.AlarmPreempted:     {start: api.EventStreamPreempted, end: api.EventStreamRestored},
	api.AlarmNodeDown:      {start: api.EventNodeDown, end: api.EventNodeUp},
	api.AlarmShedding:      {start: api.EventSheddingStarted, end: api.EventSheddingEnded},
	api.AlarmLinkDown:      {start: api.EventLinkDown, end: api.EventLinkUp},
	api.AlarmLinkDegraded:  {start: api.EventLinkDegraded, end: api.EventLinkDegradeEnded},
	api.AlarmLinkDerated:   {start: api.EventLinkDerated, end: api.EventLinkDeratingEnded},
}

var (
	sharedStreamPair = eventPair{start: api.EventStreamAlarmRaised, end: api.EventStreamAlarmCleared}
	sharedTargetPair = eventPair{start: api.EventAlarmRaised, end: api.EventAlarmCleared}
)

// kindSeparator follows the kind in the message of a shared pair's event.
const kindSeparator = ": "

// EventKey identifies an alarm in the event log. Subject is its stream, or else its target.
type EventKey struct {
	Kind    api.AlarmKind
	Subject string
}

// GetEventKey returns the key of alarm.
func GetEventKey(alarm api.Alarm) EventKey {
	return EventKey{alarm.Kind, cmp.Or(alarm.Stream, alarm.Target)}
}

// ListOpenEvents returns each event that starts an alarm and has no ending event yet.
// The log is replicated, so a new leader continues the pairs that its predecessor began.
func ListOpenEvents(current *state.State) map[EventKey]*api.Event {
	type meaning struct {
		kind    api.AlarmKind
		isStart bool
	}
	meanings := map[api.EventKind]meaning{
		sharedStreamPair.start: {isStart: true}, sharedStreamPair.end: {}, sharedTargetPair.start: {isStart: true}, sharedTargetPair.end: {},
	}
	for kind, pair := range eventPairs {
		meanings[pair.start], meanings[pair.end] = meaning{kind, true}, meaning{kind, false}
	}
	open := map[EventKey]*api.Event{}
	for event := range current.IterateEvents() {
		decoded, isAlarmEvent := meanings[event.Kind]
		if !isAlarmEvent {
			continue
		}
		prefix, _, _ := strings.Cut(event.Message, kindSeparator)
		if key := (EventKey{cmp.Or(decoded.kind, api.AlarmKind(prefix)), event.Subject}); decoded.isStart {
			open[key] = event
		} else {
			delete(open, key)
		}
	}
	return open
}

// DiffEvents returns a starting event for each alarm in active that lacks one, and an ending event for each open alarm that is not in active.
func DiffEvents(now time.Time, current *state.State, active []api.Alarm) (events []api.Event) {
	open, isActive := ListOpenEvents(current), map[EventKey]bool{}
	for _, alarm := range active {
		if key := GetEventKey(alarm); !isActive[key] {
			if isActive[key] = true; open[key] == nil {
				events = append(events, newStartEvent(now, alarm))
			}
		}
	}
	for key, start := range open {
		pair, hasOwnPair := eventPairs[key.Kind]
		if isActive[key] || (hasOwnPair && pair.endMessage == "") {
			continue
		}
		if !hasOwnPair {
			pair = selectSharedPair(start.IsAboutStream())
			pair.endMessage = string(key.Kind) + kindSeparator + "it has ended"
		} else if start.IsAboutStream() && current.FindStream(key.Subject) == nil {
			pair.endMessage = "it has been removed"
		}
		events = append(events, api.Event{Time: now.UTC(), Kind: pair.end, Subject: key.Subject, Message: pair.endMessage})
	}
	slices.SortFunc(events, func(a, b api.Event) int {
		return cmp.Or(cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Message, b.Message))
	})
	return events
}

func selectSharedPair(isAboutStream bool) eventPair {
	if isAboutStream {
		return sharedStreamPair
	}
	return sharedTargetPair
}

func newStartEvent(now time.Time, alarm api.Alarm) api.Event {
	message := alarm.Message
	if alarm.Stream != "" && alarm.Target != "" {
		message = alarm.Target + ", " + message
	}
	pair, hasOwnPair := eventPairs[alarm.Kind]
	if !hasOwnPair {
		pair, message = selectSharedPair(alarm.Stream != ""), string(alarm.Kind)+kindSeparator+message
	}
	return api.Event{Time: now.UTC(), Kind: pair.start, Subject: GetEventKey(alarm).Subject, Message: message}
}
