// Package topologytest builds small topologies for tests.
package topologytest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// NarrowYAML joins west to east by three relays, which fit 10, 10 and 5 Mbit/s of payload.
const NarrowYAML = `
relays: [{id: t1}, {id: t2}, {id: t3}]
sites: [{id: west}, {id: east}]
links:
  - {a: west, b: t1, capacity_mbps: 100, delay_ms: 5}
  - {a: west, b: t2, capacity_mbps: 100, delay_ms: 5}
  - {a: west, b: t3, capacity_mbps: 100, delay_ms: 12}
  - {a: t1, b: t2, capacity_mbps: 100, delay_ms: 2}
  - {a: t1, b: t3, capacity_mbps: 100, delay_ms: 8}
  - {a: t2, b: t3, capacity_mbps: 100, delay_ms: 8}
  - {a: t1, b: east, capacity_mbps: 12, delay_ms: 5}
  - {a: t2, b: east, capacity_mbps: 12, delay_ms: 5}
  - {a: t3, b: east, capacity_mbps: 6.1, delay_ms: 12}
`

// BuildTopology returns the topology of a space-separated list of links, each
// "[id=]a:b[,capacity_mbps[,delay_ms[,mtu]]][@risk_group]...". The defaults are 100 Mbit/s and 1 ms.
// An id that starts with an upper-case letter is a site, and any other a relay.
// An entry "node@risk_group..." gives groups to a node of an earlier link.
func BuildTopology(t testing.TB, links string) api.Topology {
	t.Helper()
	var network api.Topology
	for text := range strings.FieldsSeq(links) {
		link := api.TopologyLink{CapacityMbps: 100, DelayMs: 1}
		if element, groups, found := strings.Cut(text, "@"); found {
			text, link.RiskGroups = element, strings.Split(groups, "@")
		}
		if id, rest, found := strings.Cut(text, "="); found {
			link.ID, text = id, rest
		}
		if !strings.Contains(text, ":") {
			setRiskGroups(network, text, link.RiskGroups)
			continue
		}
		fields := strings.FieldsFunc(text, func(character rune) bool { return character == ':' || character == ',' })
		targets := []any{&link.A, &link.B, &link.CapacityMbps, &link.DelayMs, &link.MTU}
		if _, err := fmt.Sscan(strings.Join(fields, " "), targets[:len(fields)]...); err != nil {
			t.Fatalf("parse link %q: %v", text, err)
		}
		network.Links = append(network.Links, link)
		for _, node := range []api.TopologyNode{{ID: link.A}, {ID: link.B}} {
			nodes := &network.Relays
			if unicode.IsUpper(rune(node.ID[0])) {
				nodes = &network.Sites
			}
			if !slices.ContainsFunc(*nodes, func(other api.TopologyNode) bool { return other.ID == node.ID }) {
				*nodes = append(*nodes, node)
			}
		}
	}
	return network
}

func setRiskGroups(network api.Topology, nodeID string, groups []string) {
	for _, nodes := range [][]api.TopologyNode{network.Relays, network.Sites} {
		if index := slices.IndexFunc(nodes, func(node api.TopologyNode) bool { return node.ID == nodeID }); index >= 0 {
			nodes[index].RiskGroups = groups
		}
	}
}

// BuildGraph returns the graph of BuildTopology(t, links).
func BuildGraph(t testing.TB, links string) *topology.Graph {
	t.Helper()
	return NewGraph(t, BuildTopology(t, links))
}

// NewGraph is topology.NewGraph that fails the test on an error.
func NewGraph(t testing.TB, network api.Topology) *topology.Graph {
	t.Helper()
	graph, err := topology.NewGraph(network)
	if err != nil {
		t.Fatal(err)
	}
	return graph
}

// FindNode returns the node with the given id, or fails the test.
func FindNode(t testing.TB, graph *topology.Graph, id string) topology.NodeIndex {
	t.Helper()
	node, found := graph.FindNode(id)
	if !found {
		t.Fatalf("node %q is not in the graph", id)
	}
	return node
}

// FormatFailures returns the sorted ids of failures, separated by spaces.
func FormatFailures(graph *topology.Graph, failures []topology.FailureIndex) string {
	ids := make([]string, len(failures))
	for offset, failure := range failures {
		ids[offset] = graph.FailureID(failure)
	}
	slices.Sort(ids)
	return strings.Join(ids, " ")
}
