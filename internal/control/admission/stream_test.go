package admission_test

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
)

func TestInvalidSpecNamesTheFieldAndValue(t *testing.T) {
	c := newSmallCluster(t)
	for expectedDetail, edit := range map[string]func(*api.StreamSpec){
		"source is empty":                  func(s *api.StreamSpec) { s.Source = "" },
		`source "nyc" is a relay`:          func(s *api.StreamSpec) { s.Source = "nyc" },
		`receivers: "bos-9" is not in`:     func(s *api.StreamSpec) { s.Receivers = []string{"bos-9"} },
		`"nyc-1" is also the source`:       func(s *api.StreamSpec) { s.Receivers = []string{"nyc-1"} },
		`"lax-1" is listed twice`:          func(s *api.StreamSpec) { s.Receivers = []string{"lax-1", "lax-1"} },
		"receivers has 0 sites":            func(s *api.StreamSpec) { s.Receivers = nil },
		"receivers has 2001 sites":         func(s *api.StreamSpec) { s.Receivers = make([]string, admission.MaxReceiverCount+1) },
		"rate_mbps is -5":                  func(s *api.StreamSpec) { s.RateMbps = -5 },
		"rate_mbps is NaN":                 func(s *api.StreamSpec) { s.RateMbps = math.NaN() },
		"rate_mbps is 1e+300":              func(s *api.StreamSpec) { s.RateMbps = 1e300 },
		`mode is "fast"`:                   func(s *api.StreamSpec) { s.Mode = "fast" },
		`protection is "dual"`:             func(s *api.StreamSpec) { s.Protection = "dual" },
		"burst_ms is 60000":                func(s *api.StreamSpec) { s.BurstMs = new(60_000.0) },
		"max_delay_ms is 0":                func(s *api.StreamSpec) { s.MaxDelayMs = new(0.0) },
		"latency_ms is -1":                 func(s *api.StreamSpec) { s.LatencyMs = new(-1.0) },
		"input: ":                          func(s *api.StreamSpec) { s.Input = "ftp://host:21" },
		`"chi-1", which is not a receiver`: func(s *api.StreamSpec) { s.Outputs = map[string]api.URLList{"chi-1": {"udp://127.0.0.1:1"}} },
		"outputs of lax-1: ":               func(s *api.StreamSpec) { s.Outputs = map[string]api.URLList{"lax-1": {"udp://host"}} },
		"lists udp://127.0.0.1:1 twice": func(s *api.StreamSpec) {
			s.Outputs = map[string]api.URLList{"lax-1": {"udp://127.0.0.1:1", "udp://127.0.0.1:1"}}
		},
		`label key "a=b"`:                   func(s *api.StreamSpec) { s.Labels = map[string]string{"a=b": ""} },
		`label "event" is "\x1b[2J", must `: func(s *api.StreamSpec) { s.Labels = map[string]string{"event": "\x1b[2J"} },
	} {
		spec := newSpec(8, "nyc-1", "lax-1")
		edit(&spec)
		if problem := c.expectProblem(admission.CreateStream{ID: "s", Spec: spec}, api.ProblemInvalid); !strings.Contains(problem.Detail, expectedDetail) {
			t.Errorf("detail is %q, expected it to contain %q", problem.Detail, expectedDetail)
		}
	}
	c.expectProblem(admission.CreateStream{ID: "../s", Spec: newSpec(8, "nyc-1", "lax-1")}, api.ProblemInvalid)
}

func TestRepeatedRequestsChangeNothing(t *testing.T) {
	c := newSmallCluster(t)
	c.createActiveStream("s", newSpec(8, "nyc-1", "lax-1", "chi-1"))
	position := c.Position()

	c.mustSubmit(admission.CreateStream{ID: "s", Spec: newSpec(8, "nyc-1", "chi-1", "lax-1")})
	c.mustSubmit(admission.CreateStream{ID: "s", Spec: c.getStream("s").StreamSpec})
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{AddReceivers: []string{"lax-1"}, RemoveReceivers: []string{"den-1"}, RateMbps: new(8.0)}})
	c.mustSubmit(admission.Bootstrap{Topology: newTransitTopology(10)})
	c.expectProblem(admission.CreateStream{ID: "s", Spec: newSpec(9, "nyc-1", "lax-1", "chi-1")}, api.ProblemConflict)
	c.expectProblem(admission.DeleteStream{ID: "absent"}, api.ProblemNotFound)

	if c.Position() != position {
		t.Errorf("position is %+v, expected %+v", c.Position(), position)
	}
}

