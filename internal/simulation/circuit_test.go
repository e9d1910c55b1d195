package simulation

import (
	"cmp"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

// startWithCircuit returns a network in which the stream "video" crosses circuit, the link a1:a2, on its primary path.
// The link "parallel" beside it is unused.
func startWithCircuit(t *testing.T, circuit api.TopologyLink, spec api.StreamSpec) *Network {
	t.Helper()
	circuit.A, circuit.B = "a1", "a2"
	description := api.Topology{Sites: []api.TopologyNode{{ID: "in"}, {ID: "out"}}, Links: []api.TopologyLink{circuit}}
	for id := range strings.FieldsSeq("a1 a2 b1 b2") {
		description.Relays = append(description.Relays, api.TopologyNode{ID: id})
	}
	delaysMs := []float64{1, 1, 4, circuit.DelayMs + 6, 4, 3, 3}
	for index, id := range []string{"in:a1", "a2:out", "in:b1", "b1:b2", "b2:out", "a1:b1", "a2:b2"} {
		a, b, _ := strings.Cut(id, ":")
		description.Links = append(description.Links, api.TopologyLink{A: a, B: b, CapacityMbps: circuit.CapacityMbps, DelayMs: delaysMs[index]})
	}
	description.Links = append(description.Links, api.TopologyLink{ID: "parallel", A: "a1", B: "a2", CapacityMbps: circuit.CapacityMbps, DelayMs: circuit.DelayMs})
	network := startNetworkWithOptions(t, description, Options{Seed: 1})
	spec.Source, spec.Receivers, spec.MaxDelayMs = "in", []string{"out"}, new(circuit.DelayMs+3)
	submitRequest(t, network, admission.Drain{Target: "parallel"})
	submitRequest(t, network, admission.CreateStream{ID: "video", Spec: spec})
	submitRequest(t, network, admission.Undrain{Target: "parallel"})
	waitUntilActive(t, network)
	if network.State().Ledger().PrimaryBps(0) == 0 {
		t.Fatal("the stream does not cross the circuit")
	}
	network.Run(time.Second)
	return network
}

// runLinkTest tests both directions of a1:a2, and returns the result from a1.
func runLinkTest(t *testing.T, network *Network) (result nodeapi.LinkTestResult) {
	t.Helper()
	for id, peer := range map[string]string{"a1": "a2", "a2": "a1"} {
		node := network.getNode(id)
		node.engine.SetLinkTests(node.readClock(), []nodeapi.LinkTestRequest{{ID: network.Elapsed().String(), LinkKey: peer}})
	}
	if !network.RunUntil(nodeapi.LinkTestTimeout+time.Second, func() bool {
		for _, status := range network.getNode("a1").engine.ListLinks() {
			if status.Test != nil {
				result = *status.Test
			}
		}
		return result.ID != ""
	}) {
		t.Fatal("the test has not ended")
	}
	return result
}

func TestLinkTestMeasuresACircuitAndDisturbsNoStream(t *testing.T) {
	for name, test := range map[string]struct {
		circuit                api.TopologyLink
		conditions             wan.Conditions
		rateMbps, expectedMbps float64
		expectedLimit          api.TestLimit
	}{
		"as declared":       {api.TopologyLink{DelayMs: 5}, wan.Conditions{}, 16, 19, api.LimitConfigured},
		"a tenth":           {api.TopologyLink{DelayMs: 5}, wan.Conditions{CapacityPercent: 10}, 1, 2, api.LimitCircuit},
		"nearly full":       {api.TopologyLink{DelayMs: 5}, wan.Conditions{CapacityPercent: 50}, 8, 10, api.LimitCircuit},
		"long":              {api.TopologyLink{DelayMs: 45}, wan.Conditions{CapacityPercent: 30}, 2, 6, api.LimitCircuit},
		"policer":           {api.TopologyLink{DelayMs: 5, BurstBytes: 15_000}, wan.Conditions{CapacityPercent: 50}, 8, 10, api.LimitCircuit},
		"long with policer": {api.TopologyLink{DelayMs: 50, BurstBytes: 15_000}, wan.Conditions{CapacityPercent: 50}, 8, 10, api.LimitCircuit},
		"deep bucket":       {api.TopologyLink{DelayMs: 5, BurstBytes: 190_000}, wan.Conditions{CapacityPercent: 30}, 4, 6, api.LimitCircuit},
		"thin":              {api.TopologyLink{DelayMs: 5}, wan.Conditions{CapacityPercent: 3}, 0.2, 0.6, api.LimitCircuit},
		"thin and full":     {api.TopologyLink{DelayMs: 5}, wan.Conditions{CapacityPercent: 10}, 1.7, 2, api.LimitCircuit},
		"loss and jitter":   {api.TopologyLink{DelayMs: 5}, wan.Conditions{LossPercent: 1, Jitter: 4 * time.Millisecond}, 4, 19, api.LimitConfigured},
		"small MTU":         {api.TopologyLink{DelayMs: 5, MTU: 1400}, wan.Conditions{MTU: 1390}, 4, 19, api.LimitConfigured},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.circuit.CapacityMbps = 20
			network := startWithCircuit(t, test.circuit, api.StreamSpec{RateMbps: test.rateMbps, Mode: api.ModeBestEffort})
			network.arcs[0].SetConditions(test.conditions)
			network.Run(time.Second)
			network.OnEvent = func(nodeID string, event forwarding.Event) {
				if event.Kind == forwarding.LinkDown || event.Kind == forwarding.LinkDegraded {
					t.Errorf("%s has the event %+v", nodeID, event)
				}
			}
			startedAt, usualLatency := network.Elapsed(), network.TakeExtremes().Latency
			result := runLinkTest(t, network)
			addedLatency, delay := network.TakeExtremes().Latency-usualLatency, time.Duration(test.circuit.DelayMs)*time.Millisecond
			t.Logf("%+v after %v, with %v of added latency", result, network.Elapsed()-startedAt, addedLatency)

			if ratio := float64(result.CapacityBps) / 1e6 / test.expectedMbps; ratio < 0.92 || ratio > 1.04 || result.Limit != test.expectedLimit {
				t.Errorf("expected %v Mbit/s and the limit %q", test.expectedMbps, test.expectedLimit)
			}
			if lossPercent := 100 * float64(result.LostCount) / float64(result.DatagramCount); math.Abs(lossPercent-test.conditions.LossPercent) > test.conditions.LossPercent/2 {
				t.Errorf("the loss is %.2f%%", lossPercent)
			}
			if expectedMTU := cmp.Or(test.conditions.MTU, 1500); result.MTU != expectedMTU || (result.RoundTrip/2-delay).Abs() > Period {
				t.Errorf("expected the MTU %d and the delay %v", expectedMTU, delay)
			}
			if limit := 30*time.Millisecond + 4*delay; addedLatency > limit {
				t.Errorf("expected at most %v of added latency, which is a short queue or two repairs", limit)
			}
			checkPromises(t, network)
		})
	}
}

