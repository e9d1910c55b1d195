package admission_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// newVenueCluster returns a cluster in which the site S can send ten streams of 8 Mbit/s.
func newVenueCluster(t *testing.T) *cluster {
	return newCluster(t, topologytest.BuildTopology(t, "S:a,100 S:b,100 a:R,1000 b:R,1000 a:Q,1000 b:Q,1000 a:b,1000"))
}

func buildCameras(prefix string, count int) (lineup api.Lineup) {
	for index := range count {
		spec := newSpec(8, "S", "R")
		spec.Labels = map[string]string{"event": "final"}
		spec.Input = fmt.Sprintf("srt://:%d?passphrase=camera-secret", 5000+index)
		spec.Outputs = map[string]api.URLList{"R": {fmt.Sprint("udp://192.0.2.1:", 6000+index)}}
		lineup.Streams = append(lineup.Streams, api.LineupStream{ID: fmt.Sprint(prefix, index), StreamSpec: spec})
	}
	return lineup
}

func (c *cluster) exportLineup() (lineup api.Lineup) {
	for _, stream := range c.ListStreams() {
		lineup.Streams = append(lineup.Streams, admission.ExportStream(c.State, stream, endpoint.Redact))
	}
	return lineup
}

// expectChanges submits request, and compares its changes with expected, each of which is "ACTION ID".
func (c *cluster) expectChanges(request admission.LineupRequest, expected ...string) api.LineupDiff {
	c.t.Helper()
	before := c.Clone()
	c.mustSubmit(request)
	diff := admission.DiffLineup(before, c.State, request)
	var actual []string
	for _, change := range diff.Changes {
		actual = append(actual, fmt.Sprint(change.Action, " ", change.ID))
	}
	expectIDs(c.t, "changes", actual, expected...)
	c.runFor(time.Second)
	return diff
}

// expectNoEffect requires a problem whose detail has text, and an unchanged state.
func (c *cluster) expectNoEffect(request admission.Request, problemType api.ProblemType, text string) api.Problem {
	c.t.Helper()
	hash := must.Get(c.ComputeHash())
	problem := c.expectProblem(request, problemType)
	if !strings.Contains(problem.Detail, text) {
		c.t.Errorf("the problem is %q, expected %q", problem.Detail, text)
	}
	if must.Get(c.ComputeHash()) != hash {
		c.t.Errorf("the request has changed the state before it failed with %q", problem.Detail)
	}
	return problem
}

func TestLineupIsOneCommandOrNone(t *testing.T) {
	c := newVenueCluster(t)
	problem := c.expectNoEffect(admission.ApplyLineup{Lineup: buildCameras("cam", 12)}, api.ProblemRefused, "stream cam10: ")
	if problem.StreamID != "cam10" || problem.Refusal.MaxRateMbps == 0 {
		t.Errorf("the refusal is %s, expected one of cam10 with a rate that fits", formatJSON(problem))
	}
	decision := must.Get(admission.Execute(c.newInput(), admission.ApplyLineup{Lineup: buildCameras("cam", 10)}))
	if decision.Retry != nil || len(c.ListStreams()) != 10 {
		t.Errorf("the first command has created %d streams, expected 10", len(c.ListStreams()))
	}
	c.expectChanges(admission.ApplyLineup{Lineup: buildCameras("cam", 10)})
}

func TestInvalidLineupChangesNothing(t *testing.T) {
	c := newVenueCluster(t)
	c.expectChanges(admission.ApplyLineup{Lineup: buildCameras("cam", 2)}, "create cam0", "create cam1")
	for text, edit := range map[string]func(*api.LineupStream){
		`streams[1].id is "cam0", which is listed twice`: func(s *api.LineupStream) { s.ID = "cam0" },
		`streams[1].id is ""`:                            func(s *api.LineupStream) { s.ID = "" },
		`stream cam1: source is "Q", but cannot change`:  func(s *api.LineupStream) { s.Source = "Q" },
		"stream cam1: mode is":                           func(s *api.LineupStream) { s.Mode = api.ModeBestEffort },
		"stream cam1: max_delay_ms cannot change":        func(s *api.LineupStream) { s.MaxDelayMs = new(50.0) },
		`stream cam1: receivers: "R" is listed twice`:    func(s *api.LineupStream) { s.Receivers = []string{"R", "R"} },
		"stream cam1: rate_mbps is 0":                    func(s *api.LineupStream) { s.RateMbps = 0 },
		"stream cam1: max_latency_ms is 0":               func(s *api.LineupStream) { s.MaxLatencyMs = new(0.0) },
		"stream new: input:":                             func(s *api.LineupStream) { s.ID, s.Input = "new", endpoint.Redact(s.Input) },
	} {
		lineup := buildCameras("cam", 3)
		lineup.Streams[0].RateMbps = 4
		edit(&lineup.Streams[1])
		c.expectNoEffect(admission.ApplyLineup{Lineup: lineup}, api.ProblemInvalid, text)
	}
	lineup := buildCameras("cam", 4)
	lineup.Streams[3].Outputs = lineup.Streams[2].Outputs
	c.expectNoEffect(admission.ApplyLineup{Lineup: lineup}, api.ProblemAddressInUse, "stream cam3: stream cam2 already sends")
	c.expectNoEffect(admission.ApplyLineup{Lineup: buildCameras("x", 501)}, api.ProblemInvalid, "more than 500")
}

func TestLineupKeepsSecretsAndPrunesByLabel(t *testing.T) {
	c := newVenueCluster(t)
	c.createActiveStream("other", newSpec(1, "S", "Q"))
	c.expectChanges(admission.ApplyLineup{Lineup: buildCameras("cam", 3)}, "create cam0", "create cam1", "create cam2")
	lineup := c.exportLineup()
	c.expectChanges(admission.ApplyLineup{Lineup: lineup})
	lineup.Streams = lineup.Streams[:2]
	lineup.Streams[0].Input += "&latency=300"
	lineup.Streams[1].Input = "srt://:5001"
	c.expectChanges(admission.ApplyLineup{Lineup: lineup, PruneSelectors: []string{"event=semifinal"}}, "update cam0")
	lineup.Streams[0].Input = "srt://:5000?passphrase=second-secret"
	diff := c.expectChanges(admission.ApplyLineup{Lineup: lineup, PruneSelectors: []string{"event"}}, "update cam0", "delete cam2")
	if text := string(formatJSON([]any{diff, c.exportLineup()})); strings.Contains(text, "-secret") {
		t.Errorf("the differences or the export have a secret: %s", text)
	}
	expectIDs(t, "inputs", []string{c.FindStream("cam0").Spec.Input, c.FindStream("cam1").Spec.Input},
		"srt://:5000?passphrase=second-secret", "srt://:5001?passphrase=camera-secret")
}

func TestLineupNeedsClusterVersion4(t *testing.T) {
	c := newVersion2Cluster(t, topologytest.BuildTopology(t, "S:a S:b a:R b:R a:b"))
	c.expectNoEffect(admission.ApplyLineup{Lineup: buildCameras("cam", 1)}, api.ProblemRefused, "raise-version")
	c.expectNoEffect(admission.UpdateStreams{Selectors: []string{"event"}}, api.ProblemRefused, "raise-version")
}
