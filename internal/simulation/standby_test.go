package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
)

// feedLag is a lag at which only a node's standby feeds yield. All have after feedYieldTime.
const feedLag, feedYieldTime = 15 * time.Millisecond, 12 * time.Second

func TestAStandbyFeedHidesTheRoundTripOfALongDetour(t *testing.T) {
	t.Parallel()
	const delayMs = 40
	for name, test := range map[string]struct {
		lag            time.Duration
		slowdown       Slowdown
		minGap, maxGap time.Duration
	}{
		"idle backup": {maxGap: 35 * time.Millisecond},
		// An overloaded relay drops the feed. The detour must then cost the detection time and its round trip, and not also the feed's backlog.
		"overloaded backup":                {overloadLag, Slowdown{}, 2 * delayMs * time.Millisecond, 240 * time.Millisecond},
		"backup that is short of CPU time": {feedLag, Slowdown{}, 2 * delayMs * time.Millisecond, 240 * time.Millisecond},
		"backup with a duty cycle":         {0, Slowdown{StopTime: 16 * time.Millisecond, RunTime: Period}, 2 * delayMs * time.Millisecond, 240 * time.Millisecond},
	} {
		network := startTwoPaths(t, api.StreamSpec{RateMbps: 8}, delayMs)
		network.getNode("b1").minLag = test.lag
		network.SetSlowdown("b1", test.slowdown)
		if test.lag == feedLag {
			network.Run(feedYieldTime)
		} else {
			network.Run(2 * time.Second)
		}
		var classes []scheduler.Class
		network.getNode("b1").visitBranches(func(branch forwarding.BranchStatus) { classes = append(classes, branch.Class) })
		if test.lag == 0 && test.slowdown == (Slowdown{}) && !slices.Equal(classes, []scheduler.Class{scheduler.Standby}) {
			t.Errorf("b1 sends in classes %v, expected one standby feed", classes)
		}
		network.TakeExtremes()
		network.Kill("a1")
		network.Run(time.Second)
		if gap := network.TakeExtremes().Gap; gap < test.minGap || gap > test.maxGap {
			t.Errorf("%s: the gap is %v, expected from %v to %v", name, gap, test.minGap, test.maxGap)
		}
		checkPromises(t, network)
	}
}

func TestStandbyFeedFollowsALiveChangeOfItsLink(t *testing.T) {
	t.Parallel()
	network := startDiamond(t, true)
	for _, isAllowed := range []bool{false, true} {
		description := network.graph.Topology()
		description.Links = slices.Clone(description.Links)
		for index := range description.Links {
			description.Links[index].StandbyFeeds = &isAllowed
		}
		submitRequest(t, network, admission.ApplyTopology{Topology: description})
		network.Run(time.Second)
		receiver := network.getNode("receiver").engine
		previousCount := receiver.Counters().DuplicateCount
		network.Run(time.Second)
		if count := receiver.Counters().DuplicateCount - previousCount; (count > 0) != isAllowed {
			t.Errorf("with standby_feeds %v, the receiver got %d packets twice", isAllowed, count)
		}
	}
	checkPromises(t, network)
}

func TestAFeedThatWasNeverSentDoesNotDelayItsDetour(t *testing.T) {
	t.Parallel()
	const delayMs, maxGap = 40, 130 * time.Millisecond
	network := startTwoPaths(t, api.StreamSpec{RateMbps: 1}, delayMs)
	network.getNode("b1").minLag = feedLag
	network.Run(feedYieldTime)
	spec := api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 50, MaxDelayMs: new(delayMs + 3.0)}
	submitRequest(t, network, admission.CreateStream{ID: "later", Spec: spec})
	waitUntilActive(t, network)
	network.Run(time.Second)
	network.TakeExtremes()
	network.Kill("a1")
	network.Run(time.Second)
	if gap := network.TakeExtremes().Gap; gap > maxGap {
		t.Errorf("the gap is %v, expected at most %v", gap, maxGap)
	}
	checkPromises(t, network)
}

// The backup access link is the shorter one, so it comes up first, and the gateway joins through its detour.
func TestRestartedGatewayRepeatsNothingFromAnUnsentFeed(t *testing.T) {
	t.Parallel()
	for _, laggingID := range []string{"b1", "b2"} {
		description := api.Topology{
			Relays: []api.TopologyNode{{ID: "a1"}, {ID: "b1"}, {ID: "b2"}, {ID: "b3"}},
			Sites:  []api.TopologyNode{{ID: "in"}, {ID: "out"}},
			Links: []api.TopologyLink{
				{A: "in", B: "a1", DelayMs: 1}, {A: "a1", B: "out", DelayMs: 20}, {A: "a1", B: "b1", DelayMs: 8},
				{A: "in", B: "b1", DelayMs: 8}, {A: "b1", B: "b2", DelayMs: 8}, {A: "b2", B: "b3", DelayMs: 8}, {A: "b3", B: "out", DelayMs: 1},
			},
		}
		for index := range description.Links {
			description.Links[index].CapacityMbps = 50
		}
		network := startNetwork(t, description, 1)
		spec := api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 1, MaxDelayMs: new(22.0)}
		submitRequest(t, network, admission.CreateStream{ID: "video", Spec: spec})
		waitUntilActive(t, network)
		network.getNode(laggingID).minLag = feedLag
		network.Run(feedYieldTime + 2*time.Second)
		network.ExemptSite("out")
		network.Restart("out", true)
		network.Run(time.Second)
		network.ReinstateSite("out")
		network.WaitForRecovery()
		checkPromises(t, network)
	}
}

