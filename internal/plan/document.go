package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ToAPI returns the plan with ids in place of indices.
func (p *Plan) ToAPI(graph *topology.Graph) api.Plan {
	document := api.Plan{
		Primary: make(map[string]string, len(p.Nodes)), PrimaryLinks: make(map[string]string, len(p.Nodes)),
		Backup: make(map[string]string, len(p.Nodes)), BackupLinks: make(map[string]string, len(p.Nodes)),
		DetourHops: make(map[string]int, len(p.Nodes)),
	}
	for _, node := range p.Nodes {
		id := graph.NodeID(node.Index)
		if arc := node.PrimaryArc; arc != topology.NoArc {
			document.Primary[id], document.PrimaryLinks[id] = graph.NodeID(graph.Arc(arc).From), graph.LinkID(arc.Link())
			document.DetourHops[id] = int(node.DetourHops)
		}
		if arc := node.BackupArc; arc != topology.NoArc && !p.WaivesProtection {
			document.Backup[id], document.BackupLinks[id] = graph.NodeID(graph.Arc(arc).From), graph.LinkID(arc.Link())
		}
	}
	return document
}

// FromAPI resolves the ids of document, in which a link with the default id may be absent.
// The caller sets Hitless and Relaxed, which the document lacks, and then calls Validate.
func FromAPI(graph *topology.Graph, sourceID string, document api.Plan) (*Plan, error) {
	ids := slices.AppendSeq(slices.AppendSeq([]string{sourceID}, maps.Keys(document.Primary)), maps.Keys(document.Backup))
	slices.Sort(ids)
	p := new(Plan)
	p.Source, _ = graph.FindNode(sourceID)
	for _, id := range slices.Compact(ids) {
		index, nodeErr := resolveNode(graph, id)
		primary, primaryErr := resolveArc(graph, "primary", document.PrimaryLinks[id], document.Primary[id], id)
		backup, backupErr := resolveArc(graph, "backup", document.BackupLinks[id], document.Backup[id], id)
		if err := cmp.Or(nodeErr, primaryErr, backupErr); err != nil {
			return nil, err
		}
		p.Nodes = append(p.Nodes, Node{Index: index, PrimaryArc: primary, BackupArc: backup, DetourHops: int32(document.DetourHops[id])})
	}
	slices.SortFunc(p.Nodes, func(a, b Node) int { return cmp.Compare(a.Index, b.Index) })
	return p, nil
}

func resolveNode(graph *topology.Graph, id string) (topology.NodeIndex, error) {
	index, found := graph.FindNode(id)
	if !found {
		return index, fmt.Errorf("plan uses node %q, which is not in the topology", id)
	}
	return index, nil
}

// resolveArc returns topology.NoArc for an empty parentID.
func resolveArc(graph *topology.Graph, treeName, linkID, parentID, childID string) (topology.ArcIndex, error) {
	parent, err := resolveNode(graph, parentID)
	child, _ := graph.FindNode(childID)
	arc, found := graph.FindLinkArc(cmp.Or(linkID, parentID+":"+childID), parent, child)
	if !found && parentID != "" {
		return arc, cmp.Or(err, fmt.Errorf("plan node %s: %s parent %s has no link to the node", childID, treeName, parentID))
	}
	return arc, nil
}

// Reindex translates the plan, which may be nil, to the indices of another graph. It fails if that
// graph lacks one of the plan's nodes or links.
func (p *Plan) Reindex(from, to *topology.Graph) (*Plan, error) {
	if p == nil {
		return p, nil
	}
	reindexed := new(*p)
	reindexed.Source, _ = to.FindNode(from.NodeID(p.Source))
	reindexed.Nodes = slices.Clone(p.Nodes)
	for offset, node := range p.Nodes {
		next := &reindexed.Nodes[offset]
		if next.Index, _ = to.FindNode(from.NodeID(node.Index)); next.Index == topology.NoNode || to.IsRelay(next.Index) != from.IsRelay(node.Index) {
			return nil, fmt.Errorf("plan uses node %q, which is not in the topology", from.NodeID(node.Index))
		}
		for _, arc := range [...]*topology.ArcIndex{&next.PrimaryArc, &next.BackupArc} {
			if previous := *arc; previous != topology.NoArc {
				if *arc, _ = to.TranslateArc(from, previous); *arc == topology.NoArc {
					return nil, fmt.Errorf("plan uses link %s, which is not in the topology", from.LinkID(previous.Link()))
				}
			}
		}
	}
	slices.SortFunc(reindexed.Nodes, func(a, b Node) int { return cmp.Compare(a.Index, b.Index) })
	for _, part := range [...]**Plan{&reindexed.RemoteBackup, &reindexed.Contribution} {
		var err error
		if *part, err = (*part).Reindex(from, to); err != nil {
			return nil, err
		}
	}
	return reindexed, nil
}
