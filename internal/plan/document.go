package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ToAPI returns the plan with node ids in place of indices.
func (p *Plan) ToAPI(graph *topology.Graph) api.Plan {
	document := api.Plan{
		Primary:    make(map[string]string, len(p.Nodes)),
		Backup:     make(map[string]string, len(p.Nodes)),
		DetourHops: make(map[string]int, len(p.Nodes)),
	}
	for _, node := range p.Nodes {
		id := graph.NodeID(node.Index)
		if node.PrimaryParent != topology.NoNode {
			document.Primary[id] = graph.NodeID(node.PrimaryParent)
			document.DetourHops[id] = int(node.DetourHops)
		}
		if node.BackupParent != topology.NoNode {
			document.Backup[id] = graph.NodeID(node.BackupParent)
		}
	}
	return document
}

// FromAPI resolves the ids of document. The caller sets Hitless and Relaxed,
// which the document lacks, and then calls Validate.
func FromAPI(graph *topology.Graph, sourceID string, document api.Plan) (*Plan, error) {
	var unknownIDs []string
	resolveID := func(id string) topology.NodeIndex {
		index, found := graph.FindNode(id)
		if !found && id != "" {
			unknownIDs = append(unknownIDs, id)
		}
		return index
	}
	ids := slices.AppendSeq(slices.AppendSeq([]string{sourceID}, maps.Keys(document.Primary)), maps.Keys(document.Backup))
	slices.Sort(ids)
	p := &Plan{Source: resolveID(sourceID)}
	for _, id := range slices.Compact(ids) {
		p.Nodes = append(p.Nodes, Node{
			Index:         resolveID(id),
			PrimaryParent: resolveID(document.Primary[id]),
			BackupParent:  resolveID(document.Backup[id]),
			DetourHops:    int32(document.DetourHops[id]),
		})
	}
	if len(unknownIDs) > 0 {
		return nil, fmt.Errorf("plan uses node %q, which is not in the topology", unknownIDs[0])
	}
	slices.SortFunc(p.Nodes, func(a, b Node) int { return cmp.Compare(a.Index, b.Index) })
	return p, nil
}

// Reindex translates the plan to the indices of another graph. It fails if that
// graph lacks one of the plan's nodes or links.
func (p *Plan) Reindex(from, to *topology.Graph) (*Plan, error) {
	reindexNode := func(node topology.NodeIndex) topology.NodeIndex {
		if node != topology.NoNode {
			node, _ = to.FindNode(from.NodeID(node))
		}
		return node
	}
	reindexed := &Plan{Source: reindexNode(p.Source), Nodes: make([]Node, len(p.Nodes)), Hitless: p.Hitless, Relaxed: p.Relaxed}
	for offset, node := range p.Nodes {
		next := Node{reindexNode(node.Index), reindexNode(node.PrimaryParent), reindexNode(node.BackupParent), node.DetourHops}
		if next.Index == topology.NoNode || to.IsRelay(next.Index) != from.IsRelay(node.Index) {
			return nil, fmt.Errorf("plan uses node %q, which is not in the topology", from.NodeID(node.Index))
		}
		for _, parent := range [...][2]topology.NodeIndex{{node.PrimaryParent, next.PrimaryParent}, {node.BackupParent, next.BackupParent}} {
			if _, found := to.FindArc(parent[1], next.Index); !found && parent[0] != topology.NoNode {
				return nil, fmt.Errorf("plan uses link %s:%s, which is not in the topology", from.NodeID(parent[0]), from.NodeID(node.Index))
			}
		}
		reindexed.Nodes[offset] = next
	}
	slices.SortFunc(reindexed.Nodes, func(a, b Node) int { return cmp.Compare(a.Index, b.Index) })
	return reindexed, nil
}
