package admission_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/manager/view"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// The circuits of the site E hold one stream of up to 10 Mbit/s.
const regionLinks = "S:a,100 S:b,100 M:a,100 M:b,100 E:a,12 E:b,12 a:b,100"

// createRegion gives E an output of the stream "network". The stream "game" reaches only M.
func (c *cluster) createRegion() *cluster {
	network, game := newSpec(6, "S", "E"), newSpec(8, "S", "M")
	network.Outputs = map[string]api.URLList{"E": {"udp://192.0.2.1:6000"}}
	network.LatencyMs = new(300.0)
	game.LatencyMs = new(800.0)
	c.createActiveStream("network", network)
	c.createActiveStream("game", game)
	return c
}

func newTakeCluster(t *testing.T) *cluster {
	return newCluster(t, topologytest.BuildTopology(t, regionLinks)).createRegion()
}

func newSiteTake(id string) admission.TakeStream {
	return admission.TakeStream{ID: id, Spec: api.TakeSpec{Receivers: []string{"E"}}}
}

func (c *cluster) expectCircuitRate(rateBps int64) {
	c.t.Helper()
	for _, link := range view.New(c.now, c.State, c.monitor).ListLinks() {
		actual := link.BToA.PrimaryBps + link.BToA.SpareBps
		if expected := plan.ComputeReservedBps(rateBps); link.A == "E" && actual != expected {
			c.t.Errorf("link %s has %d bit/s reserved toward E, expected %d", link.ID, actual, expected)
		}
	}
}

func (c *cluster) expectSchedule(expected ...string) {
	c.t.Helper()
	output := view.New(c.now, c.State, c.monitor).ListOutputs(nil, view.OutputFilter{Sites: []string{"E"}})[0]
	actual := []string{output.Carries}
	for _, change := range output.Next {
		actual = append(actual, fmt.Sprint(change.Stream, " in ", change.At.Sub(c.now)))
	}
	if !slices.Equal(actual, expected) {
		c.t.Errorf("the output has the schedule %q, expected %q", actual, expected)
	}
}

func TestTakeSharesTheLargerReservationUntilItsRelease(t *testing.T) {
	c := newTakeCluster(t)
	c.mustSubmit(newSiteTake("game"))
	c.runFor(time.Second)
	c.expectCircuitRate(8e6)
	c.expectSchedule("game")
	if decision := must.Get(admission.Execute(c.newInput(), newSiteTake("game"))); decision.Command != nil {
		t.Errorf("a repeated take has the command %+v", decision.Command)
	}
	c.expectNoEffect(admission.CreateStream{ID: "other", Spec: newSpec(3, "S", "E")}, api.ProblemRefused, "link")
	c.expectNoEffect(admission.UpdateStream{ID: "game", Patch: api.StreamPatch{RateMbps: new(11.0)}}, api.ProblemRefused, "shares with stream network")
	c.mustSubmit(admission.UpdateStream{ID: "game", Patch: api.StreamPatch{RateMbps: new(10.0)}})
	c.expectCircuitRate(10e6)

	c.mustSubmit(admission.ReleaseStream{ID: "game"})
	c.expectSchedule("network")
	c.requireRemovalOfTakes()
	c.expectCircuitRate(6e6)
	c.mustSubmit(admission.CreateStream{ID: "other", Spec: newSpec(3, "S", "E")})
	c.expectNoEffect(newSiteTake("game"), api.ProblemRefused, "shares with stream network")
}

func TestDryRunOfATakeStatesThePause(t *testing.T) {
	c := newTakeCluster(t)
	take, after := newSiteTake("game"), c.Clone()
	in := c.newInput()
	in.State = after
	must.Get(admission.Execute(in, take))
	if takes := take.DescribeResult(in, c.State, after).Takes; len(takes) != 1 || takes[0].StartPauseMs != 500 || takes[0].ReturnPauseMs != 0 {
		t.Errorf("the takes are %+v, expected one with a pause of 500 ms at the start only", takes)
	}
}

func TestLaterTakeDividesAnEarlierOne(t *testing.T) {
	c := newTakeCluster(t)
	c.createActiveStream("news", newSpec(2, "S", "M"))
	game, news := newSiteTake("game"), newSiteTake("news")
	game.Spec.StartAt, game.Spec.EndAt = c.now.Add(time.Hour), c.now.Add(4*time.Hour)
	news.Spec.StartAt, news.Spec.EndAt = c.now.Add(2*time.Hour), c.now.Add(3*time.Hour)
	c.mustSubmit(game)
	c.mustSubmit(news)
	c.expectSchedule("network", "game in 1h0m0s", "news in 2h0m0s", "game in 3h0m0s", "network in 4h0m0s")
	c.mustSubmit(admission.ReleaseStream{ID: "game"})
	c.expectSchedule("network", "news in 2h0m0s", "network in 3h0m0s")
}

func TestLineupOmitsAndKeepsATake(t *testing.T) {
	c := newTakeCluster(t)
	before := c.exportLineup()
	c.mustSubmit(newSiteTake("game"))
	lineup := c.exportLineup()
	if string(formatJSON(lineup)) != string(formatJSON(before)) {
		t.Errorf("a take has changed the export from %s to %s", formatJSON(before), formatJSON(lineup))
	}
	c.expectChanges(admission.ApplyLineup{Lineup: lineup})
	lineup.Streams[0].RateMbps = 9
	lineup.Streams[1].RateMbps = 7
	c.expectChanges(admission.ApplyLineup{Lineup: lineup}, "update game", "update network")
	c.expectSchedule("game")
	c.expectCircuitRate(9e6)
	lineup.Streams[0].RateMbps = 11
	c.expectNoEffect(admission.ApplyLineup{Lineup: lineup}, api.ProblemRefused, "stream game")
}

func TestInvalidTakes(t *testing.T) {
	c := newTakeCluster(t)
	for text, spec := range map[string]api.TakeSpec{
		"receivers is empty": {},
		`"X"`:                {Receivers: []string{"X"}},
		"no other stream than game has an output": {Receivers: []string{"M"}},
		"must be another stream":                  {Receivers: []string{"E"}, From: "game"},
		"end_at":                                  {Receivers: []string{"E"}, EndAt: c.now.Add(-time.Second)},
	} {
		c.expectNoEffect(admission.TakeStream{ID: "game", Spec: spec}, api.ProblemInvalid, text)
	}
	c = newVersion2Cluster(t, topologytest.BuildTopology(t, regionLinks))
	c.mustSubmit(admission.CommandFunc(func(admission.Input) *state.Command { return &state.Command{ClusterVersion: nodeapi.ClusterVersion3} }))
	c.createRegion().expectNoEffect(newSiteTake("game"), api.ProblemRefused, "cluster version 4")
}
