package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
)

func TestIdleLinkThatDropsFullSizeDatagramsGoesDown(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, buildTwoPaths(5), 1)
	if network.Run(time.Second); !network.AreLinksUp() {
		t.Fatal("a link is down before the fault")
	}
	network.SetLinkConditions("b1", "b2", wan.Conditions{MTU: 1200})
	if network.Run(5 * time.Second); network.AreLinksUp() {
		t.Error("link b1:b2 is still up after 5 s")
	}
}

func TestLinkThatDropsFullSizeDatagramsAgainstItsStreamsIsDegraded(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, buildTwoPaths(5), 1)
	submitRequest(t, network, admission.CreateStream{ID: "s", Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 1}})
	waitUntilActive(t, network)
	network.Run(time.Second)
	network.SetConditions("a2", "a1", wan.Conditions{MTU: 1200})
	network.Run(10 * time.Second)
	if links := network.State().ListDegradedLinks(); !slices.Equal(links, []string{"a1:a2"}) {
		t.Errorf("degraded links are %v, expected a1:a2", links)
	}
	for _, status := range network.getNode("a1").engine.ListLinks() {
		if status.Peer == "a2" && (status.DegradeReason != "mtu" || status.DownCount > 0) {
			t.Errorf("link status is %+v, expected a degrade with the reason mtu, and no outage", status)
		}
	}
	checkPromises(t, network)
}

func TestFailoverAvoidsALinkThatDropsFullSizeDatagramsAgainstItsStreams(t *testing.T) {
	t.Parallel()
	description := buildTwoPaths(5)
	description.Sites = append(description.Sites, api.TopologyNode{ID: "x"}, api.TopologyNode{ID: "y"})
	description.Relays = append(description.Relays, api.TopologyNode{ID: "c"})
	for _, link := range []api.TopologyLink{
		{A: "x", B: "b2", DelayMs: 1}, {A: "x", B: "a2", DelayMs: 1, BackupOnly: true},
		{A: "y", B: "b1", DelayMs: 1}, {A: "y", B: "a1", DelayMs: 1, BackupOnly: true},
		{A: "b1", B: "c", DelayMs: 15}, {A: "c", B: "b2", DelayMs: 15},
	} {
		link.CapacityMbps = 100
		description.Links = append(description.Links, link)
	}
	network := startNetwork(t, description, 1)
	submitRequest(t, network, admission.CreateStream{ID: "s", Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 1}})
	submitRequest(t, network, admission.CreateStream{ID: "back", Spec: api.StreamSpec{Source: "x", Receivers: []string{"y"}, RateMbps: 1}})
	waitUntilActive(t, network)
	getPlan := func(id string) api.Plan { return network.State().FindStream(id).Newest().Plan.ToAPI(network.graph) }
	if getPlan("s").Backup["b2"] != "b1" || getPlan("back").Primary["b1"] != "b2" {
		t.Fatalf("plans are %v and %v, expected a backup from b1 to b2, and a primary from b2 to b1", getPlan("s"), getPlan("back"))
	}
	network.SetConditions("b1", "b2", wan.Conditions{MTU: 1200})
	network.Run(20 * time.Second)
	network.KillManager()
	network.Kill("a2")
	network.Run(2 * time.Second)
	checkPromises(t, network)
}
