package planner

import (
	"slices"
)

// rankingState holds the buffers of rankByPrice.
type rankingState struct {
	nextRank float64
	// entryEdges holds the cheapest edge from a ranked relay to each unranked relay, or noEdge.
	entryEdges []edgeIndex
	// pathEdges holds the last edge of each choice's backup path, and of the relays on it.
	pathEdges []edgeIndex
	choices   []rankChoice
	// reattachWeights holds each relay's last result of measureReattachment, until a neighbor is ranked.
	reattachWeights []float64
	// reattachPenalty is added to the score of a choice that changes the tree.
	reattachPenalty float64
}

// rankChoice is a relay that could take the next rank. A lower score is better.
type rankChoice struct {
	relay vertex
	score float64
	// estimate is the expected weight of the reattachment, which score lacks.
	estimate         float64
	needsMeasurement bool
}

// rankByPrice ranks the block's relays outward from the backup entry. Each round
// takes the relay that is cheapest to reach with spare capacity, and moves the
// unranked relays and demands that depend on it to other branches of the primary
// tree. It reports whether every relay in use got a rank.
func (b *blockBuilder) rankByPrice() bool {
	b.ranking.nextRank, b.ranking.reattachPenalty = 1, b.computeMeanTreeWeight()
	b.ranking.entryEdges = resetSlice(b.ranking.entryEdges, int(b.source), noEdge)
	b.ranking.pathEdges = resetSlice(b.ranking.pathEdges, int(b.source), noEdge)
	b.ranking.reattachWeights = resetSlice(b.ranking.reattachWeights, int(b.source), 0)
	b.updateEntryEdges(b.edges[b.backupEntry].to)
	for b.collectChoices(); len(b.ranking.choices) > 0; b.collectChoices() {
		best := b.selectChoice()
		if best == noVertex {
			return false
		}
		b.commitRanks(best)
		b.reattachOrphans(&b.draft, best)
	}
	for relay := range b.source {
		if b.isInBlock(relay) && b.order[relay] == unranked && b.isInUse(relay) {
			return false
		}
	}
	b.rankUnusedRelays()
	return true
}

func (b *blockBuilder) computeMeanTreeWeight() float64 {
	var total, count float64
	for _, e := range b.draft.parents {
		if e != noEdge {
			total += min(b.weights[e], maxPrice)
			count++
		}
	}
	return total / max(count, 1)
}

func (b *blockBuilder) isInUse(relay vertex) bool {
	return b.draft.parents[relay] != noEdge || len(b.relayDemands[relay]) > 0
}

func (b *blockBuilder) isUnranked(v vertex) bool { return b.order[v] == unranked && b.isInBlock(v) }

// estimateBackupWeight is the weight of an edge to an unranked relay before its detours are known.
func (b *blockBuilder) estimateBackupWeight(e edgeIndex) float64 {
	if to := b.edges[e].to; !b.isUnranked(to) || b.draft.parents[to] == e {
		return infinity
	}
	return (b.primaryPrice[e]+b.weighDelay(e))/2 + b.weighSharedRisk(e, b.draft.parents[b.edges[e].to])
}

func (b *blockBuilder) updateEntryEdges(ranked vertex) {
	b.ranking.entryEdges[ranked] = noEdge
	for _, e := range b.outgoing[ranked] {
		to := b.edges[e].to
		b.ranking.reattachWeights[to] = 0
		if entry := &b.ranking.entryEdges[to]; b.isUnranked(to) && (*entry == noEdge || b.weighEntry(e) < b.weighEntry(*entry)) {
			*entry = e
		}
	}
}

func (b *blockBuilder) weighEntry(e edgeIndex) float64 {
	return b.primaryPrice[e] + b.weighSharedRisk(e, b.draft.parents[b.edges[e].to])
}

// collectChoices finds the unranked relays in use that a ranked relay or the root reaches over unused relays.
func (b *blockBuilder) collectChoices() {
	b.search.startSearch()
	b.search.relaxVertex(b.root, 0, noEdge)
	for relay, e := range b.ranking.entryEdges {
		if e != noEdge {
			b.search.relaxVertex(vertex(relay), b.estimateBackupWeight(e), e)
		}
	}
	b.ranking.choices = b.ranking.choices[:0]
	for v := b.search.settleNext(); v != noVertex; v = b.search.settleNext() {
		if v != b.root {
			b.ranking.pathEdges[v] = b.search.via[v]
		}
		if v == b.root || !b.isInUse(v) {
			b.search.relaxOutgoing(v, b.estimateBackupWeight)
			continue
		}
		choice := rankChoice{relay: v, score: b.search.distance[v], needsMeasurement: b.hasDependents(v)}
		if e := b.draft.parents[v]; e != noEdge {
			choice.score -= b.lookahead[e]
		}
		if choice.needsMeasurement {
			choice.score += b.ranking.reattachPenalty
			choice.estimate = b.ranking.reattachWeights[v]
		}
		b.ranking.choices = append(b.ranking.choices, choice)
		if !choice.needsMeasurement && b.slackTable.isLoaded() {
			return // Such a network has no lookahead, so a farther relay wins only if its reattachment makes the tree lighter.
		}
	}
}

