package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/dataplane/scheduler"
	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// startTwoPaths returns a network whose stream "video" has the primary path a1-a2, with the
// given delay between them, and the longer backup path b1-b2. The links in fullLinkIDs have
// no capacity beyond their reservations.
func startTwoPaths(t *testing.T, spec api.StreamSpec, delayMs float64, fullLinkIDs ...string) *Network {
	t.Helper()
	network := startNetworkWithOptions(t, buildTwoPaths(delayMs), Options{Seed: 1})
	spec.Source, spec.Receivers, spec.MaxDelayMs = "in", []string{"out"}, new(delayMs+3)
	submitRequest(t, network, admission.CreateStream{ID: "video", Spec: spec})
	waitUntilActive(t, network)
	if err := network.FillLinks(fullLinkIDs...); err != nil {
		t.Fatal(err)
	}
	network.Run(3 * time.Second)
	return network
}

func buildTwoPaths(delayMs float64) api.Topology {
	description := api.Topology{
		Relays: []api.TopologyNode{{ID: "a1"}, {ID: "a2"}, {ID: "b1"}, {ID: "b2"}}, Sites: []api.TopologyNode{{ID: "in"}, {ID: "out"}},
	}
	delaysMs := []float64{1, delayMs, 1, 2, delayMs + 3, 2, 3, 3}
	for index, id := range []string{"in:a1", "a1:a2", "a2:out", "in:b1", "b1:b2", "b2:out", "a1:b1", "a2:b2"} {
		a, b, _ := strings.Cut(id, ":")
		description.Links = append(description.Links, api.TopologyLink{A: a, B: b, CapacityMbps: 100, DelayMs: delaysMs[index]})
	}
	return description
}

// recordLinkEvents collects "node kind peer" for each degrade and restoration.
func recordLinkEvents(network *Network) *[]string {
	var events []string
	network.OnEvent = func(nodeID string, event forwarding.Event) {
		if event.Kind == "link-degraded" || event.Kind == "link-restored" {
			events = append(events, fmt.Sprint(nodeID, " ", event.Kind, " ", event.Peer))
		}
	}
	return &events
}

func TestASlowRelayOrLinkIsAFailure(t *testing.T) {
	for name, test := range map[string]struct {
		spec       api.StreamSpec
		delayMs    float64
		slowdown   Slowdown
		conditions wan.Conditions
	}{
		"relay runs half of the time": {spec: api.StreamSpec{RateMbps: 8}, delayMs: 5, slowdown: Slowdown{StopTime: 40 * time.Millisecond, RunTime: 40 * time.Millisecond}},
		"relay reads too slowly":      {spec: api.StreamSpec{RateMbps: 8}, delayMs: 5, slowdown: Slowdown{ReadRate: 700}},
		"link is below its capacity":  {spec: api.StreamSpec{RateMbps: 1}, delayMs: 5, conditions: wan.Conditions{CapacityPercent: 82}},
		"long link, best effort":      {spec: api.StreamSpec{RateMbps: 2, Mode: api.ModeBestEffort}, delayMs: 55, conditions: wan.Conditions{LossPercent: 5}},
		"long link, reliable":         {spec: api.StreamSpec{RateMbps: 2}, delayMs: 55, conditions: wan.Conditions{LossPercent: 6}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startTwoPaths(t, test.spec, test.delayMs, "a1:a2", "b1:b2")
			events := recordLinkEvents(network)
			network.MarkSwitchover()
			network.SetSlowdown("a1", test.slowdown)
			network.SetLinkConditions("a1", "a2", test.conditions)
			network.Run(5 * time.Second) // the full backup link drains the replay with its headroom alone
			network.TakeExtremes()
			network.Run(30 * time.Second)
			if latency, limit := network.TakeExtremes().Latency, time.Duration(test.delayMs+60)*time.Millisecond; latency > limit {
				t.Errorf("latency is %v during the degrade, expected at most %v", latency, limit)
			}
			if recorded := network.State().ListDegradedLinks(); !slices.Contains(recorded, "a1:a2") {
				t.Errorf("the manager has recorded %q as degraded, expected a1:a2 among them", recorded)
			}
			network.SetSlowdown("a1", Slowdown{})
			network.SetLinkConditions("a1", "a2", wan.Conditions{})
			network.Run(12 * time.Second)
			if recorded := network.State().ListDegradedLinks(); len(recorded) > 0 {
				t.Errorf("the manager still has %q as degraded", recorded)
			}
			*events = slices.DeleteFunc(*events, func(event string) bool { return !strings.HasPrefix(event, "a2 ") })
			if expected := []string{"a2 link-degraded a1", "a2 link-restored a1"}; !slices.Equal(*events, expected) {
				t.Errorf("events are %q, expected %q", *events, expected)
			}
			if path := network.getNode("a2").findStream(network.getStream("video").number).Status().Path; path != "primary" {
				t.Errorf("path is %q after the recovery, expected primary", path)
			}
			checkPromises(t, network)
		})
	}
}

func TestALinkFailureDoesNotDegradeARelayThatHasJustStarted(t *testing.T) {
	t.Parallel()
	network := startTwoPaths(t, api.StreamSpec{RateMbps: 1}, 5)
	network.Restart("a1", true)
	network.Run(time.Second)
	events := recordLinkEvents(network)
	network.SetConditions("a1", "b1", wan.Conditions{Cut: true})
	if network.Run(time.Second); len(*events) > 0 {
		t.Errorf("events are %q, expected none", *events)
	}
	checkPromises(t, network)
}

