package admission_test

import (
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestPartnerURLChecksumsNeedClusterVersion3(t *testing.T) {
	const url = "udp://192.0.2.9:6000"
	c := &cluster{State: state.New(), t: t, now: time.Unix(1e9, 0), lastEntries: map[uint32]*state.Stream{}}
	c.replaceLeader()
	if err := c.Apply(c.Position(), &state.Command{Topology: new(topology.ConvertToPairs(newTransitTopology(100))), ClusterVersion: nodeapi.ClusterVersion2}); err != nil {
		t.Fatal(err)
	}
	spec := newSpec(5, "west-a", "east")
	spec.Outputs = map[string]api.URLList{"east-b": {url}}
	c.createActiveStream("news", spec)
	if c.BuildTable("east-a").Streams[0].Output.HasPartnerURL(url) {
		t.Error("the table has the partner's URL at cluster version 2")
	}
	if err := c.Apply(c.Position(), &state.Command{TopologyVersion: 1, ClusterVersion: nodeapi.ClusterVersion3}); err != nil {
		t.Fatal(err)
	}
	if !c.BuildTable("east-a").Streams[0].Output.HasPartnerURL(url) {
		t.Error("the table lacks the partner's URL at cluster version 3")
	}
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{Outputs: map[string]api.URLList{"east-a": {url}, "east-b": {}}}})
	start := c.BuildTable("east-a").Streams[0].Output.Intervals[url].Start
	if partnerStart := c.BuildTable("east-b").Streams[0].Output.GetPartnerStart(url); partnerStart != start || start == 0 {
		t.Errorf("the partner's output has the start %d, expected %d", partnerStart, start)
	}
}
