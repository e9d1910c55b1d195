package admission_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func newPairClusterWithGatewayOutputs(t *testing.T) *cluster {
	c, spec := newPairCluster(t), newSpec(1, "S", "P")
	spec.Outputs = map[string]api.URLList{"A": {"udp://192.0.2.1:6000"}, "B": {"udp://192.0.2.1:6002"}}
	c.createActiveStream("news", spec)
	return c
}

func TestDrainedPartnerBlocksAGatewayDrain(t *testing.T) {
	for _, first := range []string{"A", "room"} {
		c := newPairClusterWithGatewayOutputs(t)
		window := admission.Drain{Target: first, StartAt: c.now.Add(24 * time.Hour), EndAt: c.now.Add(25 * time.Hour)}
		c.mustSubmit(window)
		listBlocked := func(request admission.Drain) []string {
			return must.Get(admission.PreviewDrain(c.newInput(), request)).BlockedStreams
		}
		expectIDs(t, "blocked before the window", listBlocked(admission.Drain{Target: "B"}))
		expectIDs(t, "blocked in the window", listBlocked(admission.Drain{Target: "B", StartAt: window.StartAt, EndAt: window.EndAt}), "news")
		expectIDs(t, "blocked after the window", listBlocked(admission.Drain{Target: "B", StartAt: window.EndAt, EndAt: window.EndAt.Add(time.Hour)}))

		c.mustSubmit(admission.Drain{Target: first})
		c.mustSubmit(admission.Drain{Target: "B"})
		c.runFor(3 * time.Second)
		expectIDs(t, "blocked with a drained partner", c.getDrain("B").BlockedStreams, "news")
	}
}

func TestGatewayWindowListsTheBookingsThatItOverlaps(t *testing.T) {
	c := newPairCluster(t)
	for id, delay := range map[string]time.Duration{"now": 0, "tomorrow": 24 * time.Hour, "later": 48 * time.Hour} {
		spec := newSpec(1, "A", "S")
		spec.StartAt, spec.EndAt = c.now.Add(delay), c.now.Add(delay+time.Hour)
		c.mustSubmit(admission.CreateStream{ID: id, Spec: spec})
	}
	expectIDs(t, "blocked without a window", must.Get(admission.PreviewDrain(c.newInput(), admission.Drain{Target: "A"})).BlockedStreams, "now")
	window := admission.Drain{Target: "A", StartAt: c.now.Add(23 * time.Hour), EndAt: c.now.Add(26 * time.Hour)}
	expectIDs(t, "blocked in the preview", must.Get(admission.PreviewDrain(c.newInput(), window)).BlockedStreams, "tomorrow")
	c.mustSubmit(window)
	expectIDs(t, "blocked in the window", c.getDrain("A").BlockedStreams, "tomorrow")
}

func TestGatewayDrainWaitsUntilThePartnerSendsItsOwnOutputs(t *testing.T) {
	c := newPairClusterWithGatewayOutputs(t)
	c.mustSubmit(admission.Drain{Target: "A"})
	outputs := []api.OutputStatus{{URL: "udp://192.0.2.1:6000"}, {URL: "udp://192.0.2.1:6002"}}
	newMeasurements := func(state api.EndpointState, bufferingStreams ...uint32) nodeapi.Measurements {
		return nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{1: {State: state, Outputs: outputs}}, BufferingStreams: bufferingStreams}
	}
	wrapStatus := func(state api.EndpointState, rateBps int64, reported ...api.OutputStatus) nodeapi.Measurements {
		return nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{1: {State: state, RateBps: rateBps, Outputs: reported}}}
	}
	for _, test := range []struct {
		own, partner nodeapi.Measurements
		isSafe       bool
	}{
		{newMeasurements(api.EndpointOnAir), newMeasurements(api.EndpointWaiting), false},
		{newMeasurements(api.EndpointOnAir), newMeasurements(api.EndpointOnAir, 1), false},
		{newMeasurements(api.EndpointOnAir), newMeasurements(api.EndpointOnAir), true},
		{newMeasurements(api.EndpointWaiting), newMeasurements(api.EndpointWaiting), true},
		{nodeapi.Measurements{}, nodeapi.Measurements{}, false},
		{newMeasurements(api.EndpointOnAir), wrapStatus(api.EndpointOnAir, 1), false},
		{newMeasurements(api.EndpointOnAir), wrapStatus(api.EndpointFailed, 1, api.OutputStatus{URL: outputs[1].URL, Error: "no route"}), false},
		{wrapStatus(api.EndpointFailed, 1, outputs...), newMeasurements(api.EndpointOnAir, 1), false},
		{wrapStatus(api.EndpointFailed, 1, outputs...), wrapStatus(api.EndpointFailed, 1, outputs...), true},
		{wrapStatus(api.EndpointFailed, 0, outputs...), newMeasurements(api.EndpointWaiting), true},
		{wrapStatus(api.EndpointFailed, 1, api.OutputStatus{URL: outputs[0].URL, Error: "no route"}), newMeasurements(api.EndpointWaiting), true},
	} {
		if status, isReported := test.own.Receivers[1]; isReported { // A has only its own output.
			status.Outputs = status.Outputs[:1]
			test.own.Receivers[1] = status
		}
		c.recordMeasurements("A", test.own)
		c.recordMeasurements("B", test.partner)
		if drain := must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "A", nil)); drain.SafeToPowerOff != test.isSafe || len(drain.BlockedStreams) > 0 {
			t.Errorf("the drain is %+v for %+v", drain, test)
		}
	}
}

