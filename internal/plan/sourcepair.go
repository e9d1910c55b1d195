package plan

import (
	"fmt"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// A receiving pair is two ordinary nodes of a plan. A sending pair is its root: the source's partner has
// the arc from the source on both trees. With Plan.HasBackupSource, either of the two may originate the stream.
//
// When their link fails, the gateway that does not originate the stream gets it back from one of its primary
// children, along that child's detour. Those arcs would close cycles, so they are derived and not stored.

// FindSourcePairArc returns the arc from the source to its partner, if both trees include it.
func (p *Plan) FindSourcePairArc(graph *topology.Graph) (topology.ArcIndex, bool) {
	if partner, isPaired := graph.FindPartner(p.Source); isPaired {
		if node, _ := p.FindNode(partner); node.PrimaryArc != topology.NoArc && node.BackupArc == node.PrimaryArc && graph.IsPairArc(node.PrimaryArc) {
			return node.PrimaryArc, true
		}
	}
	return topology.NoArc, false
}

// CheckSourceSites returns an error if the plan has the partner of one of its sources as a gateway of another site.
// That is the result of a topology that pairs the two after the plan was made.
func (p *Plan) CheckSourceSites(graph *topology.Graph) error {
	for _, part := range p.ListParts() {
		partner, isPaired := graph.FindPartner(part.Source)
		_, isIncluded := part.FindNode(partner)
		if _, hasPairArc := part.FindSourcePairArc(graph); isPaired && isIncluded && !hasPairArc {
			return fmt.Errorf("gateway %s is the partner of plan source %s, so it must have that as its parent on both trees", graph.NodeID(partner), graph.NodeID(part.Source))
		}
	}
	return nil
}

// IsAtSource reports whether node is the source or its partner.
func (p *Plan) IsAtSource(graph *topology.Graph, node topology.NodeIndex) bool {
	return graph.NodeSite(node) == graph.NodeSite(p.Source)
}

// ListOrigins returns the gateways that may originate the stream.
func (p *Plan) ListOrigins(graph *topology.Graph) []topology.NodeIndex {
	if partner, _ := graph.FindPartner(p.Source); p.HasBackupSource {
		return []topology.NodeIndex{p.Source, partner}
	}
	if p.RemoteBackup != nil {
		return []topology.NodeIndex{p.Source, p.RemoteBackup.Source}
	}
	return []topology.NodeIndex{p.Source}
}

// FindForwardingNode is FindNode with the derived arcs of a sending pair.
func (p *Plan) FindForwardingNode(graph *topology.Graph, index topology.NodeIndex) (Node, bool) {
	node, found := p.FindNode(index)
	if !found || !p.IsAtSource(graph, index) || (index == p.Source && !p.HasBackupSource) {
		return node, found
	}
	if pairArc, _ := p.FindSourcePairArc(graph); index == p.Source {
		node.PrimaryArc = pairArc.Reverse()
	}
	for _, neighbor := range graph.Neighbors(index) {
		if child, _ := p.FindNode(neighbor.Node); child.PrimaryArc == neighbor.Arc && child.DetourHops > 0 && !p.Hitless {
			node.BackupArc, node.DetourHops = neighbor.Arc.Reverse(), child.DetourHops+1
		}
	}
	return node, true
}

// appendSourcePairUses appends the derived arcs. The rest of a derived detour is the child's own.
func (t *trees) appendSourcePairUses(uses []arcUse, generation int) []arcUse {
	if t.root.PairArc == topology.NoArc {
		return uses
	}
	for _, gateway := range t.graph.Gateways(t.graph.NodeSite(t.Source)) {
		node, _ := t.FindForwardingNode(t.graph, gateway)
		if node.PrimaryArc == topology.NoArc {
			continue
		}
		uses = append(uses, packArcUse(node.PrimaryArc, topology.NoFailure, generation))
		for _, failure := range t.root.listPairLinkFailures(t.graph) {
			if node.DetourHops > 0 {
				uses = append(uses, packArcUse(node.BackupArc, failure, generation))
			}
		}
	}
	return uses
}

// findExit returns the gateway through which the primary path to node leaves a sending pair.
func (t *trees) findExit(node topology.NodeIndex) topology.NodeIndex {
	if partner := t.graph.Arc(t.root.PairArc).To; t.primarySubtrees.containsNode(partner, node) {
		return partner
	}
	return t.Source
}

// needsPairLink reports whether the origin of detour can lose the stream with the link of the sending pair, while the detour is active.
func (t *trees) needsPairLink(detour *Detour) bool {
	exit := t.findExit(detour.Origin)
	if parent := t.graph.Arc(t.primary[detour.Node]).From; t.IsAtSource(t.graph, parent) && t.HasBackupSource {
		return exit == parent // one of the two gateways keeps the stream
	}
	return exit != t.Source || t.HasBackupSource
}
