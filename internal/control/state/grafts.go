package state

import (
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// allowsGrafts reports whether arc joins two relays, may carry unplanned traffic, and has nothing that is drained.
func (s *State) allowsGrafts(index topology.ArcIndex) bool {
	arc := s.graph.Arc(index)
	for _, end := range [...]topology.NodeIndex{arc.From, arc.To} {
		if !s.graph.IsRelay(end) || s.IsElementDrained(s.graph.NodeFailure(end)) {
			return false
		}
	}
	return s.HasClusterVersion(nodeapi.ClusterVersion4) && s.graph.AllowsStandbyFeeds(index.Link()) &&
		!s.IsElementDrained(s.graph.LinkFailure(index.Link()))
}

// listDrainedTargets returns the targets of the drains that are in force.
func (s *State) listDrainedTargets() (targets []string) {
	for _, drain := range s.metadata.Drains {
		if drain.isInForce() {
			targets = append(targets, drain.Target)
		}
	}
	return targets
}