func TestGatewayDrainNeedsAPartnerWhoseDecodersGetTheStream(t *testing.T) {
	const udpURL, srtURL = "udp://192.0.2.1:6000", "srt://:6002"
	udp, refused := api.OutputStatus{URL: udpURL}, api.OutputStatus{URL: udpURL, Error: "connection refused"}
	srt, idle := api.OutputStatus{URL: srtURL, ConnectionCount: 1}, api.OutputStatus{URL: srtURL}
	for name, test := range map[string]struct {
		own, partner []api.OutputStatus
		isSafe       bool
	}{
		"closed port at the partner":   {[]api.OutputStatus{srt}, []api.OutputStatus{refused}, false},
		"idle listener at the partner": {[]api.OutputStatus{udp}, []api.OutputStatus{idle}, false},
		"connected partner":            {[]api.OutputStatus{udp}, []api.OutputStatus{srt}, true},
		"no decoder at either":         {[]api.OutputStatus{refused}, []api.OutputStatus{idle}, true},
		"spare listener":               {[]api.OutputStatus{{URL: "udp://192.0.2.1:6004"}}, []api.OutputStatus{udp, idle}, true},
	} {
		c, spec := newPairCluster(t), newSpec(1, "S", "P")
		spec.Outputs = map[string]api.URLList{}
		reported := map[string][]api.OutputStatus{"A": test.own, "B": test.partner}
		for gateway, outputs := range reported {
			for _, output := range outputs {
				spec.Outputs[gateway] = append(spec.Outputs[gateway], output.URL)
			}
		}
		c.createActiveStream("news", spec)
		for gateway, outputs := range reported {
			c.recordMeasurements(gateway, nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{1: {State: api.EndpointOnAir, Outputs: outputs}}})
		}
		preview := must.Get(admission.PreviewDrain(c.newInput(), admission.Drain{Target: "A"}))
		c.mustSubmit(admission.Drain{Target: "A"})
		if drain := must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "A", nil)); drain.SafeToPowerOff != test.isSafe || preview.SafeToPowerOff != test.isSafe {
			t.Errorf("%s: the drain is %+v and its preview %+v, expected safe_to_power_off %v", name, drain, preview, test.isSafe)
		}
		for _, document := range []api.Drain{preview, must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "A", nil))} {
			if text := strings.Join(document.Warnings, "; "); test.isSafe != (text == "") || test.isSafe == strings.Contains(text, "news: more outputs reach a decoder at A than at B") {
				t.Errorf("%s: the warnings are %q, expected the cause only for an unsafe drain", name, text)
			}
		}
		c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"A": nil}}})
		if drain := must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "A", nil)); !drain.SafeToPowerOff || len(drain.Warnings) > 0 {
			t.Errorf("%s: the drain is %+v without outputs at A, expected it to be safe", name, drain)
		}
	}
}

func newSingleHomedPairCluster(t *testing.T) *cluster {
	network := topologytest.BuildTopology(t, "S:a S:b S:c a:b a:c b:c A:a B:b A:B")
	network.Sites = []api.TopologyNode{{ID: "S"}, {ID: "P", Gateways: []api.TopologyNode{{ID: "A"}, {ID: "B"}}}}
	return newCluster(t, network)
}

