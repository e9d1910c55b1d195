package history

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestDeletionLeavesAnEarlierPeriodUnchanged(t *testing.T) {
	f := newStreamFixture(t, "")
	f.stream.ID, f.stream.PreemptedBy = "displaced", "match"
	f.addVersion(10, f.stream)
	f.addVersion(90, version{})
	f.commit()
	report := f.listHistories(Query{Now: time.Now(), From: f.getTime(0), To: f.getTime(50)})[0]
	if totals := report.Receivers["east"]; totals.ErroredSeconds != 40 {
		t.Errorf("stream %s has the totals %+v, expected 40 errored seconds", report.ID, totals)
	}
}

func TestReportCoversTheStreamThatARestoreBroughtBack(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		f := newStreamFixture(t, "")
		f.addVersion(200, f.stream)
		if isDeleted {
			f.addVersion(300, version{})
		} else {
			spec := api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 1, AllowExposed: true}
			must.Get(admission.Execute(admission.Input{State: f.state}, admission.CreateStream{ID: "match", Spec: spec}))
		}
		f.stream.Number, f.stream.Labels = 2, nil
		f.addVersion(150, f.stream)
		f.commit()
		query := Query{Now: f.getTime(300)}
		for _, report := range append(f.listHistories(query), must.Get(BuildStreamHistory(t.Context(), f, f.state, "match", query))) {
			if !report.From.Equal(f.getTime(0)) || !report.To.Equal(query.Now) || len(report.Labels) != 1 {
				t.Errorf("isDeleted is %v: got %+v, expected the 300 s and the label of the restored stream", isDeleted, report)
			}
		}
	}
}

func TestLabelTotalsCoverTheTimeWithTheLabel(t *testing.T) {
	for _, isRecreated := range []bool{false, true} {
		f := newStreamFixture(t, "")
		f.stream.Labels = map[string]string{"event": "cup"}
		expected := map[string]int64{"event=final": 30, "event=cup": 70}
		if isRecreated {
			f.stream.Number, expected = 2, map[string]int64{"event=final": 100, "event=cup": 20}
			f.addVersion(110, f.stream)
			f.addVersion(130, version{})
			f.addProcess("studio", 110, 130)
			f.addProcess("east", 110, 130)
		} else {
			f.addVersion(30.5, f.stream)
		}
		f.commit()
		totals := api.NewStreamHistoryList(f.listHistories(Query{Now: time.Now()})).LabelTotals
		for label, seconds := range expected {
			if totals[label].OnAirSeconds != seconds {
				t.Errorf("isRecreated is %v: %s has the totals %+v, expected %d s on air", isRecreated, label, totals[label], seconds)
			}
		}
	}
}
