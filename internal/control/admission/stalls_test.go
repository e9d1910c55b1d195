package admission_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// reportStalls makes each node report the times that stalls holds for it.
func (c *cluster) reportStalls(stalls map[string][]time.Time) {
	c.editReport = func(nodeID string, report *nodeapi.Report) bool {
		for _, stalledAt := range stalls[nodeID] {
			report.StallAges = append(report.StallAges, c.now.Sub(stalledAt))
		}
		return true
	}
}

func TestOutagesThatStallsExplainGetNoBypass(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		c := newTransitCluster(t)
		transit := c.getPrimaryTransit("s")
		link := c.getStream("s").Plan.Primary["east"] + ":" + transit
		stalls := map[string][]time.Time{}
		c.reportStalls(stalls)
		for range 6 {
			c.down = []string{link}
			c.runFor(1100 * time.Millisecond)
			c.down = nil
			stalls[transit] = append(stalls[transit], c.now)
			c.runFor(2 * time.Second)
			if changesLeader {
				c.replaceLeader()
			}
		}
		c.runFor(3 * time.Second)
		if generation := c.FindStream("s").LastGeneration; generation != 1 || len(c.listEventSubjects(api.EventLinkDown)) != 6 {
			t.Errorf("changesLeader %v: generation %d after the outages %v, expected 1 after six",
				changesLeader, generation, c.listEventSubjects(api.EventLinkDown))
		}
	}
}

func TestOutagesOfAllLinksOfANodeGetNoBypass(t *testing.T) {
	c := newTransitCluster(t)
	transit := c.getPrimaryTransit("s")
	var downCount uint64
	c.editReport = func(nodeID string, report *nodeapi.Report) bool {
		for index := range report.Links {
			if nodeID == transit {
				report.Links[index].DownCount = downCount
			}
		}
		return true
	}
	for range 6 {
		c.down = []string{c.getStream("s").Plan.Primary["east"] + ":" + transit} // The other links are up again before any report.
		downCount++
		c.runFor(1100 * time.Millisecond)
		c.down = nil
		c.runFor(2 * time.Second)
	}
	c.expectGenerations("s", api.StreamActive, 1)
}

func TestStallHidesNoFaultOfACircuit(t *testing.T) {
	for name, downTime := range map[string]time.Duration{"lasting": 5 * time.Second, "flapping": 1100 * time.Millisecond} {
		c := newTransitCluster(t)
		transit := c.getPrimaryTransit("s")
		link := c.getStream("s").Plan.Primary["east"] + ":" + transit
		c.reportStalls(map[string][]time.Time{transit: {c.now}})
		for endAt := c.now.Add(12 * time.Second); c.now.Before(endAt) && c.FindStream("s").LastGeneration == 1; {
			c.down = []string{link}
			c.runFor(downTime)
			c.down = nil
			c.runFor(time.Second)
		}
		c.runFor(2 * time.Second)
		if c.FindStream("s").LastGeneration != 2 || (name == "lasting" && len(c.listEventSubjects(api.EventLinkDown)) != 1) {
			t.Errorf("%s fault: generation %d after the outages %v, expected a bypass",
				name, c.FindStream("s").LastGeneration, c.listEventSubjects(api.EventLinkDown))
		}
	}
}

func TestStallsOfManyNodesAreNoChurn(t *testing.T) {
	c := newChurningCluster(t)
	c.editReport = func(nodeID string, report *nodeapi.Report) bool {
		if slices.ContainsFunc(c.linkIDs, func(link string) bool { return strings.HasPrefix(link, nodeID+":") }) {
			report.StallAges = []time.Duration{0}
		}
		return true
	}
	for step := range 200 {
		c.down = []string{c.linkIDs[step/5%len(c.linkIDs)], c.linkIDs[(step/5+1)%len(c.linkIDs)]}
		c.runStep()
	}
	for _, stream := range c.ListStreams() {
		c.expectGenerations(stream.ID, api.StreamActive, 1)
	}
}

func TestDegradeAtANodeThatLacksCPUTimeGetsNoBypass(t *testing.T) {
	c := newTransitCluster(t)
	c.editReport = func(nodeID string, report *nodeapi.Report) bool {
		if nodeID == "east" {
			report.Links[0].DegradeReason = "loss"
			report.IsOverloaded = true
		}
		return true
	}
	c.runFor(15 * time.Second)
	c.expectGenerations("s", api.StreamActive, 1)
}

func TestAssessmentsOfOlderStatesMakeNoLinkFlap(t *testing.T) {
	c := newTransitCluster(t)
	older := c.Clone()
	c.down = []string{c.getStream("s").Plan.Primary["east"] + ":" + c.getPrimaryTransit("s")}
	for range 10 {
		c.runStep()
		c.monitor.AssessHealth(c.now, older)
	}
	c.down = nil
	c.runFor(5 * time.Second)
	if generation := c.FindStream("s").LastGeneration; generation != 1 {
		t.Errorf("generation %d after one outage of 1 s, expected 1", generation)
	}
}
