package history

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/archive"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// fixture is an archive with hand-written records. Its times are seconds after origin.
type fixture struct {
	*archive.Archive
	t        testing.TB
	database *archive.Database
	state    *state.State
	origin   time.Time
	entries  []archive.Entry
	stream   version
	sequence uint64
}

func newFixture(t testing.TB) *fixture {
	logger := slog.New(slog.DiscardHandler)
	f := &fixture{t: t, state: state.New(), origin: time.Now().Add(time.Hour - api.HistoryRetention).Truncate(time.Second)}
	f.database = must.Get(archive.OpenDatabase(filepath.Join(t.TempDir(), "history.db"), archive.Limits{Retention: api.HistoryRetention}, logger))
	t.Cleanup(func() { _ = f.database.Close() })
	f.Archive = archive.New(archive.Config{Database: f.database, ListPeers: func() []archive.Peer { return nil }})
	if err := f.state.Apply(nodeapi.Position{Index: 1}, &state.Command{Topology: new(must.Get(topology.Parse("mesh", []byte(testTopology))))}); err != nil {
		t.Fatal(err)
	}
	return f
}

const testTopology = `
relays: [{id: r1}]
sites: [{id: studio}, {id: east}]
links: [{a: studio, b: r1, capacity_mbps: 100, delay_ms: 1}, {a: east, b: r1, capacity_mbps: 100, delay_ms: 1}]
`

func (f *fixture) getTime(seconds float64) time.Time {
	return f.origin.Add(time.Duration(seconds * 1e9))
}

// addRecord stores a record of the first boot, unless stored has another.
func (f *fixture) addRecord(node string, start, end float64, stored nodeapi.HistoryRecord) {
	f.sequence++
	stored.Sequence, stored.StreamID, stored.StreamNumber = f.sequence, f.stream.ID, f.stream.Number
	stored.StartAt, stored.EndAt = f.getTime(start).UnixNano(), f.getTime(end).UnixNano()
	f.entries = append(f.entries, EncodeRecords(time.Now(), node, []nodeapi.HistoryRecord{stored})...)
}

func (f *fixture) addVersion(at float64, stored version) {
	stored.ID, stored.Number, stored.At = f.stream.ID, f.stream.Number, f.getTime(at).UnixNano()
	f.entries = stored.appendTo(f.entries)
}

// addProcess stores a run, in which a gateway is on air with 100 messages a second.
func (f *fixture) addProcess(node string, start, end float64) {
	id, kind := nodeapi.RecordID{Boot: uint64(start)}, nodeapi.RecordReceiverSpan
	if f.addRecord(node, start, end, nodeapi.HistoryRecord{RecordID: id, Kind: nodeapi.RecordRun}); node == "studio" {
		kind = nodeapi.RecordInputSpan
	}
	if !strings.HasPrefix(node, "r") {
		f.addRecord(node, start, end, nodeapi.HistoryRecord{RecordID: id, Kind: kind, IsOpen: true, OnAirAt: f.getTime(start).UnixNano(), MessageRate: 100})
	}
}

func (f *fixture) addLinkFailure(node, peer string, start, end float64) {
	f.addRecord(node, start, end, nodeapi.HistoryRecord{Kind: nodeapi.RecordLinkDown, Link: peer, Detail: "timeout"})
}

func (f *fixture) commit() {
	if err := f.database.Put(f.t.Context(), f.entries); err != nil {
		f.t.Fatal(err)
	}
	f.entries = f.entries[:0]
}

func (f *fixture) listHistories(query Query) (histories []api.StreamHistory) {
	err := VisitStreamHistories(f.t.Context(), f, f.state, query, func(report api.StreamHistory) error {
		histories = append(histories, report)
		return nil
	})
	if err != nil {
		f.t.Fatal(err)
	}
	return histories
}

// newStreamFixture has a stream of 100 s from studio through r1 to east. Every node but restartedID runs throughout.
func newStreamFixture(t *testing.T, restartedID string) *fixture {
	f := newFixture(t)
	f.stream = version{ID: "match", Number: 1, Source: "studio", SourceSite: "studio", Labels: map[string]string{"event": "final"}}
	f.stream.Hops = []hop{{Node: "studio", Parent: noParent}, {Node: "r1", Parent: 0}, {Node: "east", Parent: 1, Site: "east"}}
	f.addVersion(0, f.stream)
	f.addVersion(100, version{})
	for _, node := range f.stream.Hops {
		if node.Node != restartedID {
			f.addProcess(node.Node, 0, 100)
		}
	}
	return f
}

