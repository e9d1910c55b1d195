package history

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestTotalsCoverThePeriodThatTheReportStates(t *testing.T) {
	f := newStreamFixture(t, "")
	f.commit()
	report := must.Get(BuildStreamHistory(t.Context(), f, f.state, "match", Query{Now: time.Now(), To: f.getTime(10.0005)}))
	if seconds := report.Receivers["east"].OnAirSeconds; !report.To.Equal(f.getTime(10)) || seconds != 10 {
		t.Errorf("on_air_s is %d in a period of %v, expected 10 in 10s", seconds, report.To.Sub(report.From))
	}
}