func TestWindowDoesNotRelyOnAGatewayInAnotherWindow(t *testing.T) {
	c, spec := newSingleHomedPairCluster(t), newSpec(1, "S", "P")
	spec.StartAt, spec.EndAt = c.now.Add(24*time.Hour), c.now.Add(25*time.Hour)
	c.mustSubmit(admission.CreateStream{ID: "match", Spec: spec})
	window := admission.Drain{Target: "b", AllowExposed: true, StartAt: spec.StartAt, EndAt: spec.EndAt}
	c.mustSubmit(admission.Drain{Target: "A", StartAt: spec.EndAt.Add(time.Hour), EndAt: spec.EndAt.Add(2 * time.Hour)})
	expectIDs(t, "blocked beside a later window", must.Get(admission.PreviewDrain(c.newInput(), window)).BlockedStreams)
	c.mustSubmit(admission.Drain{Target: "A", StartAt: spec.StartAt, EndAt: spec.EndAt})
	expectIDs(t, "blocked beside a concurrent window", must.Get(admission.PreviewDrain(c.newInput(), window)).BlockedStreams, "match")
}

func TestDrainDoesNotRelyOnADrainedGateway(t *testing.T) {
	for _, target := range []string{"b", "B:b"} {
		c, drain := newSingleHomedPairCluster(t), admission.Drain{Target: target, AllowExposed: true}
		c.createActiveStream("news", newSpec(1, "S", "P"))
		c.expectDrainResult(admission.Drain{Target: "A"})
		c.expectDrainResult(drain, "news")
		expectIDs(t, "blocked at the gateway", c.getDrain("A").BlockedStreams)
		c.mustSubmit(admission.Undrain{Target: "A"})
		if c.runFor(15 * time.Second); !c.getDrain(target).SafeToPowerOff {
			t.Errorf("the drain is %+v after the gateway's undrain, expected it to be safe", c.getDrain(target))
		}
	}
}

func TestRemovalOfAGatewayFromTheReceiversIsInvalid(t *testing.T) {
	c := newPairClusterWithGatewayOutputs(t)
	c.expectProblem(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{RemoveReceivers: []string{"A"}}}, api.ProblemInvalid)
}

func TestTemplateSkipsASiteWhoseGatewaysHaveOutputs(t *testing.T) {
	c, spec := newPairCluster(t), newSpec(1, "S", "P")
	spec.Outputs, spec.OutputTemplate = map[string]api.URLList{"A": {"udp://192.0.2.1:6000"}}, "udp://{site}.example:6000"
	c.createActiveStream("news", spec)
	expectIDs(t, "outputs of the site", c.getStream("news").Outputs["P"])
}

func TestRevokedSourceAtAPairExposesNothing(t *testing.T) {
	for _, originIndex := range []int{0, 1} {
		c := newCluster(t, topology.ConvertToPairs(newRemoteTopology(1)))
		c.createActiveStream("news", newRemoteSpec(1, api.SourceModeMerge, "east"))
		c.mustSubmit(admission.RevokeNode{ID: c.Graph().NodeID(c.FindStream("news").Base().Plan.ListOrigins(c.Graph())[originIndex]), Signer: newSigner(t)})
		c.runFor(10 * time.Second)
		expectIDs(t, "exposed failures", c.getStream("news").ExposedFailures)
		expectIDs(t, "recovering streams", c.newInput().Health.ListRecoveringStreams(c.State))
	}
}

func TestGatewayDrainWaitsForTheEndOfADeletedStream(t *testing.T) {
	c, spec := newPairCluster(t), newSpec(1, "S", "P")
	spec.Outputs = map[string]api.URLList{"A": {"udp://192.0.2.1:6000"}}
	c.createActiveStream("news", spec)
	c.mustSubmit(admission.Drain{Target: "A"})
	c.mustSubmit(admission.DeleteStream{ID: "news"})
	expectIDs(t, "moving streams", c.getDrain("A").MovingStreams, "news")
	c.runUntil(5*time.Second, "the end of the drain", func() bool { return c.getDrain("A").SafeToPowerOff })
}

