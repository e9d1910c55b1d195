package history

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Both gateways play until 104 s, and east-a stops 0.2 s earlier.
func TestPartnerMakesUpForAnOutageAtTheEndOfThePlayout(t *testing.T) {
	f := newFixture(t)
	f.stream = version{ID: "match", Number: 1, Source: "studio", SourceSite: "studio"}
	f.stream.Hops = []hop{{Node: "studio", Parent: noParent}, {Node: "east-a", Site: "east"}, {Node: "east-b", Site: "east"}}
	f.addVersion(0, f.stream)
	f.addVersion(100, version{})
	f.addRecord("studio", 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordInputSpan, OnAirAt: f.getTime(10).UnixNano()})
	for node, end := range map[string]float64{"east-a": 103.8, "east-b": 104} {
		f.addRecord(node, 0, end, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverSpan, OnAirAt: f.getTime(14).UnixNano(), PlayoutDelay: 4 * time.Second})
	}
	for _, node := range []string{"studio", "east-b"} {
		f.addRecord(node, 0, 150, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
	}
	f.addRecord("east-a", 0, 103.8, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
	f.addRecord("east-a", 110, 150, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
	if actual, expected := f.formatReport(), "90 0 0, failover east-a 0"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}
