package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

func TestLinkEventsArePairedThroughARelaysRestart(t *testing.T) {
	for name, stages := range map[string][][]string{
		"a link fails first":       {{"w1:t1"}, {"t1"}, nil},
		"and also returns last":    {{"w1:t1"}, {"t1"}, {"w1:t1"}, nil},
		"a link only returns last": {{"t1"}, {"w1:t1"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, newTransitTopology(100))
			for _, c.down = range stages {
				expectIDs(t, "link-up before the link is up", c.listEventSubjects(api.EventLinkUp))
				c.runFor(time.Second)
				c.replaceLeader()
			}
			link, _ := c.Graph().FindLink("w1:t1")
			expectIDs(t, "link-down", c.listEventSubjects(api.EventLinkDown), c.Graph().LinkID(link))
			expectIDs(t, "link-up", c.listEventSubjects(api.EventLinkUp), c.Graph().LinkID(link))
		})
	}
}
