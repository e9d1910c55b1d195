package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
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
		c.recordMeasurements("A", test.own)
		c.recordMeasurements("B", test.partner)
		if drain := must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "A", nil)); drain.SafeToPowerOff != test.isSafe || len(drain.BlockedStreams) > 0 {
			t.Errorf("the drain is %+v for %+v", drain, test)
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
