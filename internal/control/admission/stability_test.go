package admission_test

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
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

func TestDegradedLinkIsBypassedOrExposed(t *testing.T) {
	c := newTransitCluster(t)
	c.degradeLink(c.getStream("s").Plan.Primary["east"], c.getPrimaryTransit("s"), func() bool { return true })
	c.runFor(15 * time.Second)
	var symptom error
	if stream := c.getStream("s"); stream.Generation == stream.BaseGeneration && len(stream.ExposedFailures) == 0 {
		symptom = errors.New("the stream has neither a bypass nor exposed_failures after 15 s on a degraded link")
	}
	knownbug.ExpectFailure(t, "unstable-links", symptom)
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
