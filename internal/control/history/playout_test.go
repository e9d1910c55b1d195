package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestOutageDuringTheLastPlayoutIsReported(t *testing.T) {
	addReceiver := func(f *fixture, id string, spanEnd, runEnd float64) {
		f.addRecord(id, 0, runEnd, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
		f.addRecord(id, 0, spanEnd, nodeapi.HistoryRecord{
			Kind: nodeapi.RecordReceiverSpan, IsOpen: spanEnd == runEnd, OnAirAt: f.getTime(3).UnixNano(), PlayoutDelay: 3 * time.Second,
		})
	}
	for name, test := range map[string]struct {
		apply func(*fixture)
		// expected has errored_s, and then each incident.
		expected string
	}{
		"only gateway": {func(f *fixture) { addReceiver(f, "east", 101, 101) }, "2, gateway-down 2000 200"},
		"played out":   {func(f *fixture) { addReceiver(f, "east", 100.5, 101) }, "0"},
		"suspended": {func(f *fixture) {
			f.stream.Hops, f.stream.SuspendedSites = f.stream.Hops[:2], []string{"east"}
			f.addVersion(99, f.stream)
			addReceiver(f, "east", 98.9, 101)
		}, "0, suspended 1000 0"},
		"pair": {func(f *fixture) {
			f.stream.Hops = append(f.stream.Hops, hop{Node: "east-b", Parent: 1, Site: "east"})
			f.addVersion(1, f.stream)
			addReceiver(f, "east", 101, 101)
			addReceiver(f, "east-b", 102.9, 110)
		}, "0, failover 0 0"},
	} {
		f := newStreamFixture(t, "east")
		test.apply(f)
		f.addLinkFailure("r1", "east", 101, 105)
		f.addRecord("east", 105, 110, nodeapi.HistoryRecord{RecordID: nodeapi.RecordID{Boot: 105}, Kind: nodeapi.RecordRun})
		f.commit()
		report := must.Get(BuildStreamHistory(t.Context(), f, f.state, "match", Query{Now: time.Now(), MaxIncidentCount: 10}))
		actual := fmt.Sprint(report.Receivers["east"].ErroredSeconds)
		for _, fault := range report.Incidents {
			actual += fmt.Sprintf(", %s %d %d", fault.Cause, fault.DurationMs, fault.LostCount)
		}
		if actual != test.expected {
			t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
		}
	}
}
