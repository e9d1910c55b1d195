package topology_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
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

func TestGatewayCarriesTransitOnlyForItsPartner(t *testing.T) {
	graph := topologytest.NewGraph(t, parseText(t, `
relays: [{id: a}, {id: b}]
sites: [{id: far}, {id: hq, risk_groups: [tower], gateways: [{id: hq-a}, {id: hq-b, address: "192.0.2.2:7400"}]}]
links:
  - {a: far, b: a, capacity_mbps: 10, delay_ms: 1}
  - {a: hq-a, b: a, capacity_mbps: 10, delay_ms: 1}
  - {a: hq-a, b: hq-b, capacity_mbps: 10, delay_ms: 0}
  - {id: dsl, a: b, b: hq-b, capacity_mbps: 10, reverse_capacity_mbps: 2, delay_ms: 0, a_address: "192.0.2.1:7400", dscp: 46}`))
	for source, expected := range map[string][]bool{"far": {true, false, true, true, true}, "hq-a": {true, true, true, true, true}} {
		if actual := graph.MarkReachable(topologytest.FindNode(t, graph, source), func(topology.ArcIndex) bool { return true }); !slices.Equal(actual, expected) {
			t.Errorf("reachability of a, b, far, hq-a, hq-b from %s is %v, expected %v", source, actual, expected)
		}
	}
	if tower, _ := graph.FindFailure("tower"); topologytest.FormatFailures(graph, graph.Elements(tower)) != "hq-a hq-b" {
		t.Errorf("the site's risk group has the elements %v, expected both gateways", graph.Elements(tower))
	}
	for direction, expected := range []nodeapi.Link{
		{ID: "dsl", Peer: "hq-b", Address: "192.0.2.2:7400", LocalAddress: "192.0.2.1:7400", CapacityBps: 10e6, MTU: 1500, DSCP: 46},
		{ID: "dsl", Peer: "b", Address: "192.0.2.1:7400", CapacityBps: 2e6, MTU: 1500, DSCP: 46},
	} {
		if actual := graph.BuildTableLink(topology.LinkIndex(3).Arcs()[direction]); actual != expected {
			t.Errorf("table link is %+v, expected %+v", actual, expected)
		}
	}
}
