package admission_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func TestALinkShowsTheDiagnosisOfEitherEnd(t *testing.T) {
	for _, diagnosingID := range []string{"w1", "t2"} {
		c := newCluster(t, newTransitTopology(100))
		c.down = []string{"w1:t2"}
		c.editReport = func(id string, report *nodeapi.Report) bool {
			for index, link := range report.Links {
				if id == diagnosingID && !link.Up {
					report.Links[index].DownReason, report.Links[index].DownDetail = "certificate", "expired"
				}
			}
			return true
		}
		c.runFor(time.Second)
		link, _ := c.Graph().FindLink("w1:t2")
		health := c.newInput().Health
		if _, reason := health.GetLinkHealth(link); reason != "certificate" || health.GetLinkDownDetail(link) != "expired" {
			t.Errorf("reason %q and detail %q, expected the diagnosis of %s", reason, health.GetLinkDownDetail(link), diagnosingID)
		}
	}
}

func TestStagedAndAppliedStatesShareOneAssessment(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	c.runFor(time.Second)
	before, staged := c.monitor.GetRecentHealth(c.now, c.State), c.Clone()
	command := &state.Command{TopologyVersion: c.TopologyVersion(), Outage: &state.OutageChange{Down: []string{"t1"}}}
	if err := errors.Join(staged.Stage(command), c.Apply(c.Position(), command)); err != nil {
		t.Fatal(err)
	}
	ofStaged, ofApplied := c.monitor.GetRecentHealth(c.now, staged), c.monitor.GetRecentHealth(c.now, c.State)
	if ofStaged == before || ofApplied != ofStaged {
		t.Errorf("the assessments are %p, %p and %p, expected a new one after the outage for both states", before, ofStaged, ofApplied)
	}
}

func TestConcurrentReportsOfOneNodeLoseNoFinish(t *testing.T) {
	const reportCount = 64
	c := newCluster(t, newTransitTopology(100))
	var reports sync.WaitGroup
	for number := range uint32(reportCount) {
		reports.Go(func() {
			c.monitor.RecordReport(c.now, "west", nodeapi.Report{Finishes: map[uint32]api.Finish{number: {Count: 1}}})
		})
	}
	reports.Wait()
	west, _ := c.Graph().FindNode("west")
	health := c.newInput().Health
	for number := range uint32(reportCount) {
		if finish := health.GetLastFinish(west, number); finish.Count != 1 {
			t.Errorf("stream %d has the finish %+v, expected a count of 1", number, finish)
		}
	}
}
