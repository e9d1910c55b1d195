package admission_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// findTableLink returns the link to peer in the table of a node.
func (c *cluster) findTableLink(nodeID, peer string) nodeapi.Link {
	links := c.BuildTable(nodeID).Links
	return links[slices.IndexFunc(links, func(link nodeapi.Link) bool { return link.Peer == peer })]
}

func (c *cluster) listLinkWarnings(id string) []string {
	return c.newInput().Health.ListLinkWarnings(c.State, must.Get(admission.FindLink(c.State, id)))
}

// runDerating returns the final status of a derating, and checks that its preview predicted it.
func (c *cluster) runDerating(id string, capacityMbps float64) (derating api.Derating) {
	c.t.Helper()
	request := admission.DerateLink{Link: id, Spec: &api.DeratingSpec{CapacityMbps: capacityMbps}}
	preview := must.Get(admission.PreviewDerating(c.newInput(), request))
	c.mustSubmit(request)
	c.runUntil(10*time.Second, "the end of the derating", func() bool {
		derating = must.Get(admission.DescribeDerating(c.State, id))
		return len(derating.MovingStreams) == 0
	})
	if preview.MovingStreams = []string{}; !reflect.DeepEqual(preview, derating) {
		c.t.Errorf("the derating ended as %+v, but its preview was %+v", derating, preview)
	}
	c.runFor(time.Second)
	return derating
}

func TestDeratingMovesOnlyTheStreamsThatDoNotFit(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	for index := range 8 {
		c.createActiveStream(fmt.Sprint("s", index), newSpec(8, "west", "east"))
	}
	transit := c.getPrimaryTransit("s0")
	home := c.getStream("s0").Plan.Primary[transit]
	arc := must.Get(admission.FindLink(c.State, home+":"+transit)).Arcs()[0]
	const streamBps = 9_400_000
	if c.Ledger().LoadBps(arc) <= streamBps {
		t.Fatal("the link has only one stream")
	}
	if derating := c.runDerating(home+":"+transit, 12); !derating.Fits || c.Ledger().LoadBps(arc) != streamBps || c.findTableLink(home, transit).CapacityBps != 12e6 {
		t.Errorf("the derating is %+v, with a load of %d bit/s and the table entry %+v", derating, c.Ledger().LoadBps(arc), c.findTableLink(home, transit))
	}
	for _, stream := range c.ListStreams() {
		expectIDs(t, "exposed failures", c.getStream(stream.ID).ExposedFailures)
	}
	expectIDs(t, "alarms", c.listEventSubjects(api.EventLinkOverbooked))

	network := c.ExportTopology()
	network.Links[arc.Link()].CapacityMbps = 12
	if c.mustSubmit(admission.ApplyTopology{Topology: network}); len(c.ListDeratings()) > 0 {
		t.Errorf("the true capacity in the topology has left the deratings %+v", c.ListDeratings())
	}
}

