package admission_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func (c *cluster) newRelayRemoval(id string) admission.ApplyTopology {
	network := c.ExportTopology()
	network.Relays = slices.DeleteFunc(network.Relays, func(relay api.TopologyNode) bool { return relay.ID == id })
	network.Links = slices.DeleteFunc(network.Links, func(link api.TopologyLink) bool { return link.A == id || link.B == id })
	return admission.ApplyTopology{Topology: network}
}

// runDrain returns the final status of a drain, and checks that its preview predicted it.
func (c *cluster) runDrain(request admission.Drain) api.Drain {
	c.t.Helper()
	position := c.Position()
	preview, err := admission.PreviewDrain(c.newInput(), request)
	if err != nil || c.Position() != position {
		c.t.Fatalf("the preview changed the state or failed: %v", err)
	}
	c.mustSubmit(request)
	if c.getDrain(request.Target).SafeToPowerOff {
		c.t.Error("the drain is safe before any stream has moved")
	}
	c.runUntil(5*time.Second, "the end of the drain", func() bool { return len(c.getDrain(request.Target).MovingStreams) == 0 })
	drain := c.getDrain(request.Target)
	if preview.Drained, preview.MovingStreams = true, []string{}; !reflect.DeepEqual(preview, drain) {
		c.t.Errorf("the drain ended as %+v, but its preview was %+v", drain, preview)
	}
	return drain
}

func TestDrainedRelayCanBeRemoved(t *testing.T) {
	c := newTransitCluster(t)
	relay := c.getPrimaryTransit("s")
	c.expectProblem(c.newRelayRemoval(relay), api.ProblemRefused)

	if drain := c.runDrain(admission.Drain{Target: relay}); !drain.SafeToPowerOff {
		t.Fatalf("drain is %+v, expected a safe one", drain)
	}
	c.createActiveStream("later", newSpec(8, "east", "west"))
	before := c.Clone()
	c.mustSubmit(c.newRelayRemoval(relay))
	if diff := admission.DiffTopology(before, c.State); !slices.Equal(diff.RemovedNodes, []string{relay}) || len(diff.RemovedLinks) != 4 || diff.Version != 2 {
		t.Errorf("diff is %+v", diff)
	}
}

func TestDrainedHomeRelayKeepsProtectingUntilItIsOff(t *testing.T) {
	c := newTransitCluster(t)
	drain := c.runDrain(admission.Drain{Target: "e1"})
	if expectIDs(t, "exposed streams", drain.ExposedStreams, "s"); drain.SafeToPowerOff {
		t.Error("the drain is safe although it exposes a stream")
	}
	c.createActiveStream("later", newSpec(8, "west", "east"))
	for _, stream := range c.ListStreams() {
		if expectIDs(t, "exposed failures", c.getStream(stream.ID).ExposedFailures); c.usesTarget(stream.Newest(), "e1") {
			t.Errorf("the newest plan of %s uses the drained relay", stream.ID)
		}
	}

	c.mustSubmit(admission.Undrain{Target: "e1"})
	c.runFor(4 * time.Second)
	c.expectGenerations("s", api.StreamActive, 1)
}

func TestDrainWithAllowExposedReleasesTheRelay(t *testing.T) {
	c := newTransitCluster(t)
	c.runDrain(admission.Drain{Target: "e1"})
	if drain := c.runDrain(admission.Drain{Target: "e1", AllowExposed: true}); !drain.SafeToPowerOff || len(c.BuildTable("e1").Streams) > 0 {
		t.Fatalf("drain is %+v, expected a safe one and an empty table", drain)
	}
	c.mustSubmit(newRateUpdate(9))
	expectIDs(t, "exposed failures", c.getStream("s").ExposedFailures, "e2", "east:e2")
	expectIDs(t, "exposed streams", c.getDrain("e1").ExposedStreams, "s")
	c.expectProblem(admission.CreateStream{ID: "later", Spec: newSpec(8, "west", "east")}, api.ProblemRefused)

	c.mustSubmit(admission.Undrain{Target: "e1"})
	c.runFor(3 * time.Second)
	expectIDs(t, "exposed failures after the drain", c.getStream("s").ExposedFailures)
}

func TestDrainReportsStreamsThatDoNotFitElsewhere(t *testing.T) {
	network := newTransitTopology(100)
	for offset, link := range network.Links {
		if link.B == "t3" {
			network.Links[offset].CapacityMbps = 5
		}
	}
	c := newCluster(t, network)
	c.createActiveStream("s", newSpec(8, "west", "east"))

	expectIDs(t, "blocked streams", c.runDrain(admission.Drain{Target: "t1"}).BlockedStreams, "s")
	if warnings := c.getStream("s").Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], "t3") {
		t.Errorf("warnings are %q, expected one that names a link of t3", warnings)
	}
	c.mustSubmit(newRateUpdate(7))
	c.mustSubmit(newRateUpdate(3))
	c.runUntil(time.Second, "a safe drain", func() bool { return c.getDrain("t1").SafeToPowerOff })
}