func TestAnswerShowsHitlessProtectionThatThePlannerChose(t *testing.T) {
	network := newTransitTopology(100)
	for offset := range network.Links {
		network.Links[offset].DelayMs = 40
	}
	c := newCluster(t, network)
	c.createActiveStream("s", newSpec(8, "west", "east"))
	if protection := c.getStream("s").Protection; protection != api.ProtectionHitless {
		t.Errorf("protection is %s, expected hitless", protection)
	}
	c.mustSubmit(admission.CreateStream{ID: "s", Spec: newSpec(8, "west", "east")})
	c.mustSubmit(admission.CreateStream{ID: "s", Spec: c.getStream("s").StreamSpec})
}

func TestAutomaticLatencyIsFixedAtAdmission(t *testing.T) {
	c := newSmallCluster(t)
	spec := newSpec(8, "nyc-1", "was-1")
	c.createActiveStream("default", spec)
	spec.BurstMs = new(100.0)
	c.createActiveStream("constant-rate", spec)
	spec.LatencyMs = new(0.0)
	c.createActiveStream("immediate", spec)

	stream := c.getStream("default")
	parts := stream.LatencyParts
	if parts.PathMs <= 0 || parts.FailoverMs < 150 || *stream.LatencyMs != parts.PathMs+parts.FailoverMs+parts.BurstMs+100 {
		t.Errorf("latency_ms is %v with parts %+v", *stream.LatencyMs, parts)
	}
	if savedMs := parts.BurstMs - c.getStream("constant-rate").LatencyParts.BurstMs; savedMs < 750 {
		t.Errorf("burst_ms 100 saves %v ms, expected at least 750", savedMs)
	}
	if latencyMs := *c.getStream("immediate").LatencyMs; latencyMs != 0 {
		t.Errorf("latency_ms is %v, expected the requested 0", latencyMs)
	}
	c.mustSubmit(admission.UpdateStream{ID: "default", Patch: api.StreamPatch{AddReceivers: []string{"lax-1"}}})
	if latencyMs := *c.getStream("default").LatencyMs; latencyMs != *stream.LatencyMs {
		t.Errorf("an update changed latency_ms from %v to %v", *stream.LatencyMs, latencyMs)
	}
}

func TestPatchMergesOutputsAndLabelsWithoutNewGeneration(t *testing.T) {
	c := newSmallCluster(t)
	spec := newSpec(8, "nyc-1", "lax-1", "chi-1", "den-1")
	spec.Outputs = map[string]api.URLList{"lax-1": {"udp://127.0.0.1:1"}, "chi-1": {"udp://127.0.0.1:2"}}
	spec.Labels = map[string]string{"kept": "1", "removed": "2"}
	c.createActiveStream("s", spec)
	untouched := c.BuildTable("lax-1").Streams

	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{
		Input:   new("udp://:5000"),
		Outputs: map[string]api.URLList{"chi-1": nil, "den-1": {"udp://127.0.0.1:3"}},
		Labels:  map[string]*string{"removed": nil, "added": new("3")},
	}})

	c.expectGenerations("s", api.StreamInstalling, 1)
	c.runStep()
	c.expectGenerations("s", api.StreamActive, 1)
	stream := c.getStream("s")
	if !reflect.DeepEqual(stream.Outputs, map[string]api.URLList{"lax-1": {"udp://127.0.0.1:1"}, "den-1": {"udp://127.0.0.1:3"}}) ||
		!reflect.DeepEqual(stream.Labels, map[string]string{"kept": "1", "added": "3"}) || stream.Input != "udp://:5000" {
		t.Errorf("patched stream is %+v", stream.StreamSpec)
	}
	if !reflect.DeepEqual(c.BuildTable("lax-1").Streams, untouched) {
		t.Error("the table of an untouched receiver changed")
	}
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{RemoveReceivers: []string{"den-1"}, Protection: new(api.ProtectionHitless)}})
	if len(c.getStream("s").Outputs) != 1 || len(c.BuildTable("den-1").Streams) > 0 || !c.FindStream("s").Newest().Plan.Hitless {
		t.Errorf("stream is %+v, expected a hitless one without den-1", c.getStream("s"))
	}
}

