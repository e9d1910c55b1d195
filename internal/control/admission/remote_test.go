package admission_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// newRemoteTopology is newTransitTopology with a third site, north, behind two links of 30 Mbit/s.
func newRemoteTopology(delayMs float64) api.Topology {
	network := newTransitTopology(100)
	network.Sites = append(network.Sites, api.TopologyNode{ID: "north"})
	for _, home := range []string{"t2", "t3"} {
		network.Links = append(network.Links, api.TopologyLink{A: "north", B: home, CapacityMbps: 30, DelayMs: delayMs})
	}
	return network
}

func newRemoteSpec(rateMbps float64, mode api.SourceMode, receivers ...string) api.StreamSpec {
	spec := newSpec(rateMbps, "west", receivers...)
	spec.Input, spec.BackupSource, spec.BackupInput, spec.SourceMode = "rtp://:5000", "north", "rtp://:5002", mode
	return spec
}

func TestRemoteBackupSourceIsRefusedWithItsCause(t *testing.T) {
	c := newCluster(t, newRemoteTopology(1))
	c.expectProblem(admission.CreateStream{ID: "news", Spec: newRemoteSpec(1, api.SourceModeSwitch, "east", "north")}, api.ProblemInvalid)

	// When one link of north fails, the other carries both a merged stream and its contribution.
	refusal := c.expectProblem(admission.CreateStream{ID: "news", Spec: newRemoteSpec(20, api.SourceModeMerge, "east")}, api.ProblemRefused).Refusal
	if refusal.Reason != "capacity" || refusal.From != "north" {
		t.Errorf("the refusal is %+v, expected one for the capacity from north", refusal)
	}
	c.createActiveStream("news", newRemoteSpec(refusal.MaxRateMbps, api.SourceModeMerge, "east"))
	newCluster(t, newRemoteTopology(1)).createActiveStream("news", newRemoteSpec(20, api.SourceModeSwitch, "east"))

	c = newCluster(t, newRemoteTopology(120))
	if refusal = c.expectProblem(admission.CreateStream{ID: "news", Spec: newRemoteSpec(1, api.SourceModeSwitch, "east")}, api.ProblemRefused).Refusal; refusal.Reason != "gap" {
		t.Errorf("the refusal is %+v, expected one for the gap", refusal)
	}
}

func TestRemoteBackupSourceSurvivesChanges(t *testing.T) {
	network := newRemoteTopology(1)
	c := newCluster(t, network)
	c.createActiveStream("news", newRemoteSpec(5, api.SourceModeSwitch, "east"))
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{SourceMode: new(api.SourceModeMerge)}})
	network = newRemoteTopology(2)
	slices.Reverse(network.Sites)
	slices.Reverse(network.Links)
	c.mustSubmit(admission.ApplyTopology{Topology: network})
	c.runUntil(time.Second, "an active stream", func() bool { return c.FindStream("news").IsActive })

	var snapshot bytes.Buffer
	if err := c.WriteSnapshot(&snapshot); err != nil {
		t.Fatal(err)
	}
	restored := must.Get(state.ReadSnapshot(&snapshot))
	for id, partnerID := range map[string]string{"west": "north", "north": "west"} {
		entry := c.BuildTable(id).Streams[0]
		if entry.Partner.ID != partnerID || len(entry.Partner.Paths) != 2 || len(entry.Routes) != 2 || len(entry.ContributionRoutes) != 1 || entry.Output != nil {
			t.Errorf("the entry of %s is %+v, expected two paths to %s, two routes, a contribution and no output", id, entry, partnerID)
		}
		if actual := restored.BuildTable(id).Streams[0]; !reflect.DeepEqual(actual, entry) {
			t.Errorf("the restored entry of %s is %+v, expected %+v", id, actual, entry)
		}
		expectIDs(t, "the streams that survive "+id, must.Get(admission.PredictFailures(c.newInput(), id)).DetouredStreams, "news")
	}

	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{BackupSource: new("")}})
	c.runUntil(time.Second, "an active stream", func() bool { return c.FindStream("news").IsActive })
	if len(c.BuildTable("north").Streams) > 0 || c.usesTarget(c.FindStream("news").Generations[0], "north:t2") {
		t.Error("north still carries the stream after the removal of its backup source")
	}
}

