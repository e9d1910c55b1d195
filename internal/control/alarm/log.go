package alarm

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

const (
	// maxDiffCount bounds one result of DiffEvents, so that a failure with thousands of alarms
	// does not push events out of the log before the history has stored them.
	maxDiffCount = state.MaxEventCount / 20
	// commandTimeout is how long an alarm waits for the event of a command. The failure of a node's last link, for example, has none.
	commandTimeout = 2 * time.Second
)

// OpenEvents holds each event that starts an alarm and has no ending event yet.
type OpenEvents map[ID]*api.Event

// ListOpenEvents reads the replicated event log, so a new leader continues the pairs that its predecessor began.
func ListOpenEvents(current *state.State) OpenEvents { return new(Log).ListOpenEvents(current) }

// Log follows the alarms' events in the states of one leader. The zero value is ready to use, and it is safe for concurrent use.
type Log struct {
	// latest is the latest result of ListOpenEvents, and firstSeen dates the alarms of the latest DiffEvents.
	latest    atomic.Pointer[OpenEvents]
	firstSeen atomic.Pointer[map[ID]time.Time]
}

// ListOpenEvents also has the events that an earlier call found, and that the event log has dropped since. The result is immutable.
func (l *Log) ListOpenEvents(current *state.State) OpenEvents {
	// groups is keyed by an ID without a Target for an alarm of a stream.
	groups := map[ID]OpenEvents{}
	addEvent := func(event *api.Event) {
		id, _ := ParseEvent(event)
		group := id
		if id.Stream != "" {
			group.Target = ""
		}
		switch {
		case id.Kind == "":
		case eventMeanings[event.Kind].isStart && groups[group] == nil:
			groups[group] = OpenEvents{id: event}
		case eventMeanings[event.Kind].isStart:
			groups[group][id] = event
		case id == group: // An earlier release names no target in an ending event.
			delete(groups, group)
		default:
			delete(groups[group], id)
		}
	}
	if latest := l.latest.Load(); latest != nil {
		oldest := current.ListEvents(0, 1)
		for _, event := range *latest {
			if len(oldest) > 0 && event.Sequence < oldest[0].Sequence {
				addEvent(event)
			}
		}
	}
	for event := range current.IterateEvents() {
		addEvent(event)
	}
	open := OpenEvents{}
	for _, group := range groups {
		maps.Copy(open, group)
	}
	l.latest.Store(&open)
	return open
}

// GetFirstSeen returns when DiffEvents first had the alarm id, or else now.
func (l *Log) GetFirstSeen(now time.Time, id ID) time.Time {
	if times := l.firstSeen.Load(); times != nil {
		return cmp.Or((*times)[id], now)
	}
	return now
}

// DiffEvents returns an ending event for each open alarm that is not in active, and then a starting event for
// each alarm in active that lacks one. If they are many, later calls return the rest.
func (l *Log) DiffEvents(now time.Time, current *state.State, active []api.Alarm) []api.Event {
	open := l.ListOpenEvents(current)
	firstSeen := make(map[ID]time.Time, len(active))
	var starts, ends []api.Event
	for _, alarm := range active {
		id := GetID(alarm)
		if _, isRepeated := firstSeen[id]; isRepeated || isRemoved(current, id) {
			continue
		}
		firstSeen[id] = l.GetFirstSeen(now, id)
		if open[id] == nil && (!hasCommandEvents(id.Kind) || now.Sub(firstSeen[id]) >= commandTimeout) {
			starts = append(starts, newStartEvent(now, alarm))
		}
	}
	l.firstSeen.Store(&firstSeen)
	for id, start := range open {
		if _, isActive := firstSeen[id]; isActive {
			continue
		}
		if end, isNeeded := newEndEvent(now, start, isRemoved(current, id)); isNeeded {
			ends = append(ends, end)
		}
	}
	slices.SortFunc(ends, func(a, b api.Event) int {
		return cmp.Or(cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Message, b.Message))
	})
	events := slices.Concat(ends, starts)
	return events[:min(len(events), maxDiffCount)]
}

func isRemoved(current *state.State, id ID) bool {
	return id.Stream != "" && current.FindStream(id.Stream) == nil
}
