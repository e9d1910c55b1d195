package test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func waitForAlarm(t *testing.T, cluster *harness.Cluster, kind api.AlarmKind, subject string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%s has the alarm %s", subject, kind), func() bool {
		return slices.ContainsFunc(must.Get(cluster.Client.ListAlarms(t.Context())), func(alarm api.Alarm) bool {
			return alarm.Kind == kind && cmp.Or(alarm.Stream, alarm.Target) == subject
		})
	})
}

func waitForIncident(t *testing.T, cluster *harness.Cluster, id string, cause api.Cause) (report api.StreamHistory) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("stream %s has an incident with the cause %s", id, cause), func() bool {
		report = must.Get(cluster.Client.GetStreamHistory(t.Context(), id, client.HistoryFilter{}))
		return slices.ContainsFunc(report.Incidents, func(incident api.Incident) bool { return incident.Cause == cause })
	})
	return report
}

func waitForEvents(t *testing.T, cluster *harness.Cluster, filter api.EventFilter, kinds ...api.EventKind) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%+v selects exactly one of each of %v", filter, kinds), func() bool {
		events := must.Get(cluster.Client.SearchEvents(t.Context(), filter, 0, 1000))
		events = slices.DeleteFunc(events, func(event api.Event) bool { return !slices.Contains(kinds, event.Kind) })
		return slices.EqualFunc(events, kinds, func(event api.Event, kind api.EventKind) bool { return event.Kind == kind })
	})
}

func TestEncoderFaultsHaveEventsAlarmsAndIncidents(t *testing.T) {
	t.Parallel()
	cluster, filter := harness.StartCluster(t, harness.MeshTopology), api.EventFilter{Stream: "match"}
	c := startOutsideClient(t, cluster)
	if alarms := cluster.RunCommand("alarms"); alarms != "No alarm is active.\n" {
		t.Errorf("a healthy cluster has alarms:\n%s", alarms)
	}
	c.replaceEncoder()
	waitForAlarm(t, cluster, api.AlarmInputReplaced, "match")
	c.extraCount.Store(2)
	waitForEvents(t, cluster, filter, api.EventInputOverRate)
	waitForAlarm(t, cluster, api.AlarmOverRate, "match")
	c.extraCount.Store(0)
	c.isStalled.Store(true)
	waitForAlarm(t, cluster, api.AlarmInputLost, "match")
	harness.WaitUntil(t, "the report has the ongoing stall", func() bool {
		return slices.ContainsFunc(c.getHistory().Incidents, func(incident api.Incident) bool { return incident.Cause == api.CauseInputLost && incident.IsOngoing })
	})
	c.isStalled.Store(false)
	waitForEvents(t, cluster, filter, api.EventInputLost, api.EventInputRestored)
	waitForEvents(t, cluster, filter, api.EventInputOverRate, api.EventInputOverRateEnded)
	waitForEvents(t, cluster, filter, api.EventInputReplaced, api.EventInputReplacedEnded)

	cluster.RunCommand("stream", "update", "match", "--output", "east=udp://"+harness.FindFreeUDPAddress(t))
	waitForAlarm(t, cluster, api.AlarmOutputFailed, "match")
	waitForIncident(t, cluster, "match", api.CauseOutputFailed)

	cluster.RunCommand("stream", "delete", "match", "--wait")
	for arguments, fragments := range map[string][]string{
		"stream report match --site east":                 {"input-replaced", "over-rate", "input-lost", "studio"},
		"stream report --label @customer --from 1h --csv": {"\nreceiver,match,west,", ",input-lost,studio,0,", ",'@customer=league,", "\r\nsite,,west,"},
		"stream report --site west --json":                {`"errored_s"`, `"unknown_s": 0`},
		"events --stream match --since 1h":                {"stream-created", "input-restored", "stream-deleted"},
	} {
		output := cluster.RunCommand(strings.Fields(arguments)...)
		if t.Logf("%s:\n%s", arguments, output); slices.ContainsFunc(fragments, func(fragment string) bool { return !strings.Contains(output, fragment) }) {
			t.Errorf("the output lacks one of %q", fragments)
		}
	}
}

func TestGatewayOutageOutlastsALostQuorumAndAManagersDisk(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	c := startOutsideClient(t, cluster)
	follower := cluster.ApplyFault("kill", "follower")
	fault := historyFault{name: "kill", from: time.Now(), sites: []string{"east"}, targets: []string{"east"}, causes: []api.Cause{api.CauseGatewayDown}, isDeath: true}
	cluster.ApplyFault("kill", "east")
	waitForAlarm(t, cluster, api.AlarmManagerDown, follower)
	waitForAlarm(t, cluster, api.AlarmReceiversDown, "match")
	waitForEvents(t, cluster, api.EventFilter{Target: follower}, api.EventManagerDown)
	waitForIncident(t, cluster, "match", api.CauseGatewayDown)

	leader := cluster.ApplyFault("kill", "leader")
	cluster.ApplyFault("restart", "east")
	c.waitForDelivery(time.Second)
	fault.to = time.Now()
	c.expectHistory(fault)

	cluster.ApplyFault("restart", leader)
	cluster.ApplyFault("restart", follower, "--disk", "empty")
	waitForEvents(t, cluster, api.EventFilter{Target: follower}, api.EventManagerDown, api.EventManagerUp)
	if totals := c.expectHistory(fault).Receivers; totals["east"].ErroredSeconds == 0 || totals["east"].UnknownSeconds > 0 || totals["west"].Availability != 1 {
		t.Errorf("totals are %+v, expected errored seconds only at east, and no unknown ones", totals)
	}
	link := must.Get(cluster.Client.GetLinkHistory(t.Context(), "r3:east", fault.from, time.Time{}))
	if len(link.Outages) != 1 || link.Outages[0].Cause != api.OutageNodeDown || link.DownSeconds != 0 {
		t.Errorf("the link's history is %+v, expected one outage that is not the carrier's", link)
	}
}