func (c *cluster) recordMeasurements(nodeID string, measurements nodeapi.Measurements) {
	c.monitor.RecordReport(c.now, nodeID, nodeapi.Report{Installed: c.Position(), Measurements: &measurements})
}

func TestDeadStandbyBlocksAGatewayDrain(t *testing.T) {
	c := newCluster(t, topology.ConvertToPairs(newRemoteTopology(1)))
	c.createActiveStream("news", newRemoteSpec(5, api.SourceModeSwitch, "east"))
	number := c.FindStream("news").Number
	c.recordMeasurements("west-a", nodeapi.Measurements{Inputs: map[uint32]api.InputStatus{number: {State: api.EndpointOnAir}}})
	for _, standby := range []api.EndpointState{api.EndpointOnAir, api.EndpointWaiting, api.EndpointLost} {
		c.recordMeasurements("north-a", nodeapi.Measurements{BackupInputs: map[uint32]api.InputStatus{number: {State: standby}}})
		preview := must.Get(admission.PreviewDrain(c.newInput(), admission.Drain{Target: "west-a"}))
		if isExpected := standby == api.EndpointOnAir; preview.SafeToPowerOff != isExpected {
			t.Errorf("the standby is %s: the preview is %+v, expected safe_to_power_off %v", standby, preview, isExpected)
		}
	}
}

func TestRunningStreamsReachANewlyPairedGateway(t *testing.T) {
	c := newCluster(t, newTransitTopology(100))
	c.createActiveStream("news", newSpec(5, "west", "east"))
	network := newTransitTopology(100)
	network.Sites[1].Gateways = []api.TopologyNode{{ID: "east"}, {ID: "east-b"}}
	for _, peer := range []string{"east", "e2"} {
		network.Links = append(network.Links, api.TopologyLink{A: "east-b", B: peer, CapacityMbps: 1000, DelayMs: 1})
	}
	c.mustSubmit(admission.ApplyTopology{Topology: network})
	expectIDs(t, "warnings", c.getStream("news").Warnings, "the plan does not yet include east-b")
	c.runUntil(10*time.Second, "the stream at east-b", func() bool { return len(c.BuildTable("east-b").Streams) == 1 && c.FindStream("news").IsActive })
}

func TestGatewayDrainWaitsUntilThePartnerReportsTheLease(t *testing.T) {
	for _, holders := range [][]string{nil, {"west-a"}, {"west-a", "north-a"}, {"north-a"}} {
		c := newCluster(t, topology.ConvertToPairs(newRemoteTopology(1)))
		c.createActiveStream("news", newRemoteSpec(5, api.SourceModeSwitch, "east"))
		c.mustSubmit(admission.Drain{Target: "west-a"})
		for _, id := range holders {
			c.recordMeasurements(id, nodeapi.Measurements{LeasedStreams: []uint32{c.FindStream("news").Number}})
		}
		drain := must.Get(admission.DescribeDrain(c.State, c.newInput().Health, "west-a", nil))
		if isExpected := slices.Equal(holders, []string{"north-a"}); drain.SafeToPowerOff != isExpected {
			t.Errorf("%v report the lease: the drain is %+v, expected safe_to_power_off %v", holders, drain, isExpected)
		}
	}
}

func TestApplyTopologyKeepsTheAddressOfAPairedGateway(t *testing.T) {
	const address = "192.0.2.1:7402"
	network := topology.ConvertToPairs(newRemoteTopology(1))
	network.Sites[0].Gateways[1].Address = address
	c := newCluster(t, network)
	c.mustSubmit(admission.ApplyTopology{Topology: topology.ConvertToPairs(newRemoteTopology(2))})
	if actual := c.Graph().Topology().Sites[0].Gateways[1].Address; actual != address {
		t.Errorf("the address of west-b is %q, expected %q", actual, address)
	}
}
