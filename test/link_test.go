package test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestLinkTestFindsASmallCircuitAndDeratingNamesItsStream(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("news", api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 2})
	parent := flow.Stream.Plan.Primary["east"]
	id := "east:" + parent
	runLinkCommand := func(arguments ...string) harness.Result {
		return harness.RunCommand(t, append([]string{"link", arguments[0], id, "--config", cluster.GetConfigFile()}, arguments[1:]...)...)
	}
	cluster.ApplyFault("cut", id, "--capacity-percent", "5")
	result := runLinkCommand("test", "--json")
	var test api.LinkTest
	if err := json.Unmarshal([]byte(result.Stdout), &test); err != nil || result.ExitStatus != 1 {
		t.Fatalf("link test has the result %+v: %v", result, err)
	}
	t.Logf("%+v", test)
	for _, arc := range []api.ArcTest{test.AToB, test.BToA} {
		if arc.Limit != api.LimitCircuit || arc.CapacityBps < 4e6 || arc.CapacityBps > 5.2e6 || arc.MTU != 1500 {
			t.Errorf("expected a circuit of 5 Mbit/s with MTU 1500 from %s", arc.From)
		}
	}
	requireDelivery(t, flow, "link test")
	if alarms := cluster.RunCommand("alarms"); !strings.Contains(alarms, "link-warning") || !strings.Contains(cluster.RunCommand("link", "list"), "delivers only") {
		t.Errorf("the test's finding is not a warning of the link, and the alarms are\n%s", alarms)
	}

	if result := runLinkCommand("derate", "--capacity-mbps", "2", "--wait"); result.ExitStatus != 1 || !strings.Contains(result.Stdout, "news") {
		t.Errorf("a derating below the stream's rate has the result %+v", result)
	}
	harness.WaitUntil(t, "the status names the stream", func() bool { return strings.Contains(cluster.RunCommand("status"), "no other plan: news") })
	cluster.RunCommand("link", "derate", id, "--capacity-mbps", "4.5", "--wait")
	if list := cluster.RunCommand("link", "list"); !strings.Contains(list, "derated to 4.50") || strings.Contains(list, "Warning") {
		t.Errorf("the links are\n%s", list)
	}
	if list := cluster.RunCommand("link", "list", "--json"); !strings.Contains(list, "measured_delay_ms") {
		t.Errorf("no link has a measured delay:\n%s", list)
	}
	cluster.RunCommand("link", "derate", id, "--clear")
	flow.StopAndVerify()
	if downCount := countLinkChanges(cluster, "east", parent, "down"); downCount > 0 {
		t.Errorf("the link went down %d times", downCount)
	}
}

func TestUndrainWaitsUntilTheStreamsAreProtected(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	cluster.CreateStream("news", api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 1})
	cluster.RunCommand("node", "drain", "r3", "--allow-exposed", "--wait")
	// A restarted relay is up with its first link. The cut prolongs the time in which the stream still lacks another.
	cluster.ApplyFault("cut", "east:r3")
	waitForAlarm(t, cluster, api.AlarmLinkDown, "east:r3")
	undrain := harness.StartCommand(t, "node", "undrain", "r3", "--wait", "--dir", cluster.Directory)
	waitForEvents(t, cluster, api.EventFilter{Target: "r3"}, api.EventUndrained)
	time.Sleep(2 * time.Second)
	if undrain.HasExited() {
		t.Fatalf("undrain --wait has the result %+v while the stream is exposed", undrain.Wait())
	}
	cluster.ApplyFault("heal", "east:r3")
	result := undrain.Wait()
	if exposed := must.Get(cluster.Client.GetStream(t.Context(), "news")).ExposedFailures; result.ExitStatus != 0 || len(exposed) > 0 {
		t.Errorf("undrain --wait has the result %+v, and the stream is exposed to %v", result, exposed)
	}
}
