package admission_test

import (
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func newRegionTopology(t *testing.T, regions map[string]string) api.Topology {
	network := topologytest.BuildTopology(t, "S:a S:b a:R b:R a:Q b:Q a:P b:P a:b")
	for index, site := range network.Sites {
		network.Sites[index].Labels = map[string]string{"region": regions[site.ID]}
	}
	return network
}

func TestSuspensionBySelectorCoversSitesThatJoinLater(t *testing.T) {
	update := func(patch api.StreamPatch) admission.Request { return admission.UpdateStream{ID: "s", Patch: patch} }
	add := func(ids ...string) admission.Request { return update(api.StreamPatch{AddReceivers: ids}) }
	resume := func(ids ...string) admission.Request { return update(api.StreamPatch{ResumeReceivers: ids}) }
	relabel := func(regions map[string]string) admission.Request {
		return admission.ApplyTopology{Topology: newRegionTopology(t, regions)}
	}
	allEast := map[string]string{"P": "east", "Q": "east", "R": "east"}
	for name, test := range map[string]struct {
		requests []admission.Request
		expected []string
	}{
		"added by name":             {[]admission.Request{add("Q")}, []string{"P", "Q"}},
		"added by selector":         {[]admission.Request{add("region=east")}, []string{"P", "Q"}},
		"removed and added again":   {[]admission.Request{update(api.StreamPatch{RemoveReceivers: []string{"P"}}), add("P")}, []string{"P"}},
		"relabeled":                 {[]admission.Request{relabel(allEast)}, []string{"P", "R"}},
		"relabeled, then resumed":   {[]admission.Request{relabel(allEast), resume("region=east"), add("Q")}, nil},
		"exception stays":           {[]admission.Request{add("Q"), resume("Q"), relabel(allEast)}, []string{"P", "R"}},
		"last site resumed":         {[]admission.Request{resume("P"), add("Q")}, nil},
		"label that no site has":    {[]admission.Request{relabel(nil), resume("region=east"), relabel(allEast)}, []string{"P"}},
		"added and resumed at once": {[]admission.Request{update(api.StreamPatch{AddReceivers: []string{"Q"}, ResumeReceivers: []string{"Q"}})}, []string{"P"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, newRegionTopology(t, map[string]string{"P": "east", "Q": "east"}))
			c.createActiveStream("s", newSpec(1, "S", "P", "R"))
			c.mustSubmit(update(api.StreamPatch{SuspendReceivers: []string{"region=east"}}))
			for _, request := range test.requests {
				c.mustSubmit(request)
				c.runStep()
			}
			var suspendedInTables []string
			for _, id := range c.getStream("s").Receivers {
				if c.BuildTable(id).Streams[0].Output.IsSuspended {
					suspendedInTables = append(suspendedInTables, id)
				}
			}
			expectIDs(t, "suspended receivers", c.getStream("s").SuspendedReceivers, test.expected...)
			expectIDs(t, "suspended outputs", suspendedInTables, test.expected...)
		})
	}
}

func TestSuspendedSelectorIsNotStoredBelowClusterVersion4(t *testing.T) {
	c := newVersion2Cluster(t, newRegionTopology(t, map[string]string{"P": "east"}))
	c.createActiveStream("s", newSpec(1, "S", "P", "R"))
	c.mustSubmit(admission.UpdateStream{ID: "s", Patch: api.StreamPatch{SuspendReceivers: []string{"region=east"}}})
	expectIDs(t, "suspended receivers", c.getStream("s").SuspendedReceivers, "P")
	expectIDs(t, "suspended selectors", c.getStream("s").SuspendedSelectors)
}
