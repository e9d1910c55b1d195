package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	dataplanenode "github.com/palomar-broadcast/treecast/internal/dataplane/node"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func startSmallNetwork(t *testing.T) *Network {
	return startNetworkWithOptions(t, must.Get(topology.Parse("small", workload.SmallTopology)), Options{Seed: 1})
}

func newInterview(maxLatencyMs *float64) admission.CreateStream {
	return admission.CreateStream{ID: "interview", Spec: api.StreamSpec{
		Source: "nyc-1", Receivers: []string{"lax-1"}, RateMbps: 4, MaxLatencyMs: maxLatencyMs,
		Input: "udp://127.0.0.1:5000", Outputs: map[string]api.URLList{"lax-1": {"udp://127.0.0.1:6000"}},
	}}
}

func measureInterview(network *Network) (api.InputStatus, api.ReceiverStatus) {
	var measurements [2]nodeapi.Measurements
	for index, site := range []string{"nyc-1", "lax-1"} {
		node := network.getNode(site)
		node.gateway.Measure(node.readClock(), &measurements[index])
	}
	number := network.getStream("interview").number
	return measurements[0].Inputs[number], measurements[1].Receivers[number]
}

func TestMaxLatencyHoldsThroughEachRelaysDeathWithoutStandbyFeeds(t *testing.T) {
	t.Parallel()
	description := must.Get(topology.Parse("small", workload.SmallTopology))
	for index := range description.Links {
		description.Links[index].StandbyFeeds = new(false)
	}
	network := startNetworkWithOptions(t, description, Options{Seed: 1})
	submitRequest(t, network, newInterview(new(150.0)))
	waitUntilActive(t, network)
	document := network.State().DescribeStream(network.State().FindStream("interview"))
	if *document.LatencyMs > 147 || document.Protection != api.ProtectionShared || *document.CoveredBurstMs < 20 {
		t.Fatalf("latency_ms is %v, protection %s and covered_burst_ms %v", *document.LatencyMs, document.Protection, *document.CoveredBurstMs)
	}
	network.SetBurstInterval("interview", 20*time.Millisecond)
	for _, relay := range description.Relays {
		network.Run(200 * time.Millisecond)
		network.SetFailed(relay.ID, true)
		network.Run(400 * time.Millisecond)
		network.SetFailed(relay.ID, false)
		network.WaitForRecovery()
	}
	if _, receiver := measureInterview(network); receiver.LateCount > 0 || receiver.LowestCleanLatencyMs < 50 || receiver.LowestCleanLatencyMs > 150 {
		t.Errorf("after the failures, the receiver has %+v", receiver)
	}
	network.SendBurst("interview", 500*time.Millisecond)
	network.Run(time.Second)
	if input, receiver := measureInterview(network); receiver.LateCount == 0 || receiver.LowestCleanLatencyMs < 400 || input.MaxBurstMs < 500 {
		t.Errorf("after a burst of 500 ms, the input has %+v and the receiver %+v", input, receiver)
	}
	checkPromises(t, network)
}

func TestALatencyRefusalNamesAValueThatFits(t *testing.T) {
	t.Parallel()
	network := startSmallNetwork(t)
	problem, isProblem := errors.AsType[*api.Problem](network.Submit(newInterview(new(10.0))))
	if !isProblem || problem.Refusal == nil || problem.Refusal.Reason != "latency" {
		t.Fatalf("the answer is %+v, expected a refusal for latency", problem)
	}
	lowestMs := problem.Refusal.MinLatencyMs
	if network.Submit(newInterview(new(lowestMs-1))) == nil {
		t.Errorf("%v ms was admitted, below min_latency_ms", lowestMs-1)
	}
	submitRequest(t, network, newInterview(&lowestMs))
}

func TestLatencyAndBurstChangeGraduallyWithoutLoss(t *testing.T) {
	t.Parallel()
	network := startSmallNetwork(t)
	submitRequest(t, network, newInterview(nil))
	waitUntilActive(t, network)
	network.SendBurst("interview", 900*time.Millisecond)
	network.Run(2 * time.Second)
	var output *receiver
	for _, candidate := range network.getStream("interview").receivers {
		if candidate.playoutLatency > 0 {
			output = candidate
		}
	}
	checkLatency := func(expected time.Duration) {
		t.Helper()
		if actual := output.deliveredAt.Sub(output.sentAt); (actual - expected).Abs() > 30*time.Millisecond {
			t.Errorf("at %v the latency is %v, expected %v", network.Elapsed(), actual, expected)
		}
	}
	initial := output.playoutLatency
	for _, target := range []time.Duration{initial - 200*time.Millisecond, initial} {
		submitRequest(t, network, admission.UpdateStream{ID: "interview", Patch: api.StreamPatch{LatencyMs: new(float64(target.Milliseconds())), BurstMs: new(600.0)}})
		network.Run(5 * time.Second)
		checkLatency(initial - 100*time.Millisecond)
		network.Run(6 * time.Second)
		checkLatency(target)
	}
	checkPromises(t, network)
}

