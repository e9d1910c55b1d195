package admission_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestVictimGetsTheCapacityOfARetiredBypass(t *testing.T) {
	network := topologytest.BuildTopology(t, "S:a S:b R:a R:b S:c c:d,10,10 R:d T:c U:d T:e,10 U:e V:c V:e")
	if err := checkVictimAfterBypass(newCluster(t, network)); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "retired-bypass-triggers-no-retry", checkVictimAfterBypass(newVersion2Cluster(t, network)))
}

func checkVictimAfterBypass(c *cluster) error {
	victim, newcomer := newSpec(5, "T", "U"), newSpec(5, "T", "V")
	victim.Protection, victim.Preemptible = api.ProtectionHitless, true
	newcomer.Protection, newcomer.Priority = api.ProtectionHitless, 5
	c.createActiveStream("unrelated", newSpec(5, "S", "R"))
	c.createActiveStream("victim", victim)
	c.mustSubmit(admission.CreateStream{ID: "news", Spec: newcomer, Preempt: true})
	c.down = []string{"a"}
	c.runUntil(10*time.Second, "a bypass", func() bool { return c.FindStream("unrelated").Newest().Kind == state.Bypass })
	c.mustSubmit(admission.DeleteStream{ID: "news"})
	if c.runFor(5 * time.Second); !c.FindStream("victim").IsPreempted() {
		c.t.Fatal("the victim fits beside the bypass")
	}
	c.down = nil
	if c.runFor(10 * time.Second); c.FindStream("victim").IsPreempted() {
		return errors.New("the victim is pre-empted 10 s after the relay's return")
	}
	return nil
}

func TestStreamWithAllowExposedGetsReleasedCapacityAfterAnUndrain(t *testing.T) {
	c, spec := newCluster(t, topologytest.BuildTopology(t, "S:a S:c T:a T:c a:b c:d,10 R:b R:d U:b U:d")), newSpec(5, "S", "R")
	spec.AllowExposed = true
	c.createActiveStream("news", spec)
	c.expectDrainResult(admission.Drain{Target: "R:d", AllowExposed: true})
	c.createActiveStream("other", newSpec(5, "T", "U"))
	c.mustSubmit(admission.Undrain{Target: "R:d"})
	if c.runFor(5 * time.Second); !c.FindStream("news").Base().IsExposed {
		t.Fatal("a protected plan fits beside the other stream")
	}
	c.mustSubmit(admission.DeleteStream{ID: "other"})
	c.runUntil(10*time.Second, "a protected plan", func() bool { return len(c.getStream("news").ExposedFailures) == 0 })
}

func TestUndrainMovesOtherStreamsForAnExposedOne(t *testing.T) {
	for name, test := range map[string]struct {
		otherLinks      string
		expectedWarning string
	}{
		"with another path": {otherLinks: " T:e e:f,10,20 U:f"},
		"without one":       {expectedWarning: "c:d"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, topologytest.BuildTopology(t, "S:a S:c T:a T:c a:b c:d,10 R:b R:d U:b U:d"+test.otherLinks))
			c.createActiveStream("news", newSpec(5, "S", "R"))
			c.expectDrainResult(admission.Drain{Target: "R:d", AllowExposed: true})
			if c.createActiveStream("other", newSpec(5, "T", "U")); !c.usesTarget(c.FindStream("other").Base(), "c:d") {
				t.Fatal("the other stream does not hold the capacity of c:d")
			}
			c.mustSubmit(admission.Undrain{Target: "R:d"})
			c.runFor(10 * time.Second)
			stream := c.getStream("news")
			if isExposed := len(stream.ExposedFailures) > 0; isExposed != (test.expectedWarning != "") || !strings.Contains(strings.Join(stream.Warnings, ";"), test.expectedWarning) {
				t.Errorf("exposed_failures is %v with the warnings %q, expected the warning %q", stream.ExposedFailures, stream.Warnings, test.expectedWarning)
			}
			expectIDs(t, "exposed failures of the other stream", c.getStream("other").ExposedFailures)
		})
	}
}
