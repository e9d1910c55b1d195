package history

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestReportOfAMonthHasTheTimesOfEachStream(t *testing.T) {
	f := newStreamFixture(t, "")
	f.commit()
	query := Query{Now: time.Now(), From: f.getTime(0).AddDate(0, 0, -30), To: f.getTime(200)}
	report := must.Get(ListStreamHistories(t.Context(), f, f.state, query))[0]
	if !report.StartAt.Equal(f.getTime(0)) || !report.EndAt.Equal(f.getTime(100)) {
		t.Errorf("the stream lasts from %v to %v, expected 100 s from %v", report.StartAt, report.EndAt, f.getTime(0))
	}
}
