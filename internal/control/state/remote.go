package state

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// remoteNumberBit distinguishes the routes from a remote backup source. The numbers of one stream's generations never differ by that much.
const remoteNumberBit = 1 << 31

// ListRouted returns the generations that the nodes see: g, and another for the plan from a remote backup source.
func (g Generation) ListRouted() []Generation {
	if g.Plan.RemoteBackup == nil {
		return []Generation{g}
	}
	remote := g
	remote.Plan, remote.Number = g.Plan.RemoteBackup, g.Number^remoteNumberBit
	return []Generation{g, remote}
}

// buildRemotePartner returns the other source of a stream with a remote backup source.
// The lease uses the paths of every generation, so a change of the plan never interrupts it.
func (s *State) buildRemotePartner(stream *Stream, gateway topology.NodeIndex) *nodeapi.Partner {
	base := stream.Base().Plan
	partner := &nodeapi.Partner{ID: s.graph.NodeID(base.Source)}
	if gateway == base.Source {
		partner.ID = s.graph.NodeID(base.RemoteBackup.Source)
	}
	for _, generation := range stream.Generations {
		if !slices.Equal(generation.Plan.ListOrigins(s.graph), base.ListOrigins(s.graph)) {
			continue
		}
		for _, path := range generation.Plan.ListLeasePaths(s.graph) {
			if gateway == base.Source {
				slices.Reverse(path.RelayIDs)
			}
			partner.Paths = append(partner.Paths, nodeapi.PartnerPath{Via: path.RelayIDs, Delay: path.Delay})
		}
	}
	return partner
}
