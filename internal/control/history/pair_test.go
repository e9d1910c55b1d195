package history

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// newPairFixture has a stream to the pair east. Its encoder starts at 10 s, and east-b plays it from 14 s until 100 s.
func newPairFixture(t *testing.T, unusedGateways ...string) *fixture {
	f := newFixture(t)
	f.stream = version{ID: "match", Number: 1, Source: "studio", SourceSite: "studio", UnusedGateways: unusedGateways}
	f.stream.Hops = []hop{{Node: "studio", Parent: noParent}, {Node: "backup"}, {Node: "east-a", Site: "east"}, {Node: "east-b", Site: "east"}}
	f.addVersion(0, f.stream)
	f.addVersion(100, version{})
	for _, node := range []string{"studio", "backup", "east-b"} {
		f.addRecord(node, 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
	}
	f.addRecord("studio", 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordInputSpan, OnAirAt: f.getTime(10).UnixNano()})
	for _, node := range []string{"east-a", "east-b"} {
		f.addRecord(node, 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverSpan, OnAirAt: f.getTime(14).UnixNano(), PlayoutDelay: 4 * time.Second})
	}
	return f
}

func (f *fixture) addStall(node string, start, end float64) {
	f.addRecord(node, 0, start, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
	f.addRecord(node, end, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
}

func TestPartnerWithoutOutputsDoesNotMakeUpForAnOutage(t *testing.T) {
	f := newPairFixture(t, "east-b")
	f.addRecord("east-b", 14, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverIncident, Cause: api.CauseNoOutput})
	f.addStall("east-a", 40, 50)
	if actual, expected := f.formatReport(), "86 10 0, gateway-down east-a 10000"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestOutageBeforeTheFirstMessageIsDueIsAFailover(t *testing.T) {
	for _, start := range []float64{5, 11} {
		f := newPairFixture(t)
		f.addStall("east-a", start, 20)
		if actual, expected := f.formatReport(), "86 0 0, failover east-a 0"; actual != expected {
			t.Errorf("with a stall from %v s: got %q, expected %q", start, actual, expected)
		}
	}
}

func TestRemovalOfTheInputInUseIsASwitch(t *testing.T) {
	f := newPairFixture(t)
	f.addRecord("backup", 0, 40, nodeapi.HistoryRecord{Kind: nodeapi.RecordInputSpan, OnAirAt: f.getTime(10).UnixNano()})
	f.addRecord("east-b", 44, 44.05, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverIncident, Cause: api.CauseGatewayDown})
	if actual, expected := f.formatReport(), "86 1 14, source-switch backup 50"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestRemovalOfTheInputInUseIsASwitchBeforeTheNextUpload(t *testing.T) {
	f := newPairFixture(t)
	f.stream.Hops[1].Node = "spare"
	f.addVersion(1, f.stream)
	f.addRecord("spare", 0, 40.01, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
	f.addRecord("spare", 0, 40, nodeapi.HistoryRecord{Kind: nodeapi.RecordInputSpan, OnAirAt: f.getTime(10).UnixNano()})
	f.addRecord("east-b", 44, 44.05, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverIncident, Cause: api.CauseGatewayDown})
	if actual, expected := f.formatReport(), "86 1 14, source-switch spare 50"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

// newLatePairFixture has a stream that flows from 10 s, and that the pair east receives from 40 s. east-a stalls from 30 to 60 s.
// The first message arrives at east-b at arrivalTime, and its latency is 4 s.
func newLatePairFixture(t *testing.T, editEarlier func(*version), arrivalTime float64) *fixture {
	f := newPairFixture(t)
	earlier := f.stream
	earlier.Hops, f.entries = earlier.Hops[:2], nil
	editEarlier(&earlier)
	f.addVersion(0, earlier)
	f.addVersion(40, f.stream)
	f.addVersion(100, version{})
	for _, node := range []string{"studio", "east-b"} {
		f.addRecord(node, 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
	}
	f.addStall("east-a", 30, 60)
	f.addRecord("studio", 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordInputSpan, OnAirAt: f.getTime(10).UnixNano()})
	for node, times := range map[string][2]float64{"east-a": {60, 60}, "east-b": {40, arrivalTime}} {
		f.addRecord(node, times[0], 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverSpan, OnAirAt: f.getTime(times[1] + 4).UnixNano(), PlayoutDelay: 4 * time.Second})
	}
	return f
}

func TestPairThatJoinsDuringAnOutageHasAFailover(t *testing.T) {
	for name, test := range map[string]struct {
		editEarlier func(*version)
		expected    string
	}{
		"added":   {func(*version) {}, "56 0 0, failover east-a 0"},
		"resumed": {func(v *version) { v.SuspendedSites = []string{"east"} }, "56 0 0, suspended  44100, failover east-a 0"},
	} {
		if actual := newLatePairFixture(t, test.editEarlier, 40.1).formatReport(); actual != test.expected {
			t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestOutageEndsWhenThePartnerDelivers(t *testing.T) {
	f := newLatePairFixture(t, func(*version) {}, 45)
	if actual, expected := f.formatReport(), "60 9 0, gateway-down east-a 9000"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestFaultOfOneGatewayIsNoErrorWhileTheOutputsAreTaken(t *testing.T) {
	f := newPairFixture(t)
	f.addStall("east-a", 40, 50)
	for _, absence := range []struct {
		node       string
		start, end float64
	}{{"east-a", 30, 39.9}, {"east-a", 50, 60}, {"east-b", 30, 60}} {
		f.addRecord(absence.node, absence.start, absence.end, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverIncident, Cause: api.CauseNoOutput})
	}
	if actual, expected := f.formatReport(), "56 0 0, no-output east-a 30000, failover east-a 0"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestGatewayIsNotJudgedWhileItsSiteLacksIt(t *testing.T) {
	for name, period := range map[string][2]float64{"added": {60, 100}, "removed": {0, 5}} {
		f := newPairFixture(t)
		single := f.stream
		single.Hops, f.entries = single.Hops[:3], nil
		if period[0] > 0 {
			f.addVersion(0, single)
		}
		if f.addVersion(period[0], f.stream); period[1] < 100 {
			f.addVersion(period[1], single)
		}
		f.addVersion(100, version{})
		for _, node := range []string{"studio", "east-a"} {
			f.addRecord(node, 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
		}
		f.addRecord("studio", 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordInputSpan, OnAirAt: f.getTime(10).UnixNano()})
		f.addRecord("east-a", 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverSpan, OnAirAt: f.getTime(14).UnixNano(), PlayoutDelay: 4 * time.Second})
		f.addStall("east-b", 20, 30)
		f.addRecord("east-b", period[0], period[1], nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverSpan})
		if actual, expected := f.formatReport(), "86 0 0"; actual != expected {
			t.Errorf("%s: got %q, expected %q", name, actual, expected)
		}
	}
}

func TestRestartOfTheOnlyLiveSourceGatewayIsNoSwitch(t *testing.T) {
	for backupEnd, expected := range map[float64]string{30: "86 4 0, gateway-down studio 4000", 100: "86 4 0, source-switch studio 4000"} {
		f := newPairFixture(t)
		f.entries = nil
		f.addVersion(0, f.stream)
		f.addVersion(100, version{})
		f.addStall("studio", 40, 43)
		f.addRecord("backup", 0, backupEnd, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
		for _, node := range []string{"studio", "backup"} {
			f.addRecord(node, 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordInputSpan, OnAirAt: f.getTime(10).UnixNano()})
		}
		for _, node := range []string{"east-a", "east-b"} {
			f.addRecord(node, 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
			f.addRecord(node, 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverSpan, OnAirAt: f.getTime(14).UnixNano(), PlayoutDelay: 4 * time.Second})
			f.addRecord(node, 44, 48, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverIncident, Cause: api.CauseSourceSwitch})
		}
		if actual := f.formatReport(); actual != expected {
			t.Errorf("with a backup that runs until %v s: got %q, expected %q", backupEnd, actual, expected)
		}
	}
}
