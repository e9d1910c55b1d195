package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// startDiamond returns a network whose one stream crosses the relay near, and has its detour through far.
func startDiamond(t *testing.T, hasStandbyFeed bool) *Network {
	t.Helper()
	network := startNetwork(t, api.Topology{
		Relays: []api.TopologyNode{{ID: "near"}, {ID: "far"}}, Sites: []api.TopologyNode{{ID: "source"}, {ID: "receiver"}},
		Links: []api.TopologyLink{
			{A: "source", B: "near", CapacityMbps: 100, DelayMs: 1},
			{A: "near", B: "receiver", CapacityMbps: 100, DelayMs: 1},
			{A: "near", B: "far", CapacityMbps: 100, DelayMs: 10},
			{A: "source", B: "far", CapacityMbps: 100, DelayMs: 10, StandbyFeeds: &hasStandbyFeed},
			{A: "far", B: "receiver", CapacityMbps: 100, DelayMs: 10},
		},
	}, 1)
	submitRequest(t, network, admission.CreateStream{ID: "s", Spec: api.StreamSpec{Source: "source", Receivers: []string{"receiver"}, RateMbps: 10, MaxDelayMs: new(5.0)}})
	waitUntilActive(t, network)
	network.Run(time.Second)
	return network
}

// overloadLag is the lag from which a node sends only what is guaranteed.
const overloadLag = 16*time.Millisecond + 10*time.Microsecond

func TestAFalseSuspicionEndsItsDetourBeforeItDelivers(t *testing.T) {
	t.Parallel()
	network := startDiamond(t, false) // A standby feed would deliver before the suspicion ends.
	receiver := network.getNode("receiver").engine
	before := receiver.Counters()
	network.SetPaused("near", true)
	if !network.RunUntil(50*time.Millisecond, func() bool { return receiver.Counters().DetourCount > before.DetourCount }) {
		t.Fatal("the pause started no detour")
	}
	network.SetPaused("near", false)
	network.Run(time.Second)
	if count := receiver.Counters().DuplicateCount - before.DuplicateCount; count > 0 {
		t.Errorf("the receiver got %d duplicates, expected none", count)
	}
	checkPromises(t, network)
}

func TestAnOverloadedRelayReleasesSharedSpareCapacity(t *testing.T) {
	t.Parallel()
	// The detours around a and b share the link from spare to out.
	description := api.Topology{
		Relays: []api.TopologyNode{{ID: "a"}, {ID: "b"}, {ID: "spare"}}, Sites: []api.TopologyNode{{ID: "in-a"}, {ID: "in-b"}, {ID: "out"}},
		Links: []api.TopologyLink{{A: "spare", B: "out", CapacityMbps: 12.5, DelayMs: 5}},
	}
	for _, relay := range []string{"a", "b"} {
		description.Links = append(description.Links,
			api.TopologyLink{A: "in-" + relay, B: relay, CapacityMbps: 100, DelayMs: 1},
			api.TopologyLink{A: "in-" + relay, B: "spare", CapacityMbps: 100, DelayMs: 5},
			api.TopologyLink{A: relay, B: "out", CapacityMbps: 12.5, DelayMs: 1},
			api.TopologyLink{A: relay, B: "spare", CapacityMbps: 100, DelayMs: 10})
	}
	network := startNetwork(t, description, 1)
	for _, relay := range []string{"a", "b"} {
		submitRequest(t, network, admission.CreateStream{ID: relay, Spec: api.StreamSpec{Source: "in-" + relay, Receivers: []string{"out"}, RateMbps: 10, MaxDelayMs: new(5.0)}})
	}
	waitUntilActive(t, network)
	network.Kill("a")
	network.Run(500 * time.Millisecond)
	network.Restart("a", true)
	network.getNode("a").minLag = overloadLag
	network.Run(3 * time.Second)
	for _, isolated := range network.nodes {
		isolated.isIsolated = true
	}
	network.Kill("b")
	network.Run(12 * time.Second)
	checkPromises(t, network)
}

func TestLossBelowAnOverloadedRelayIsRepaired(t *testing.T) {
	t.Parallel()
	for _, lossPercent := range []float64{1, 4, 7} {
		for _, hasStandbyFeed := range []bool{false, true} {
			network := startDiamond(t, hasStandbyFeed)
			network.getNode("near").minLag = overloadLag
			network.SetConditions("near", "receiver", wan.Conditions{LossPercent: lossPercent})
			network.Run(15 * time.Second)
			network.getNode("near").minLag = 0
			checkPromises(t, network)
		}
	}
}

func TestADetourThatIsAheadOutlastsTheSuspicion(t *testing.T) {
	t.Parallel()
	const maxGap = 10 * time.Millisecond
	for _, hasStandbyFeed := range []bool{false, true} {
		network := startDiamond(t, hasStandbyFeed)
		receiver := network.getNode("receiver").engine
		network.SetPaused("near", true)
		network.Run(80 * time.Millisecond)
		// Limited to its guarantee, the relay needs most of a second for its backlog.
		network.getNode("near").minLag = overloadLag
		network.SetPaused("near", false)
		network.TakeExtremes()
		network.Run(200 * time.Millisecond)
		if gap := network.TakeExtremes().Gap; gap > maxGap || receiver.Counters().DuplicateCount == 0 {
			t.Errorf("hasStandbyFeed=%v: the gap after the pause is %v with counters %+v, expected at most %v and duplicates",
				hasStandbyFeed, gap, receiver.Counters(), maxGap)
		}
		network.getNode("near").minLag = 0
		checkPromises(t, network)
	}
}

// A detour relieves a relay that is late by itself. If its neighbours lack CPU time too, it would only add to their load.
func TestALateRelayKeepsItsChildrenForASecondIfTheShortageIsShared(t *testing.T) {
	t.Parallel()
	for _, isShared := range []bool{false, true} {
		network := startDiamond(t, false)
		if isShared {
			network.getNode("source").minLag = feedLag
			network.getNode("receiver").minLag = feedLag
		}
		network.Run(time.Second)
		network.failNode("near").minLag = plan.MaxLateness + feedLag
		isDegraded := func() bool {
			return slices.ContainsFunc(network.getNode("receiver").engine.ListLinks(), func(s forwarding.LinkStatus) bool { return s.DegradeCount > 0 })
		}
		network.Run(900 * time.Millisecond)
		if isDegraded() == isShared {
			t.Errorf("isShared=%v: the receiver has degraded a link within 900 ms: %v", isShared, isDegraded())
		}
		network.Run(200 * time.Millisecond)
		if !isDegraded() {
			t.Errorf("isShared=%v: the receiver has degraded no link after 1.1 s", isShared)
		}
		checkPromises(t, network)
	}
}

// The detour has passed the backlog of a slow relay, so the receiver would wait for all of it.
func TestADetourThatIsFarAheadDoesNotYieldToAnOverload(t *testing.T) {
	t.Parallel()
	network := startDiamond(t, false)
	network.MarkSwitchover()
	network.failNode("near")
	network.SetSlowdown("near", Slowdown{ReadRate: 500})
	network.Run(1500 * time.Millisecond)
	network.TakeExtremes()
	network.getNode("far").minLag = overloadLag
	network.Run(2 * time.Second)
	if gap := network.TakeExtremes().Gap; gap > plan.MaxLateness {
		t.Errorf("the gap is %v after the detour's relay became overloaded, expected at most %v", gap, plan.MaxLateness)
	}
	network.getNode("far").minLag = 0
	network.SetSlowdown("near", Slowdown{})
	checkPromises(t, network)
}