func TestStreamsThatCannotLeaveADeratedLinkStayWithAnAlarm(t *testing.T) {
	for _, id := range []string{"east:e1", "east:e2"} { // One is on the primary path, and the other on the backup path.
		c, home := newTransitCluster(t), strings.TrimPrefix(id, "east:")
		expectIDs(t, "blocked streams", c.runDerating(id, 5).BlockedStreams, "s")
		expectIDs(t, "alarms", c.listEventSubjects(api.EventLinkOverbooked), id)
		if warnings, pacedBps := c.listLinkWarnings(id), c.findTableLink(home, "east").CapacityBps; len(warnings) != 1 || pacedBps < 9.4e6 || pacedBps > 9.6e6 {
			t.Errorf("warnings are %q, and the link is paced at %d bit/s", warnings, pacedBps)
		}
		if problem := c.expectProblem(admission.CreateStream{ID: "later", Spec: newSpec(0.1, "west", "east")}, api.ProblemRefused); !strings.Contains(problem.Detail, "derated to 5") {
			t.Errorf("the refusal is %q", problem.Detail)
		}
		c.expectProblem(newRateUpdate(9), api.ProblemRefused)
		c.createActiveStream("reverse", newSpec(1, "east", "west"))

		var snapshot bytes.Buffer
		if err := c.WriteSnapshot(&snapshot); err != nil || must.Get(must.Get(state.ReadSnapshot(&snapshot)).ComputeHash()) != must.Get(c.ComputeHash()) {
			t.Errorf("the snapshot has another state, or the error %v", err)
		}
		if drain := c.runDrain(admission.Drain{Target: c.getPrimaryTransit("s")}); !drain.SafeToPowerOff {
			t.Errorf("the blocked stream cannot leave another relay: %+v", drain)
		}
		c.mustSubmit(newRateUpdate(7))
		c.mustSubmit(newRateUpdate(3))
		c.runFor(time.Second)
		expectIDs(t, "ended alarms", c.listEventSubjects(api.EventLinkOverbookingEnded), id)
		if pacedBps := c.findTableLink(home, "east").CapacityBps; pacedBps != 5e6 {
			t.Errorf("the link is paced at %d bit/s", pacedBps)
		}
		c.mustSubmit(admission.DerateLink{Link: id})
		c.mustSubmit(newRateUpdate(9))
	}
}

func TestDeratingIsValidatedAndFollowsTheOrderOfTheEnds(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	for _, spec := range []api.DeratingSpec{{}, {CapacityMbps: -1}, {CapacityMbps: 101}, {CapacityMbps: 10, ReverseCapacityMbps: new(0.0)}} {
		c.expectProblem(admission.DerateLink{Link: "w1:t1", Spec: &spec}, api.ProblemInvalid)
	}
	c.expectProblem(admission.DerateLink{Link: "t1"}, api.ProblemNotFound)
	c.mustSubmit(admission.DerateLink{Link: "t1:w1", Spec: &api.DeratingSpec{CapacityMbps: 10, ReverseCapacityMbps: new(100.0)}})
	if forward, reverse := c.findTableLink("t1", "w1"), c.findTableLink("w1", "t1"); forward.CapacityBps != 10e6 || reverse.CapacityBps != 100e6 {
		t.Errorf("the tables have %+v and %+v", forward, reverse)
	}
}

func TestBurstSizeAndOverheadLimitReservations(t *testing.T) {
	for _, test := range []struct {
		burstBytes, overheadBytes int
		expectedBps               int64
	}{{0, 0, 980_000_000}, {15_000, 0, 94_080_000}, {1 << 20, 0, 980_000_000}, {0, 38, 940_262_776}} {
		network := newTransitTopology(100)
		network.Links[0].BurstBytes, network.Links[0].OverheadBytes = test.burstBytes, test.overheadBytes
		if actual := newCluster(t, network).Ledger().ReservableBps(topology.ArcIndex(0)); actual != test.expectedBps {
			t.Errorf("%+v: %d bit/s of 1 Gbit/s are reservable", test, actual)
		}
	}
}

func TestAMeasuredDelayFarFromTheDeclaredOneIsAWarning(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	for _, step := range []struct {
		delayMs       int
		expectedCount int
	}{{4, 0}, {30, 1}, {6, 1}, {2, 0}} {
		c.editReport = func(nodeID string, report *nodeapi.Report) bool {
			if nodeID == "west" {
				report.Links[0].Delay = time.Duration(step.delayMs) * time.Millisecond
			}
			return true
		}
		c.replaceLeader()
		if c.runFor(time.Second); len(c.listLinkWarnings("west:w1")) != step.expectedCount {
			t.Errorf("%d ms: warnings are %q", step.delayMs, c.listLinkWarnings("west:w1"))
		}
	}
	expectIDs(t, "alarms", c.listEventSubjects(api.EventLinkDelayMismatch), "west:w1")
	expectIDs(t, "ended alarms", c.listEventSubjects(api.EventLinkDelayMismatchEnded), "west:w1")
}
