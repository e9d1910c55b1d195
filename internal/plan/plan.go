// Package plan defines a stream's primary tree, backup tree and detours, and
// derives their properties: validity (I1), timing (I2) and reservations.
package plan

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Node is one node's part of a Plan. A parent is the arc that leads from it, or topology.NoArc.
type Node struct {
	Index      topology.NodeIndex
	PrimaryArc topology.ArcIndex
	// BackupArc equals PrimaryArc where both trees must cross the same link.
	BackupArc topology.ArcIndex
	// DetourHops is the number of backup arcs that the node activates when it
	// loses its primary parent. It is 0 off the primary tree and where no detour exists.
	DetourHops int32
	// IsOnDemand marks a gateway that receives only during a take, on another stream's reservation. It needs cluster version 4.
	IsOnDemand bool
}

// Plan is one generation of a stream's trees, in the indices of one
// topology.Graph. It is immutable once built. Methods that take a graph, other
// than Validate, require a plan that is valid on that graph.
type Plan struct {
	Source topology.NodeIndex
	// Nodes holds every node of either tree, the source included, in order of Index.
	Nodes []Node
	// Hitless keeps the whole backup tree live and reserved.
	Hitless bool
	// Relaxed waives I1: each detour is disjoint only from what it bypasses,
	// and the backup parents need not form a tree.
	Relaxed bool
	// WaivesProtection marks the single tree of a stream with the protection "none". It needs cluster version 4.
	WaivesProtection bool
	// HasBackupSource lets the partner of Source originate the stream in its place.
	HasBackupSource bool
	// RemoteBackup is the plan from a backup source at another site, or nil.
	// Contribution carries that gateway's input to Source, for a merged stream.
	RemoteBackup, Contribution *Plan

	// hasNodeParents is set while the arcs of Nodes hold the node indices of format version 1. See ResolveParents.
	hasNodeParents bool
}

// FindNode returns the plan's entry for a node. The tables of one large stream need tens of thousands
// of calls, so this binary search has no branch that a processor could mispredict.
func (p *Plan) FindNode(index topology.NodeIndex) (Node, bool) {
	nodes, offset := p.Nodes, 0
	for count := len(nodes); count > 1; count -= count / 2 {
		// The shift gives all ones if index is in the lower half, and otherwise zero.
		lowerHalfMask := int((int64(index) - int64(nodes[offset+count/2].Index)) >> 63)
		offset += (count / 2) &^ lowerHalfMask
	}
	if len(nodes) == 0 || nodes[offset].Index != index {
		return Node{Index: index, PrimaryArc: topology.NoArc, BackupArc: topology.NoArc}, false
	}
	return nodes[offset], true
}

// ListReceivers returns the plan's gateways outside the sites of its sources, in order of index.
func (p *Plan) ListReceivers(graph *topology.Graph) []topology.NodeIndex {
	receivers := make([]topology.NodeIndex, 0, len(p.Nodes))
	for _, node := range p.Nodes {
		if !graph.IsRelay(node.Index) && !p.IsAtOrigin(graph, node.Index) {
			receivers = append(receivers, node.Index)
		}
	}
	return receivers
}

// Equal reports whether two plans have the same trees, detours and protection. Either may be nil.
func (p *Plan) Equal(other *Plan) bool {
	if p == nil || other == nil {
		return p == other
	}
	return p.Source == other.Source && p.Hitless == other.Hitless && p.Relaxed == other.Relaxed && p.WaivesProtection == other.WaivesProtection &&
		p.HasBackupSource == other.HasBackupSource && slices.Equal(p.Nodes, other.Nodes) &&
		p.RemoteBackup.Equal(other.RemoteBackup) && p.Contribution.Equal(other.Contribution)
}
