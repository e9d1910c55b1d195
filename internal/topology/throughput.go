package topology

import (
	"fmt"

	"github.com/palomar-broadcast/treecast/api"
)

// ThroughputLimit is the throughput_mbps of one node.
type ThroughputLimit struct {
	Node NodeIndex
	Bps  int64
	// Arcs holds those whose load counts: the arcs from the node, and also those to a gateway.
	Arcs []ArcIndex
}

func (g *Graph) indexThroughputLimits() {
	for node := range NodeIndex(g.NodeCount()) {
		mbps := g.nodes[node].ThroughputMbps
		if mbps == nil {
			continue
		}
		if g.arcLimits == nil {
			g.arcLimits = make([][]int, g.ArcCount())
		}
		limit := ThroughputLimit{Node: node, Bps: ConvertMbpsToBps(*mbps)}
		for _, neighbor := range g.Neighbors(node) {
			limit.Arcs = append(limit.Arcs, neighbor.Arc)
			if !g.IsRelay(node) {
				limit.Arcs = append(limit.Arcs, neighbor.Arc.Reverse())
			}
		}
		for _, arc := range limit.Arcs {
			g.arcLimits[arc] = append(g.arcLimits[arc], len(g.throughputLimits))
		}
		g.throughputLimits = append(g.throughputLimits, limit)
	}
}

// ListThroughputLimits returns the limit of each node that has one, in order of node. The caller must not modify it.
func (g *Graph) ListThroughputLimits() []ThroughputLimit { return g.throughputLimits }

// HasThroughputLimits reports whether any node has a throughput_mbps.
func (g *Graph) HasThroughputLimits() bool { return len(g.throughputLimits) > 0 }

// ListArcLimits returns the indices in ListThroughputLimits of the limits against which arc counts. It needs HasThroughputLimits.
func (g *Graph) ListArcLimits(arc ArcIndex) []int { return g.arcLimits[arc] }

// ListDisablingFailures returns each failure for which DisablesArc is true, in two disjoint lists.
func (g *Graph) ListDisablingFailures(arc ArcIndex) [2][]FailureIndex {
	return [2][]FailureIndex{g.upstreamFailures[arc], g.containers[g.NodeFailure(g.arcs[arc].To)]}
}

func validateThroughput(node api.TopologyNode) error {
	if mbps := node.ThroughputMbps; mbps != nil && !isInRange(*mbps, minThroughputMbps, maxThroughputMbps) {
		return fmt.Errorf("node %s: throughput_mbps is %v, must be from %v to %.0f", node.ID, *mbps, minThroughputMbps, maxThroughputMbps)
	}
	return nil
}

const (
	minThroughputMbps = 0.001
	maxThroughputMbps = 1e9
)
