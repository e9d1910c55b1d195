package alarm_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestEachAlarmHasOnePairOfEvents(t *testing.T) {
	driver := must.Get(admission.NewDriver(must.Get(topology.Parse("topology", workload.SmallTopology)), admission.Options{}))
	manager := api.Alarm{Kind: api.AlarmManagerDown, Target: "m2", Message: "its state is unreachable"}
	disk, clock := api.Alarm{Kind: "disk", Target: "m2", Message: "write: no space"}, api.Alarm{Kind: "clock", Target: "m2"}
	skew := api.Alarm{Kind: "skew", Stream: "news", Target: "studio"}
	for index, step := range []struct {
		active   []api.Alarm
		expected []api.EventKind
	}{
		{[]api.Alarm{manager, disk}, []api.EventKind{api.EventAlarmRaised, api.EventManagerDown}},
		{[]api.Alarm{manager, disk}, nil},
		{[]api.Alarm{disk, clock, skew, skew}, []api.EventKind{api.EventAlarmRaised, api.EventManagerUp, api.EventStreamAlarmRaised}},
		{[]api.Alarm{clock}, []api.EventKind{api.EventAlarmCleared, api.EventStreamAlarmCleared}},
		{nil, []api.EventKind{api.EventAlarmCleared}},
		{nil, nil},
	} {
		events := alarm.DiffEvents(time.Unix(1e9, 0), driver.State(), step.active)
		if !slices.EqualFunc(events, step.expected, func(event api.Event, kind api.EventKind) bool { return event.Kind == kind }) {
			t.Fatalf("step %d: the events are %+v, expected %v", index, events, step.expected)
		}
		if err := driver.Submit(admission.CommandFunc(func(admission.Input) *state.Command { return &state.Command{Events: events} })); err != nil {
			t.Fatal(err)
		}
	}
}
