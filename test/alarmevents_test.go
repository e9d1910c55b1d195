package test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/alarm"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// expectAlarmEvents waits for the alarms ids, which begin at faultAt, and for an event of each active alarm.
// After repair, it waits for the end of every alarm and for each event of that.
func expectAlarmEvents(t *testing.T, cluster *harness.Cluster, faultAt time.Time, repair func(), ids ...alarm.ID) {
	t.Helper()
	countEvents := func() map[alarm.ID]int {
		counts := map[alarm.ID]int{}
		for _, event := range must.Get(cluster.Client.SearchEvents(t.Context(), api.EventFilter{Since: faultAt}, 0, 1000)) {
			id, _ := alarm.ParseEvent(&event)
			counts[id]++
		}
		delete(counts, alarm.ID{})
		return counts
	}
	active := alarm.Set{}
	harness.WaitUntil(t, "each alarm has a starting event", func() bool {
		clear(active)
		active.Add(must.Get(cluster.Client.ListAlarms(t.Context()))...)
		counts := countEvents()
		return !slices.ContainsFunc(slices.AppendSeq(ids, maps.Keys(active)), func(id alarm.ID) bool { return counts[id]%2 == 0 || active[id].Kind == "" })
	})
	time.Sleep(2 * time.Second) // A booked pre-emption changes its phase meanwhile.
	for _, listed := range must.Get(cluster.Client.ListAlarms(t.Context())) {
		// A silence begins with the last message before the fault.
		if delay := listed.Since.Sub(faultAt); delay < -100*time.Millisecond || (delay > 3*time.Second && slices.Contains(ids, alarm.GetID(listed))) {
			t.Errorf("the alarm %+v starts %v after its fault", listed, delay)
		}
	}
	repair()
	harness.WaitUntil(t, "no alarm is active, and each has an ending event", func() bool {
		isOpen := func(count int) bool { return count%2 != 0 }
		return len(must.Get(cluster.Client.ListAlarms(t.Context()))) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(countEvents())), isOpen)
	})
}

func TestEveryAlarmHasEventsAndItsRealStart(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	spec, input := newUDPSpec(t)
	spec.Preemptible = true
	cluster.CreateStream("news", spec)
	startEncoder(t, input)
	waitForStream(t, cluster, "news", "is on air", func(stream api.Stream) bool { return stream.OnAirReceiverCount == 1 })
	newCommand := func(arguments ...string) func() { return func() { cluster.RunCommand(arguments...) } }

	t.Run("failed output", func(t *testing.T) {
		faultAt := time.Now()
		cluster.RunCommand("stream", "update", "news", "--output", "east=udp://"+harness.FindFreeUDPAddress(t))
		expectAlarmEvents(t, cluster, faultAt, newCommand("stream", "update", "news", "--output", "east="+spec.Outputs["east"][0]),
			alarm.ID{Kind: api.AlarmOutputFailed, Stream: "news", Target: "east"})
	})
	t.Run("drain", func(t *testing.T) {
		faultAt := time.Now()
		cluster.RunCommand("node", "drain", "r3", "--allow-exposed")
		expectAlarmEvents(t, cluster, faultAt, newCommand("node", "undrain", "r3"), alarm.ID{Kind: api.AlarmExposed, Stream: "news"})
	})
	t.Run("unreachable gateway", func(t *testing.T) {
		faultAt := time.Now()
		cluster.ApplyFault("cut", "east:r3")
		cluster.ApplyFault("cut", "east:r4")
		repair := func() {
			cluster.ApplyFault("heal", "east:r3")
			cluster.ApplyFault("heal", "east:r4")
		}
		expectAlarmEvents(t, cluster, faultAt, repair, alarm.ID{Kind: api.AlarmNodeUnreachable, Target: "east"}, alarm.ID{Kind: api.AlarmReceiversDown, Stream: "news"})
	})
	t.Run("booked pre-emption", func(t *testing.T) {
		urgent := api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 100, Priority: 1, StartAt: time.Now().Add(12 * time.Second)}
		urgent.EndAt = urgent.StartAt.Add(time.Hour)
		_, err := cluster.Client.CreateStream(t.Context(), "urgent", urgent)
		problem, _ := errors.AsType[*api.Problem](err)
		urgent.RateMbps = problem.Refusal.MaxRateMbps + spec.RateMbps/2
		must.Get(cluster.Client.WithPreemption().CreateStream(t.Context(), "urgent", urgent))
		faultAt := must.Get(cluster.Client.GetStream(t.Context(), "news")).PreemptAt
		waitForStream(t, cluster, "urgent", "has started", func(stream api.Stream) bool { return stream.State == api.StreamActive })
		expectAlarmEvents(t, cluster, faultAt, newCommand("stream", "delete", "urgent"), alarm.ID{Kind: api.AlarmPreempted, Stream: "news"})
	})
	t.Log(cluster.RunCommand("events"))
}
