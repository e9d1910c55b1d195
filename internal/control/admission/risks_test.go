package admission_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// In ductLinks, the two short rails from S to R share a duct. Each has a longer parallel circuit.
const ductLinks = "S:a S:b a:b c:d R:c R:d a:c@duct b:d@duct north=a:c,100,15 south=b:d,100,20"

func newDuctCluster(t *testing.T, links string) *cluster {
	t.Helper()
	c := newCluster(t, topologytest.BuildTopology(t, links))
	c.createActiveStream("match", newSpec(10, "S", "R"))
	return c
}

func TestCutDuctIsPredictedAndReprotected(t *testing.T) {
	c, spec := newCluster(t, topologytest.BuildTopology(t, ductLinks)), newSpec(10, "S", "R")
	spec.MaxDelayMs = new(5.0)
	c.createActiveStream("match", spec)
	prediction := must.Get(admission.PredictFailures(c.newInput(), "duct"))
	carriesDetour := func(arc api.WhatIfArc) bool {
		return (arc.Link == "north" || arc.Link == "south") && arc.DetourBps == c.getStream("match").ReservedBps
	}
	if !slices.Equal(prediction.DetouredStreams, []string{"match"}) || !slices.ContainsFunc(prediction.Arcs, carriesDetour) {
		t.Fatalf("prediction is %+v, expected a detour over a parallel circuit", prediction)
	}

	c.down = []string{"duct"}
	c.runUntil(2*time.Second, "the outage", func() bool { return slices.Equal(c.Outage().IDs(), []string{"a:c", "b:d"}) })
	if len(c.getStream("match").ExposedFailures) == 0 {
		t.Error("the stream is on its detour, but has no exposed failure")
	}
	c.runUntil(8*time.Second, "re-protection", func() bool { return len(c.getStream("match").ExposedFailures) == 0 })
	c.down = nil
	c.runUntil(10*time.Second, "the return to the base", func() bool { return len(c.FindStream("match").Generations) == 1 })
}

func TestDrainOfARiskGroup(t *testing.T) {
	for _, test := range []struct {
		name, links          string
		allowExposed, isSafe bool
	}{
		{"two circuits remain", ductLinks, false, true},
		{"one circuit remains", ductLinks + "@duct", false, false},
		{"exposure is accepted", ductLinks + "@duct", true, true},
		{"the group contains a receiver", ductLinks + " R@duct", true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newDuctCluster(t, test.links)
			c.mustSubmit(admission.Drain{Target: "duct", AllowExposed: test.allowExposed})
			c.runUntil(10*time.Second, "the end of the moves", func() bool { return len(c.getDrain("duct").MovingStreams) == 0 })
			duct, _ := c.Graph().FindFailure("duct")
			isUsed := coverage.UsesFailure(c.Graph(), c.FindStream("match").Base().Plan, duct)
			if drain := c.getDrain("duct"); drain.SafeToPowerOff != test.isSafe || isUsed == test.isSafe {
				t.Errorf("drain is %+v and the use of the duct is %v, expected safe_to_power_off %v", drain, isUsed, test.isSafe)
			}
		})
	}
}

func TestRiskGroupThatIsDeclaredOnAirMovesTheStreams(t *testing.T) {
	c := newDuctCluster(t, strings.ReplaceAll(ductLinks, "@duct", ""))
	c.mustSubmit(admission.ApplyTopology{Topology: topologytest.BuildTopology(t, ductLinks)})
	if exposed := c.getStream("match").ExposedFailures; !slices.Equal(exposed, []string{"duct"}) {
		t.Errorf("exposed failures are %v, expected the duct", exposed)
	}
	var snapshot bytes.Buffer
	if err := c.WriteSnapshot(&snapshot); err != nil {
		t.Fatal(err)
	}
	restored := must.Get(state.ReadSnapshot(&snapshot))
	if actual, expected := must.Get(admission.PredictFailures(c.newInput(), "duct")), must.Get(admission.PredictFailures(admission.Input{State: restored, Now: c.now}, "duct")); !reflect.DeepEqual(actual, expected) {
		t.Errorf("prediction is %+v, but %+v after a restart", actual, expected)
	}
	c.runUntil(10*time.Second, "a diverse plan", func() bool { return !c.FindStream("match").Base().IsExposed })
}

func TestRefusalsNameTheRiskGroupOrTheDirection(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b a:b R:a@entrance R:b@entrance"))
	create := admission.CreateStream{ID: "match", Spec: newSpec(10, "S", "R")}
	if refusal := c.expectProblem(create, api.ProblemRefused).Refusal; refusal.Reason != "exposed" || refusal.Failure != "entrance" {
		t.Errorf("refusal is %+v, expected an exposure to the entrance", refusal)
	}

	network := topologytest.BuildTopology(t, "S:a S:b a:b R:a dsl=b:R")
	network.Links[4].ReverseCapacityMbps = new(5.0)
	c = newCluster(t, network)
	c.mustSubmit(create)
	create = admission.CreateStream{ID: "return", Spec: newSpec(10, "R", "S")}
	if refusal := c.expectProblem(create, api.ProblemRefused).Refusal; refusal.Link != "dsl" || refusal.From != "R" {
		t.Errorf("refusal is %+v, expected that link dsl lacks capacity from R", refusal)
	}
}
