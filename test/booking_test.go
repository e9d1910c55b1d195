package test

import (
	"fmt"
	"maps"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// halfLinkMbps is the rate of which two streams fill each link of startFullCluster.
const halfLinkMbps = 1.6

func startFullCluster(t *testing.T) *harness.Cluster {
	return harness.StartCluster(t, strings.ReplaceAll(harness.MeshTopology, "capacity_mbps: 100", "capacity_mbps: 4"))
}

func newHalfLinkSpec() api.StreamSpec {
	return api.StreamSpec{Source: "studio", Receivers: []string{"east", "west"}, RateMbps: halfLinkMbps}
}

// countDatagrams returns the URL of a socket, and the number of datagrams that it has received.
func countDatagrams(t *testing.T) (url string, count *atomic.Int64) {
	socket := must.Get(new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = socket.Close() })
	count = new(atomic.Int64)
	go func() {
		for buffer := make([]byte, 1500); ; count.Add(1) {
			if _, _, err := socket.ReadFrom(buffer); err != nil {
				return
			}
		}
	}()
	return "udp://" + socket.LocalAddr().String(), count
}

func TestBookingsChangeOverWithoutManagersOnFullLinks(t *testing.T) {
	cluster := startFullCluster(t)
	checkChangeoverWithoutManagers(t, cluster, 0, func() { cluster.ApplyFault("kill", "managers") })
}

// checkChangeoverWithoutManagers needs a cluster in which the managers' time is clockOffset ahead of the other nodes' clocks.
func checkChangeoverWithoutManagers(t *testing.T, cluster *harness.Cluster, clockOffset time.Duration, stopManagers func()) {
	changeAt := time.Now().Add(10 * time.Second)
	var flows []*harness.Flow
	var laterCounts []*atomic.Int64
	for index := range 2 {
		spec := newHalfLinkSpec()
		spec.EndAt = changeAt.Add(clockOffset)
		flow := cluster.StartFlow(fmt.Sprint("earlier-", index), spec)
		// The later booking has the same input and outputs, and one more output that shows when it is on air.
		url, count := countDatagrams(t)
		spec.StartAt, spec.EndAt, spec.Input, spec.Outputs = spec.EndAt, spec.EndAt.Add(time.Hour), flow.Stream.Input, maps.Clone(flow.Stream.Outputs)
		spec.Outputs["east"] = append(api.URLList{url}, spec.Outputs["east"]...)
		must.Get(cluster.Client.CreateStream(t.Context(), fmt.Sprint("later-", index), spec))
		flows, laterCounts = append(flows, flow), append(laterCounts, count)
	}
	stopManagers()
	cluster.ApplyFault("kill", flows[0].Stream.Plan.Primary["east"])
	if time.Now().After(changeAt) {
		t.Fatal("the faults came after the changeover")
	}
	for index, flow := range flows {
		harness.WaitUntil(t, "the later booking is on air", func() bool { return laterCounts[index].Load() > 0 })
		if time.Now().Before(changeAt) {
			t.Error("the later booking started early")
		}
		flow.WaitForDelivery(200 * time.Millisecond)
		flow.StopAndVerify()
	}
}

func TestPreemptionAndSuspensionLeaveOtherStreamsIntact(t *testing.T) {
	cluster := startFullCluster(t)
	spec := newHalfLinkSpec()
	spec.Receivers = append(spec.Receivers, spec.Source)
	steady := cluster.StartFlow("steady", spec)

	input := harness.FindFreeUDPAddress(t)
	output, fillerCount := countDatagrams(t)
	cluster.RunCommand("stream", "create", "filler", "--source", "studio", "--receivers", "east", "--rate-mbps", fmt.Sprint(halfLinkMbps), "--latency-ms", "0",
		"--input", "udp://"+input, "--output-template", output, "--preemptible", "--duration", "1h", "--wait")
	sender := must.Get(new(net.Dialer).DialContext(t.Context(), "udp", input))
	go func() {
		defer sender.Close()
		for ticks := time.Tick(7 * time.Millisecond); t.Context().Err() == nil; <-ticks {
			_, _ = sender.Write(make([]byte, 1316)) // The input is closed during the pre-emption.
		}
	}()
	expectFiller := func(isOnAir bool) {
		t.Helper()
		time.Sleep(100 * time.Millisecond) // The counter reads what the output sent before the change.
		if count := fillerCount.Load(); isOnAir {
			harness.WaitUntil(t, "the filler is on air", func() bool { return fillerCount.Load() > count })
		} else if steady.WaitForDelivery(0); fillerCount.Load() > count {
			t.Error("the filler is still on air")
		}
	}
	expectFiller(true)

	spec = newHalfLinkSpec()
	spec.Priority, spec.LatencyMs, spec.Labels, cluster.Client = 1, new(0.0), map[string]string{"desk": "news"}, cluster.Client.WithPreemption()
	requestedAt := time.Now()
	news := cluster.StartFlow("news", spec)
	t.Logf("the pre-empting stream was on air after %v", time.Since(requestedAt))
	expectFiller(false)
	waitForAlarm(t, cluster, api.AlarmPreempted, "filler")
	waitForIncident(t, cluster, "filler", api.CausePreempted)
	news.StopAndVerify()
	cluster.RunCommand("stream", "delete", "--label", "desk=news")
	expectFiller(true)

	cluster.RunCommand("stream", "suspend", "filler", "--receivers", "east")
	expectFiller(false)
	cluster.RunCommand("stream", "resume", "filler", "--receivers", "east")
	cluster.RunCommand("stream", "update", "filler", "--extend", "2h")
	expectFiller(true)
	getFreeBps := func(offset time.Duration) (freeBps int64) {
		for _, link := range must.Get(cluster.Client.ListLinksAt(t.Context(), time.Now().Add(offset))) {
			freeBps += link.AToB.FreeBps
		}
		return freeBps
	}
	if now, during, after := getFreeBps(0), getFreeBps(2*time.Hour), getFreeBps(4*time.Hour); during != now || after <= now {
		t.Errorf("the free capacity is %d bit/s now, %d during the extension and %d after it", now, during, after)
	}
	steady.StopAndVerify()
}
