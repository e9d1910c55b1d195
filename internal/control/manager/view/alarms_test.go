package view

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestManagerHasOnePairOfEventsAcrossLeaders(t *testing.T) {
	driver := must.Get(admission.NewDriver(must.Get(topology.Parse("topology", workload.SmallTopology)), admission.Options{}))
	now := time.Unix(1e9, 0)
	for index, step := range []struct {
		managerState api.ManagerState
		expected     []api.EventKind
	}{
		{api.ManagerBehind, nil},
		{api.ManagerUp, nil},
		{api.ManagerUnreachable, []api.EventKind{api.EventManagerDown}},
		{api.ManagerDiskStalled, nil},
		{api.ManagerBehind, nil},
		{api.ManagerUp, []api.EventKind{api.EventManagerUp}},
	} {
		leaderView := New(now, driver.State(), &admission.Monitor{}) // Each step has a new leader.
		alarms := leaderView.ListLoggedAlarms(Managers{OwnID: "m1", Statuses: []api.ManagerStatus{{ID: "m2", State: step.managerState}}})
		alarms = slices.DeleteFunc(alarms, func(active api.Alarm) bool { return active.Kind == api.AlarmNoReport })
		events := leaderView.DiffAlarmEvents(driver.State(), alarms)
		if !slices.EqualFunc(events, step.expected, func(event api.Event, kind api.EventKind) bool { return event.Kind == kind && event.Subject == "m2" }) {
			t.Fatalf("step %d: the events are %+v, expected %v of m2", index, events, step.expected)
		}
		if err := driver.Submit(admission.CommandFunc(func(admission.Input) *state.Command { return &state.Command{Events: events} })); err != nil {
			t.Fatal(err)
		}
	}
}

func TestPreemptionIsCriticalOnlyWhileContentIsDue(t *testing.T) {
	stream, startAt := &state.Stream{ID: "match"}, time.Unix(1e9, 0)
	stream.Spec.StartAt, stream.Phase, stream.PreemptedBy = startAt, state.PhasePreempted, "news"
	for offset, expected := range map[time.Duration]api.Severity{-24 * time.Hour: api.SeverityWarning, 0: api.SeverityCritical} {
		v := View{now: startAt.Add(offset)}
		alarms := v.listStreamAlarms(stream)
		if len(alarms) != 1 || alarms[0].Kind != api.AlarmPreempted || alarms[0].Severity != expected {
			t.Errorf("%v after start_at, the alarms are %+v, expected one %s pre-emption", offset, alarms, expected)
		}
	}
}