func TestRejectedUpdateLeavesTheStreamAsItWas(t *testing.T) {
	c := newSmallCluster(t)
	listener := newSpec(1, "nyc-1", "lax-1")
	listener.Input = "udp://127.0.0.1:5000"
	c.createActiveStream("listener", listener)
	c.createActiveStream("s", newSpec(8, "nyc-1", "lax-1"))
	before := c.FindStream("s")

	for _, test := range []struct {
		patch    api.StreamPatch
		expected api.ProblemType
	}{
		{api.StreamPatch{RateMbps: new(500.0), Labels: map[string]*string{"a": new("b")}}, api.ProblemRefused},
		{api.StreamPatch{RemoveReceivers: []string{"lax-1"}}, api.ProblemInvalid},
		{api.StreamPatch{AddReceivers: []string{"chi-1"}, RemoveReceivers: []string{"chi-1"}}, api.ProblemInvalid},
		{api.StreamPatch{Input: new("udp://:5000")}, api.ProblemAddressInUse},
	} {
		c.expectProblem(admission.UpdateStream{ID: "s", Patch: test.patch}, test.expected)
	}
	if c.FindStream("s") != before {
		t.Error("a rejected update changed the stream")
	}
}

func TestInputAddressIsExclusiveWithinOneSite(t *testing.T) {
	c := newSmallCluster(t)
	spec := newSpec(1, "nyc-1", "lax-1")
	spec.Input = "udp://:5000"
	c.createActiveStream("first", spec)
	c.expectProblem(admission.CreateStream{ID: "second", Spec: spec}, api.ProblemAddressInUse)
	c.mustSubmit(admission.DeleteStream{ID: "first"})
	c.createActiveStream("second", spec)
	spec.Source = "chi-1"
	c.createActiveStream("other-site", spec)
}

func TestCapacityRefusalIsActionable(t *testing.T) {
	c := newCluster(t, newTransitTopology(5000))
	c.createActiveStream("small", newSpec(200, "west", "east"))
	c.createActiveStream("large", newSpec(500, "west", "east"))

	refusal := c.expectProblem(admission.CreateStream{ID: "s", Spec: newSpec(300, "west", "east")}, api.ProblemRefused).Refusal

	// Each access link has 980 Mbit/s for streams, and these three need 1,175.
	if refusal.Reason != "capacity" || refusal.ShortfallBps != 195e6 || refusal.MaxRateMbps != 134.042 ||
		!strings.Contains(refusal.Link, refusal.To) || !slices.Equal(refusal.BlockingStreams, []string{"large", "small"}) {
		t.Errorf("refusal is %+v", refusal)
	}
	expectIDs(t, "receivers", refusal.Receivers, "east")
	c.mustSubmit(admission.CreateStream{ID: "s", Spec: newSpec(refusal.MaxRateMbps, "west", "east")})
}

func TestRequestWaitsForCapacityThatAChangeIsReleasing(t *testing.T) {
	c := newCluster(t, newTransitTopology(5000))
	c.createActiveStream("s", newSpec(800, "west", "east"))
	c.mustSubmit(newRateUpdate(100))
	c.mustSubmit(admission.CreateStream{ID: "next", Spec: newSpec(700, "west", "east")})
}

func TestSingleHomedSiteNeedsAllowExposedUntilItGetsAnotherLink(t *testing.T) {
	network := newTransitTopology(100)
	network.Sites = append(network.Sites, api.TopologyNode{ID: "remote"})
	network.Links = append(network.Links, api.TopologyLink{A: "remote", B: "e1", CapacityMbps: 100})
	c := newCluster(t, network)
	spec := newSpec(8, "west", "east", "remote")

	refusal := c.expectProblem(admission.CreateStream{ID: "s", Spec: spec}, api.ProblemRefused).Refusal
	expectIDs(t, "refusal", append(refusal.Receivers, refusal.Failure, refusal.Reason), "remote", "e1", "exposed")
	spec.AllowExposed = true
	c.createActiveStream("s", spec)
	expectIDs(t, "exposed failures", c.getStream("s").ExposedFailures, "e1", "remote:e1")

	network.Links = append(network.Links, api.TopologyLink{A: "remote", B: "e2", CapacityMbps: 100})
	c.mustSubmit(admission.ApplyTopology{Topology: network})
	c.runFor(3 * time.Second)
	expectIDs(t, "exposed failures with a second home", c.getStream("s").ExposedFailures)
}

func TestDryRunReservesNothingAndPredictsThePlan(t *testing.T) {
	c := newSmallCluster(t)
	request := admission.CreateStream{ID: "s", Spec: newSpec(8, "nyc-1", "lax-1", "den-1")}
	predicted, err := admission.DryRun(c.newInput(), request)
	if err != nil {
		t.Fatal(err)
	}
	if c.FindStream("s") != nil || !c.Ledger().IsEmpty() {
		t.Error("the dry run changed the state")
	}
	c.mustSubmit(request)
	if !c.FindStream("s").Newest().Plan.Equal(predicted.FindStream("s").Newest().Plan) {
		t.Error("the admitted plan differs from that of the dry run")
	}
}