func TestLinkDrainAcceptsEitherOrderOfEnds(t *testing.T) {
	c := newTransitCluster(t)
	transit, home := c.getPrimaryTransit("s"), c.getStream("s").Plan.Primary["east"]
	if drain := c.runDrain(admission.Drain{Target: transit + ":" + home}); !drain.SafeToPowerOff || drain.Target != home+":"+transit {
		t.Errorf("drain is %+v", drain)
	}
	c.expectProblem(admission.Drain{Target: "east"}, api.ProblemInvalid)
	c.expectProblem(admission.Drain{Target: "t1:t2"}, api.ProblemNotFound)
}

func TestTopologyChangeNeedsTheCurrentVersion(t *testing.T) {
	network := newTransitTopology(100)
	network.Relays[0].Address = "192.0.2.1:7000"
	c := newCluster(t, network)
	first, second := c.ExportTopology(), c.ExportTopology()
	first.Links[0].CapacityMbps, first.Relays[0].Address = 2000, ""
	second.Links[0].CapacityMbps = 3000

	c.mustSubmit(admission.ApplyTopology{Topology: first})
	c.mustSubmit(admission.ApplyTopology{Topology: first})
	c.expectProblem(admission.ApplyTopology{Topology: second}, api.ProblemStaleVersion)

	if exported := c.ExportTopology(); exported.Version != 2 || exported.Links[0].CapacityMbps != 2000 || exported.Relays[0].Address == "" {
		t.Errorf("topology is %+v", exported)
	}
}

func TestStreamsLeaveARevokedRelay(t *testing.T) {
	c := newTransitCluster(t)
	relay := c.getPrimaryTransit("s")
	c.mustSubmit(admission.RevokeNode{ID: relay, Signer: newSigner(t)})
	c.runFor(2 * time.Second)
	c.expectGenerations("s", api.StreamActive, 2)
	c.mustSubmit(c.newRelayRemoval(relay))
	if !c.IsRevoked(relay) {
		t.Error("removing the relay ended its revocation")
	}
	c.mustSubmit(admission.RevokeNode{ID: "east", Signer: newSigner(t)})
	c.expectProblem(admission.CreateStream{ID: "later", Spec: newSpec(8, "west", "east")}, api.ProblemInvalid)
}

