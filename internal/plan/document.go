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
	reindexed, err := FromAPI(to, from.NodeID(p.Source), p.ToAPI(from))
	if err != nil {
		return nil, err
	}
	reindexed.Hitless, reindexed.Relaxed = p.Hitless, p.Relaxed
	if err := reindexed.Validate(to); err != nil {
		return nil, err
	}
	return reindexed, nil
}