// measureThinPolicerTest returns the latency that a link test adds to a slow stream behind a policer of 0.6 Mbit/s.
func measureThinPolicerTest(t *testing.T, delayMs float64, startOffset time.Duration) time.Duration {
	t.Helper()
	circuit := api.TopologyLink{CapacityMbps: 20, DelayMs: delayMs, BurstBytes: 15_000}
	network := startWithCircuit(t, circuit, api.StreamSpec{RateMbps: 0.2, Mode: api.ModeBestEffort})
	network.arcs[0].SetConditions(wan.Conditions{CapacityPercent: 3})
	network.Run(3*time.Second + startOffset)
	usualLatency := network.TakeExtremes().Latency
	runLinkTest(t, network)
	addedLatency := network.TakeExtremes().Latency - usualLatency
	t.Logf("the test added %v of latency", addedLatency)
	checkPromises(t, network)
	return addedLatency
}

func TestLinkTestLosesNothingBehindAThinPolicer(t *testing.T) {
	t.Parallel()
	const maxAddedLatency = 50 * time.Millisecond
	for index := range 6 {
		if addedLatency := measureThinPolicerTest(t, 5, time.Duration(index)*14*time.Millisecond); addedLatency > maxAddedLatency {
			t.Errorf("the test added %v of latency, expected at most %v", addedLatency, maxAddedLatency)
		}
	}
}

