package planner

import (
	"fmt"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

// priceBackupOnlyEdges sets backupOnlyPrice. It refuses the receivers that only a backup_only link leads to, even if nothing is avoided.
func (s *solver) priceBackupOnlyEdges() *Refusal {
	s.backupOnlyPrice = 0
	if len(s.graph.ListBackupOnlyLinks()) == 0 {
		return nil
	}
	s.backupOnlyPrice = maxPrice
	if s.request.IsBypass {
		return nil
	}
	s.search.searchFromSource(s.getBackupOnlyPrice)
	if !slices.ContainsFunc(s.search.distance[s.source+1:], func(distance float64) bool { return distance > 0 }) {
		s.backupOnlyPrice = timingPenalty
		return nil
	}
	return checkRegularPaths(s.graph, s.request) // If it passes, the last resort keeps the stream on air during a drain.
}

// getBackupOnlyPrice returns what e costs in addition as a primary edge.
func (p *pricer) getBackupOnlyPrice(e edgeIndex) float64 {
	if p.edges[e].isBackupOnly {
		return p.backupOnlyPrice
	}
	return 0
}

// checkRegularPaths refuses the receivers that the topology gives a path only over backup_only links.
func checkRegularPaths(graph *topology.Graph, request Request) *Refusal {
	if len(graph.ListBackupOnlyLinks()) == 0 {
		return nil
	}
	hasPath := graph.MarkReachable(request.Source, func(topology.ArcIndex) bool { return true })
	hasRegularPath := graph.MarkReachable(request.Source, func(arc topology.ArcIndex) bool { return !graph.IsBackupOnly(arc.Link()) })
	receivers := slices.DeleteFunc(slices.Clone(request.Receivers), func(receiver topology.NodeIndex) bool {
		return hasRegularPath[receiver] || !hasPath[receiver]
	})
	if len(receivers) == 0 {
		return nil
	}
	return &Refusal{Reason: ReasonUnreachable, Receivers: receivers, Message: fmt.Sprintf(
		"every path from source %s to receiver %s crosses a backup_only link, which carries no primary tree",
		graph.NodeID(request.Source), graph.NodeID(receivers[0]))}
}

// checkBackupOnlyEdges refuses the best solution if its primary tree crosses a backup_only link although another path exists.
func (s *solver) checkBackupOnlyEdges() *Refusal {
	index := slices.IndexFunc(s.best.primary.parents, func(e edgeIndex) bool { return e != noEdge && s.getBackupOnlyPrice(e) >= timingPenalty })
	if index < 0 {
		return nil
	}
	arc := s.edges[s.best.primary.parents[index]].arc
	return &Refusal{Reason: ReasonUnreachable, Receivers: s.exportPlan().ListDependentReceivers(s.graph, arc), Message: fmt.Sprintf(
		"no primary tree was found that avoids the backup_only link %s and leaves a disjoint backup tree; add a link, divide the receivers between two streams, or set protection to none",
		s.graph.LinkID(arc.Link()))}
}