func TestRequestCannotMakeAStreamDependOnADrainedGateway(t *testing.T) {
	c := newPairClusterWithGatewayOutputs(t)
	c.createActiveStream("blocked", newSpec(1, "A", "S"))
	c.mustSubmit(admission.Drain{Target: "A"})
	fromSite, toGateway := newSpec(1, "P", "S"), newSpec(1, "S", "P")
	toGateway.Outputs = map[string]api.URLList{"A": {"udp://192.0.2.1:6004"}}
	for _, request := range []admission.Request{
		admission.CreateStream{ID: "input", Spec: fromSite}, admission.CreateStream{ID: "output", Spec: toGateway},
		admission.UpdateStream{ID: "news", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"B": nil}}},
	} {
		if refusal := c.expectProblem(request, api.ProblemRefused).Refusal; refusal.Reason != "exposed" || refusal.Failure != "A" {
			t.Errorf("the refusal of %+v is %+v, expected an exposure to A", request, refusal)
		}
	}
	booking := fromSite
	booking.StartAt, toGateway.AllowExposed = c.now.Add(30*time.Minute), true
	for id, spec := range map[string]api.StreamSpec{"booking": booking, "accepted": toGateway, "partner": newSpec(1, "B", "S"), "pair": newSendingPairSpec()} {
		c.mustSubmit(admission.CreateStream{ID: id, Spec: spec})
	}
	c.mustSubmit(admission.UpdateStream{ID: "blocked", Patch: api.StreamPatch{RateMbps: new(2.0)}})
}

func TestLaterWindowOfAGatewayBlocksNoDrain(t *testing.T) {
	const day = 24 * time.Hour
	for _, times := range [][2]time.Duration{{}, {0, 5 * time.Minute}, {3 * day, 4 * day}} {
		c, spec := newSingleHomedPairCluster(t), newSpec(1, "S", "P")
		spec.StartAt = c.now
		c.createActiveStream("news", spec)
		for _, target := range []string{"A", "c"} {
			c.mustSubmit(admission.Drain{Target: target, StartAt: c.now.Add(7 * day), EndAt: c.now.Add(8 * day)})
		}
		c.runFor(5 * time.Second)
		drain := admission.Drain{Target: "b", AllowExposed: true}
		if times[1] > 0 {
			drain.StartAt, drain.EndAt = c.now.Add(times[0]), c.now.Add(times[1])
		}
		if preview := must.Get(admission.PreviewDrain(c.newInput(), drain)); !preview.SafeToPowerOff {
			t.Errorf("the preview for the times %v is %+v, expected it to be safe", times, preview)
		}
	}
}

func TestBookingThatDependsOnADrainedGatewayHasAWarning(t *testing.T) {
	c, fromGateway, toGateway := newPairCluster(t), newSpec(1, "A", "S"), newSpec(1, "S", "P")
	toGateway.Outputs = map[string]api.URLList{"P": {"udp://192.0.2.1:6000"}, "A": {"udp://192.0.2.1:6002"}}
	c.mustSubmit(admission.Drain{Target: "A"})
	c.mustSubmit(admission.Drain{Target: "A", StartAt: c.now.Add(time.Minute), EndAt: c.now.Add(time.Hour)})
	if message := c.expectProblem(admission.CreateStream{ID: "now", Spec: toGateway}, api.ProblemRefused).Refusal.Message; !strings.Contains(message, "outputs under its own id") {
		t.Errorf("the refusal is %q, expected it to name the gateway's own outputs", message)
	}
	for _, test := range []struct {
		id       string
		spec     api.StreamSpec
		delay    time.Duration
		expected []string
	}{
		{"input", fromGateway, 2 * time.Second, []string{"gateway A is drained, and has the stream's only input"}},
		{"output", toGateway, 2 * time.Second, []string{"gateway A is drained, and has outputs under its own id while its partner has none"}},
		{"partner", newSpec(1, "B", "S"), 2 * time.Second, nil},
		{"tomorrow", fromGateway, 24 * time.Hour, nil},
	} {
		test.spec.StartAt = c.now.Add(test.delay)
		c.mustSubmit(admission.CreateStream{ID: test.id, Spec: test.spec})
		warnings := slices.DeleteFunc(c.getStream(test.id).Warnings, func(warning string) bool { return strings.Contains(warning, "maintenance window") })
		expectIDs(t, "warnings of "+test.id, warnings, test.expected...)
	}
	c.mustSubmit(admission.Undrain{Target: "A"})
	c.mustSubmit(admission.Undrain{Target: "A"})
	expectIDs(t, "warnings after the undrain", c.getStream("input").Warnings)
}

