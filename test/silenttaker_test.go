package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestOutputOfASilentTakerIsOffAir(t *testing.T) {
	cluster := harness.StartCluster(t, pairTopology)
	for _, method := range []string{"take-outputs", "take"} {
		t.Run(method, func(t *testing.T) {
			id := "programme-" + method
			takerID := "news-" + method
			spec, input := newUDPSpec(t)
			spec.BurstMs = new(100.0)
			cluster.CreateStream(id, spec)
			defer cluster.RunCommand("stream", "delete", id, "--wait")
			startEncoder(t, input)
			waitForStream(t, cluster, id, "is on air", func(stream api.Stream) bool { return stream.OnAirReceiverCount == 1 })

			takerInput := harness.FindFreeUDPAddress(t)
			spec.Input = "udp://" + takerInput
			if method == "take" {
				spec.Outputs = nil
				cluster.CreateStream(takerID, spec)
				cluster.RunCommand("stream", "take", takerID, "--receivers", "east")
			} else {
				must.Get(cluster.Client.WithTakeOutputs().CreateStream(t.Context(), takerID, spec))
			}
			defer cluster.RunCommand("stream", "delete", takerID, "--wait")
			expectOutages := func(count int) {
				t.Helper()
				expected := api.DescribeSilentTaker(takerID)
				harness.WaitUntil(t, "the displaced stream has a critical alarm", func() bool {
					return slices.ContainsFunc(listStreamAlarms(t, cluster, id), func(alarm api.Alarm) bool {
						return alarm.Kind == api.AlarmOutputFailed && alarm.Severity == api.SeverityCritical && alarm.Target == "east" && alarm.Message == expected
					})
				})
				harness.WaitUntil(t, "it has the incident, the errored time and the event", func() bool {
					report := must.Get(cluster.Client.GetStreamHistory(t.Context(), id, client.HistoryFilter{}))
					outages := slices.DeleteFunc(report.Incidents, func(incident api.Incident) bool { return incident.Detail != expected })
					return len(outages) == count && report.Receivers["east"].ErroredSeconds >= int64(2*count) && report.Receivers["east"].Availability < 1 &&
						strings.Count(cluster.RunCommand("events", "--stream", id), "east, "+expected) == count
				})
			}
			expectOutages(1)

			stopTaker := startEncoder(t, takerInput)
			waitForEvents(t, cluster, api.EventFilter{Stream: id}, api.EventStreamAlarmCleared)
			from := time.Now()
			harness.WaitUntil(t, "the taker has been on air for 2 s", func() bool {
				return must.Get(cluster.Client.GetStreamHistory(t.Context(), takerID, client.HistoryFilter{From: from})).Receivers["east"].OnAirSeconds > 2
			})
			totals := must.Get(cluster.Client.GetStreamHistory(t.Context(), id, client.HistoryFilter{From: from})).Receivers["east"]
			if alarms := listStreamAlarms(t, cluster, id); len(alarms) > 0 || totals.OnAirSeconds > 0 {
				t.Errorf("during a working take, the displaced stream has the alarms %+v and the totals %+v", alarms, totals)
			}
			stopTaker()
			expectOutages(2)
			t.Log(cluster.RunCommand("stream", "report", id), cluster.RunCommand("events", "--stream", id), cluster.RunCommand("alarms"))
		})
	}
}
