package planner

import (
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// timingPenalty is the least price of a violated delay limit. It outweighs any
// lack of capacity, so a refusal names a delay only if no capacity would help.
const timingPenalty = 1e4 * capacityPenalty

// evaluator completes, validates and scores solutions.
type evaluator struct {
	*pricer
	search *pathSearch
	// isRelaxed waives I1.
	isRelaxed bool

	// These are indexed by receiver.
	shortestDelayMs, maxPathDelayMs []float64
	// maxLatencyMs is Request.MaxLatency.
	maxLatencyMs float64
	// maxSwitchoverMs is what I2 leaves for the terms that depend on the trees.
	maxSwitchoverMs float64
	packetSpacingMs float64

	detourRisks, backupRisks riskSet // buffers
}

func (ev *evaluator) resetLimits(request Request) {
	ev.detourRisks, ev.backupRisks = ev.resetRiskSet(ev.detourRisks), ev.resetRiskSet(ev.backupRisks)
	ev.maxSwitchoverMs = convertToMs(plan.MaxGap - plan.ComputeGapOverhead(request.PayloadBps))
	ev.packetSpacingMs = min(convertToMs(plan.ComputePacketSpacing(request.PayloadBps)), maxCountedSpacingMs)
	ev.maxPathDelayMs = resetSlice(ev.maxPathDelayMs, len(ev.nodes), convertToMs(request.MaxDelay))
	ev.maxLatencyMs = convertToMs(request.MaxLatency)
	ev.search.searchFromSource(func(e edgeIndex) float64 { return ev.edges[e].delayMs })
	ev.shortestDelayMs = append(ev.shortestDelayMs[:0], ev.search.distance...)
	if request.MaxDelay == 0 {
		for v, delayMs := range ev.shortestDelayMs {
			ev.maxPathDelayMs[v] = delayMs + convertToMs(DefaultDelayAllowance)
		}
	}
}

// evaluateSolution prunes s to what its receivers need, adds the missing detours
// and sets its score. Receivers without parents are left out. It gives up once the
// cost reaches costLimit. If order is not nil, new detours follow it.
func (ev *evaluator) evaluateSolution(s *solution, order relayOrder, costLimit float64) {
	s.score = score{cost: infinity}
	s.primary.clearMembers(ev.network)
	isConnected := s.primary.traceReceivers(ev.network)
	ev.search.workCount += len(ev.nodes) / 2
	if !isConnected {
		return
	}
	s.primary.pruneNonMembers()
	ev.chargePrimaryTree(s)
	if ev.chargeDetours(s, order, costLimit) && ev.traceBackupTree(s) {
		if ev.hasRisks {
			ev.chargeExposures(s)
		}
		if ev.maxLatencyMs > 0 {
			ev.chargeLatency(s)
		}
		s.cost = s.computeCost()
	}
}

func (s *score) computeCost() float64 {
	if s.price >= capacityPenalty {
		return s.price
	}
	// A feasible solution always costs less than an infeasible one.
	return min(s.price+s.detourPenalty, capacityPenalty-1)
}

func (ev *evaluator) chargePrimaryTree(s *solution) {
	chargeEdge := func(e edgeIndex) {
		edge := &ev.edges[e]
		s.pathDelayMs[edge.to] = s.pathDelayMs[edge.from] + edge.delayMs
		s.vertexCost[edge.to] = ev.primaryPrice[e] + ev.getBackupOnlyPrice(e)
		s.price += s.vertexCost[edge.to]
	}
	for _, relay := range s.primary.relays {
		chargeEdge(s.primary.parents[relay])
	}
	for _, e := range s.primary.parents[ev.source+1:] {
		if e == noEdge {
			continue
		}
		chargeEdge(e)
		receiver := ev.edges[e].to
		ev.chargeDelayExcess(s, receiver, stretchWeight*(s.pathDelayMs[receiver]-ev.shortestDelayMs[receiver]-preferredStretchMs), &s.maxExcessMs)
		if s.chargeExcess(s.pathDelayMs[receiver], ev.maxPathDelayMs[receiver]) {
			s.exceedsDelay = true
			s.vertexCost[receiver] += timingPenalty
		}
		if ev.edges[e].needsHitless && !ev.isHitless {
			s.price += timingPenalty
			s.needsHitless = true
		}
	}
}

// delayToleranceMs is below the 1 ns resolution of delays, and above the rounding error of their sums.
const delayToleranceMs = 1e-7

// chargeExcess adds a penalty if delayMs exceeds limitMs, and reports whether it does.
func (s *score) chargeExcess(delayMs, limitMs float64) bool {
	const penaltyDoublingMs = 10
	if delayMs <= limitMs+delayToleranceMs {
		return false
	}
	s.price += timingPenalty * (1 + (delayMs-limitMs)/penaltyDoublingMs)
	return true
}

func (ev *evaluator) chargeDetours(s *solution, order relayOrder, costLimit float64) bool {
	clear(s.backupUses)
	clear(s.leadMs)
	for _, relay := range s.primary.relays {
		if s.computeCost() >= costLimit || !ev.chargeDetour(s, relay, order) {
			return false
		}
	}
	for receiver := ev.source + 1; receiver < ev.vertexCount(); receiver++ {
		if s.primary.parents[receiver] != noEdge && (s.computeCost() >= costLimit || !ev.chargeDetour(s, receiver, order)) {
			return false
		}
	}
	return s.computeCost() < costLimit
}

// traceBackupTree prunes the backup tree and reports whether it meets I1.
func (ev *evaluator) traceBackupTree(s *solution) bool {
	s.backup.clearMembers(ev.network)
	if ev.isRelaxed {
		for relay := range ev.source {
			s.backup.isMember[relay] = s.primary.isMember[relay] || s.backupUses[relay].price > 0
		}
		s.backup.pruneNonMembers()
		return true
	}
	if !s.backup.traceReceivers(ev.network) || !ev.hasDisjointPaths(s) {
		return false
	}
	for _, relay := range s.primary.relays {
		if !s.backup.tracePath(ev.network, relay) {
			return false
		}
	}
	s.backup.pruneNonMembers()
	return true
}

// hasDisjointPaths reports whether each receiver's two paths share only its dominators.
// They then share no link but bridges, because no other edge is on both trees.
func (ev *evaluator) hasDisjointPaths(s *solution) bool {
	for receiver := ev.source + 1; receiver < ev.vertexCount(); receiver++ {
		if s.primary.parents[receiver] == noEdge {
			continue
		}
		primaryPath := s.primary.paths.getSet(ev.edges[s.primary.parents[receiver]].from)
		backupPath := s.backup.paths.getSet(ev.edges[s.backup.parents[receiver]].from)
		if primaryPath.countShared(backupPath) > int(ev.dominatorDepth[ev.dominator[receiver]]) {
			return false
		}
	}
	return true
}
