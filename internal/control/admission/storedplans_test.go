package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// newEarlierReservationCluster returns a cluster whose stream "s" has the reservation of an earlier release, on links that "video" fills.
func newEarlierReservationCluster(t *testing.T) *cluster {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a,3 S:b,3 a:b a:c b:c R:a R:b R:c Q:a Q:b"))
	creation := must.Get(admission.Decide(c.newInput(), admission.CreateStream{ID: "s", Spec: newSpec(0.064, "S", "Q", "R")})).Command
	generation := &creation.Streams[0].Add[0]
	*generation = state.Generation{Kind: state.Requested, Plan: generation.Plan, RateBps: 64_000, WireBps: 72_000}
	if err := c.Apply(c.Position(), creation); err != nil {
		t.Fatal(err)
	}
	for rateKbps := 2500; rateKbps > 0 && c.FindStream("video") == nil; rateKbps -= 10 {
		c.requireProblem(c.submitRequest(admission.CreateStream{ID: "video", Spec: newSpec(float64(rateKbps)/1000, "S", "Q")}))
	}
	return c
}

func TestEarlierReservationIsRaisedOnceItFits(t *testing.T) {
	c, expectedBps := newEarlierReservationCluster(t), plan.ComputeReservedBps(64_000)
	c.runFor(10 * time.Second)
	var symptom error
	if stream := c.getStream("s"); stream.ReservedBps < expectedBps {
		symptom = fmt.Errorf("the reservation on full links is %d bit/s, expected %d", stream.ReservedBps, expectedBps)
		if c.expectGenerations("s", api.StreamActive, 1); len(stream.Warnings) != 1 {
			t.Errorf("the warnings are %q, expected one about the reservation", stream.Warnings)
		}
	}
	c.mustSubmit(admission.DeleteStream{ID: "video"})
	c.runFor(30 * time.Second)
	c.expectGenerations("s", api.StreamActive, 2)
	if stream := c.getStream("s"); stream.ReservedBps != expectedBps || len(stream.Warnings) > 0 {
		t.Errorf("the reservation on idle links is %d bit/s with the warnings %q, expected %d and none", stream.ReservedBps, stream.Warnings, expectedBps)
	}
	knownbug.ExpectFailure(t, "upgrade-blocks-slow-stream-plans", symptom)
}

func TestEarlierReservationIsKeptOnAFullLink(t *testing.T) {
	c := newEarlierReservationCluster(t)
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{RemoveReceivers: []string{"Q"}}})
	c.runFor(2 * time.Second)
	c.expectDrainResult(admission.Drain{Target: "R:a"})
	c.mustSubmit(admission.Undrain{Target: "R:a"})
	c.down = []string{"R:b"}
	c.runUntil(10*time.Second, "a complete bypass", func() bool {
		newest := c.FindStream("s").Newest()
		return newest.Kind == state.Bypass && !newest.IsPartial
	})

	c.mustSubmit(admission.DeleteStream{ID: "video"})
	c.runFor(20 * time.Second)
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{AddReceivers: []string{"Q"}}})
	if actual, expected := c.FindStream("s").Base().ReservedBps(), plan.ComputeReservedBps(64_000); actual != expected {
		t.Errorf("the reservation on idle links is %d bit/s, expected %d", actual, expected)
	}
}

func TestOmittedGatewayIsNotRestoredWhileDrainedAndDown(t *testing.T) {
	// A revocation produces the plan without A that a drain of its group produced in earlier releases.
	c, earlier := newPairCluster(t), newPairCluster(t)
	earlier.mustSubmit(admission.Drain{Target: "room"})
	earlier.mustSubmit(admission.RevokeNode{ID: "A", Signer: newSigner(t)})
	creation := must.Get(admission.Decide(earlier.newInput(), admission.CreateStream{ID: "s", Spec: newSpec(1, "S", "P")})).Command
	c.mustSubmit(admission.Drain{Target: "room"})
	c.down = []string{"A"}
	c.runFor(5 * time.Second)
	if err := c.Apply(c.Position(), creation); err != nil {
		t.Fatal(err)
	}
	c.replaceLeader()
	if c.runFor(15 * time.Second); len(c.BuildTable("A").Streams) != 0 {
		t.Error("gateway A was added to the plan while it is drained and down")
	}
	c.down = nil
	c.runUntil(30*time.Second, "a plan with gateway A", func() bool { return len(c.BuildTable("A").Streams) == 1 })
}
