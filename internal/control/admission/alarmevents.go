package admission

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// eventPair holds the kinds of the events that start and end an alarm.
type eventPair struct{ start, end api.EventKind }

// alarmEvents holds the alarms that have events.
var alarmEvents = map[api.AlarmKind]eventPair{
	api.AlarmInputLost:     {api.EventInputLost, api.EventInputRestored},
	api.AlarmOverRate:      {api.EventInputOverRate, api.EventInputOverRateEnded},
	api.AlarmInputErrors:   {api.EventInputErrors, api.EventInputErrorsEnded},
	api.AlarmInputReplaced: {api.EventInputReplaced, api.EventInputReplacedEnded},
	api.AlarmManagerDown:   {api.EventManagerDown, api.EventManagerUp},
	api.AlarmPreempted:     {api.EventStreamPreempted, api.EventStreamRestored},
	api.AlarmNodeDown:      {api.EventNodeDown, api.EventNodeUp},
	api.AlarmShedding:      {api.EventSheddingStarted, api.EventSheddingEnded},
	api.AlarmLinkDown:      {api.EventLinkDown, api.EventLinkUp},
	api.AlarmLinkDegraded:  {api.EventLinkDegraded, api.EventLinkDegradeEnded},
	api.AlarmLinkDerated:   {api.EventLinkDerated, api.EventLinkDeratingEnded},
}

// reviewedAlarmEnds holds the message of the ending event, for each alarm whose events ReviewAlarms writes.
var reviewedAlarmEnds = map[api.AlarmKind]string{
	api.AlarmInputLost:     "the gateway no longer reports a silence",
	api.AlarmOverRate:      "the policer no longer drops messages",
	api.AlarmInputErrors:   "the input no longer has errors",
	api.AlarmInputReplaced: "the sender has not changed again",
	api.AlarmManagerDown:   "it is up again",
}

// AlarmKey identifies an alarm in the event log. Subject is its stream, or else its target.
type AlarmKey struct {
	Kind    api.AlarmKind
	Subject string
}

// ListOpenAlarms returns the time of each event that starts an alarm and has no ending event yet.
// The log is replicated, so a new leader continues the pairs that its predecessor began.
func ListOpenAlarms(current *state.State) map[AlarmKey]time.Time {
	kinds := map[api.EventKind]api.AlarmKind{}
	for kind, pair := range alarmEvents {
		kinds[pair.start], kinds[pair.end] = kind, kind
	}
	open := map[AlarmKey]time.Time{}
	for event := range current.IterateEvents() {
		if kind, found := kinds[event.Kind]; found && event.Kind == alarmEvents[kind].start {
			open[AlarmKey{kind, event.Subject}] = event.Time
		} else if found {
			delete(open, AlarmKey{kind, event.Subject})
		}
	}
	return open
}

// InputFault is a fault that a source gateway reports.
type InputFault struct {
	Kind             api.AlarmKind
	Gateway, Message string
}

// ListInputFaults returns the faults of the stream's inputs, from each source gateway's latest report.
func (h *Health) ListInputFaults(stream *state.Stream) (faults []InputFault) {
	source, backup := h.graph.ResolveSources(stream.Spec.Source, stream.Spec.BackupSource)
	for _, gateway := range slices.Compact([]topology.NodeIndex{source, backup}) {
		if gateway == topology.NoNode || h.records[gateway] == nil {
			continue
		}
		for _, fault := range h.records[gateway].report.InputFaults {
			if kind := api.AlarmKind(fault.Cause); fault.Stream == stream.Number && reviewedAlarmEnds[kind] != "" && kind != api.AlarmManagerDown {
				faults = append(faults, InputFault{kind, h.graph.NodeID(gateway), fmt.Sprintf("%.200s", fault.Detail)})
			}
		}
	}
	return faults
}

// ReviewAlarms is the leader's periodic request. It writes one event at the start and one
// at the end of each alarm of an input or a manager. The leader must have had time to get every report.
type ReviewAlarms struct {
	Managers []api.ManagerStatus
}

func (r ReviewAlarms) decide(in Input) (Decision, error) {
	if in.Health == nil {
		return Decision{}, nil
	}
	open := ListOpenAlarms(in.State)
	active := r.collectMessages(in, open)
	var events []api.Event
	for key, message := range active {
		if _, isOpen := open[key]; !isOpen {
			events = append(events, in.newEvent(alarmEvents[key.Kind].start, key.Subject, "%s", message))
		}
	}
	for key := range open {
		if message, isReviewed := reviewedAlarmEnds[key.Kind]; isReviewed && active[key] == "" {
			if !r.hasSubject(in, key) {
				message = "it has been removed"
			}
			events = append(events, in.newEvent(alarmEvents[key.Kind].end, key.Subject, "%s", message))
		}
	}
	if len(events) == 0 {
		return Decision{}, nil
	}
	slices.SortFunc(events, func(a, b api.Event) int {
		return cmp.Or(cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Kind, b.Kind))
	})
	return Decision{Command: &state.Command{Events: events}}, nil
}

// collectMessages returns the message of each alarm that holds now.
func (r ReviewAlarms) collectMessages(in Input, open map[AlarmKey]time.Time) map[AlarmKey]string {
	messages := map[AlarmKey]string{}
	for _, stream := range in.State.ListStreams() {
		for _, fault := range in.Health.ListInputFaults(stream) {
			messages[AlarmKey{fault.Kind, stream.ID}] = fault.Gateway + ", " + fault.Message
		}
	}
	for _, manager := range r.Managers {
		// A manager that is behind for a moment starts no alarm, but one that returns must catch up.
		key := AlarmKey{api.AlarmManagerDown, manager.ID}
		if _, isOpen := open[key]; manager.State != api.ManagerUp && (isOpen || manager.State != api.ManagerBehind) {
			messages[key] = "its state is " + string(manager.State)
		}
	}
	return messages
}

func (r ReviewAlarms) hasSubject(in Input, key AlarmKey) bool {
	if key.Kind == api.AlarmManagerDown {
		return slices.ContainsFunc(r.Managers, func(manager api.ManagerStatus) bool { return manager.ID == key.Subject })
	}
	return in.State.FindStream(key.Subject) != nil
}
