package admission_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// churningCluster is Palomar with streams to many sites, and with every tenth backbone link down for 2 s in every 8.
type churningCluster struct {
	*cluster
	linkIDs, siteIDs []string
	stepCount        int
}

func newChurningCluster(t *testing.T) *churningCluster {
	c := &churningCluster{cluster: newCluster(t, parseTopology(t, workload.PalomarTopology))}
	for link := range topology.LinkIndex(c.Graph().LinkCount()) {
		if link%10 == 0 && c.Graph().IsBackbone(link.Arcs()[0]) {
			c.linkIDs = append(c.linkIDs, c.Graph().LinkID(link))
		}
	}
	for _, site := range c.ExportTopology().Sites {
		c.siteIDs = append(c.siteIDs, site.ID)
	}
	for index := range 5 {
		c.createActiveStream(fmt.Sprint("s", index), c.newWideSpec(index))
	}
	return c
}

func (c *churningCluster) newWideSpec(index int) api.StreamSpec {
	return newSpec(1, c.siteIDs[index], c.siteIDs[10+index*20:][:40]...)
}

func (c *churningCluster) flapLinks(duration time.Duration, otherDownIDs ...string) {
	const periodSteps, downSteps = 80, 20
	for range duration / stepInterval {
		c.stepCount++
		c.down = slices.Clone(otherDownIDs)
		for index, id := range c.linkIDs {
			if (c.stepCount+index*periodSteps/len(c.linkIDs))%periodSteps < downSteps {
				c.down = append(c.down, id)
			}
		}
		c.runStep()
	}
}

func (c *churningCluster) usesFlappingLink(id string) bool {
	return slices.ContainsFunc(c.linkIDs, func(link string) bool { return c.usesTarget(c.FindStream(id).Newest(), link) })
}

func TestChurnGivesEachStreamOneLastingBypass(t *testing.T) {
	c := newChurningCluster(t)
	c.flapLinks(20 * time.Second)
	settled := slices.Clone(c.ListStreams())
	c.flapLinks(30 * time.Second)
	for _, before := range settled {
		if before.LastGeneration > 5 || c.FindStream(before.ID).LastGeneration != before.LastGeneration || c.usesFlappingLink(before.ID) {
			t.Errorf("stream %s had generation %d after 20 s and %d after 50 s, expected an early one without the flapping links",
				before.ID, before.LastGeneration, c.FindStream(before.ID).LastGeneration)
		}
	}
	c.down = nil
	c.runFor(40 * time.Second)
	for _, stream := range c.ListStreams() {
		c.expectGenerations(stream.ID, api.StreamActive, 1)
	}
}

func TestNewStreamAvoidsChurningCircuits(t *testing.T) {
	c := newChurningCluster(t)
	if !c.usesFlappingLink("s0") {
		t.Fatal("the plan without churn uses no flapping link, so the test checks nothing")
	}
	c.flapLinks(10 * time.Second)
	follower := admission.Input{State: c.State, Now: c.now, ChurningCircuits: c.newInput().Health.ListChurningCircuits()}
	suggestion := must.Get(admission.SuggestPlan(follower, "suggested", c.newWideSpec(0)))
	for _, create := range []admission.CreateStream{{ID: "suggested", Suggestion: suggestion}, {ID: "own"}} {
		create.Spec = c.newWideSpec(0)
		c.mustSubmit(create)
		if count := len(c.FindStream(create.ID).Generations); count != 1 || c.usesFlappingLink(create.ID) {
			t.Errorf("stream %s has %d generations, expected one without the flapping links", create.ID, count)
		}
	}
}

func TestChurnDoesNotHideALastingFailure(t *testing.T) {
	for name, selectTarget := range map[string]func(c *churningCluster, receiver string) string{
		"relay": func(c *churningCluster, receiver string) string { return c.getStream("s0").Plan.Primary[receiver] },
		"link": func(c *churningCluster, receiver string) string {
			link, _ := c.Graph().FindLink(receiver + ":" + c.getStream("s0").Plan.Primary[receiver])
			return c.Graph().LinkID(link)
		},
	} {
		c := newChurningCluster(t)
		c.flapLinks(20 * time.Second)
		target := selectTarget(c, c.siteIDs[30])
		c.flapLinks(map[string]time.Duration{"relay": 3 * time.Second, "link": 13 * time.Second}[name], target)
		if c.usesTarget(c.FindStream("s0").Newest(), target) {
			t.Errorf("the newest plan still uses the %s %s", name, target)
		}
	}
}

func TestReceiverWithOnlyFlappingLinksIsExposedToThem(t *testing.T) {
	c := newChurningCluster(t)
	node, _ := c.Graph().FindNode(c.siteIDs[30])
	var accessIDs []string
	for _, neighbor := range c.Graph().Neighbors(node) {
		accessIDs = append(accessIDs, c.Graph().LinkID(neighbor.Arc.Link()))
	}
	c.linkIDs = slices.Insert(append(c.linkIDs, accessIDs[0]), len(c.linkIDs)/2, accessIDs[1:]...)
	c.flapLinks(20 * time.Second)
	exposed := c.listExposedFailures("s0")
	if !slices.Contains(exposed, accessIDs[0]) || !slices.Contains(exposed, accessIDs[1]) {
		t.Errorf("the exposed failures are %v, expected %v among them", exposed, accessIDs)
	}
}