func TestAnUnstableRelayStillServesAsTheLastPath(t *testing.T) {
	t.Parallel()
	network := startTwoPaths(t, api.StreamSpec{RateMbps: 1}, 5)
	network.KillManager()
	for range 7 {
		network.Run(time.Second)
		network.RunUntil(recoveryTimeout, network.AreLinksUp)
		network.Restart("a1", true)
	}
	network.Run(3 * time.Second)
	if path := network.getNode("a2").findStream(network.getStream("video").number).Status().Path; path != "both" {
		t.Errorf("path is %q while a2 waits to restore, expected both", path)
	}
	network.Kill("b1")
	network.Run(7 * time.Second)
	checkPromises(t, network)
}

func TestABurstPutsNoReceiverFarAheadOfItsBackup(t *testing.T) {
	t.Parallel()
	for _, protection := range []api.Protection{api.ProtectionShared, api.ProtectionHitless} {
		network := startTwoPaths(t, api.StreamSpec{RateMbps: 2, Protection: protection}, 5, "b1:b2")
		network.SendBurst("video", time.Second)
		network.Run(500 * time.Millisecond)
		network.Kill("a1")
		network.Run(2 * time.Second)
		checkPromises(t, network)
	}
}

// The backup relay b has its own receiver, so it cannot skip ahead to the position of out.
func TestABurstPutsNoReceiverFarAheadOfABackupRelayWithAFullFeed(t *testing.T) {
	t.Parallel()
	network := startNetworkWithOptions(t, api.Topology{
		Relays: []api.TopologyNode{{ID: "a"}, {ID: "b"}}, Sites: []api.TopologyNode{{ID: "in"}, {ID: "out"}, {ID: "other"}},
		Links: []api.TopologyLink{
			{A: "in", B: "a", CapacityMbps: 100, DelayMs: 1},
			{A: "in", B: "b", CapacityMbps: 100, DelayMs: 1},
			{A: "a", B: "b", CapacityMbps: 100, DelayMs: 1},
			{A: "a", B: "out", CapacityMbps: 100, DelayMs: 1},
			{A: "b", B: "out", CapacityMbps: 100, DelayMs: 20},
			{A: "b", B: "other", CapacityMbps: 100, DelayMs: 1},
		},
	}, Options{Seed: 1})
	spec := api.StreamSpec{Source: "in", Receivers: []string{"out", "other"}, RateMbps: 2, MaxDelayMs: new(10.0), AllowExposed: true}
	submitRequest(t, network, admission.CreateStream{ID: "video", Spec: spec})
	waitUntilActive(t, network)
	if err := network.FillLinks("in:b", "a:b"); err != nil {
		t.Fatal(err)
	}
	network.Run(3 * time.Second)
	network.SendBurst("video", time.Second)
	network.Run(500 * time.Millisecond)
	video := network.getStream("video")
	if lead := time.Duration(video.receivers["out"].nextIndex-video.receivers["other"].nextIndex) * video.maxSpacing; lead > plan.MaxGap {
		t.Errorf("out is %v ahead of its backup relay, expected at most %v", lead, plan.MaxGap)
	}
	network.SetFailed("a:out", true)
	network.Run(2 * time.Second)
	checkPromises(t, network)
}

func TestALowerRateDrainsTheBurstBeforeIt(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second} {
		network := startTwoPaths(t, api.StreamSpec{RateMbps: 8}, 5, "a1:a2", "b1:b2")
		network.SendBurst("video", time.Second)
		network.Run(delay)
		submitRequest(t, network, admission.UpdateStream{ID: "video", Patch: api.StreamPatch{RateMbps: new(0.5)}})
		waitUntilActive(t, network)
		// The capacity is free from now on, so another stream may fill it.
		submitRequest(t, network, admission.CreateStream{ID: "next", Spec: api.StreamSpec{Source: "in", Receivers: []string{"out"}, RateMbps: 7.4}})
		network.Run(3 * time.Second)
		checkPromises(t, network)
	}
}

func TestADetourIsGuaranteedJustAfterTheChildsOwnStall(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{80 * time.Millisecond, 150 * time.Millisecond} {
		network := startTwoPaths(t, api.StreamSpec{RateMbps: 2}, 5)
		network.KillManager()
		// An overloaded relay lends no idle capacity, so only a detour with a rate of its own gets through.
		network.SetSlowdown("b1", Slowdown{StopTime: 16 * time.Millisecond, RunTime: Period})
		network.SetPaused("a2", true)
		network.Run(stall)
		network.SetPaused("a2", false)
		network.Run(400 * time.Millisecond)
		network.Kill("a1")
		network.Run(plan.MaxGap)
		var classes []scheduler.Class
		parent := network.getNode("b2")
		parent.visitBranches(func(branch forwarding.BranchStatus) {
			if network.describeArc(parent.outgoingArcs[branch.Peer]) == "b2->a2" {
				classes = append(classes, branch.Class)
			}
		})
		if expected := []scheduler.Class{scheduler.Backup}; !slices.Equal(classes, expected) {
			t.Errorf("after a stall of %v, the detour has the classes %v, expected %v", stall, classes, expected)
		}
		network.Run(4*time.Second - plan.MaxGap)
		checkPromises(t, network)
	}
}
