package plan

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Validate checks the plan's structure, its detours and I1. It is safe on any
// value. A receiver's two paths may share only what ListExposedFailures returns,
// so a valid plan without exposed failures meets I1 in full.
func (p *Plan) Validate(graph *topology.Graph) error {
	if _, _, err := p.expandValidTrees(graph); err != nil {
		return err
	}
	return p.CheckSourceSites(graph)
}

// Analyze returns the results of ComputeReservations, ListExposedFailures and Validate, which share most of their work.
// It omits CheckSourceSites.
func (g Generation) Analyze(graph *topology.Graph) (Reservations, []topology.FailureIndex, error) {
	t, exposed, err := g.Plan.expandValidTrees(graph)
	if err != nil {
		return nil, nil, err
	}
	generations := []Generation{g}
	uses := g.Plan.omitOnDemandUses(graph, t.appendArcUses(nil, 0), 0)
	return addContributions(graph, sumArcUses(graph, uses, generations), generations), exposed, nil
}

func (p *Plan) expandValidTrees(graph *topology.Graph) (t *trees, exposed []topology.FailureIndex, err error) {
	if err := p.validateIndices(graph); err != nil {
		return nil, nil, err
	}
	if err := p.validateRemoteParts(graph); err != nil {
		return nil, nil, err
	}
	t = p.expandParents(graph)
	backupSubtrees := t.numberSubtrees(t.backup)
	for _, node := range p.Nodes {
		if err := t.validateNode(node, backupSubtrees); err != nil {
			return nil, nil, fmt.Errorf("plan node %s: %w", graph.NodeID(node.Index), err)
		}
	}
	t.detours = t.traceDetours()
	for _, detour := range t.detours {
		if err := t.validateDetour(detour); err != nil {
			return nil, nil, fmt.Errorf("detour of %s: %w", graph.NodeID(detour.Node), err)
		}
	}
	if p.WaivesProtection {
		return t, nil, nil
	}
	if exposed = t.listExposedFailures(); !p.Relaxed {
		err = t.validateDisjointness(exposed)
	}
	return t, exposed, err
}

func (p *Plan) validateIndices(graph *topology.Graph) error {
	if p.hasNodeParents {
		return errNodeParents
	}
	previous := topology.NoNode
	for _, node := range p.Nodes {
		if node.Index <= previous || int(node.Index) >= graph.NodeCount() {
			return fmt.Errorf("plan node index %d follows %d, must ascend from 0 and be below %d", node.Index, previous, graph.NodeCount())
		}
		for _, arc := range [...]topology.ArcIndex{node.PrimaryArc, node.BackupArc} {
			if arc != topology.NoArc && (arc < 0 || int(arc) >= graph.ArcCount() || graph.Arc(arc).To != node.Index) {
				return fmt.Errorf("plan node %s: arc index %d does not lead to the node", graph.NodeID(node.Index), arc)
			}
		}
		previous = node.Index
	}
	source, found := p.FindNode(p.Source)
	if !found || graph.IsRelay(p.Source) || source.PrimaryArc != topology.NoArc || source.BackupArc != topology.NoArc {
		return fmt.Errorf("plan source index %d must be a site of the plan without parents", p.Source)
	}
	if _, found := p.FindSourcePairArc(graph); p.HasBackupSource && !found {
		return fmt.Errorf("the partner of plan source %s must have it as its parent on both trees", graph.NodeID(p.Source))
	}
	return nil
}

func (t *trees) validateNode(node Node, backupSubtrees subtrees) error {
	if err := t.validateParent(node.PrimaryArc); err != nil {
		return fmt.Errorf("primary %w", err)
	}
	if err := t.validateParent(node.BackupArc); err != nil {
		return fmt.Errorf("backup %w", err)
	}
	isOnPrimary, isOnBackup := node.PrimaryArc != topology.NoArc, node.BackupArc != topology.NoArc
	isReceiver := !t.graph.IsRelay(node.Index) && node.Index != t.Source
	switch {
	case isReceiver && (!isOnPrimary || !isOnBackup):
		return errors.New("a receiver must have a primary and a backup parent")
	case isOnPrimary && !t.primarySubtrees.containsNode(t.Source, node.Index):
		return errors.New("primary path does not reach the source")
	case isOnBackup && !t.Relaxed && !backupSubtrees.containsNode(t.Source, node.Index):
		return errors.New("backup path does not reach the source")
	case node.DetourHops < 0 || int(node.DetourHops) >= len(t.Nodes):
		return fmt.Errorf("detour_hops is %d, must be from 0 to %d", node.DetourHops, len(t.Nodes)-1)
	case node.DetourHops > 0 && !isOnPrimary:
		return fmt.Errorf("detour_hops is %d, must be 0 off the primary tree", node.DetourHops)
	}
	return nil
}

func (t *trees) validateParent(arc topology.ArcIndex) error {
	if arc == topology.NoArc {
		return nil
	}
	switch parent := t.graph.Arc(arc).From; {
	case !t.graph.MayCarry(arc, t.Source):
		return fmt.Errorf("parent %s is a site other than the source", t.graph.NodeID(parent))
	case parent != t.Source && t.primary[parent] == topology.NoArc && t.backup[parent] == topology.NoArc:
		return fmt.Errorf("parent %s is on neither tree", t.graph.NodeID(parent))
	}
	return nil
}

func (t *trees) validateDetour(detour Detour) error {
	node, _ := t.FindNode(detour.Node)
	switch primaryArc := t.primary[detour.Node]; {
	case len(detour.Arcs) != int(node.DetourHops):
		return fmt.Errorf("detour_hops is %d, but the backup path has %d arcs", node.DetourHops, len(detour.Arcs))
	case slices.Contains(detour.Arcs, primaryArc) || slices.Contains(detour.Arcs, primaryArc.Reverse()):
		return fmt.Errorf("crosses link %s, which it must bypass", t.graph.LinkID(primaryArc.Link()))
	case detour.Origin != t.Source && t.primary[detour.Origin] == topology.NoArc:
		return fmt.Errorf("origin %s is not on the primary tree", t.graph.NodeID(detour.Origin))
	case t.primarySubtrees.containsNode(detour.Node, detour.Origin):
		return fmt.Errorf("origin %s is in the node's own subtree", t.graph.NodeID(detour.Origin))
	}
	return nil
}

func (t *trees) validateDisjointness(exposed []topology.FailureIndex) error {
	for receiver, failure := range t.iterateSharedFailures() {
		if !slices.Contains(exposed, failure) {
			return fmt.Errorf("receiver %s: primary and backup paths share %s (I1)", t.graph.NodeID(receiver), t.graph.FailureID(failure))
		}
	}
	return nil
}
