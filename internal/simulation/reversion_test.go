package simulation

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

// startDiamond returns a network whose one stream crosses the relay near, and has its detour through far.
func startDiamond(t *testing.T) *Network {
	t.Helper()
	network := startNetwork(t, api.Topology{
		Relays: []api.TopologyNode{{ID: "near"}, {ID: "far"}}, Sites: []api.TopologyNode{{ID: "source"}, {ID: "receiver"}},
		Links: []api.TopologyLink{
			{A: "source", B: "near", CapacityMbps: 100, DelayMs: 1},
			{A: "near", B: "receiver", CapacityMbps: 100, DelayMs: 1},
			{A: "near", B: "far", CapacityMbps: 100, DelayMs: 10},
			{A: "source", B: "far", CapacityMbps: 100, DelayMs: 10},
			{A: "far", B: "receiver", CapacityMbps: 100, DelayMs: 10},
		},
	}, 1)
	submitRequest(t, network, admission.CreateStream{ID: "s", Spec: api.StreamSpec{Source: "source", Receivers: []string{"receiver"}, RateMbps: 10, MaxDelayMs: new(5.0)}})
	waitUntilActive(t, network)
	network.Run(time.Second)
	return network
}

func TestAFalseSuspicionEndsItsDetourBeforeItDelivers(t *testing.T) {
	t.Parallel()
	network := startDiamond(t)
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

func TestNoStreamRevertsToAnOverloadedRelay(t *testing.T) {
	t.Parallel()
	network := startDiamond(t)
	network.Kill("near")
	network.Run(500 * time.Millisecond)
	network.Restart("near", true)
	receiver := network.getNode("receiver").engine
	for _, isOverloaded := range []bool{true, false} {
		network.getNode("near").engine.SetUnreadDatagrams(isOverloaded)
		network.Run(time.Second)
		if isDetoured := len(receiver.ListDetouredStreams()) > 0; isDetoured != isOverloaded || !network.AreLinksUp() {
			t.Errorf("relay overloaded: %t, receiver on its detour: %t, links up: %t", isOverloaded, isDetoured, network.AreLinksUp())
		}
	}
	checkPromises(t, network)
}
