package planner

import "math/rand/v2"

// relayOrder holds a rank for each relay. Within a block, primary edges lead to
// lower ranks and backup edges to higher ranks. A receiver takes the primary from
// its higher-ranked home, so its two paths cannot meet (I1).
type relayOrder []float64

const unranked = infinity

// demand requires a block's primary tree to reach one of two relays, and its backup
// tree the other. A demand for one relay on both trees names it twice.
type demand struct {
	relays [2]vertex
	// prices holds the price of the access edges if the primary tree serves that relay.
	prices [2]float64
}

// attachment is the pair of access edges chosen for a receiver.
type attachment struct {
	accessEdges [2]edgeIndex
	// demand is in the block where the paths to the two homes diverge.
	demand
}

// builder constructs candidate solutions, one biconnected block at a time.
type builder struct {
	*evaluator
	random       *rand.Rand
	blockBuilder blockBuilder
	attachments  []attachment
	blockDemands [][]demand // by block
	isRequired   []bool     // by relay: it has a demand of its own
}

// buildCandidate overwrites s with a solution, which is valid unless it is unordered.
// Candidates 0 and 1 use the true prices.
func (b *builder) buildCandidate(s *solution, number int) {
	const unperturbedCount = 2
	b.computeTreeWeights(number >= unperturbedCount)
	b.collectDemands()
	s.reset(b.network)
	b.blockBuilder.order = resetSlice(b.blockBuilder.order, int(b.source)+1, unranked)
	// Without I1, two candidates in three have no relay order. Their detours can block each other.
	b.blockBuilder.isUnordered = b.isRelaxed && number%3 != 0
	for block, demands := range b.blockDemands {
		if len(demands) > 0 {
			b.blockBuilder.buildBlock(vertex(block), demands, number, s.primary.parents)
		}
	}
	order := b.blockBuilder.order
	for _, attachment := range b.attachments {
		side := attachment.selectPrimarySide(order)
		receiver := b.edges[attachment.accessEdges[side]].to
		s.primary.parents[receiver], s.backup.parents[receiver] = attachment.accessEdges[side], attachment.accessEdges[1-side]
	}
	if b.blockBuilder.isUnordered {
		order = nil
	}
	b.evaluateSolution(s, order, infinity)
}

// selectPrimarySide returns the offset of the higher-ranked relay, or of the cheaper one at equal ranks.
func (d *demand) selectPrimarySide(order relayOrder) int {
	first, second := order[d.relays[0]], order[d.relays[1]]
	if second > first || (second == first && d.prices[1] < d.prices[0]) {
		return 1
	}
	return 0
}

func (b *builder) computeTreeWeights(isPerturbed bool) {
	var weightNoise noise
	if isPerturbed {
		weightNoise = drawNoise(b.random)
	}
	weights := resetSlice(b.blockBuilder.weights, len(b.edges), 0)
	for e := range edgeIndex(len(weights)) {
		weights[e] = b.computeTreeWeight(e) * weightNoise.getFactor(e)
	}
	b.blockBuilder.weights = weights
	b.search.workCount += len(weights)
}

func (b *builder) collectDemands() {
	b.attachments = b.attachments[:0]
	b.blockDemands = resetLists(b.blockDemands, int(b.source))
	b.isRequired = resetSlice(b.isRequired, int(b.source), false)
	for receiver := b.source + 1; receiver < b.vertexCount(); receiver++ {
		chosen := b.selectAccessEdges(receiver)
		chosen.relays = b.requireUntilSameBlock(chosen.relays)
		b.attachments = append(b.attachments, chosen)
		dominator := chosen.relays[0]
		if chosen.relays[0] != chosen.relays[1] {
			b.addDemand(chosen.demand)
			dominator = b.dominator[dominator]
		}
		for ; dominator != b.source; dominator = b.dominator[dominator] {
			b.requireRelay(dominator)
		}
	}
}

// selectAccessEdges returns the cheapest two access edges whose paths share only the receiver's dominators.
func (b *builder) selectAccessEdges(receiver vertex) attachment {
	accessEdges := b.incoming[receiver]
	best, bestPrice := attachment{accessEdges: [2]edgeIndex{accessEdges[0], accessEdges[0]}}, infinity
	for offset, first := range accessEdges {
		for _, second := range accessEdges[:offset] {
			if b.findCommonDominator(b.edges[first].from, b.edges[second].from) != b.dominator[receiver] {
				continue
			}
			prices := [2]float64{b.computeAccessPrice(first, second), b.computeAccessPrice(second, first)}
			if price := min(prices[0], prices[1]); price < bestPrice {
				best.accessEdges, best.prices, bestPrice = [2]edgeIndex{first, second}, prices, price
			}
		}
	}
	best.relays = [2]vertex{b.edges[best.accessEdges[0]].from, b.edges[best.accessEdges[1]].from}
	return best
}

func (b *builder) computeAccessPrice(primary, backup edgeIndex) float64 {
	price := b.blockBuilder.weights[primary] + b.getSparePrice(backup, primary)
	if b.edges[primary].needsHitless && !b.isHitless {
		price += timingPenalty
	}
	if b.sharesRisk(primary, backup) {
		price += riskWeight
	}
	return price
}

// requireUntilSameBlock replaces two relays by their dominators until both are in one
// block or both are the source. Each relay that it passes gets a demand of its own.
func (b *builder) requireUntilSameBlock(relays [2]vertex) [2]vertex {
	for b.block[relays[0]] != b.block[relays[1]] {
		deeper := &relays[0]
		if b.dominatorDepth[relays[1]] > b.dominatorDepth[relays[0]] {
			deeper = &relays[1]
		}
		b.requireRelay(*deeper)
		*deeper = b.dominator[*deeper]
	}
	return relays
}

func (b *builder) requireRelay(relay vertex) {
	if !b.isRequired[relay] {
		b.isRequired[relay] = true
		b.addDemand(demand{relays: [2]vertex{relay, relay}})
	}
}

func (b *builder) addDemand(d demand) {
	block := b.block[d.relays[0]]
	b.blockDemands[block] = append(b.blockDemands[block], d)
}