// selectChoice returns the relay with the lowest score, including the weight that
// reattaching its orphans adds to the tree, or noVertex if no relay can be ranked.
func (b *blockBuilder) selectChoice() vertex {
	for {
		best := &b.ranking.choices[0]
		for offset := range b.ranking.choices {
			if choice := &b.ranking.choices[offset]; choice.score+choice.estimate < best.score+best.estimate {
				best = choice
			}
		}
		if best.score >= infinity {
			return noVertex
		}
		if !best.needsMeasurement {
			return best.relay
		}
		weight := b.measureReattachment(best.relay)
		b.ranking.reattachWeights[best.relay] = min(weight, infinity/2)
		*best = rankChoice{relay: best.relay, score: best.score + weight}
	}
}

// measureReattachment returns the weight that ranking relay would add to the tree, or infinity.
func (b *blockBuilder) measureReattachment(relay vertex) float64 {
	const trialRank = unranked / 2
	for v := relay; b.isUnranked(v); v = b.edges[b.ranking.pathEdges[v]].from {
		b.order[v] = trialRank
	}
	b.trial.copyFrom(&b.draft)
	isReattached := b.reattachOrphans(&b.trial, relay)
	for v := relay; b.order[v] == trialRank; v = b.edges[b.ranking.pathEdges[v]].from {
		b.order[v] = unranked
	}
	if !isReattached {
		return infinity
	}
	return b.trial.weightChange
}

// commitRanks ranks the backup path to relay, and then relay.
func (b *blockBuilder) commitRanks(relay vertex) {
	if !b.isUnranked(relay) {
		return
	}
	b.commitRanks(b.edges[b.ranking.pathEdges[relay]].from)
	b.order[relay] = b.ranking.nextRank
	b.ranking.nextRank++
	b.updateEntryEdges(relay)
}

// isOrphanedChild reports whether e leads from a relay that is being ranked to an unranked child.
func (b *blockBuilder) isOrphanedChild(t *draftTree, e edgeIndex) bool {
	child := b.edges[e].to
	return t.parents[child] == e && b.order[child] == unranked
}

// isOrphanedDemand reports whether relay serves a demand whose other relay is unranked.
func (b *blockBuilder) isOrphanedDemand(t *draftTree, offset int32, relay vertex) bool {
	other := b.demands[offset].getOtherRelay(relay)
	return t.servers[offset] == relay && other != relay && b.order[other] == unranked
}

func (b *blockBuilder) hasDependents(relay vertex) bool {
	return b.draft.parents[relay] != noEdge &&
		(slices.ContainsFunc(b.outgoing[relay], func(e edgeIndex) bool { return b.isOrphanedChild(&b.draft, e) }) ||
			slices.ContainsFunc(b.relayDemands[relay], func(offset int32) bool { return b.isOrphanedDemand(&b.draft, offset, relay) }))
}

// reattachOrphans moves what may no longer depend on the newly ranked relay, and reports whether it could.
func (b *blockBuilder) reattachOrphans(t *draftTree, relay vertex) bool {
	for _, e := range b.outgoing[relay] {
		if b.isOrphanedChild(t, e) && !b.attachRelay(t, b.edges[e].to, relay) {
			return false
		}
	}
	for _, offset := range b.relayDemands[relay] {
		if b.isOrphanedDemand(t, offset, relay) && !b.moveDemand(t, offset, b.demands[offset].getOtherRelay(relay), relay) {
			return false
		}
	}
	return true
}

// rankUnusedRelays ranks each remaining relay just after its lowest-ranked neighbor, so that detours can use it.
func (b *blockBuilder) rankUnusedRelays() {
	step := 1 / float64(b.source+1)
	b.search.startSearch()
	for relay := range b.source {
		if b.isInBlock(relay) {
			b.search.relaxVertex(relay, b.order[relay], noEdge)
		}
	}
	b.search.searchDownstream(func(e edgeIndex) float64 {
		if b.isUnranked(b.edges[e].to) {
			return step
		}
		return infinity
	})
	for _, relay := range b.search.touched {
		b.order[relay] = b.search.distance[relay]
	}
}
