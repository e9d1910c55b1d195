package history

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestMaintenanceIsNotDowntime(t *testing.T) {
	for _, test := range []struct {
		name, target                                string
		drainedAt, undrainedAt, expectedDownSeconds float64
	}{
		{"window of the link", "east:r1", 10, 50, 0},
		{"window of its risk group", "duct", 10, 50, 0},
		{"window of its relay", "r1", 10, 50, 0},
		{"window of another link", "east:r2", 10, 50, 20},
		{"overrun", "east:r1", 10, 35, 5},
		{"drain after the failure", "east:r1", 25, 50, 20},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newStreamFixture(t, "")
			f.addLinkFailure("east", "r1", 20, 40)
			f.entries = append(f.entries, EncodeEvents([]api.Event{
				{Sequence: 1, Time: f.getTime(test.drainedAt), Kind: api.EventDrained, Subject: test.target},
				{Sequence: 2, Time: f.getTime(test.undrainedAt), Kind: api.EventUndrained, Subject: test.target},
			})...)
			f.commit()
			link := api.TopologyLink{A: "east", B: "r1", RiskGroups: []string{"duct"}}
			report := must.Get(BuildLinkHistory(t.Context(), f, link, Query{Now: time.Now(), To: f.getTime(100)}))
			if report.DownSeconds != test.expectedDownSeconds || report.MaintenanceSeconds != 20-test.expectedDownSeconds {
				t.Errorf("report is %+v, expected %v of the outage's 20 s as downtime", report, test.expectedDownSeconds)
			}
		})
	}
}
