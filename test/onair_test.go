package test

import (
	"encoding/json"
	"errors"
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/gatewaytest"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpio"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/harness"
)

var maxOutputGap = flag.Duration("max-output-gap", 0,
	"longest gap that an outside receiver may see behind the playout buffer; needs an idle host, so 0 only reports it")

func TestPlayoutHidesKillPauseAndCut(t *testing.T) {
	network := must.Get(topology.Parse("topology", workload.SmallTopology))
	for index := range network.Links {
		network.Links[index].StandbyFeeds = new(false)
	}
	t.Run("without standby feeds", func(t *testing.T) { checkPlayoutHidesFaults(t, string(must.Get(json.Marshal(network))), 20) })
	// No link is suspected sooner than after two hello intervals of 3 ms.
	t.Run("with standby feeds", func(t *testing.T) { checkPlayoutHidesFaults(t, "", 6) })
}

// checkPlayoutHidesFaults expects no late message, although the gap ahead of the playout buffer exceeds minGapMs.
func checkPlayoutHidesFaults(t *testing.T, topologyText string, minGapMs float64) {
	cluster, latencies := harness.StartCluster(t, topologyText), map[string]*float64{"400": new(400.0)}
	if *maxOutputGap > 0 {
		latencies["automatic"] = nil // it is longer, so the quick run leaves it out
	}
	for name, latencyMs := range latencies {
		flow := cluster.StartFlow(name, api.StreamSpec{Source: "nyc-1", Receivers: []string{"lax-1"}, RateMbps: 8, LatencyMs: latencyMs})
		relay := flow.Stream.Plan.Primary["lax-1"]
		for _, fault := range []struct{ op, undo, target string }{{"kill", "restart", relay}, {"pause", "resume", relay}, {"cut", "heal", relay + ":lax-1"}} {
			waitForStream(t, cluster, name, "is on its first primary path", func(s api.Stream) bool {
				return s.State == api.StreamActive && s.Plan.Primary["lax-1"] == relay && s.ReceiverStatus["lax-1"].Path == "primary"
			})
			cluster.ApplyFault(fault.op, fault.target)
			flow.WaitForDelivery(200 * time.Millisecond)
			cluster.ApplyFault(fault.undo, fault.target)
			cluster.WaitUntilHealthy()
			gap := flow.TakeMaxGap()
			if t.Logf("latency %s, %s: the longest gap is %v", name, fault.op, gap); *maxOutputGap > 0 && gap > *maxOutputGap {
				t.Errorf("the limit is %v", *maxOutputGap)
			}
		}
		flow.StopAndVerify()
		status := waitForStream(t, cluster, name, "reports the failover", func(s api.Stream) bool {
			return s.ReceiverStatus["lax-1"].MaxGapMs > minGapMs
		}).ReceiverStatus["lax-1"]
		if t.Logf("latency %s: the longest gap ahead of the playout buffer is %v ms", name, status.MaxGapMs); status.LateCount > 0 {
			t.Errorf("%d messages missed their playout time", status.LateCount)
		}
	}
}

func TestChangesOnAirLoseNothing(t *testing.T) {
	cluster, driver := harness.StartCluster(t, harness.MeshTopology), udpio.NewDriver()
	flow := cluster.StartFlow("match", api.StreamSpec{Source: "studio", Receivers: []string{"east", "west"}, RateMbps: 4, LatencyMs: new(0.0)})
	addedURL, newInputURL := "udp://"+harness.FindFreeUDPAddress(t), "udp://"+harness.FindFreeUDPAddress(t)
	added := gatewaytest.OpenInput(t, driver, addedURL)
	cluster.RunCommand("stream", "update", "match", "--wait", "--protection", "hitless", "--label", "event=final",
		"--output", "east="+flow.Stream.Outputs["east"][0], "--output", "east="+addedURL)

	stream := waitForStream(t, cluster, "match", "arrives on both trees", func(s api.Stream) bool {
		return s.InputStatus.State == api.EndpointOnAir && s.ReceiverStatus["east"].Path == "both"
	})
	if list := cluster.RunCommand("stream", "list", "--label", "event=final", "--site", "west", "--state", "on-air"); !strings.Contains(list, "match") {
		t.Errorf("the filtered list lacks the stream:\n%s", list)
	}
	flow.TakeMaxGap()
	cluster.ApplyFault("kill", stream.Plan.Primary["east"])
	flow.WaitForDelivery(500 * time.Millisecond)
	t.Logf("hitless, without a playout buffer: the longest gap through a kill is %v", flow.TakeMaxGap())
	flow.StopAndVerify()

	cluster.RunCommand("stream", "update", "match", "--wait", "--input", newInputURL)
	gatewaytest.OpenOutput(t, driver, newInputURL).WriteMessages("from the new input")
	harness.WaitUntil(t, "the added output has messages from both inputs", func() bool {
		added.PollStatus()
		return len(added.Messages) > 1 && added.Messages[len(added.Messages)-1] == "from the new input"
	})
}

func TestInputProblemsAreRefusedOrShown(t *testing.T) {
	cluster, driver := harness.StartCluster(t, harness.MeshTopology), udpio.NewDriver()
	spec := newEastSpec(0.1, "udp://"+harness.FindFreeUDPAddress(t))
	otherProgram := gatewaytest.OpenInput(t, driver, spec.Input)
	cluster.CreateStream("match", spec)
	_, err := cluster.Client.CreateStream(t.Context(), "second", spec)
	if problem, ok := errors.AsType[*api.Problem](err); !ok || problem.Type != api.ProblemAddressInUse {
		t.Errorf("a second stream on the input's address: got error %v", err)
	}
	waitForStream(t, cluster, "match", "reports its address", func(s api.Stream) bool { return strings.Contains(s.InputStatus.Error, "already in use") })

	otherProgram.Close()
	sender := gatewaytest.OpenOutput(t, driver, spec.Input)
	harness.WaitUntil(t, "stream show and the log give the sender's excess", func() bool {
		sender.WriteMessages(gatewaytest.BuildMessages("excess", 40, 1316)...)
		return strings.Contains(cluster.ReadLog("studio"), "excess_bps=") &&
			strings.Contains(cluster.RunCommand("stream", "show", "match"), "sender exceeds its rate by")
	})
}