func TestAFeedThatIsNotSentCountsAsPlanned(t *testing.T) {
	t.Parallel()
	for lag, expectedCount := range map[time.Duration]int{0: 1, feedLag: 0} {
		network := startTwoPaths(t, api.StreamSpec{RateMbps: 1}, 40)
		network.getNode("b1").minLag = lag
		network.Run(feedYieldTime)
		relay := network.getNode("b2")
		if plannedCount, flowingCount := relay.countFeeds(); plannedCount != 1 || flowingCount != expectedCount {
			t.Errorf("with a lag of %v, %d of %d feeds flow, expected %d of 1", lag, flowingCount, plannedCount, expectedCount)
		}
	}
}

func TestMinorFeedsYieldOnAContendedHostAndReturn(t *testing.T) {
	t.Parallel()
	// The detour over b1:b2 has a round trip of 28 or 104 ms on busy hosts.
	for delayMs, contendedCount := range map[float64]int{2: 0, 40: 1} {
		network := startTwoPaths(t, api.StreamSpec{RateMbps: 1}, delayMs)
		checkFeeds := func(phase string, expectedCount int) {
			t.Helper()
			if _, flowingCount := network.getNode("b2").countFeeds(); flowingCount != expectedCount {
				t.Errorf("with a delay of %v ms, %s, %d feeds flow, expected %d", delayMs, phase, flowingCount, expectedCount)
			}
		}
		network.Run(feedYieldTime)
		checkFeeds("before the contention", 1)
		for _, shard := range network.getNode("b1").shards.all {
			shard.engine.YieldMinorFeeds()
		}
		network.Run(2 * time.Second)
		checkFeeds("2 s after the contention", contendedCount)
		network.Run(10 * time.Second)
		checkFeeds("12 s after the contention", 1)
		checkPromises(t, network)
	}
}

// The source keeps seconds of the stream, and the logs of the relays on a feed that has stopped end that far back.
func TestADetourOverAStoppedFeedReplaysNoOldPackets(t *testing.T) {
	t.Parallel()
	const pauseTime = 200 * time.Millisecond
	for _, pausedID := range []string{"a2", "b1", "in"} {
		description := api.Topology{
			Relays: []api.TopologyNode{{ID: "a1"}, {ID: "a2"}, {ID: "b1"}, {ID: "b2"}, {ID: "c1"}},
			Sites:  []api.TopologyNode{{ID: "in"}, {ID: "out"}},
			Links: []api.TopologyLink{
				{A: "in", B: "a1", DelayMs: 1}, {A: "a1", B: "a2", DelayMs: 1}, {A: "a2", B: "out", DelayMs: 1},
				{A: "in", B: "b1", DelayMs: 8}, {A: "b1", B: "b2", DelayMs: 8}, {A: "b2", B: "a2", DelayMs: 8},
				{A: "b2", B: "c1", DelayMs: 8}, {A: "c1", B: "out", DelayMs: 8},
			},
		}
		for index := range description.Links {
			description.Links[index].CapacityMbps = 100
		}
		network := startNetwork(t, description, 1)
		spec := api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 2, MaxDelayMs: new(4.0)}
		submitRequest(t, network, admission.CreateStream{ID: "video", Spec: spec})
		waitUntilActive(t, network)
		network.Run(feedYieldTime)
		network.getNode("b1").minLag = feedLag
		network.Run(6 * time.Second)
		network.TakeTraffic()
		network.Run(time.Second)
		normalBytes := network.TakeTraffic().SentBytes

		network.DeferTimingChecks(pauseTime+gapRecoveryTime, pauseTime+latencyRecoveryTime)
		network.SetPaused(pausedID, true)
		network.Kill("a1")
		network.Run(pauseTime)
		network.SetPaused(pausedID, false)
		network.Run(time.Second - pauseTime)
		if traffic := network.TakeTraffic(); traffic.SentBytes > 3*normalBytes {
			t.Errorf("after a pause of %s: %v, expected at most three times the %d bytes of a normal second", pausedID, traffic, normalBytes)
		}
		checkPromises(t, network)
	}
}
