package history

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// uploadAfterRestore stores records and a run of 100 s, of which the managers had confirmed 60 s before they were restored.
func (f *fixture) uploadAfterRestore(node string, records ...nodeapi.HistoryRecord) {
	f.commit()
	records = append(records, nodeapi.HistoryRecord{
		Kind: nodeapi.RecordRun, StartAt: f.getTime(0).UnixNano(), EndAt: f.getTime(100).UnixNano(), ConfirmedUntil: f.getTime(60).UnixNano(),
	})
	lost := must.Get(FindLostPeriods(f.t.Context(), f, node, records))
	silences := must.Get(FindLostSilences(f.t.Context(), f, f.state, node, lost))
	f.entries = EncodeRecords(time.Now().Add(time.Minute), node, slices.Concat(lost, silences, records))
	f.commit()
}

func TestSilenceInProgressAtABackupSurvivesTheRestore(t *testing.T) {
	f := newStreamFixture(t, "")
	create := admission.CreateStream{ID: "match", Spec: api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 1, AllowExposed: true}}
	must.Get(admission.Execute(admission.Input{State: f.state}, create))
	f.entries = nil
	f.addVersion(0, f.stream)
	f.addVersion(100, version{})
	for node, kind := range map[string]nodeapi.RecordKind{"studio": nodeapi.RecordInputSpan, "east": nodeapi.RecordReceiverSpan} {
		f.addRecord(node, 0, 30, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
		start := f.getTime(0).UnixNano()
		span := nodeapi.HistoryRecord{Kind: kind, IsOpen: true, StreamID: "match", StreamNumber: 1, StartAt: start, OnAirAt: start, SilentSince: f.getTime(20).UnixNano()}
		f.addRecord(node, 0, 21, span)
		span.Sequence, span.Revision, span.EndAt, span.SilentSince = f.sequence, 1, f.getTime(40).UnixNano(), 0
		f.uploadAfterRestore(node, span)
	}
	if actual, expected := f.formatReport(), "70 10 30, input-lost studio 10000"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestLinkOutageInProgressAtABackupLastsOnlyIfItsNodeRepeatsIt(t *testing.T) {
	for isStillDown, expectedSeconds := range map[bool]float64{false: 10, true: 50} {
		f := newFixture(t)
		f.addProcess("r1", 0, 30)
		f.addProcess("east", 0, 100)
		outage := nodeapi.HistoryRecord{Kind: nodeapi.RecordLinkDown, Link: "east", IsOpen: true, StartAt: f.getTime(20).UnixNano(), EndAt: f.getTime(20).UnixNano()}
		f.addRecord("r1", 20, 20, outage)
		if f.uploadAfterRestore("r1"); isStillDown {
			outage.Sequence = f.sequence
			f.uploadAfterRestore("r1", outage)
		}
		report := must.Get(BuildLinkHistory(t.Context(), f, api.TopologyLink{A: "east", B: "r1"}, Query{Now: f.getTime(100)}))
		if report.DownSeconds != expectedSeconds || report.UnknownSeconds != 30 {
			t.Errorf("still down %v: the report is %+v, expected down_s %v and unknown_s 30", isStillDown, report, expectedSeconds)
		}
	}
}

func TestLostTimeIsUnknownAlthoughTheGatewayStalledDuringTheRestore(t *testing.T) {
	f := newStreamFixture(t, "east")
	start := f.getTime(0).UnixNano()
	f.uploadAfterRestore("east", nodeapi.HistoryRecord{
		RecordID: nodeapi.RecordID{Sequence: 1}, Kind: nodeapi.RecordReceiverSpan, IsOpen: true, StreamID: "match", StreamNumber: 1,
		StartAt: start, OnAirAt: start, EndAt: f.getTime(100).UnixNano(),
	}, nodeapi.HistoryRecord{
		RecordID: nodeapi.RecordID{Sequence: 2}, Kind: nodeapi.RecordRun,
		StartAt: f.getTime(100.2).UnixNano(), EndAt: f.getTime(101).UnixNano(), ConfirmedUntil: f.getTime(60).UnixNano(),
	})
	if actual, expected := f.formatReport(), "41 0 60"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}
