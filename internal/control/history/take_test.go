package history

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

func TestOutageDuringATakeCountsForTheTakerAlone(t *testing.T) {
	for name, test := range map[string]struct {
		isTaker            bool
		takeStart, takeEnd float64
		expected           string
	}{
		"taker":                        {true, 20, 80, "100 10 0, gateway-down east 10000"},
		"taker after its take":         {true, 20, 30, "90 0 0"},
		"owner":                        {false, 20, 80, "90 0 0"},
		"owner whose outputs return":   {false, 20, 46, "94 4 0, gateway-down east 4000"},
		"owner before its booked take": {false, 70, 80, "100 10 0, gateway-down east 10000"},
	} {
		f := newStreamFixture(t, "east")
		f.addProcess("east", 0, 40)
		f.addProcess("east", 50, 100)
		f.addLinkFailure("r1", "east", 40, 50)
		takes := []takePeriod{{Site: "east", StartAt: f.getTime(test.takeStart).UnixNano(), EndAt: f.getTime(test.takeEnd).UnixNano()}}
		if test.isTaker {
			f.stream.OnDemandSites, f.stream.Takes = []string{"east"}, takes
		} else {
			f.stream.Loans = takes
		}
		f.addVersion(1, f.stream)
		if actual := f.formatReport(); actual != test.expected {
			t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestGatewayOfAPairThatStopsDuringATakeLeavesTheOwnerAvailable(t *testing.T) {
	f := newPairFixture(t)
	f.stream.Loans = []takePeriod{{Site: "east", StartAt: f.getTime(30).UnixNano(), EndAt: f.getTime(60).UnixNano()}}
	f.addVersion(1, f.stream)
	for _, node := range []string{"east-a", "east-b"} {
		f.addRecord(node, 30, 60, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverIncident, Cause: api.CauseNoOutput})
	}
	f.addStall("east-a", 40, 50)
	if actual, expected := f.formatReport(), "56 0 0,"; !strings.HasPrefix(actual, expected) {
		t.Errorf("got %q, expected the prefix %q", actual, expected)
	}
}

func TestTakeWithoutAPathCountsOnlyTheMessagesThatNeverArrive(t *testing.T) {
	for name, test := range map[string]struct {
		// firstIngest is when the first message was ingested. It leaves the gateway at 30 s.
		firstIngest       float64
		expectedCause     api.Cause
		expectedLostCount uint64
	}{
		"no backlog":      {30, api.CauseNetworkLoss, 1000},
		"partial backlog": {26, api.CauseNetworkLoss, 600},
		"whole backlog":   {20, api.CauseLate, 0},
	} {
		f := newStreamFixture(t, "east")
		f.stream.OnDemandSites = []string{"east"}
		f.stream.Takes = []takePeriod{{Site: "east", StartAt: f.getTime(20).UnixNano(), EndAt: f.getTime(100).UnixNano()}}
		f.addVersion(1, f.stream)
		f.addRecord("east", 0, 100, nodeapi.HistoryRecord{Kind: nodeapi.RecordRun})
		f.addRecord("east", 20, 100, nodeapi.HistoryRecord{
			Kind: nodeapi.RecordReceiverSpan, IsOpen: true, MessageRate: 100, OnAirAt: f.getTime(30).UnixNano(),
			FirstIngest: nodeapi.IngestTime(test.firstIngest * 1e6), MarkIngest: 90e6, MarkAt: f.getTime(90).UnixNano(),
		})
		f.commit()
		incidents := f.listHistories(Query{Now: time.Now(), MaxIncidentCount: 10})[0].Incidents
		if len(incidents) != 1 || incidents[0].Cause != test.expectedCause || incidents[0].LostCount != test.expectedLostCount {
			t.Errorf("%s: got %+v, expected one incident with cause %s and lost_count %d", name, incidents, test.expectedCause, test.expectedLostCount)
		}
	}
}
