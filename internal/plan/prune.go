package plan

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// RemoveReceivers returns p without the arcs that only the gateways in removed need. Every other gateway keeps its paths and detours. p may be nil.
func (p *Plan) RemoveReceivers(graph *topology.Graph, removed []topology.NodeIndex) *Plan {
	if p == nil || len(removed) == 0 {
		return p
	}
	needsPrimary, needsBackup := make([]bool, graph.NodeCount()), make([]bool, graph.NodeCount())
	t := p.expandParents(graph)
	var keepPrimaryPath func(index topology.NodeIndex)
	keepPrimaryPath = func(index topology.NodeIndex) {
		if index == p.Source || needsPrimary[index] {
			return
		}
		node, _ := p.FindNode(index)
		needsPrimary[index] = true
		keepPrimaryPath(graph.Arc(node.PrimaryArc).From)
		if node.DetourHops == 0 && graph.IsRelay(index) {
			return
		}
		var hopCount int32
		for arc, upstream := range t.walkPath(t.backup, index) {
			needsBackup[graph.Arc(arc).To] = true
			if hopCount++; hopCount == node.DetourHops {
				keepPrimaryPath(upstream)
			}
			if p.Relaxed && hopCount >= node.DetourHops {
				break // The backup parents form no tree.
			}
		}
	}
	for _, node := range p.Nodes {
		if !graph.IsRelay(node.Index) && !slices.Contains(removed, node.Index) {
			keepPrimaryPath(node.Index)
		}
	}

	pruned := new(*p)
	pruned.Nodes, pruned.RemoteBackup = nil, p.RemoteBackup.RemoveReceivers(graph, removed)
	for _, node := range p.Nodes {
		if !needsPrimary[node.Index] {
			node.PrimaryArc, node.DetourHops = topology.NoArc, 0
		}
		if !needsBackup[node.Index] {
			node.BackupArc = topology.NoArc
		}
		if node.Index == p.Source || needsPrimary[node.Index] || needsBackup[node.Index] {
			pruned.Nodes = append(pruned.Nodes, node)
		}
	}
	return pruned
}
