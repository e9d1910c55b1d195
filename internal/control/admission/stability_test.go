package admission_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// degradeLink makes a node report loss on its link to peerID while isDegraded returns true.
func (c *cluster) degradeLink(nodeID, peerID string, isDegraded func() bool) {
	c.editReport = func(reporterID string, report *nodeapi.Report) bool {
		for index, link := range report.Links {
			if reporterID == nodeID && link.Peer == peerID && isDegraded() {
				report.Links[index].DegradeReason = "loss"
			}
		}
		return true
	}
}

func (c *cluster) listExposedFailures(id string) []string {
	return view.New(c.now, c.State, c.monitor).DescribeStream(c.FindStream(id)).ExposedFailures
}

func TestDegradedLinkIsBypassedOrExposed(t *testing.T) {
	c, isDegraded := newTransitCluster(t), true
	home, transit := c.getStream("s").Plan.Primary["east"], c.getPrimaryTransit("s")
	c.degradeLink(home, transit, func() bool { return isDegraded })
	c.runFor(2500 * time.Millisecond)
	c.expectGenerations("s", api.StreamActive, 1)
	for range 2 {
		c.runFor(15 * time.Second)
		if c.expectGenerations("s", api.StreamActive, 1, 2); c.usesTarget(c.FindStream("s").Newest(), home+":"+transit) {
			t.Error("the bypass uses the degraded link")
		}
		expectIDs(t, "exposed failures", c.listExposedFailures("s"))
		c.replaceLeader()
	}
	isDegraded = false
	c.runFor(15 * time.Second)
	c.expectGenerations("s", api.StreamActive, 1)

	c.degradeLink("east", "e1", func() bool { return true })
	c.runFor(6 * time.Second)
	expectIDs(t, "exposed failures with a degraded access link", c.listExposedFailures("s"), "e2", "east:e2")
}

func TestDegradeOfAnOverloadedNodeIsExposedAndNotBypassed(t *testing.T) {
	for reason, shedStreams := range map[string][]uint32{"peer-late": nil, "loss": {1}} {
		c := newTransitCluster(t)
		c.editReport = func(nodeID string, report *nodeapi.Report) bool {
			if nodeID == "east" {
				report.Links[0].DegradeReason, report.ShedStreams = reason, shedStreams
			}
			return true
		}
		c.runFor(15 * time.Second)
		c.expectGenerations("s", api.StreamActive, 1)
		if exposed := c.listExposedFailures("s"); !slices.Contains(exposed, "e2") {
			t.Errorf("exposed_failures is %v for reason %s, expected e2 in it", exposed, reason)
		}
	}
}

func TestBypassCrossesADegradedLinkThatIsTheLastPath(t *testing.T) {
	for _, receivers := range [][]string{{"R"}, {"R", "T"}} {
		c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b S:c R:a R:b R:c T:a T:b T:c a:b b:c"))
		c.mustSubmit(admission.Drain{Target: "c"})
		c.createActiveStream("news", newSpec(1, "S", receivers...))
		c.mustSubmit(admission.Undrain{Target: "c"})
		c.degradeLink("R", "c", func() bool { return true })
		c.runFor(5 * time.Second)
		c.down = []string{"a", "b"}
		c.runFor(20 * time.Second)
		c.expectGenerations("news", api.StreamActive, 1, 2)
		expectIDs(t, "unreached receivers", c.ListUnreachedReceivers(c.FindStream("news"), c.Outage()))
	}
}

func TestNewLeaderKeepsTheBypassOfAFlappingLink(t *testing.T) {
	c := newTransitCluster(t)
	link := c.getStream("s").Plan.Primary["east"] + ":" + c.getPrimaryTransit("s")
	for range 5 {
		c.down = []string{link}
		c.runFor(1100 * time.Millisecond)
		c.down = nil
		c.runFor(time.Second)
		c.replaceLeader()
		c.runFor(5 * time.Second)
	}
	c.expectGenerations("s", api.StreamActive, 1, 2)
	c.runFor(10 * time.Second)
	c.expectGenerations("s", api.StreamActive, 1)
}

