package alarm_test

import (
	"fmt"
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

// leader has a cluster with the stream "news".
type leader struct {
	t      *testing.T
	driver *admission.Driver
	log    *alarm.Log
	now    time.Time
}

func newLeader(t *testing.T) *leader {
	network := must.Get(topology.Parse("topology", workload.SmallTopology))
	l := &leader{t, must.Get(admission.NewDriver(network, admission.Options{})), new(alarm.Log), time.Unix(1e9, 0)}
	l.submit(admission.CreateStream{ID: "news", Spec: api.StreamSpec{Source: network.Sites[0].ID, Receivers: []string{network.Sites[1].ID}, RateMbps: 1}})
	return l
}

func (l *leader) submit(request admission.Request) {
	if err := l.driver.Submit(request); err != nil {
		l.t.Fatal(err)
	}
}

func (l *leader) commitEvents(events ...api.Event) {
	l.submit(admission.CommandFunc(func(admission.Input) *state.Command { return &state.Command{Events: events} }))
}

// reviewAlarms commits the events for active a second after the previous call, and returns the kind and the message of each.
func (l *leader) reviewAlarms(active ...api.Alarm) (texts []string) {
	l.now = l.now.Add(time.Second)
	events := l.log.DiffEvents(l.now, l.driver.State(), active)
	l.commitEvents(events...)
	for _, event := range events {
		texts = append(texts, fmt.Sprint(event.Kind, " ", event.Message))
	}
	return texts
}

func (l *leader) expectEvents(active []api.Alarm, expected ...string) {
	l.t.Helper()
	if actual := l.reviewAlarms(active...); !slices.Equal(actual, expected) {
		l.t.Fatalf("the events are %q, expected %q", actual, expected)
	}
}

func TestEachAlarmHasOnePairOfEvents(t *testing.T) {
	l := newLeader(t)
	manager := api.Alarm{Kind: api.AlarmManagerDown, Target: "m2", Message: "its state is unreachable"}
	disk := api.Alarm{Kind: "disk", Target: "m2", Message: "write: no space"}
	clock := api.Alarm{Kind: "clock", Target: "m2", Message: "late"}
	east := api.Alarm{Kind: api.AlarmOutputFailed, Stream: "news", Target: "east", Message: "refused"}
	west := api.Alarm{Kind: api.AlarmOutputFailed, Stream: "news", Target: "west", Message: "full"}
	merged := api.Alarm{Kind: api.AlarmOutputFailed, Stream: "news", Message: "at 9 sites: a, b"}
	for _, step := range []struct {
		active   []api.Alarm
		expected []string
	}{
		{[]api.Alarm{manager, disk}, []string{"manager-down its state is unreachable", "alarm-raised disk: write: no space"}},
		{[]api.Alarm{manager, disk}, nil},
		{[]api.Alarm{disk, clock, east, east}, []string{
			"manager-up it is up again, or is no longer a member", "alarm-raised clock: late", "stream-alarm-raised output-failed: east, refused",
		}},
		{[]api.Alarm{clock, east, west}, []string{"alarm-cleared disk: it has ended (write: no space)", "stream-alarm-raised output-failed: west, full"}},
		{[]api.Alarm{west}, []string{"alarm-cleared clock: it has ended (late)", "stream-alarm-cleared output-failed: east, it has ended (refused)"}},
		{[]api.Alarm{merged}, []string{"stream-alarm-cleared output-failed: west, it has ended (full)", "stream-alarm-raised output-failed: at 9 sites: a, b"}},
		{[]api.Alarm{east}, []string{"stream-alarm-cleared output-failed: it has ended (at 9 sites: a, b)", "stream-alarm-raised output-failed: east, refused"}},
		{[]api.Alarm{east}, nil},
		{nil, []string{"stream-alarm-cleared output-failed: east, it has ended (refused)"}},
		{nil, nil},
	} {
		l.log = new(alarm.Log) // Each step has a new leader.
		l.expectEvents(step.active, step.expected...)
	}
}

func TestEndingEventOfAnEarlierReleaseEndsTheAlarm(t *testing.T) {
	l := newLeader(t)
	l.commitEvents(api.Event{Kind: api.EventInputLost, Subject: "news", Message: "studio, input: the encoder sent nothing"},
		api.Event{Kind: api.EventInputRestored, Subject: "news", Message: "the gateway no longer reports a silence"})
	l.expectEvents(nil)
}

func TestAlarmGetsItsOwnEventsIfNoCommandWritesAny(t *testing.T) {
	l := newLeader(t)
	active := []api.Alarm{{Kind: api.AlarmLinkDown, Target: "a:b"}, {Kind: api.AlarmLinkDown, Target: "a:c", Message: "it is down"}}
	l.expectEvents(active)
	l.commitEvents(api.Event{Kind: api.EventLinkDown, Subject: "a:b"})
	l.expectEvents(active)
	l.expectEvents(active, "alarm-raised link-down: it is down")
	l.expectEvents(nil, "alarm-cleared link-down: it has ended (it is down)")
}

func TestMoreAlarmsThanTheLogHoldsHaveOnePairEach(t *testing.T) {
	l := newLeader(t)
	active := make([]api.Alarm, state.MaxEventCount+1000)
	for index := range active {
		active[index] = api.Alarm{Kind: "disk", Target: fmt.Sprint("node-", index)}
	}
	for _, alarms := range [][]api.Alarm{active, nil} {
		eventCount := 0
		for range 30 {
			eventCount += len(l.reviewAlarms(alarms...))
		}
		if eventCount != len(active) {
			t.Errorf("%d active alarms had %d events, expected %d", len(alarms), eventCount, len(active))
		}
	}
}
