package state

import (
	"slices"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// The paths of a pair's heartbeats reserve nothing, so they are derived from the state and not stored.
// A stream's entry has those of the intact topology. The gateway's settings have the bypasses.

func (s *State) buildPartner(gateway topology.NodeIndex) *nodeapi.Partner {
	partner, _ := s.graph.FindPartner(gateway)
	arc, _ := s.graph.FindArc(gateway, partner)
	paths := []topology.RelayPath{{Delay: s.graph.Arc(arc).Delay}}
	if path := s.graph.FindRelayPath(s.graph.NodeSite(gateway)); len(path.Arcs) > 0 {
		paths = append(paths, path)
	}
	return new(s.describePairPaths(gateway, paths))
}

// describePairPaths takes paths from the first gateway of the site. It returns the zero value if there are none.
func (s *State) describePairPaths(gateway topology.NodeIndex, paths []topology.RelayPath) (entry nodeapi.Partner) {
	for _, path := range paths {
		partner, _ := s.graph.FindPartner(gateway)
		via := slices.Clone(path.RelayIDs)
		if partner == s.graph.Gateways(s.graph.NodeSite(gateway))[0] {
			slices.Reverse(via)
		}
		entry.ID, entry.Paths = s.graph.NodeID(partner), append(entry.Paths, nodeapi.PartnerPath{Via: via, Delay: path.Delay})
	}
	return entry
}

// listHeartbeatBypasses includes the paths that use something drained, because there may be no others.
func (s *State) listHeartbeatBypasses(node topology.NodeIndex) []topology.RelayPath {
	if node == topology.NoNode {
		return nil
	}
	site := s.graph.NodeSite(node)
	bypasses := s.unavailable.GetPairProtections()[site].Bypasses
	for _, path := range s.outage.GetPairProtections()[site].Bypasses {
		if !slices.ContainsFunc(bypasses, path.Equal) {
			bypasses = append(slices.Clip(bypasses), path)
		}
	}
	return bypasses
}

// HasOtherHeartbeatBypasses reports whether the settings of node differ from those in previous, for which CanDiffTables must be true.
func (s *State) HasOtherHeartbeatBypasses(previous *State, node topology.NodeIndex) bool {
	return s.unavailable != previous.unavailable && !slices.EqualFunc(s.listHeartbeatBypasses(node), previous.listHeartbeatBypasses(node), topology.RelayPath.Equal)
}

// ListLeaseExposures returns the further failures during outage after which both gateways
// of a pair would act for stream, or neither for longer than I2 allows. It may repeat one.
func (s *State) ListLeaseExposures(stream *Stream, outage *coverage.Outage) (failures []topology.FailureIndex) {
	base := stream.Base()
	for site, protection := range outage.GetPairProtections() {
		gateways, gap := s.graph.Gateways(site), protection.TakeoverTime
		if base.Plan.HasBackupSource && base.Plan.IsAtSource(s.graph, gateways[0]) {
			gap += base.Plan.ComputeTiming(s.graph, base.RateBps).TakeoverGap - plan.ComputePairTakeoverTime(s.graph, site)
		} else if len(stream.Spec.Outputs[s.graph.Site(site).ID]) == 0 || !base.Plan.IncludesNode(gateways[0]) || !base.Plan.IncludesNode(gateways[1]) {
			continue
		}
		if failures = append(failures, protection.Exposed...); gap > plan.MaxGap {
			failures = append(failures, s.graph.NodeFailure(gateways[0]), s.graph.NodeFailure(gateways[1]))
		}
	}
	return failures
}
