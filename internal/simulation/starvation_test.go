package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

var starvationSeedCount = flag.Uint64("starvation-seeds", 4, "number of random networks in which each relay starves its children")

// setBackboneCut cuts or heals the links from a relay to all others, which is one failure of that relay.
func setBackboneCut(network *Network, relayID string, isCut bool) {
	for _, neighbor := range network.graph.Neighbors(network.failNode(relayID).index) {
		if network.graph.IsRelay(neighbor.Node) {
			network.SetLinkConditions(relayID, network.graph.NodeID(neighbor.Node), wan.Conditions{Cut: isCut})
		}
	}
}

var starvationFaults = []struct {
	name string
	set  func(network *Network, relayID string, isFailed bool)
}{{"blackhole", (*Network).SetBlackhole}, {"backbone", setBackboneCut}}

// Even seeds have no manager. In every second pair of seeds, the senders pause for up to 200 ms between their bursts.
func TestRelayThatStarvesItsChildrenBreaksNoPromise(t *testing.T) {
	for _, fault := range starvationFaults {
		t.Run(fault.name, func(t *testing.T) {
			runSeeds(t, *starvationSeedCount, func(t *testing.T, seed uint64) {
				network, random := startRandomNetwork(t, seed)
				waitUntilActive(t, network)
				if seed%2 == 0 {
					network.KillManager()
				}
				for _, stream := range network.State().ListStreams() {
					if seed/2%2 == 1 {
						network.SetBurstInterval(stream.ID, time.Duration(random.IntN(200))*time.Millisecond)
					}
				}
				for _, relay := range network.nodes[:network.graph.RelayCount()] {
					network.Run(time.Duration(500+random.IntN(200)) * time.Millisecond)
					network.MarkSwitchover()
					fault.set(network, relay.id, true)
					network.Run(1500 * time.Millisecond)
					t.Logf("%v: %s: %+v", network.Elapsed(), relay.id, network.TakeExtremes())
					network.MarkSwitchover()
					fault.set(network, relay.id, false)
					network.WaitForRecovery()
					waitUntilActive(t, network)
				}
				checkPromises(t, network)
			})
		})
	}
}

func TestRelayThatFailsInAPauseIsBypassedWhenThePauseEnds(t *testing.T) {
	t.Parallel()
	for _, fault := range starvationFaults {
		for _, pause := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprint(fault.name, "/", pause), func(t *testing.T) {
				network := startTwoPaths(t, api.StreamSpec{RateMbps: 4}, 20, "b1:b2", "b2:out")
				network.KillManager()
				network.SetLoad("video", 0)
				network.Run(90 * time.Millisecond)
				fault.set(network, "a2", true)
				network.Run(pause)
				network.SetLoad("video", 1)
				network.Run(time.Second)
				t.Logf("%+v", network.TakeExtremes())
				checkPromises(t, network)
			})
		}
	}
}

func TestNodeReportsTheParentThatStarvesIt(t *testing.T) {
	t.Parallel()
	for _, fullLinkIDs := range [][]string{nil, {"b1:b2", "b2:out"}} {
		network := startTwoPaths(t, api.StreamSpec{RateMbps: 4}, 20, fullLinkIDs...)
		listReports := func() (reports []string) {
			for _, node := range network.nodes {
				for _, key := range node.engine.BuildReport(nodeapi.Position{}).StarvingParents {
					reports = append(reports, node.id+" names "+key)
				}
			}
			return reports
		}
		network.SetBlackhole("a1", true)
		network.Run(time.Second)
		if reports := listReports(); !slices.Equal(reports, []string{"a2 names a1"}) {
			t.Errorf("reports are %q, expected only that a2 names a1", reports)
		}
		network.SetBlackhole("a1", false)
		network.WaitForRecovery()
		if reports := listReports(); len(reports) > 0 || network.CountDetours() > 0 {
			t.Errorf("%d detours and reports %q remain after the fault", network.CountDetours(), reports)
		}
		checkPromises(t, network)
	}
}

// A gateway that stalls silences its links, so only its neighbours may suspect them.
func TestPausedBurstyOrStalledSourceStartsNoDetour(t *testing.T) {
	runSeeds(t, *starvationSeedCount, func(t *testing.T, seed uint64) {
		network, random := startRandomNetwork(t, seed)
		waitUntilActive(t, network)
		network.KillManager()
		network.Run(3 * time.Second)
		network.TakeTraffic()
		for range 30 {
			for _, stream := range network.State().ListStreams() {
				network.SetLoad(stream.ID, []float64{0, 0.05, 1}[random.IntN(3)])
				network.SetBurstInterval(stream.ID, time.Duration(random.IntN(200))*time.Millisecond)
			}
			network.Run(time.Duration(random.IntN(700)) * time.Millisecond)
		}
		if count := network.TakeTraffic().DetourCount; count > 0 {
			t.Errorf("pauses and bursts started %d detours", count)
		}
		stream := network.State().ListStreams()[0]
		network.SetLoad(stream.ID, 1)
		network.SetBurstInterval(stream.ID, 0)
		network.OnEvent = func(nodeID string, event forwarding.Event) {
			isOfSource := event.Stream == stream.Number && nodeID != stream.Spec.Source && event.Peer != stream.Spec.Source
			if event.Kind == forwarding.DetourStarted && isOfSource {
				t.Errorf("%v: %s starts a detour around %s", network.Elapsed(), nodeID, event.Peer)
			}
		}
		for _, stall := range []time.Duration{65 * time.Millisecond, 90 * time.Millisecond, 150 * time.Millisecond, time.Second} {
			network.Run(time.Second)
			network.SetPaused(stream.Spec.Source, true)
			network.Run(stall)
			network.SetPaused(stream.Spec.Source, false)
			network.WaitForRecovery()
		}
	})
}