func TestLinkTestAddsOneRoundTripBehindALongThinPolicer(t *testing.T) {
	t.Parallel()
	const maxAddedLatency = 70 * time.Millisecond
	for index := range 6 {
		if addedLatency := measureThinPolicerTest(t, 30, time.Duration(index)*14*time.Millisecond); addedLatency > maxAddedLatency {
			t.Errorf("the test added %v of latency, expected at most %v", addedLatency, maxAddedLatency)
		}
	}
}

func TestLinkTestFindsAnOverloadedCircuitAndDeratingMovesItsStream(t *testing.T) {
	network := startWithCircuit(t, api.TopologyLink{CapacityMbps: 20, DelayMs: 5}, api.StreamSpec{RateMbps: 8})
	network.SetLinkConditions("a1", "a2", wan.Conditions{CapacityPercent: 10})
	network.Run(3 * time.Second)
	if result := runLinkTest(t, network); result.Limit != api.LimitImpaired || math.Abs(float64(result.CapacityBps)-2e6) > 0.2e6 {
		t.Errorf("the result is %+v, expected an impaired link of 2 Mbit/s", result)
	}
	submitRequest(t, network, admission.DerateLink{Link: "a1:a2", Spec: &api.DeratingSpec{CapacityMbps: 1.9}})
	network.Run(15 * time.Second)
	if derating, _ := admission.DescribeDerating(network.State(), "a1:a2"); !derating.Fits {
		t.Fatalf("the derating is %+v", derating)
	}
	if result := runLinkTest(t, network); result.Limit != api.LimitConfigured {
		t.Errorf("the result is %+v, expected that the link delivers its derated capacity", result)
	}
	checkPromises(t, network)
}

func TestAFullLinkWithAPolicerAndOverheadKeepsItsPromises(t *testing.T) {
	circuit := api.TopologyLink{CapacityMbps: 20, DelayMs: 5, BurstBytes: 10_000, OverheadBytes: 200}
	network := startWithCircuit(t, circuit, api.StreamSpec{RateMbps: 1})
	rateMbps := math.Floor(float64(network.State().Ledger().ReservableBps(0))/1175) / 1000
	submitRequest(t, network, admission.UpdateStream{ID: "video", Patch: api.StreamPatch{RateMbps: &rateMbps}})
	waitUntilActive(t, network)
	if ledger := network.State().Ledger(); ledger.PrimaryBps(0) < ledger.ReservableBps(0)*99/100 {
		t.Fatalf("only %d bit/s of the circuit are reserved", ledger.PrimaryBps(0))
	}
	network.SetBurstInterval("video", 500*time.Millisecond)
	network.Run(5 * time.Second)
	checkPromises(t, network)
}

func TestLinkTestDoesNotDegradeANearlyFullThinShaper(t *testing.T) {
	t.Parallel()
	for _, startOffset := range []time.Duration{0, 7 * time.Millisecond, 14 * time.Millisecond} {
		spec := api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 0.2, Mode: api.ModeBestEffort, MaxDelayMs: new(8.0)}
		network := startWithCircuit(t, api.TopologyLink{CapacityMbps: 20, DelayMs: 5}, spec)
		submitRequest(t, network, admission.Drain{Target: "parallel"})
		for _, id := range []string{"s0", "s1"} {
			submitRequest(t, network, admission.CreateStream{ID: id, Spec: spec})
			network.Run(startOffset)
		}
		waitUntilActive(t, network)
		network.arcs[0].SetConditions(wan.Conditions{CapacityPercent: 5})
		network.Run(3*time.Second + 2*startOffset)
		runLinkTest(t, network)
		checkPromises(t, network)
	}
}