// A client stops waiting for a drain as soon as no stream is moving.
func TestDrainKeepsMovingUntilALinkIsStable(t *testing.T) {
	for _, target := range []string{"A", "a"} {
		t.Run(target, func(t *testing.T) {
			network := topologytest.BuildTopology(t, "S:a S:b a:b A:a B:b A:B")
			network.Sites = []api.TopologyNode{{ID: "S"}, {ID: "P", Gateways: []api.TopologyNode{{ID: "A"}, {ID: "B"}}}}
			c := newCluster(t, network)
			c.createActiveStream("news", newSpec(1, "S", "P"))
			c.recordMeasurements("B", nodeapi.Measurements{LeasedStreams: []uint32{c.FindStream("news").Number}})
			stableAt := c.now.Add(8 * time.Second)
			c.degradeLink("B", "b", func() bool { return c.now.Before(stableAt) })
			c.runFor(time.Second)
			c.mustSubmit(admission.Drain{Target: target, AllowExposed: true})
			var drain api.Drain
			c.runUntil(15*time.Second, "no moving stream", func() bool {
				drain = must.Get(admission.DescribeDrain(c.State, c.newInput().Health, target, nil))
				return len(drain.MovingStreams) == 0
			})
			if !drain.SafeToPowerOff || c.now.Before(stableAt) {
				t.Errorf("the drain ended as %+v, %v after the link's recovery, expected a safe drain after it", drain, c.now.Sub(stableAt))
			}
		})
	}
}

func TestRestartsOfADrainedNodeLeaveItsLinksStable(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b R:a R:b a:b"))
	c.createActiveStream("news", newSpec(1, "S", "R"))
	c.mustSubmit(admission.Drain{Target: "a"})
	for range 2 {
		// The neighbours report a restart one after another, so it looks like two faults of a link.
		for _, c.down = range [][]string{{"R:a"}, {"a"}, {"R:a"}, nil} {
			c.runFor(1100 * time.Millisecond)
		}
	}
	c.mustSubmit(admission.Undrain{Target: "a"})
	c.runFor(6 * time.Second)
	if preview := must.Get(admission.PreviewDrain(c.newInput(), admission.Drain{Target: "b", AllowExposed: true})); !preview.SafeToPowerOff {
		t.Errorf("the drain of the next relay is %+v, expected a safe one", preview)
	}
}

func TestFlappingLinkGetsOneBypass(t *testing.T) {
	for _, upTime := range []time.Duration{800 * time.Millisecond, 5 * time.Second} {
		c := newTransitCluster(t)
		link := c.getStream("s").Plan.Primary["east"] + ":" + c.getPrimaryTransit("s")
		for range 6 {
			c.down = []string{link}
			c.runFor(1100 * time.Millisecond)
			c.down = nil
			c.runFor(upTime)
		}
		if c.expectGenerations("s", api.StreamActive, 1, 2); c.usesTarget(c.FindStream("s").Newest(), link) {
			t.Errorf("the bypass uses %s, which is up for %v at a time", link, upTime)
		}
		c.runFor(15 * time.Second)
		c.expectGenerations("s", api.StreamActive, 1)
	}
}

// The nodes can report the restart of a drained relay after its undrain, so a rolling restart makes the relays' links unstable.
func TestUndrainRestoresProtectionOnceLinksAreStable(t *testing.T) {
	network := topologytest.BuildTopology(t, "a:b a:c b:c A:B A:a B:b C:D C:c D:b W:a W:c")
	network.Sites = []api.TopologyNode{{ID: "W"}, {ID: "S", Gateways: []api.TopologyNode{{ID: "A"}, {ID: "B"}}}, {ID: "P", Gateways: []api.TopologyNode{{ID: "C"}, {ID: "D"}}}}
	c, spec := newCluster(t, network), newSendingPairSpec()
	spec.Receivers = []string{"P", "W"}
	c.createActiveStream("news", spec)
	c.mustSubmit(admission.Drain{Target: "c", AllowExposed: true})
	c.runUntil(5*time.Second, "a safe drain", func() bool { return c.getDrain("c").SafeToPowerOff })
	c.mustSubmit(admission.Undrain{Target: "c"})
	for range 3 {
		for _, c.down = range [][]string{{"a:c", "b:c"}, nil} {
			c.runStep()
		}
	}
	c.runFor(5 * time.Second)
	expectIDs(t, "recovering streams while the links are unstable", c.listRecoveringStreams(), "news")
	c.runUntil(10*time.Second, "the recovery", func() bool { return len(c.listRecoveringStreams()) == 0 })
	expectIDs(t, "exposed failures", c.listExposedFailures("news"))
}