func TestGatewayDrainWaitsForAnOutputThatMovesToThePartner(t *testing.T) {
	const url = "udp://192.0.2.1:6000"
	for name, test := range map[string]struct {
		outputs map[string]api.URLList
		isSafe  bool
	}{
		"moved":            {map[string]api.URLList{"B": {url}}, false},
		"at both gateways": {map[string]api.URLList{"A": {url}, "B": {url}}, true},
	} {
		c, spec := newPairCluster(t), newSpec(1, "S", "P")
		spec.Outputs = test.outputs
		c.createActiveStream("news", spec)
		c.mustSubmit(admission.Drain{Target: "A"})
		isSafeWith := func(outputs ...api.OutputStatus) bool {
			c.recordMeasurements("A", nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{1: {State: api.EndpointOnAir, Outputs: outputs}}})
			return must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "A", nil)).SafeToPowerOff
		}
		c.recordMeasurements("B", nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{1: {State: api.EndpointOnAir, Outputs: []api.OutputStatus{{URL: url}}}}})
		if during, after := isSafeWith(api.OutputStatus{URL: url}), isSafeWith(); during != test.isSafe || !after {
			t.Errorf("%s: safe_to_power_off is %v while A has the output and then %v, expected %v and true", name, during, after, test.isSafe)
		}
	}
}

func TestGatewayDrainTellsAMovedOutputFromTheSitesWithAnotherSecret(t *testing.T) {
	const prefix = "srt://192.0.2.1:6000?streamid=key:"
	c, spec := newPairCluster(t), newSpec(1, "S", "P")
	spec.Outputs = map[string]api.URLList{"P": {prefix + "main"}, "B": {prefix + "backup"}}
	c.createActiveStream("news", spec)
	c.mustSubmit(admission.Drain{Target: "A"})
	c.recordMeasurements("B", nodeapi.Measurements{LeasedStreams: []uint32{1}})
	outputs := []api.OutputStatus{{URL: endpoint.Redact(prefix + "main"), IsStandby: true}, {URL: endpoint.Redact(prefix + "backup")}}
	for count, isSafe := range map[int]bool{1: true, 2: false} {
		c.recordMeasurements("A", nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{1: {State: api.EndpointOnAir, Outputs: outputs[:count]}}})
		if drain := must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "A", nil)); drain.SafeToPowerOff != isSafe {
			t.Errorf("the drain is %+v while A has %d outputs, expected safe_to_power_off %v", drain, count, isSafe)
		}
	}
}

func TestGatewayDrainWaitsForAnOutputThatMovesToTheSite(t *testing.T) {
	const siteURL, movedURL = "udp://192.0.2.1:6000", "udp://192.0.2.1:6002"
	c, spec := newPairCluster(t), newSpec(1, "S", "P")
	spec.Outputs = map[string]api.URLList{"P": {siteURL, movedURL}}
	c.createActiveStream("news", spec)
	c.mustSubmit(admission.Drain{Target: "A"})
	c.recordMeasurements("B", nodeapi.Measurements{LeasedStreams: []uint32{1}})
	isSafeWith := func(moved api.OutputStatus) bool {
		outputs := []api.OutputStatus{{URL: siteURL, IsStandby: true}, moved}
		c.recordMeasurements("A", nodeapi.Measurements{Receivers: map[uint32]api.ReceiverStatus{1: {State: api.EndpointOnAir, Outputs: outputs}}})
		return must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "A", nil)).SafeToPowerOff
	}
	if isSafeWith(api.OutputStatus{URL: movedURL}) {
		t.Error("safe_to_power_off is true while A sends the moved URL")
	}
	if !isSafeWith(api.OutputStatus{URL: movedURL, IsStandby: true}) {
		t.Error("safe_to_power_off is false although each output of A is standby")
	}
}

func TestDrainOfARevokedGatewayCanBeRead(t *testing.T) {
	c := newPairCluster(t)
	c.createActiveStream("news", newSpec(1, "S", "P"))
	c.mustSubmit(admission.Drain{Target: "A"})
	c.mustSubmit(admission.RevokeNode{ID: "A", Signer: newSigner(t)})
	if drain := c.getDrain("A"); !drain.Drained {
		t.Errorf("the drain is %s, expected it in force", formatJSON(drain))
	}
}
