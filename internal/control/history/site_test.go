package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/must"
)

// formatReport returns on_air_s, errored_s and unknown_s of east, and then each incident.
func (f *fixture) formatReport() string {
	f.commit()
	report := must.Get(BuildStreamHistory(f.t.Context(), f, f.state, "match", Query{Now: time.Now(), MaxIncidentCount: 10}))
	totals := report.Receivers["east"]
	text := fmt.Sprint(totals.OnAirSeconds, totals.ErroredSeconds, totals.UnknownSeconds)
	for _, fault := range report.Incidents {
		text += fmt.Sprintf(", %s %s %d", fault.Cause, fault.Target, fault.DurationMs)
	}
	return text
}

func TestTimeBeforeTheFirstMessageIsErroredOnlyInABooking(t *testing.T) {
	for isBooked, expected := range map[bool]string{false: "70 0 0", true: "90 20 0, input-lost studio 20000"} {
		f := newStreamFixture(t, "")
		if f.entries = nil; isBooked {
			f.stream.StartAt = f.getTime(10).UnixNano()
		}
		f.addVersion(0, f.stream)
		f.addVersion(100, version{})
		for node, kind := range map[string]nodeapi.RecordKind{"studio": nodeapi.RecordInputSpan, "east": nodeapi.RecordReceiverSpan} {
			f.addRecord(node, 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
			f.addRecord(node, 0, 100, nodeapi.HistoryRecord{Kind: kind, OnAirAt: f.getTime(30).UnixNano()})
		}
		if actual := f.formatReport(); actual != expected {
			t.Errorf("booked %v: got %q, expected %q", isBooked, actual, expected)
		}
	}
}

func TestSuspensionIsAnIncidentWithoutErroredSeconds(t *testing.T) {
	f := newStreamFixture(t, "")
	f.addVersion(60, f.stream)
	f.stream.Hops[2].Site, f.stream.SuspendedSites = "", []string{"east"}
	f.addVersion(40, f.stream)
	if actual, expected := f.formatReport(), "80 0 0, suspended  20000"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestTimeThatTheManagersHaveLostIsUnknown(t *testing.T) {
	// The node's upload covers 100 s, of which the managers had confirmed 60.
	for storedUntil, expected := range map[float64]string{0: "40 0 60", 20: "60 0 40", 60: "100 0 0"} {
		f := newStreamFixture(t, "east")
		if storedUntil > 0 {
			f.addProcess("east", 0, storedUntil)
		}
		f.commit()
		run := nodeapi.HistoryRecord{Kind: nodeapi.RecordRun, StartAt: f.getTime(0).UnixNano(), ConfirmedUntil: f.getTime(60).UnixNano()}
		f.entries = EncodeRecords(time.Now(), "east", must.Get(FindLostPeriods(t.Context(), f, "east", []nodeapi.HistoryRecord{run})))
		if f.addProcess("east", 0, 100); f.formatReport() != expected {
			t.Errorf("with %v s stored: got %q, expected %q", storedUntil, f.formatReport(), expected)
		}
	}
}

func TestOpenRecordOutlastsTheHorizon(t *testing.T) {
	f := newFixture(t)
	f.origin = time.Unix(0, f.GetHorizon()).Add(-nodeapi.RecordRefreshInterval)
	f.addRecord("east", 0, 1, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverSpan})
	f.addRecord("east", 0, 1, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverSpan, IsOpen: true})
	f.commit()
	if stored := decodeEntries[record](must.Get(f.Scan(t.Context(), []archive.Range{{Prefix: streamRecordPrefix}}))[0]); len(stored) != 1 || !stored[0].IsOpen {
		t.Errorf("the archive has %+v, expected only the open record", stored)
	}
}
