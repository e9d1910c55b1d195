package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
)

// buildThreePaths adds to buildTwoPaths a chain of six links from a1 to a2, which is too long for any plan.
func buildThreePaths(chainMbps float64) api.Topology {
	description, previousID := buildTwoPaths(5), "a1"
	for _, id := range []string{"c1", "c2", "c3", "c4", "c5", "a2"} {
		if id != "a2" {
			description.Relays = append(description.Relays, api.TopologyNode{ID: id})
		}
		description.Links = append(description.Links, api.TopologyLink{A: previousID, B: id, CapacityMbps: chainMbps, DelayMs: 4})
		previousID = id
	}
	return description
}

// startThreePaths creates the stream "pN" of 4 Mbit/s for each priority N.
func startThreePaths(t *testing.T, description api.Topology, options Options, priorities ...int) *Network {
	t.Helper()
	network := startNetworkWithOptions(t, description, options)
	for _, priority := range priorities {
		spec := api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 4, Priority: priority}
		submitRequest(t, network, admission.CreateStream{ID: fmt.Sprint("p", priority), Spec: spec})
	}
	waitUntilActive(t, network)
	network.Run(time.Second)
	return network
}

func setPlannedPathsCut(network *Network, isCut bool) {
	network.SetFailed("a1:a2", isCut)
	network.SetFailed("b1:b2", isCut)
}

// listGraftedStreams returns, in order, the streams that enter the chain of buildThreePaths by a graft.
func listGraftedStreams(network *Network) (ids []string) {
	network.getNode("a1").visitBranches(func(branch forwarding.BranchStatus) {
		if branch.IsGraft && branch.PeerID == "c1" {
			ids = append(ids, branch.StreamID)
		}
	})
	slices.Sort(ids)
	return ids
}

func TestGraftCrossesSixLinksAndEndsWithTheFailure(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{1, 4} {
		for _, chainMbps := range []float64{20, 200} { // with one lane, and with one for each shard
			options := Options{Seed: 1, SelectShardCount: func(string, *rand.Rand) int { return shardCount }}
			network := startThreePaths(t, buildThreePaths(chainMbps), options, 0, 1, 2)
			network.KillManager()
			network.SetMaxGap(maxRestorationTime)
			setPlannedPathsCut(network, true)
			network.Run(3 * time.Second)
			t.Logf("%d shards, %v Mbit/s: %+v", shardCount, chainMbps, network.TakeExtremes())
			if traffic := network.TakeTraffic(); len(listGraftedStreams(network)) != 3 || traffic.QueryCount > 200 {
				t.Errorf("streams %v are grafted after %d queries, expected 3 and at most 200", listGraftedStreams(network), traffic.QueryCount)
			}
			setPlannedPathsCut(network, false)
			network.WaitForRecovery()
			if !network.RunUntil(ReversionTime, func() bool { return countGrafts(network) == 0 }) {
				t.Errorf("%d grafts remain after the failure", countGrafts(network))
			}
			network.Run(4 * time.Second)
			if network.getNode("c3").engine.FindStream(network.getStream("p0").number) != nil {
				t.Error("c3 still has a stream that its table lacks")
			}
			checkPromises(t, network)
		}
	}
}

func TestGraftsGetIdleCapacityByPriorityAndYieldToAPlan(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{1, 4} {
		description := buildThreePaths(11)
		description.Sites = append(description.Sites, api.TopologyNode{ID: "near"}, api.TopologyNode{ID: "far"})
		for _, ends := range [][2]string{{"near", "c1"}, {"near", "c2"}, {"far", "c4"}, {"far", "c5"}} {
			description.Links = append(description.Links, api.TopologyLink{A: ends[0], B: ends[1], CapacityMbps: 100, DelayMs: 1})
		}
		options := Options{Seed: 1, SelectShardCount: func(string, *rand.Rand) int { return shardCount }}
		network := startThreePaths(t, description, options, 0, 1, 2, 3)
		network.KillManager()
		network.SetMaxGap(maxRestorationTime)
		for _, id := range []string{"p0", "p1", "p2"} {
			network.Exempt(id)
		}
		check := func(expected ...string) {
			network.Run(2 * time.Second)
			if actual := listGraftedStreams(network); !slices.Equal(actual, expected) {
				t.Errorf("%d shards: streams %v are grafted at %v, expected %v", shardCount, actual, network.Elapsed(), expected)
			}
		}
		setPlannedPathsCut(network, true)
		check("p2", "p3")

		network.StartManager()
		spec := api.StreamSpec{Source: "near", Receivers: []string{"far"}, RateMbps: 4, Priority: -1, AllowExposed: true}
		if err := network.Request(admission.CreateStream{ID: "planned", Spec: spec}); err != nil {
			t.Fatal(err)
		}
		network.RunUntil(time.Second, func() bool { return network.State().FindStream("planned").IsActive })
		network.KillManager()
		check("p3")
		checkPromises(t, network)
	}
}