func TestRevokedGatewayCannotBeAddedToAStream(t *testing.T) {
	c := newCluster(t, topology.ConvertToPairs(newRemoteTopology(1)))
	backedUp := newRemoteSpec(1, api.SourceModeSwitch, "east")
	backedUp.BackupSource += "-b"
	outputs := map[string]api.URLList{"east-a": {"udp://192.0.2.1:6000"}}
	existing := backedUp
	existing.Outputs = outputs
	c.createActiveStream("existing", existing)
	plain := newSpec(1, backedUp.Source, "east")
	plain.Input = "udp://127.0.0.1:5100"
	c.createActiveStream("plain", plain)
	for _, id := range []string{backedUp.BackupSource, "east-a"} {
		c.mustSubmit(admission.RevokeNode{ID: id, Signer: newSigner(t)})
	}
	c.runFor(10 * time.Second)

	backedUp.Input, backedUp.BackupInput, plain.Input = "udp://127.0.0.1:5102", "udp://127.0.0.1:5104", "udp://127.0.0.1:5106"
	plain.Outputs = map[string]api.URLList{"east-a": {"udp://192.0.2.1:6002"}}
	c.expectProblem(admission.CreateStream{ID: "later", Spec: backedUp}, api.ProblemInvalid)
	c.expectProblem(admission.CreateStream{ID: "later", Spec: plain}, api.ProblemInvalid)
	c.expectProblem(admission.UpdateStream{ID: "plain", Patch: api.StreamPatch{Outputs: plain.Outputs}}, api.ProblemInvalid)
	c.expectProblem(admission.UpdateStream{ID: "plain", Patch: api.StreamPatch{BackupSource: &backedUp.BackupSource, BackupInput: &backedUp.BackupInput}}, api.ProblemInvalid)
	c.mustSubmit(admission.UpdateStream{ID: "plain", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east": {"udp://192.0.2.1:6004"}}}})
	c.mustSubmit(admission.UpdateStream{ID: "existing", Patch: api.StreamPatch{SuspendReceivers: []string{"east"}}})
}

func TestSourceSiteSelectsTheGatewayThatIsNotRevoked(t *testing.T) {
	c := newPairCluster(t)
	earlier, later := admission.CreateStream{ID: "earlier", Spec: newSpec(1, "P", "S")}, admission.CreateStream{ID: "later", Spec: newSpec(1, "P", "S")}
	c.createActiveStream(earlier.ID, earlier.Spec)
	c.mustSubmit(admission.RevokeNode{ID: "A", Signer: newSigner(t)})
	c.runFor(10 * time.Second)
	for _, request := range []admission.CreateStream{later, later, earlier} {
		c.mustSubmit(request)
	}
	expectIDs(t, "sources", []string{c.FindStream("later").Spec.Source, c.FindStream("earlier").Spec.Source}, "B", "P")

	c.expectProblem(admission.CreateStream{ID: "refused", Spec: newSpec(1, "A", "S")}, api.ProblemInvalid)
	for _, backupSource := range []string{"P", "B"} {
		spec := newSpec(1, "P", "S")
		spec.Input, spec.BackupInput, spec.BackupSource = "udp://127.0.0.1:5100", "udp://127.0.0.1:5102", backupSource
		c.expectProblemDetail(admission.CreateStream{ID: "refused", Spec: spec}, api.ProblemInvalid, "is revoked")
	}
}

func TestTokenLifecycle(t *testing.T) {
	c := newSmallCluster(t)
	second := admission.CreateToken{Spec: api.TokenSpec{Name: "second", Role: api.RoleAdmin}, Secret: "second secret"}
	c.expectProblem(admission.RevokeToken{Name: "admin", Signer: newSigner(t)}, api.ProblemRefused)
	c.expectProblem(admission.CreateToken{Spec: api.TokenSpec{Name: "other", Role: "root"}}, api.ProblemInvalid)
	c.mustSubmit(second)
	c.expectProblem(second, api.ProblemConflict)
	c.mustSubmit(admission.RevokeToken{Name: "admin", Signer: newSigner(t)})

	_, isFirstValid := c.FindToken("first secret")
	if _, isSecondValid := c.FindToken("second secret"); isFirstValid || !isSecondValid {
		t.Errorf("tokens are %+v, expected only the second", c.ListTokens())
	}
	if last := c.ListEvents(c.LastEventSequence()-1, 1)[0]; last.Kind != api.EventTokenRevoked || last.Actor != "tester" {
		t.Errorf("last event is %+v", last)
	}
}

func TestPredictFailure(t *testing.T) {
	c := newTransitCluster(t)
	prediction, err := admission.PredictFailures(c.newInput(), c.getPrimaryTransit("s"))
	if err != nil || len(prediction.Arcs) == 0 || prediction.Arcs[0].DetourBps != 9_400_000 {
		t.Fatalf("prediction is %+v with error %v", prediction, err)
	}
	expectIDs(t, "detoured streams", prediction.DetouredStreams, "s")
	expectIDs(t, "interrupted streams", prediction.InterruptedStreams)

	c.down = []string{"e1"}
	c.runFor(time.Second)
	prediction, _ = admission.PredictFailures(c.newInput(), "e2")
	expectIDs(t, "interrupted streams", prediction.InterruptedStreams, "s")
}

func TestDrainMovesOtherStreamsToMakeRoom(t *testing.T) {
	network := api.Topology{Sites: []api.TopologyNode{{ID: "west"}, {ID: "east"}}}
	for offset, id := range []string{"wide", "shared", "narrow", "drained"} {
		network.Relays = append(network.Relays, api.TopologyNode{ID: id})
		for _, site := range network.Sites {
			network.Links = append(network.Links, api.TopologyLink{A: site.ID, B: id, CapacityMbps: []float64{100, 12, 6, 12}[offset], DelayMs: 1})
		}
		if offset > 0 {
			network.Links = append(network.Links, api.TopologyLink{A: "wide", B: id, CapacityMbps: 100, DelayMs: 1})
		}
	}
	c := newCluster(t, network)
	c.mustSubmit(admission.Drain{Target: "narrow"})
	c.mustSubmit(admission.Drain{Target: "drained"})
	c.createActiveStream("slow", newSpec(4, "west", "east"))
	c.mustSubmit(admission.Undrain{Target: "drained"})
	c.createActiveStream("fast", newSpec(9, "west", "east"))
	c.mustSubmit(admission.Undrain{Target: "narrow"})

	c.mustSubmit(admission.Drain{Target: "drained", AllowExposed: true})

	c.runUntil(10*time.Second, "the end of the drain", func() bool { return c.getDrain("drained").SafeToPowerOff })
	expectIDs(t, "streams moved to make room", c.listEventSubjects(api.EventStreamReplanned), "slow")
}
