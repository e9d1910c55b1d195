package history

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var spareLink = api.TopologyLink{A: "r1", B: "r2", CapacityMbps: 100, DelayMs: 1}

// executeRequest changes the state at the given time, and stores the events.
func (f *fixture) executeRequest(at float64, request admission.Request) {
	must.Get(admission.Execute(admission.Input{State: f.state, Now: f.getTime(at)}, request))
	f.entries = append(f.entries, EncodeEvents(f.state.ListEvents(0, state.MaxEventCount))...)
}

// applyLinks applies testTopology with the relay r2 and with links.
func (f *fixture) applyLinks(at float64, links ...api.TopologyLink) {
	network := must.Get(topology.Parse("mesh", []byte(testTopology)))
	network.Relays = append(network.Relays, api.TopologyNode{ID: "r2"})
	network.Links = append(append(network.Links, api.TopologyLink{A: "east", B: "r2", CapacityMbps: 100, DelayMs: 1}), links...)
	f.executeRequest(at, admission.ApplyTopology{Topology: network})
}

// reportSpareLink returns the report of 100 s, in which spareLink was down from 70 s to 80 s.
func (f *fixture) reportSpareLink() api.LinkHistory {
	f.addProcess("r1", 0, 100)
	f.addProcess("r2", 0, 100)
	f.addLinkFailure("r1", "r2", 70, 80)
	f.commit()
	link, _ := f.state.Graph().FindLink("r1:r2")
	return must.Get(BuildLinkHistory(f.t.Context(), f, f.state.Graph().Link(link), Query{Now: time.Now(), To: f.getTime(100)}))
}

func TestMaintenanceFollowsTheDrainsOfTheState(t *testing.T) {
	swapped, restore := api.TopologyLink{A: "r2", B: "r1", CapacityMbps: 200, DelayMs: 1}, admission.BeginEpoch{Epoch: 1, Signer: nullSigner{}}
	for name, test := range map[string]struct {
		apply               func(f *fixture, backup *state.State)
		expectedDownSeconds float64
	}{
		"link removed and added":    {func(f *fixture, _ *state.State) { f.applyLinks(20); f.applyLinks(30, spareLink) }, 10},
		"ends swapped":              {func(f *fixture, _ *state.State) { f.applyLinks(20, swapped) }, 0},
		"restore without the drain": {func(f *fixture, backup *state.State) { f.state = backup; f.executeRequest(20, restore) }, 10},
		"restore with the drain": {func(f *fixture, _ *state.State) {
			backup := f.state.Clone()
			f.executeRequest(20, admission.Undrain{Target: "r1:r2"})
			f.state = backup
			f.executeRequest(30, restore)
		}, 0},
	} {
		f := newFixture(t)
		f.applyLinks(0, spareLink)
		backup := f.state.Clone()
		f.executeRequest(10, admission.Drain{Target: "r1:r2"})
		test.apply(f, backup)
		if report := f.reportSpareLink(); report.DownSeconds != test.expectedDownSeconds {
			t.Errorf("%s: down_s is %v, expected %v", name, report.DownSeconds, test.expectedDownSeconds)
		}
	}
}

type nullSigner struct{ admission.RevocationSigner }

func (nullSigner) SignRevocations(list nodeapi.Revocations) (nodeapi.Revocations, error) {
	return list, nil
}

func TestLinkIsMonitoredOnlyWhileItIsInTheTopology(t *testing.T) {
	f, catalog := newFixture(t), LinkCatalog{}
	for index, links := range [][]api.TopologyLink{nil, {spareLink}, nil, {spareLink}} {
		at := float64(20 * index)
		f.applyLinks(at, links...)
		f.entries = append(f.entries, catalog.Update(f.getTime(at), f.state)...)
	}
	if report := f.reportSpareLink(); !report.From.Equal(f.getTime(20)) || report.MonitoredSeconds != 60 || report.DownSeconds != 10 {
		t.Errorf("got %+v, expected a start at 20 s, and 10 s of downtime in 60 s", report)
	}
}

