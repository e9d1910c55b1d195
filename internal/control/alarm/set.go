// Package alarm collects the active alarms, and keeps the event log in step with them. It does no I/O and reads no clock.
package alarm

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// ID identifies an alarm.
type ID struct {
	Kind           api.AlarmKind
	Stream, Target string
}

// GetID returns the ID of alarm.
func GetID(alarm api.Alarm) ID { return ID{alarm.Kind, alarm.Stream, alarm.Target} }

// Set holds at most one alarm for each ID.
type Set map[ID]api.Alarm

// Add stores each alarm, unless the set has one with its ID that is at least as severe. The default severity is a warning.
func (s Set) Add(alarms ...api.Alarm) {
	for _, alarm := range alarms {
		id := GetID(alarm)
		if listed, isListed := s[id]; !isListed || (alarm.Severity == api.SeverityCritical && listed.Severity != api.SeverityCritical) {
			alarm.Severity, alarm.Message = cmp.Or(alarm.Severity, api.SeverityWarning), endpoint.RedactStreamIDs(alarm.Message)
			s[id] = alarm
		}
	}
}

// List returns the alarms, critical ones first.
func (s Set) List() []api.Alarm {
	alarms := slices.AppendSeq(make([]api.Alarm, 0, len(s)), maps.Values(s))
	slices.SortFunc(alarms, func(a, b api.Alarm) int {
		return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Target, b.Target))
	})
	return alarms
}