// buildLongChain returns two sites that are joined by two paths of seven relays.
func buildLongChain() api.Topology {
	const relayCount = 7
	description := api.Topology{Sites: []api.TopologyNode{{ID: "nyc-1"}, {ID: "lax-1"}}}
	for _, prefix := range []string{"a", "b"} {
		parentID := "nyc-1"
		for index := range relayCount + 1 {
			id := "lax-1"
			if index < relayCount {
				id = fmt.Sprint(prefix, index)
				description.Relays = append(description.Relays, api.TopologyNode{ID: id})
			}
			description.Links, parentID = append(description.Links, api.TopologyLink{A: parentID, B: id, CapacityMbps: 100, DelayMs: 2}), id
		}
	}
	return description
}

// startLongChain returns a network whose stream "interview" crosses seven relays.
func startLongChain(t *testing.T, maxLatency time.Duration) *Network {
	t.Helper()
	network := startNetworkWithOptions(t, buildLongChain(), Options{Seed: 1})
	submitRequest(t, network, newInterview(new(float64(maxLatency.Milliseconds()))))
	waitUntilActive(t, network)
	return network
}

// A message waits for a batch at each relay, at both gateways, and again for its release.
func TestMaxLatencyLeavesTimeForTheBatchesOfBusyGateways(t *testing.T) {
	t.Parallel()
	const maxLatency, linkDelays, relayWaits = 200 * time.Millisecond, 8 * 2 * time.Millisecond, 7 * 2 * time.Millisecond
	output := startLongChain(t, maxLatency).State().BuildTable("lax-1").Streams[0].Output
	if latency := linkDelays + relayWaits + 3*dataplanenode.MaxPeriod + output.Latency - output.PathDelay; latency > maxLatency {
		t.Errorf("the latency can be %v, expected at most %v", latency, maxLatency)
	}
}

// A node that often waits for a core lengthens its batch interval up to 8 ms.
func TestMaxLatencyHoldsAcrossNodesThatWaitForACore(t *testing.T) {
	t.Parallel()
	const maxLatency, maxToleratedLatency = 200 * time.Millisecond, 240 * time.Millisecond
	network := startLongChain(t, maxLatency)
	for _, node := range network.nodes {
		network.SetSlowdown(node.id, Slowdown{StopTime: 6 * time.Millisecond, RunTime: 2 * time.Millisecond})
	}
	network.Run(40 * time.Second)
	var symptom error
	output := network.getStream("interview").receivers["lax-1:6000"]
	if latency := output.deliveredAt.Sub(output.sentAt); latency > maxToleratedLatency {
		t.Errorf("the latency is %v, and with the open bug at most %v", latency, maxToleratedLatency)
	} else if latency > maxLatency {
		symptom = fmt.Errorf("the latency is %v, expected at most %v", latency, maxLatency)
	}
	knownbug.ExpectFailure(t, "max-latency-omits-hop-time", symptom)
}

func TestMaxLatencyHoldsBesideAnOverloadedRelay(t *testing.T) {
	t.Parallel()
	description := buildLongChain()
	for _, node := range slices.Concat(description.Relays, description.Sites) {
		description.Links = append(description.Links, api.TopologyLink{A: "hub", B: node.ID, CapacityMbps: 100, DelayMs: 40})
	}
	description.Relays = append(description.Relays, api.TopologyNode{ID: "hub"})
	network := startNetworkWithOptions(t, description, Options{Seed: 1})
	problem, _ := errors.AsType[*api.Problem](network.Submit(newInterview(new(10.0))))
	submitRequest(t, network, newInterview(&problem.Refusal.MinLatencyMs))
	waitUntilActive(t, network)
	network.Run(time.Second)
	network.SetSlowdown("hub", Slowdown{StopTime: 30 * time.Millisecond, RunTime: 2 * time.Millisecond})
	network.Run(2 * time.Second)
	if network.getNode("hub").engine.Counters().OverloadTime < time.Second {
		t.Fatal("the hub was overloaded for less than 1 s")
	}
	if _, receiver := measureInterview(network); receiver.LateCount > 0 {
		t.Errorf("%d messages were late for a max_latency_ms of %v", receiver.LateCount, problem.Refusal.MinLatencyMs)
	}
	checkPromises(t, network)
}

func TestMaxLatencyHoldsAcrossManyBusyRelays(t *testing.T) {
	t.Parallel()
	const maxLatency = 200 * time.Millisecond
	network := startLongChain(t, maxLatency)
	network.Run(time.Second)
	output := network.getStream("interview").receivers["lax-1:6000"]
	if latency := output.deliveredAt.Sub(output.sentAt); latency > maxLatency || latency <= 0 {
		t.Errorf("the latency is %v, expected at most %v", latency, maxLatency)
	}
	checkPromises(t, network)
}
