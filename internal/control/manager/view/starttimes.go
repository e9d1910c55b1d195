package view

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
)

// fillStartTimes sets Since of each alarm that no measurement dates. It uses the replicated event log, so an election changes nothing.
func (v View) fillStartTimes(alarms []api.Alarm) {
	if len(alarms) == 0 {
		return
	}
	// changedAt holds the time of each subject's latest event. An alarm whose events have left the log is older than oldestAt.
	startEvents, changedAt, oldestAt := alarm.ListOpenEvents(v.State), map[string]time.Time{}, time.Time{}
	for event := range v.State.IterateEvents() {
		if oldestAt = cmp.Or(oldestAt, event.Time); !event.IsAboutStream() || event.Kind == api.EventStreamCreated || event.Kind == api.EventStreamUpdated {
			changedAt[event.Subject] = event.Time
		}
	}
	unavailableIDs := slices.Clone(v.State.Unavailable().IDs())
	slices.SortFunc(unavailableIDs, func(a, b string) int { return changedAt[b].Compare(changedAt[a]) })
	for index := range alarms {
		active := &alarms[index]
		for _, key := range v.listStartKeys(active) {
			if start := startEvents[key]; start != nil {
				active.Since = cmp.Or(active.Since, start.Time)
			}
		}
		if active.Since.IsZero() {
			active.Since = oldestAt
			for _, subject := range v.listSubjects(active, unavailableIDs) {
				if subject != "" && changedAt[subject].After(active.Since) {
					active.Since = changedAt[subject]
				}
			}
		}
	}
}

// listStartKeys returns the keys under which the event log may have the start of active, in order of preference.
func (v View) listStartKeys(active *api.Alarm) []alarm.EventKey {
	key := alarm.GetEventKey(*active)
	switch link, isLink := v.State.Graph().FindLink(active.Target); {
	case key.Kind == api.AlarmStandbyLost:
		key.Kind = api.AlarmInputLost
	case key.Kind == api.AlarmNodeUnreachable:
		key.Kind = api.AlarmNodeDown
	case key.Kind == api.AlarmLinkDown && isLink:
		// The failure of a node's last link has only the node's event.
		ends := v.State.Graph().Link(link)
		return []alarm.EventKey{key, {Kind: api.AlarmNodeDown, Subject: ends.A}, {Kind: api.AlarmNodeDown, Subject: ends.B}}
	}
	return []alarm.EventKey{key}
}

// listSubjects returns the ids of the stream, nodes and links whose changes can start active.
// Of unavailableIDs, which has the latest change first, it returns only the first that does.
func (v View) listSubjects(active *api.Alarm, unavailableIDs []string) []string {
	graph, subjects := v.State.Graph(), []string{active.Stream, active.Target}
	if len(active.Sites) > 0 {
		for _, gateway := range graph.FindGateways(active.Sites[0]) {
			subjects = append(subjects, graph.NodeID(gateway))
		}
	}
	if active.Kind == api.AlarmExposed {
		base := v.State.FindStream(active.Stream).Base().Plan
		for _, id := range unavailableIDs {
			if failure, found := graph.FindFailure(id); found && coverage.UsesFailure(graph, base, failure) {
				return append(subjects, id)
			}
		}
	}
	return subjects
}
