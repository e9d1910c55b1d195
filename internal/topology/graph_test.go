package topology_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestGraphIndexesBothDirectionsOfALink(t *testing.T) {
	graph := topologytest.BuildGraph(t, "S:a a:b,0.29,7.6")
	a, b := topologytest.FindNode(t, graph, "a"), topologytest.FindNode(t, graph, "b")
	arc, _ := graph.FindArc(b, a)
	expected := topology.Arc{From: b, To: a, CapacityBps: 290_000, Delay: 7600 * time.Microsecond, MTU: topology.DefaultMTU}
	if graph.Arc(arc) != expected || graph.Arc(arc.Reverse()).From != a {
		t.Errorf("arc is %+v, expected %+v", graph.Arc(arc), expected)
	}
	if link, found := graph.FindLink("b:a"); !found || link != arc.Link() || graph.LinkID(link) != "a:b" {
		t.Errorf("FindLink returned %d, %t", link, found)
	}
}

func TestFailureIDsRoundTrip(t *testing.T) {
	graph := topologytest.BuildGraph(t, "S:a@duct S:b@duct a:b second=a:b a@hall S@hall")
	for failure := range topology.FailureIndex(graph.FailureCount()) {
		if actual, found := graph.FindFailure(graph.FailureID(failure)); !found || actual != failure {
			t.Errorf("failure %d has id %q, which resolves to %d", failure, graph.FailureID(failure), actual)
		}
	}
	for _, id := range []string{"", "c", "a:c", "a:a", "a:b:S"} {
		if _, found := graph.FindFailure(id); found {
			t.Errorf("%q resolves to a failure", id)
		}
	}
}

func TestSitesAreNeverTransit(t *testing.T) {
	graph := topologytest.BuildGraph(t, "S:a T:a T:b")
	actual := graph.MarkReachable(topologytest.FindNode(t, graph, "S"), func(topology.ArcIndex) bool { return true })
	if expected := []bool{true, false, true, true}; !slices.Equal(actual, expected) {
		t.Errorf("reachability of a, b, S, T is %v, expected %v", actual, expected)
	}
}

func TestScalingCopiesTheTopology(t *testing.T) {
	network := topologytest.BuildTopology(t, "S:a a:b")
	backbone, all := topology.ScaleBackbone(network, 2).Links, topology.ScaleCapacities(network, 3).Links
	actual := []float64{backbone[0].CapacityMbps, backbone[1].CapacityMbps, all[0].CapacityMbps, all[1].CapacityMbps, network.Links[1].CapacityMbps}
	if expected := []float64{100, 200, 300, 300, 100}; !slices.Equal(actual, expected) {
		t.Errorf("capacities are %v, expected %v", actual, expected)
	}
}
