package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// startFullDiamond joins two sites through two relays, and reserves the access
// links to their limit with streams s0 to s7.
func startFullDiamond(t *testing.T) *Network {
	t.Helper()
	ratesMbps := []float64{4, 1, 8, 0.5, 0.5, 2, 3, 1}
	description := api.Topology{Relays: []api.TopologyNode{{ID: "north"}, {ID: "south"}}, Sites: []api.TopologyNode{{ID: "in"}, {ID: "out"}}}
	for _, ends := range [][2]string{{"in", "north"}, {"in", "south"}, {"north", "south"}, {"out", "north"}, {"out", "south"}} {
		description.Links = append(description.Links, api.TopologyLink{A: ends[0], B: ends[1], CapacityMbps: 20.001 * plan.OverheadFactor, DelayMs: 5})
	}
	network := startNetwork(t, description, 1)
	create := func(id string, rateMbps float64) admission.Request {
		return admission.CreateStream{ID: id, Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: rateMbps}}
	}
	for index, rateMbps := range ratesMbps {
		submitRequest(t, network, create(fmt.Sprintf("s%d", index), rateMbps))
	}
	if network.Submit(create("excess", 0.1)) == nil {
		t.Fatal("the links are not full: 0.1 Mbit/s more was admitted")
	}
	if network.State().FindStream("s0").Base().Plan.Hitless {
		t.Fatal("the plan is hitless, so no detour would be tested")
	}
	waitUntilActive(t, network)
	return network
}

func TestOverloadHurtsNoCompliantStream(t *testing.T) {
	t.Parallel()
	for _, failureID := range []string{"north", "south", "in:north", "out:south"} {
		network := startFullDiamond(t)
		for id, factor := range map[string]float64{"s0": 10, "s1": 100} {
			network.Exempt(id)
			network.SetLoad(id, factor)
		}
		checkLatency := func(phase string) {
			network.TakeExtremes()
			network.Run(2 * time.Second)
			if latency := network.TakeExtremes().Latency; latency == 0 || latency > 30*time.Millisecond {
				t.Errorf("%s the failure of %s: latency is %v on a 10 ms path", phase, failureID, latency)
			}
		}
		network.Run(time.Second)
		checkLatency("before")
		network.SetFailed(failureID, true)
		network.Run(3 * time.Second)
		checkLatency("during")
		network.SetFailed(failureID, false)
		network.SetLoad("s0", 1)
		network.SetLoad("s1", 1)
		network.WaitForRecovery()
		checkPromises(t, network)
	}
}

func TestRepairAndBurstsFitAFullLink(t *testing.T) {
	t.Parallel()
	network := startFullDiamond(t)
	network.Kill("north")
	network.Run(time.Second)
	network.SetLinkConditions("in", "south", wan.Conditions{LossPercent: 2})
	for _, stream := range network.State().ListStreams() {
		network.SendBurst(stream.ID, time.Second)
	}
	network.Run(15 * time.Second)
	network.TakeExtremes()
	network.Run(time.Second)
	if latency := network.TakeExtremes().Latency; latency > 120*time.Millisecond {
		t.Errorf("latency is still %v, 15 s after the bursts", latency)
	}
	checkPromises(t, network)
}

func isOnPrimaryTree(parents map[string]string, failureID string) bool {
	a, b, isLink := strings.Cut(failureID, ":")
	if isLink {
		return parents[a] == b || parents[b] == a
	}
	return parents[failureID] != ""
}

func TestTwoFailuresHurtOnlyTheStreamsThatTheyHit(t *testing.T) {
	t.Parallel()
	unaffectedCount := 0
	for seed := range uint64(40) {
		network, random := startRandomNetwork(t, seed)
		waitUntilActive(t, network)
		var failureIDs []string
		for _, failure := range random.Perm(network.graph.TransitFailureCount())[:2] {
			failureIDs = append(failureIDs, network.graph.FailureID(topology.FailureIndex(failure)))
		}
		var hitIDs []string
		for _, stream := range network.State().ListStreams() {
			parents := stream.Base().Plan.ToAPI(network.graph).Primary
			if slices.ContainsFunc(failureIDs, func(id string) bool { return isOnPrimaryTree(parents, id) }) {
				network.Exempt(stream.ID)
				hitIDs = append(hitIDs, stream.ID)
			} else {
				unaffectedCount++
			}
		}
		for _, isFailed := range []bool{true, false} {
			for _, id := range failureIDs {
				network.SetFailed(id, isFailed)
			}
			network.Run(4 * time.Second)
		}
		network.Run(6 * time.Second)
		for _, id := range hitIDs {
			network.Reinstate(id)
		}
		network.WaitForRecovery()
		t.Logf("seed %d: %v", seed, failureIDs)
		checkPromises(t, network)
	}
	if unaffectedCount == 0 {
		t.Fatal("every stream was hit, so nothing was checked")
	}
}

func TestASiteThatIsCutOffForFiveSecondsLosesNothing(t *testing.T) {
	t.Parallel()
	const outageTime = 5 * time.Second
	for siteID, relayIDs := range map[string][]string{"in": {"a1", "b1"}, "out": {"a2", "b2"}} {
		network := startTwoPaths(t, api.StreamSpec{RateMbps: 4, LatencyMs: new(8000.0)}, 10)
		network.DeferTimingChecks(outageTime+gapRecoveryTime, outageTime+latencyRecoveryTime)
		setCut := func(isCut bool) {
			network.SetIsolated(siteID, isCut)
			for _, relayID := range relayIDs {
				network.SetLinkConditions(siteID, relayID, wan.Conditions{Cut: isCut})
			}
		}
		setCut(true)
		network.Run(outageTime)
		setCut(false)
		network.Run(latencyRecoveryTime)
		checkPromises(t, network)
	}
}
