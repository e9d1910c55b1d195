package view

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
)

// fillStartTimes sets Since of each alarm that no measurement dates. It uses the replicated event log, so an election changes nothing.
func (v View) fillStartTimes(alarms []api.Alarm) {
	if len(alarms) == 0 {
		return
	}
	startEvents := v.cache.alarmLog.ListOpenEvents(v.State)
	for index := range alarms {
		active := &alarms[index]
		id := alarm.GetID(*active)
		switch {
		case !active.Since.IsZero():
		case startEvents[id] != nil:
			active.Since = startEvents[id].Time
		default:
			active.Since = v.cache.alarmLog.GetFirstSeen(v.now, id).UTC().Truncate(time.Millisecond)
		}
		// A booking can be pre-empted days ahead, but loses content only from its start.
		if stream := v.State.FindStream(active.Stream); stream != nil && active.Severity == api.SeverityCritical && active.Since.Before(stream.Spec.StartAt) {
			active.Since = stream.Spec.StartAt
		}
	}
}
