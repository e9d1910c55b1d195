package planner

import (
	"math"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

// While capacity allows, a plan keeps three delays below their preferred values. It pays for each
// ms of excess, in units of the typical price. See journal/short-detours.md.
const (
	// preferredGapMs applies to the gap from the delay that a detour adds or removes, which no signalling can hide.
	preferredGapMs = 18
	// preferredRecoveryMs applies to the gap after detection when the detour has no standby feed: its whole round trip on busy hosts.
	preferredRecoveryMs = 72
	// preferredStretchMs applies to the excess of a receiver's primary path over its shortest path.
	preferredStretchMs = 20
	// stretchWeight is what 1 ms of that excess counts, beside 1 ms of gap.
	stretchWeight = 0.3
	// maxCountedSpacingMs keeps a slow stream from paying for a gap that no detour can shorten.
	maxCountedSpacingMs = 6.0

	// excessPricePerMs is charged for every excess, so that the local search sees progress.
	excessPricePerMs = 0.1
	// maxExcessPricePerMs is charged in addition for the largest, because the longest gap is what counts.
	maxExcessPricePerMs = 7
)

var hopMs, busyHopMs = convertToMs(plan.HopTime), convertToMs(plan.BusyHopTime)

// weighDelay returns the bias of a path search against the time that a packet takes over e.
func (p *pricer) weighDelay(e edgeIndex) float64 {
	return p.delayWeight * (p.edges[e].delayMs + p.searchHopMs)
}

// chargeDelayExcess charges v for a delay that is excessMs above its preferred value, and reports whether
// there is an excess. maxExcessMs is the largest of its kind so far.
func (ev *evaluator) chargeDelayExcess(s *solution, v vertex, excessMs float64, maxExcessMs *float64) bool {
	if excessMs <= 0 {
		return false
	}
	s.detourPenalty += ev.typicalPrice * (excessPricePerMs*excessMs + maxExcessPricePerMs*max(0, excessMs-*maxExcessMs))
	*maxExcessMs = max(*maxExcessMs, excessMs)
	s.vertexCost[v] += ev.typicalPrice * maxExcessPricePerMs * excessMs
	return true
}

// chargeDetourDelay scores the detour from origin to v, which takes delayMs. It follows plan.Timing.
func (ev *evaluator) chargeDetourDelay(s *solution, v, origin vertex, delayMs float64) {
	increaseMs := s.pathDelayMs[origin] + delayMs - s.pathDelayMs[v]
	addedHopCount := s.primary.depths[origin] + s.detourHops[v] - s.primary.depths[ev.edges[s.primary.parents[v]].from] - 1
	switchoverMs, addedMs := math.Abs(increaseMs), increaseMs+hopMs*float64(addedHopCount)
	// A slower path leaves a gap at the failover, and a faster one at the reversion. The standby
	// feed of a faster one also puts the nodes below v ahead, which lengthens their gaps.
	gapMs := max(math.Abs(addedMs), addedMs+s.leadMs[v]-s.leadMs[origin])
	s.leadMs[v] = max(s.leadMs[v], s.leadMs[origin]-addedMs)
	isSlow := ev.chargeDelayExcess(s, v, gapMs+ev.packetSpacingMs-preferredGapMs, &s.maxExcessMs)
	if !ev.isHitless {
		roundTripMs := 2 * (delayMs + hopMs*float64(s.detourHops[v]))
		recoveryMs := 2*(delayMs+busyHopMs*float64(s.detourHops[v])) + ev.packetSpacingMs
		if ev.chargeDelayExcess(s, v, recoveryMs-preferredRecoveryMs, &s.maxRecoveryExcessMs) {
			isSlow = true
		}
		switchoverMs = max(switchoverMs, convertToMs(plan.DetectionTime)+2*delayMs)
		s.failoverMs[v] = max(s.failoverMs[v], addedMs, convertToMs(plan.MaxSuspicionTime)+roundTripMs)
	}
	if s.chargeExcess(switchoverMs, ev.maxSwitchoverMs) {
		s.exceedsGap = true
	}
	if isSlow || ev.maxLatencyMs > 0 {
		for range s.detourHops[v] {
			s.backupUses[v].isSlow = true
			v = ev.edges[s.backup.parents[v]].from
		}
	}
}

// chargeLatency checks Request.MaxLatency, for a solution whose two trees are complete.
func (ev *evaluator) chargeLatency(s *solution) {
	computeTransitMs := func(t *tree, v vertex) (transitMs float64) {
		for ; v != ev.source; v = ev.edges[t.parents[v]].from {
			transitMs += ev.edges[t.parents[v]].delayMs + hopMs
		}
		return transitMs
	}
	longestMs := 0.0
	for receiver := ev.source + 1; receiver < ev.vertexCount(); receiver++ {
		if s.primary.parents[receiver] == noEdge {
			continue
		}
		latencyMs := computeTransitMs(&s.primary, receiver) + s.failoverMs[receiver]
		if ev.isHitless {
			latencyMs = max(latencyMs, computeTransitMs(&s.backup, receiver))
		}
		if longestMs = max(longestMs, latencyMs); latencyMs > ev.maxLatencyMs+delayToleranceMs {
			// The longest latency decides, and is what a refusal reports. The others only guide the search.
			s.price += timingPenalty / float64(ev.vertexCount()) / 10
			s.vertexCost[receiver] += timingPenalty
		}
	}
	s.exceedsLatency = s.chargeExcess(longestMs, ev.maxLatencyMs)
}
