package admission_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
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
	recoveryTimes    map[string]time.Time
}

func newChurningCluster(t *testing.T) *churningCluster {
	c := &churningCluster{cluster: newCluster(t, parseTopology(t, workload.PalomarTopology)), recoveryTimes: map[string]time.Time{}}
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

// failRandomly takes a random link down in each step and a random node in every fifth, each for 0.2 to 3 s.
func (c *churningCluster) failRandomly(duration time.Duration, afterStep func(), otherDownIDs ...string) {
	random := rand.New(rand.NewPCG(1, uint64(c.stepCount)))
	for range duration / stepInterval {
		c.stepCount++
		ids := []string{c.Graph().LinkID(topology.LinkIndex(random.IntN(c.Graph().LinkCount())))}
		if c.stepCount%5 == 0 {
			ids = append(ids, c.Graph().NodeID(topology.NodeIndex(random.IntN(c.Graph().NodeCount()))))
		}
		for _, id := range ids {
			if _, isDown := c.recoveryTimes[id]; !isDown {
				c.recoveryTimes[id] = c.now.Add(time.Duration(200+random.IntN(2800)) * time.Millisecond)
			}
		}
		maps.DeleteFunc(c.recoveryTimes, func(_ string, at time.Time) bool { return !c.now.Before(at) })
		c.down = slices.AppendSeq(slices.Clone(otherDownIDs), maps.Keys(c.recoveryTimes))
		c.runStep()
		afterStep()
	}
}

func TestRandomBriefFailuresChangeNoTable(t *testing.T) {
	c := newChurningCluster(t)
	c.failRandomly(15*time.Second, func() {})
	c.createStreamDuringChurn("new")
	settled := slices.Clone(c.ListStreams())
	c.failRandomly(45*time.Second, func() {
		if c.stepCount%200 == 0 {
			c.replaceLeader()
		}
	})
	for _, before := range settled {
		if after := c.FindStream(before.ID); after.TableRevision != before.TableRevision || !after.IsActive {
			t.Errorf("stream %s has table revision %d and generation %d, expected an active stream with %d and %d",
				before.ID, after.TableRevision, after.LastGeneration, before.TableRevision, before.LastGeneration)
		}
	}
	follower := new(admission.Monitor).AssessHealth(c.now, c.State)
	for name, health := range map[string]*admission.Health{"leader": c.newInput().Health, "follower": follower} {
		if down := health.SelectFailedLinks(c.State).Outage().IDs(); len(down) > 0 || len(health.ListChurnWarnings()) != 1 {
			t.Errorf("the exposures of the %s follow %v with the warnings %q, expected no failure and one warning", name, down, health.ListChurnWarnings())
		}
	}
	if len(c.Outage().IDs()) < 10 {
		t.Errorf("the recorded outage is %v, expected the brief failures", c.Outage().IDs())
	}
}

func (c *churningCluster) createStreamDuringChurn(id string) {
	c.mustSubmit(admission.CreateStream{ID: id, Spec: c.newWideSpec(0)})
	c.expectGenerations(id, api.StreamInstalling, 1)
}

func TestLastingFailureAmongRandomOnesGetsOneConfirmedBypass(t *testing.T) {
	c := newChurningCluster(t)
	c.failRandomly(15*time.Second, func() {})
	c.createStreamDuringChurn("new")
	relay := c.getStream("new").Plan.Primary[c.siteIDs[30]]
	c.failRandomly(9*time.Second, func() {}, relay)
	if c.usesTarget(c.FindStream("new").Newest(), relay) {
		t.Errorf("the newest plan still uses %s", relay)
	}
	c.failRandomly(30*time.Second, func() {}, relay)
	c.expectGenerations("new", api.StreamActive, 1, 2)
}

func TestFollowerAndNewLeaderKnowTheStallsBehindChurn(t *testing.T) {
	c := newChurningCluster(t)
	c.editReport = func(_ string, report *nodeapi.Report) bool {
		report.StallAges = []time.Duration{0}
		report.Links[0].DegradeReason = "peer-late"
		return true
	}
	c.flapLinks(20 * time.Second)
	if avoided := new(admission.Monitor).AssessHealth(c.now, c.State).SelectFailedLinks(c.State).ListAvoidedLinks(); len(avoided) > 0 {
		t.Errorf("the exposures of a follower count %v as failed, expected no link", avoided)
	}
	before := slices.Clone(c.ListStreams())
	c.replaceLeader()
	c.flapLinks(10 * time.Second)
	for _, stream := range before {
		if generation := c.FindStream(stream.ID).LastGeneration; generation != stream.LastGeneration {
			t.Errorf("stream %s has generation %d under the new leader, expected %d", stream.ID, generation, stream.LastGeneration)
		}
	}
}

func TestBypassWaitsForAStallingGatewayDuringChurn(t *testing.T) {
	c := newChurningCluster(t)
	c.failRandomly(15*time.Second, func() {})
	c.createStreamDuringChurn("new")
	c.failRandomly(time.Second, func() {})
	installed := c.Position()
	c.editReport = func(nodeID string, report *nodeapi.Report) bool {
		if nodeID == c.siteIDs[20] {
			report.Installed = installed
		}
		return true
	}
	relay := c.getStream("new").Plan.Primary[c.siteIDs[30]]
	c.failRandomly(30*time.Second, func() {}, relay)
	c.expectGenerations("new", api.StreamInstalling, 1, 2)
	c.editReport = nil
	c.failRandomly(5*time.Second, func() {}, relay)
	c.expectGenerations("new", api.StreamActive, 1, 2)
}