func TestNoGraftWhereTheOperatorForbidsIt(t *testing.T) {
	t.Parallel()
	withoutFeeds := buildThreePaths(20)
	withoutFeeds.Links[len(withoutFeeds.Links)-3].StandbyFeeds = new(false)
	for name, request := range map[string]admission.Request{
		"drained relay": admission.Drain{Target: "c3"},
		"drained link":  admission.Drain{Target: "c2:c3"},
		"standby_feeds": admission.ApplyTopology{Topology: assignAddresses(withoutFeeds)},
	} {
		network := startThreePaths(t, buildThreePaths(20), Options{Seed: 1}, 0)
		submitRequest(t, network, request)
		network.Run(time.Second)
		network.KillManager()
		setPlannedPathsCut(network, true)
		network.Run(2 * time.Second)
		if traffic := network.TakeTraffic(); traffic.GraftCount > 0 || traffic.QueryCount == 0 {
			t.Errorf("%s: %d grafts after %d queries, expected a search without a result", name, traffic.GraftCount, traffic.QueryCount)
		}
	}
}

// The nodes before the cuts have a generation that those behind them lack.
func TestGraftNeedsAGenerationThatIsStillValid(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		oldestGeneration uint32
		isRestored       bool
	}{"bypass beside the base": {1, true}, "base replaced": {2, false}} {
		network := startThreePaths(t, buildThreePaths(20), Options{Seed: 1}, 0)
		network.KillManager()
		for _, id := range []string{"in", "a1", "b1"} {
			node, entry := network.getNode(id), network.State().BuildTable(id).Streams[0]
			if entry.OldestGeneration != 1 {
				t.Fatalf("OldestGeneration is %d at %s, expected 1", entry.OldestGeneration, id)
			}
			entry.OldestGeneration = test.oldestGeneration
			entry.Routes[0].Generation = 2
			node.engine.Apply(node.readClock(), &nodeapi.Update{Streams: []nodeapi.Stream{entry}})
		}
		setPlannedPathsCut(network, true)
		network.Run(2 * time.Second)
		receiver := network.getStream("p0").receivers["out"]
		if isRestored := network.now.Sub(receiver.sentAt) < maxRestorationTime; isRestored != test.isRestored {
			t.Errorf("%s: the receiver's latest message is %v old, expected isRestored=%v", name, network.now.Sub(receiver.sentAt), test.isRestored)
		}
	}
}

// A node counts as overloaded for 2 s after each lag, and so at all times on a busy host.
func TestFailureIsRestoredAcrossNodesThatHaveLagged(t *testing.T) {
	t.Parallel()
	for _, laggingIDs := range [][]string{{"a2"}, {"c3"}, {"in", "a1", "b1", "a2", "b2", "c1", "c3", "c5", "out"}} {
		network := startThreePaths(t, buildThreePaths(20), Options{Seed: 1}, 0)
		network.KillManager()
		network.SetMaxGap(maxRestorationTime)
		for index := range 8 {
			if index == 2 {
				if count := network.TakeTraffic().QueryCount; count > 0 {
					t.Errorf("the lag of %v alone has caused %d queries", laggingIDs, count)
				}
				setPlannedPathsCut(network, true)
			}
			for _, phase := range []struct{ lag, duration time.Duration }{{overloadLag, 30 * time.Millisecond}, {0, 470 * time.Millisecond}} {
				for _, id := range laggingIDs {
					network.getNode(id).minLag = phase.lag
				}
				network.Run(phase.duration)
			}
		}
		if network.getNode(laggingIDs[0]).engine.Counters().OverloadTime == 0 || len(listGraftedStreams(network)) != 1 {
			t.Errorf("with a lag at %v, streams %v are grafted, expected an overload and one graft", laggingIDs, listGraftedStreams(network))
		}
		setPlannedPathsCut(network, false)
		network.WaitForRecovery()
		checkPromises(t, network)
	}
}