func TestStreamHistoryNamesTheCause(t *testing.T) {
	restart := func(f *fixture, node string, end, start float64) {
		f.addProcess(node, 0, end)
		f.addProcess(node, start, 100)
	}
	addIncident := func(f *fixture, cause api.Cause, start, end float64, lostCount uint64) {
		f.addRecord("east", start, end, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverIncident, Cause: cause, LostCount: lostCount})
	}
	for name, test := range map[string]struct {
		restartedID string
		apply       func(*fixture)
		// expected has on_air_s, errored_s and unknown_s, and then each incident.
		expected string
	}{
		"no fault": {"", func(*fixture) {}, "100 0 0"},
		"encoder":  {"", func(f *fixture) { addIncident(f, api.CauseInputLost, 10.5, 13.5, 0) }, "100 4 0, input-lost studio 3000 0"},
		"circuit": {"", func(f *fixture) {
			f.addLinkFailure("east", "r1", 10, 20)
			addIncident(f, api.CauseNetworkLoss, 10, 20, 777)
		}, "100 10 0, network-loss east:r1 10000 777"},
		"relay": {"r1", func(f *fixture) {
			restart(f, "r1", 10, 20)
			f.addLinkFailure("east", "r1", 10, 20)
		}, "100 0 0, failover r1 0 0"},
		"link of a plan whose version is late": {"", func(f *fixture) {
			f.addVersion(10.1, f.stream)
			f.stream.Hops[2].LinkID = "bypass"
			f.addVersion(5, f.stream)
			f.addLinkFailure("east", "r1", 10, 20)
		}, "100 0 0, failover east:r1 0 0"},
		"receiving gateway": {"east", func(f *fixture) {
			restart(f, "east", 10, 15)
			f.addLinkFailure("r1", "east", 10.25, 15.25)
		}, "100 5 0, gateway-down east 4750 475"},
		"gateway that lost its spool": {"east", func(f *fixture) {
			restart(f, "east", 10, 60)
			f.addLinkFailure("r1", "east", 50, 60)
		}, "60 10 40, gateway-down east 10000 1000"},
		"gateway without records": {"east", func(f *fixture) { f.addProcess("east", 0, 30) }, "30 0 70"},
		"spool overflow":          {"", func(f *fixture) { f.addRecord("east", 10, 30, nodeapi.HistoryRecord{Kind: nodeapi.RecordOverflow}) }, "80 0 20"},
		"source gateway during a stall": {"studio", func(f *fixture) {
			restart(f, "studio", 30, 31)
			addIncident(f, api.CauseGatewayDown, 10, 31, 2100)
		}, "100 21 0, input-lost studio 20000 0, gateway-down studio 1000 100"},
		"input errors": {"", func(f *fixture) {
			f.addRecord("studio", 10.5, 10.5, nodeapi.HistoryRecord{Kind: nodeapi.RecordInputIncident, Cause: api.CauseInputErrors})
		}, "100 1 0, input-errors studio 0 0"},
		"dead standby input": {"", func(f *fixture) {
			f.addRecord("studio", 10, 20, nodeapi.HistoryRecord{Kind: nodeapi.RecordInputIncident, Cause: api.CauseInputLost, IsRedundant: true})
		}, "100 0 0, input-lost studio 10000 0"},
		"one gateway of a pair": {"east", func(f *fixture) {
			f.stream.Hops = append(f.stream.Hops, hop{Node: "east-b", Parent: 2, Site: "east"})
			f.addVersion(1, f.stream)
			f.addProcess("east-b", 0, 100)
			restart(f, "east", 10, 15)
			f.addLinkFailure("east-b", "east", 10, 15)
		}, "100 0 0, failover east 0 0"},
		"pre-emption": {"", func(f *fixture) {
			f.addVersion(60, f.stream)
			f.stream.PreemptedBy = "final"
			f.addVersion(40, f.stream)
		}, "100 20 0, preempted  20000 0"},
		"scheduled pre-emption": {"", func(f *fixture) {
			f.addVersion(60, f.stream)
			f.stream.PreemptedBy = "final"
			f.addVersion(45, f.stream)
			f.stream.PreemptedBy, f.stream.PendingPreemptor, f.stream.EndAt = "", "final", f.getTime(40).UnixNano()
			f.addVersion(30, f.stream)
		}, "100 20 0, preempted  20000 0"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture(t, test.restartedID)
			test.apply(f)
			f.commit()
			report := must.Get(BuildStreamHistory(t.Context(), f, f.state, "match", Query{Now: time.Now(), MaxIncidentCount: 10}))
			totals := report.Receivers["east"]
			actual := fmt.Sprint(totals.OnAirSeconds, totals.ErroredSeconds, totals.UnknownSeconds)
			for _, fault := range report.Incidents {
				actual += fmt.Sprintf(", %s %s %d %d", fault.Cause, fault.Target, fault.DurationMs, fault.LostCount)
			}
			if actual != test.expected || totals.Availability != float64(totals.OnAirSeconds-totals.ErroredSeconds)/100 {
				t.Errorf("got %q with availability %v, expected %q", actual, totals.Availability, test.expected)
			}
		})
	}
}

