package admission_test

import (
	"fmt"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestSitesAreSelectedByLabel(t *testing.T) {
	network := topologytest.BuildTopology(t, "S:a S:b a:R b:R a:Q b:Q a:P b:P a:b")
	for index, site := range network.Sites {
		network.Sites[index].Labels = map[string]string{"region": map[bool]string{true: "west", false: "east"}[site.ID == "P"], "port": fmt.Sprint(6000 + int(site.ID[0]))}
	}
	c := newCluster(t, network)
	spec := newSpec(1, "S", "region=east")
	spec.OutputTemplate, spec.Labels = "udp://127.0.0.1:{label.port}", map[string]string{"event": "final"}
	c.createActiveStream("s", spec)
	c.createActiveStream("s", spec)
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{AddReceivers: []string{"region=west", "S"}, SuspendReceivers: []string{"region=west", "Q"}}})
	stream := c.getStream("s")
	expectIDs(t, "receivers", stream.Receivers, "P", "Q", "R", "S")
	expectIDs(t, "suspended receivers", stream.SuspendedReceivers, "P", "Q")
	expectIDs(t, "outputs of R", stream.Outputs["R"], "udp://127.0.0.1:6082")
	if own := c.BuildTable("S").Streams[0]; own.Input == nil || own.Output == nil || !c.BuildTable("Q").Streams[0].Output.IsSuspended {
		t.Errorf("the source has the entry %+v, or Q is not suspended", own)
	}
	for _, patch := range []api.StreamPatch{
		{AddReceivers: []string{"region=north"}}, {OutputTemplate: "udp://{label.host}:1"}, {OutputTemplate: "udp://{host}:1"}, {SuspendReceivers: []string{"X"}},
	} {
		c.expectProblem(admission.UpdateStream{ID: "s", Patch: patch}, api.ProblemInvalid)
	}

	c.createActiveStream("unlabelled", newSpec(1, "S", "R"))
	c.expectProblem(admission.DeleteStreams{}, api.ProblemInvalid)
	if c.mustSubmit(admission.DeleteStreams{Selectors: []string{"event=final"}}); c.FindStream("s") != nil || c.FindStream("unlabelled") == nil {
		t.Error("the deletion by label did not delete exactly the labelled stream")
	}
}

func TestTemplateOfAnUpdateKeepsTheOutputsOfExistingReceivers(t *testing.T) {
	c, spec := newCluster(t, topologytest.BuildTopology(t, "S:a S:b a:R b:R a:Q b:Q a:b")), newSpec(1, "S", "R")
	spec.Outputs = map[string]api.URLList{"R": {"udp://decoder.example:5000"}}
	c.createActiveStream("s", spec)
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{AddReceivers: []string{"Q", "R"}, OutputTemplate: "udp://{site}.example:6000"}})
	expectIDs(t, "outputs of R", c.getStream("s").Outputs["R"], "udp://decoder.example:5000")
	expectIDs(t, "outputs of Q", c.getStream("s").Outputs["Q"], "udp://Q.example:6000")
}

func TestETagChangesOnlyWithAnUpdate(t *testing.T) {
	c := newTransitCluster(t)
	first, second := newRateUpdate(9), newRateUpdate(7)
	first.IfMatch, second.IfMatch = c.getStream("s").ETag, c.getStream("s").ETag
	c.runDrain(admission.Drain{Target: c.getPrimaryTransit("s")})
	c.mustSubmit(first)
	c.mustSubmit(first)
	c.expectProblem(second, api.ProblemPrecondition)
}

func TestTemplateOfAnUpdateAppliesToANamedReceiverWithoutOutputs(t *testing.T) {
	c := newCluster(t, topologytest.BuildTopology(t, "S:a S:b a:R b:R a:Q b:Q a:b"))
	c.createActiveStream("s", newSpec(1, "S", "Q", "R"))
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{AddReceivers: []string{"R"}, OutputTemplate: "udp://{site}.example:6000"}})
	expectIDs(t, "outputs of R", c.getStream("s").Outputs["R"], "udp://R.example:6000")
	expectIDs(t, "outputs of Q", c.getStream("s").Outputs["Q"])
}