func TestDeadLinkOfAStallingNodeIsNotAvailable(t *testing.T) {
	f := newFixture(t)
	f.addProcess("east", 0, 100)
	for start := 0.0; start < 100; start += 4 {
		f.addProcess("r1", start, start+3)
	}
	f.addLinkFailure("east", "r1", 0, 100)
	f.commit()
	report := must.Get(BuildLinkHistory(t.Context(), f, api.TopologyLink{A: "east", B: "r1"}, Query{Now: time.Now(), To: f.getTime(100)}))
	if report.Availability != 0 || report.UnknownSeconds != 100 {
		t.Errorf("got %+v, expected 100 unknown seconds and no availability", report)
	}
}

func TestLinkOutageBesideARestartIsNotAvailableTime(t *testing.T) {
	f := newFixture(t)
	f.addProcess("east", 0, 100)
	f.addProcess("r1", 0, 40)
	f.addProcess("r1", 41, 100)
	f.addLinkFailure("east", "r1", 37, 45)
	f.commit()
	report := must.Get(BuildLinkHistory(t.Context(), f, api.TopologyLink{A: "east", B: "r1"}, Query{Now: time.Now(), To: f.getTime(100)}))
	if upSeconds := report.MonitoredSeconds - report.DownSeconds; upSeconds != 92 {
		t.Errorf("the link counts as up for %v s, expected 92: %+v", upSeconds, report)
	}
}

func TestRemovedLinkIsFoundInTheHistory(t *testing.T) {
	f, catalog := newFixture(t), LinkCatalog{}
	for index, links := range [][]api.TopologyLink{{spareLink}, nil} {
		f.applyLinks(float64(index), links...)
		f.entries = append(f.entries, catalog.Update(f.getTime(float64(index)), f.state)...)
	}
	f.commit()
	if link, err := FindLink(t.Context(), f, f.state.Graph(), "r2:r1"); err != nil || topology.FormatLinkID(link) != "r1:r2" {
		t.Errorf("got %+v and %v, expected the link r1:r2", link, err)
	}
	if _, err := FindLink(t.Context(), f, f.state.Graph(), "r2:studio"); !api.IsProblem(err, api.ProblemNotFound) {
		t.Errorf("the error for a link that never existed is %v, expected not-found", err)
	}
}

func TestRemovalOfADeadGatewayKeepsItsOutage(t *testing.T) {
	f := newStreamFixture(t, "east")
	f.addProcess("east", 0, 50)
	f.addLinkFailure("r1", "east", 50, 100)
	f.commit()
	network := f.state.Graph().Topology()
	network.Sites, network.Links = network.Sites[:1], network.Links[:1]
	if err := f.state.Apply(nodeapi.Position{Index: 2}, &state.Command{TopologyVersion: 1, Topology: &network}); err != nil {
		t.Fatal(err)
	}
	report := f.listHistories(Query{Now: time.Now(), MaxIncidentCount: 10})[0]
	if report.Receivers["east"].ErroredSeconds != 50 || len(report.Incidents) != 1 || report.Incidents[0].Cause != api.CauseGatewayDown {
		t.Errorf("got %+v, expected 50 s of gateway-down", report)
	}
}

func TestGatewayThatIsAddedAgainKeepsItsOutage(t *testing.T) {
	for name, test := range map[string]struct {
		linkFailedAt           float64
		expectedErroredSeconds int64
	}{
		"link failed at the end of the run":    {50, 50},
		"last seconds of the run were lost":    {53, 47},
		"link failed during an unrecorded run": {70, 0},
	} {
		f := newStreamFixture(t, "east")
		f.addProcess("east", 0, 50)
		f.addProcess("r1", 100, 400)
		f.addLinkFailure("r1", "east", test.linkFailedAt, 100)
		f.addProcess("east", 300, 400)
		f.commit()
		if erroredSeconds := f.listHistories(Query{Now: time.Now()})[0].Receivers["east"].ErroredSeconds; erroredSeconds != test.expectedErroredSeconds {
			t.Errorf("%s: errored_s is %d, expected %d", name, erroredSeconds, test.expectedErroredSeconds)
		}
	}
}