func TestListSelectsByLabelSiteAndTime(t *testing.T) {
	f := newStreamFixture(t, "")
	f.commit()
	for index, query := range []Query{
		{Labels: []string{"event=final"}, Site: "east", From: f.getTime(90)},
		{Labels: []string{"event=other"}}, {Site: "west"}, {From: f.getTime(101)}, {To: f.getTime(-1)},
	} {
		query.Now = time.Now()
		reports := f.listHistories(query)
		if (len(reports) == 1) != (index == 0) || (index == 0 && reports[0].Receivers["east"].OnAirSeconds != 10) {
			t.Errorf("query %d: got %+v", index, reports)
		}
	}
}

func TestLinkHistorySeparatesTheCarrierFromTheNodes(t *testing.T) {
	f := newStreamFixture(t, "east")
	f.addProcess("east", 0, 50)
	f.addProcess("east", 70, 100)
	f.addLinkFailure("east", "r1", 10, 17)
	f.addLinkFailure("r1", "east", 11, 18)
	f.addLinkFailure("r1", "east", 50, 71)
	f.commit()
	report := must.Get(BuildLinkHistory(t.Context(), f, api.TopologyLink{A: "east", B: "r1"}, Query{Now: time.Now(), To: f.getTime(100)}))
	if len(report.Outages) != 2 || report.Outages[1].Cause != api.OutageNodeDown || report.DownSeconds != 8 || report.MonitoredSeconds != 79 ||
		report.Availability != 1-report.DownSeconds/79 || report.UnknownSeconds != 21 {
		t.Errorf("got %+v", report)
	}
}

func TestEventsOutlastTheReplicatedLog(t *testing.T) {
	f := newFixture(t)
	var events []api.Event
	for index, kind := range []api.EventKind{api.EventStreamCreated, api.EventNodeDown, api.EventInputLost, api.EventNodeUp, api.EventStreamDeleted} {
		events = append(events, api.Event{Sequence: uint64(index + 1), Time: f.getTime(float64(index/2) + 0.5).UTC(), Kind: kind, Subject: "east"})
	}
	f.entries = EncodeEvents(events)
	f.commit()
	for _, test := range []struct {
		query    EventQuery
		expected []api.Event
	}{
		{EventQuery{EventFilter: api.EventFilter{Stream: "east"}, SelectsNewest: true}, []api.Event{events[2], events[4]}},
		{EventQuery{EventFilter: api.EventFilter{Target: "east", Until: f.getTime(1)}}, events[1:2]},
		{EventQuery{EventFilter: api.EventFilter{Since: events[2].Time}, After: 3}, events[3:]},
	} {
		test.query.Limit = 2
		if actual := must.Get(ListEvents(t.Context(), f, f.state, test.query)); !slices.Equal(actual, test.expected) {
			t.Errorf("%+v: got %+v", test.query, actual)
		}
	}
}

func TestPagesByUntilAndAfterSkipNoEvent(t *testing.T) {
	f, events := newFixture(t), make([]api.Event, 2*minEventPageSize)
	for index := range events {
		events[index] = api.Event{Sequence: uint64(index + 1), Time: f.getTime(float64(index)).UTC(), Kind: api.EventNodeDown}
	}
	f.entries = EncodeEvents(events)
	f.commit()
	for expected := range slices.Chunk(events, 300) {
		query := EventQuery{EventFilter: api.EventFilter{Until: time.Now()}, After: expected[0].Sequence - 1, Limit: 300}
		if actual := must.Get(ListEvents(t.Context(), f, f.state, query)); !slices.Equal(actual, expected) {
			t.Errorf("the page after %d has %d events, expected the next %d", query.After, len(actual), len(expected))
		}
	}
}

// The span that is open revises its rate, which must not change the loss of an earlier outage.
func TestLossOfAPastOutageIgnoresALaterMessageRate(t *testing.T) {
	for _, restartedID := range []string{"east", "studio"} {
		f := newStreamFixture(t, restartedID)
		f.addProcess(restartedID, 0, 10)
		f.addProcess(restartedID, 20, 100)
		if f.addLinkFailure("r1", restartedID, 10, 20); restartedID == "studio" {
			f.addRecord("east", 10, 20, nodeapi.HistoryRecord{Kind: nodeapi.RecordReceiverIncident})
		}
		f.addRecord("studio", 50, 100, nodeapi.HistoryRecord{RecordID: nodeapi.RecordID{Boot: 20}, Kind: nodeapi.RecordInputSpan, OnAirAt: f.getTime(50).UnixNano(), MessageRate: 2000})
		f.commit()
		incidents := must.Get(BuildStreamHistory(t.Context(), f, f.state, "match", Query{Now: time.Now(), MaxIncidentCount: 10})).Incidents
		if len(incidents) != 1 || incidents[0].LostCount != 1000 {
			t.Errorf("after a restart of %s the incidents are %+v, expected one with 1000 lost messages", restartedID, incidents)
		}
	}
}
