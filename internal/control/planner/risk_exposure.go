package planner

import (
	"fmt"
	"slices"
)

// exposurePenalty is charged for each receiver and each avoidable group that it is not protected
// against. It outweighs a lack of capacity, and a violated delay limit outweighs it.
const exposurePenalty = timingPenalty / 10

// loadDetourRisks sets detourRisks to the groups that the detour of v must get around. The detour
// of a hitless receiver only determines the predicted gap, so it must cover what no other detour does.
func (ev *evaluator) loadDetourRisks(s *solution, v vertex) {
	protected := s.primary.parents[v]
	lost, parentLost := s.lostRisks.getSet(v), s.lostRisks.getSet(ev.edges[protected].from)
	copy(ev.detourRisks, ev.getEdgeRisks(protected))
	if ev.isHitless && !ev.isRelay(v) {
		ev.detourRisks.setUnion(ev.detourRisks, parentLost)
	}
	if ev.edges[protected].isBridge {
		lost.setUnion(parentLost, ev.detourRisks)
	} else {
		lost.setDifference(parentLost, ev.detourRisks)
	}
}

// crossRisks records that the detour of v crosses e, and so fails under the groups of e.
func (ev *evaluator) crossRisks(s *solution, v vertex, e edgeIndex) {
	s.lostRisks.getSet(v).addIntersection(ev.detourRisks, ev.getEdgeRisks(e))
	// No subscription to the backup tree passes a bridge, so the detour cannot be any longer.
	if tail := ev.edges[e].from; s.primary.parents[tail] != noEdge && ev.edges[s.primary.parents[tail]].isBridge {
		s.lostRisks.getSet(v).addIntersection(ev.detourRisks, s.primary.risks.getSet(tail))
	}
	ev.detourRisks.setDifference(ev.detourRisks, s.lostRisks.getSet(v))
}

// isOrigin reports whether a detour may end at v. One group can start several detours. Each
// continues past the nodes that the group cuts off, so that none waits for another and I2 holds.
func (ev *evaluator) isOrigin(s *solution, v, bypassed vertex) bool {
	return ev.keepsStream(s, v, bypassed) && (!ev.hasRisks || !ev.detourRisks.intersects(s.primary.risks.getSet(v)))
}

// chargeExposures verifies each group for each receiver: the detours must deliver, and both paths must not share it (I1).
func (ev *evaluator) chargeExposures(s *solution) {
	for receiver := ev.source + 1; receiver < ev.vertexCount(); receiver++ {
		e, exposed := s.primary.parents[receiver], s.lostRisks.getSet(receiver)
		if e == noEdge {
			continue
		}
		if ev.isHitless {
			clear(exposed)
		}
		if !ev.isRelaxed {
			ev.loadPathRisks(ev.detourRisks, &s.primary, e)
			ev.loadPathRisks(ev.backupRisks, &s.backup, s.backup.parents[receiver])
			exposed.addIntersection(ev.detourRisks, ev.backupRisks)
		}
		exposed.setDifference(exposed, ev.fatalRisks.getSet(receiver))
		if count := exposed.countGroups(); count > 0 {
			for !exposed.intersects(ev.getEdgeRisks(e)) {
				e = s.primary.parents[ev.edges[e].from]
			}
			s.price += exposurePenalty * float64(count)
			s.vertexCost[ev.edges[e].to] += exposurePenalty
			s.isExposed = true
		}
	}
}

// newExposureRefusal names the groups that s is exposed to, although each of them leaves a path.
// It returns nil if s is exposed only to gateways.
func (n *network) newExposureRefusal(s *solution) *Refusal {
	refusal := &Refusal{Reason: ReasonExposed}
	for group := range n.graph.RiskGroupCount() {
		for receiver := n.source + 1; receiver < n.vertexCount(); receiver++ {
			if s.lostRisks.getSet(receiver).contains(group) {
				refusal.Failures, refusal.Receivers = append(refusal.Failures, n.graph.RiskGroupFailure(group)), append(refusal.Receivers, n.nodes[receiver])
			}
		}
	}
	if len(refusal.Failures) == 0 {
		return nil
	}
	refusal.Message = fmt.Sprintf("no two paths without a common risk were found from source %s to receiver %s: the best share risk group %s; add a link or set allow_exposed",
		n.graph.NodeID(n.nodes[n.source]), n.graph.NodeID(refusal.Receivers[0]), n.graph.FailureID(refusal.Failures[0]))
	slices.Sort(refusal.Receivers)
	refusal.Failures, refusal.Receivers = slices.Compact(refusal.Failures), slices.Compact(refusal.Receivers)
	return refusal
}
