package alarm

import (
	"cmp"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

// eventPair holds the kinds of the events that start and end an alarm.
type eventPair struct {
	start, end api.EventKind
	// endMessage is empty if the events are part of the command that changes the state, and not results of Log.DiffEvents.
	endMessage string
}

// eventPairs holds the alarms whose events have their own kinds. Any other alarm shares a pair, and its messages start with its kind.
var eventPairs = map[api.AlarmKind]eventPair{
	api.AlarmInputLost:     {api.EventInputLost, api.EventInputRestored, "the gateway no longer reports a silence"},
	api.AlarmOverRate:      {api.EventInputOverRate, api.EventInputOverRateEnded, "the policer no longer drops messages"},
	api.AlarmInputErrors:   {api.EventInputErrors, api.EventInputErrorsEnded, "the input no longer has errors"},
	api.AlarmInputDefect:   {api.EventInputDefect, api.EventInputDefectEnded, "the transport stream no longer has a defect"},
	api.AlarmInputReplaced: {api.EventInputReplaced, api.EventInputReplacedEnded, "the sender has not changed again"},
	api.AlarmManagerDown:   {api.EventManagerDown, api.EventManagerUp, "it is up again, or is no longer a member"},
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

// The message of an event starts with the kind if it has a shared pair, and then with the target if that is not the subject.
const (
	kindSeparator   = ": "
	targetSeparator = ", "
)

// eventMeaning has no kind for a shared pair.
type eventMeaning struct {
	kind    api.AlarmKind
	isStart bool
}

var eventMeanings = func() map[api.EventKind]eventMeaning {
	meanings := map[api.EventKind]eventMeaning{
		sharedStreamPair.start: {isStart: true}, sharedStreamPair.end: {}, sharedTargetPair.start: {isStart: true}, sharedTargetPair.end: {},
	}
	for kind, pair := range eventPairs {
		meanings[pair.start] = eventMeaning{kind, true}
		meanings[pair.end] = eventMeaning{kind, false}
	}
	return meanings
}()

// ParseEvent returns the alarm that event starts or ends, and the rest of its message. The Kind is empty for any other event.
func ParseEvent(event *api.Event) (id ID, text string) {
	meaning, isAlarmEvent := eventMeanings[event.Kind]
	if !isAlarmEvent {
		return ID{}, ""
	}
	id.Kind = meaning.kind
	text = event.Message
	if id.Kind == "" {
		var prefix string
		prefix, text, _ = strings.Cut(text, kindSeparator)
		id.Kind = api.AlarmKind(prefix)
	}
	if !event.IsAboutStream() {
		id.Target = event.Subject
		return id, text
	}
	id.Stream = event.Subject
	if target, rest, found := strings.Cut(text, targetSeparator); found && !strings.Contains(target, " ") {
		id.Target = target
		text = rest
	}
	return id, text
}

// hasCommandEvents reports whether a command normally writes the events of kind.
func hasCommandEvents(kind api.AlarmKind) bool {
	pair, hasOwnPair := eventPairs[kind]
	return hasOwnPair && pair.endMessage == ""
}

func selectSharedPair(id ID) eventPair {
	if id.Stream != "" {
		return sharedStreamPair
	}
	return sharedTargetPair
}

func newEvent(now time.Time, kind api.EventKind, id ID, text string) api.Event {
	if id.Stream != "" && id.Target != "" {
		text = id.Target + targetSeparator + text
	}
	if eventMeanings[kind].kind == "" {
		text = string(id.Kind) + kindSeparator + text
	}
	return api.Event{Time: now.UTC(), Kind: kind, Subject: cmp.Or(id.Stream, id.Target), Message: text}
}

func newStartEvent(now time.Time, alarm api.Alarm) api.Event {
	pair := eventPairs[alarm.Kind]
	if pair.endMessage == "" {
		pair = selectSharedPair(GetID(alarm))
	}
	return newEvent(now, pair.start, GetID(alarm), alarm.Message)
}

// newEndEvent returns false if a command writes the event that follows start.
func newEndEvent(now time.Time, start *api.Event, isRemoved bool) (api.Event, bool) {
	id, text := ParseEvent(start)
	pair := eventPairs[id.Kind]
	if start.Kind != pair.start {
		// The text names the same sites as that of start, so a token with a scope sees both events or neither.
		return newEvent(now, selectSharedPair(id).end, id, "it has ended ("+text+")"), true
	}
	if isRemoved {
		return newEvent(now, pair.end, id, "it has been removed"), true
	}
	return newEvent(now, pair.end, id, pair.endMessage), pair.endMessage != ""
}
