package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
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
