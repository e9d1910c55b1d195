package admission_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const movedURL = "udp://192.0.2.9:6000"

// newMoveCluster returns a cluster whose stream news has url under the key east-b.
func newMoveCluster(t *testing.T, version uint32, url string) *cluster {
	c := &cluster{State: state.New(), t: t, now: time.Unix(1e9, 0), lastEntries: map[uint32]*state.Stream{}}
	c.replaceLeader()
	command := &state.Command{Topology: new(topology.ConvertToPairs(newTransitTopology(100))), ClusterVersion: version}
	if err := c.Apply(c.Position(), command); err != nil {
		t.Fatal(err)
	}
	spec := newSpec(5, "west-a", "east")
	spec.Outputs = map[string]api.URLList{"east-b": {url}}
	c.createActiveStream("news", spec)
	return c
}

// setOutputs updates the stream news, and returns the entries of east-a and east-b.
func (c *cluster) setOutputs(outputs map[string]api.URLList) (a, b nodeapi.Stream) {
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{Outputs: outputs}})
	return c.BuildTable("east-a").Streams[0], c.BuildTable("east-b").Streams[0]
}

func TestMovedOutputKeepsOneLeaseAtBothGateways(t *testing.T) {
	const replacingURL = "udp://192.0.2.9:6002"
	c := newMoveCluster(t, nodeapi.ClusterVersion4, movedURL)
	if entry := c.BuildTable("east-a").Streams[0]; entry.Partner != nil || len(entry.Output.Intervals) > 0 {
		t.Errorf("the entry is %+v before any move, expected no lease", entry)
	}
	var previous nodeapi.OutputMove
	for _, step := range []struct {
		outputs          map[string]api.URLList
		url, fromGateway string
		isMove           bool
	}{
		{map[string]api.URLList{"east-a": {movedURL}, "east-b": {}}, movedURL, "east-b", true},
		{map[string]api.URLList{"east-a": {replacingURL}}, replacingURL, "east-b", false},
		{map[string]api.URLList{"east-a": {}, "east": {replacingURL}}, replacingURL, "east-a", true},
		{map[string]api.URLList{"east-b": {replacingURL}, "east": {}}, replacingURL, "", true},
	} {
		a, b := c.setOutputs(step.outputs)
		interval := a.Output.Intervals[step.url]
		move := interval.Move
		if move.LeaseID == 0 || (previous.LeaseID != 0 && move.LeaseID != previous.LeaseID) || (move.At > previous.At) != step.isMove ||
			move.FromGateway != step.fromGateway || move.FirstGateway != "east-b" ||
			interval.Start != 0 || c.BuildTable("west-a").Streams[0].LatestStart != move.At {
			t.Errorf("after %v the interval is %+v, and the previous move %+v", step.outputs, interval, previous)
		}
		if b.Output.Intervals[step.url] != interval || a.Partner == nil || b.Partner == nil || a.Output.Latency != b.Output.Latency ||
			!slices.Equal(a.Output.URLs, b.Output.PartnerURLs) || !slices.Equal(b.Output.URLs, a.Output.PartnerURLs) {
			t.Errorf("after %v the gateways have %+v and %+v, expected the same output and lease", step.outputs, a.Output, b.Output)
		}
		previous = move
	}
}

func TestURLUnderTheKeysOfBothGatewaysHasNoLease(t *testing.T) {
	const listenerURL = "srt://:9000"
	c := newMoveCluster(t, nodeapi.ClusterVersion4, listenerURL)
	c.setOutputs(map[string]api.URLList{"east-a": {listenerURL}, "east-b": {}})
	a, b := c.setOutputs(map[string]api.URLList{"east-b": {listenerURL}})
	if a.Partner != nil || b.Partner != nil || b.Output.Intervals[listenerURL].Start == 0 {
		t.Errorf("the gateways have %+v and %+v, expected no lease and a start at east-b", a, b)
	}
}

func TestMoveOnAirNeedsClusterVersion4(t *testing.T) {
	c := newMoveCluster(t, nodeapi.ClusterVersion3, movedURL)
	previousKey := "east-b"
	for _, key := range []string{"east-a", "east", "east-b"} {
		move := map[string]api.URLList{key: {movedURL}, previousKey: {}}
		err := c.submitRequest(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{Outputs: move}})
		expected := fmt.Sprintf("from the key %s to %s on air needs cluster version 4", previousKey, key)
		if !api.IsProblem(err, api.ProblemRefused) || !strings.Contains(err.Error(), expected) {
			t.Errorf("the move to %s returned %v, expected a refusal with %q", key, err, expected)
		}
		c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{SuspendReceivers: []string{"east"}}})
		if a, b := c.setOutputs(move); a.Output.Intervals[movedURL].Move.LeaseID+b.Output.Intervals[movedURL].Move.LeaseID != 0 {
			t.Errorf("the gateways have %+v and %+v, expected no move, which an earlier release would misread", a.Output, b.Output)
		}
		c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{ResumeReceivers: []string{"east"}}})
		previousKey = key
	}
	c.setOutputs(map[string]api.URLList{"east-a": {"udp://192.0.2.9:6002"}, "east-b": {}})
}
