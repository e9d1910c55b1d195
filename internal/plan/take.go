package plan

import (
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// During a take, a site receives one stream in place of another, so the two share one reservation on the arcs into its
// gateways. The stream that has the outputs holds it, as a Floor. The taker's plan has IsOnDemand nodes, and reserves nothing there.

// Floor is the least primary rate that a stream holds on some arcs, in order of Arc. Its Spare lists are empty.
type Floor struct{ Reservations }

// MarkOnDemand sets IsOnDemand for gateways in each part of p, which must not be shared yet.
func (p *Plan) MarkOnDemand(gateways []topology.NodeIndex) {
	if len(gateways) == 0 {
		return
	}
	for _, part := range p.ListParts() {
		for offset := range part.Nodes {
			part.Nodes[offset].IsOnDemand = slices.Contains(gateways, part.Nodes[offset].Index)
		}
	}
}

// IsOnDemand reports whether p reserves nothing on the arcs into gateway.
func (p *Plan) IsOnDemand(gateway topology.NodeIndex) bool {
	node, _ := p.FindNode(gateway)
	return node.IsOnDemand
}

func (p *Plan) hasOnDemandNodes() bool {
	return slices.ContainsFunc(p.Nodes, func(node Node) bool { return node.IsOnDemand })
}

// omitOnDemandUses removes those of uses[first:] that lead into an on-demand gateway of p.
func (p *Plan) omitOnDemandUses(graph *topology.Graph, uses []arcUse, first int) []arcUse {
	if !p.hasOnDemandNodes() {
		return uses
	}
	kept := slices.DeleteFunc(uses[first:], func(use arcUse) bool {
		arc, _, _ := use.unpack()
		return p.IsOnDemand(graph.Arc(arc).To)
	})
	return uses[:first+len(kept)]
}

// raiseToFloor returns reservations with at least the floor of the first generation, which those of one stream share.
func raiseToFloor(reservations Reservations, generations []Generation) Reservations {
	if len(generations) == 0 || generations[0].Floor == nil {
		return reservations
	}
	floor := generations[0].Floor.Reservations
	raised := make(Reservations, 0, len(reservations)+len(floor))
	for _, minimum := range floor {
		for len(reservations) > 0 && reservations[0].Arc < minimum.Arc {
			raised = append(raised, reservations[0])
			reservations = reservations[1:]
		}
		if len(reservations) > 0 && reservations[0].Arc == minimum.Arc {
			own := reservations[0]
			reservations = reservations[1:]
			minimum.PrimaryBps = max(minimum.PrimaryBps, own.PrimaryBps)
			for _, spare := range own.Spare {
				minimum.raiseRate(spare.Failure, own.PrimaryBps+spare.Bps)
			}
		}
		raised = append(raised, minimum)
	}
	return append(raised, reservations...)
}
