package planner

import (
	"math/rand/v2"

	"github.com/palomar-broadcast/treecast/internal/plan"
)

// See journal/region-search.md for the measurements behind these constants.
const (
	// maxStallCount ends the search after this many rebuilds in a row that gain less than minRelativeGain.
	maxStallCount   = 80
	minRelativeGain = 0.001
	// A region of more than maxRegionSize receivers is drawn again, up to maxRegionDrawCount times in all.
	maxRegionSize      = 40
	maxRegionDrawCount = 4
	// perturbedShare is the share of the rebuilds that perturb the weights. Independently,
	// the same share gives the first receiver's primary path to a random home.
	perturbedShare = 0.7
	// maxRepairAttemptCount attempts take less time than one search for new trees.
	maxRepairAttemptCount = 6
)

// regionSearch is a large neighborhood search. Each step removes all the receivers that depend on
// one relay and connects them again. Unlike the editor's moves, that can reverse the direction of a ring.
type regionSearch struct {
	*editor
	random *rand.Rand
	// rebuilt is the editor's current solution during the search.
	rebuilt solution
	// receivers lists the receivers of the region.
	receivers []vertex
}

// rebuildRegions improves best until it stalls or the work count passes workLimit.
func (r *regionSearch) rebuildRegions(best *solution, workLimit int) {
	if !best.isValid() || len(best.primary.relays) == 0 {
		return
	}
	r.rebuilt.reset(r.network)
	r.startEditing(&r.rebuilt)
	delayWeights := [...]float64{r.delayWeight, 0, 4 * r.delayWeight}
	for stallCount := 0; stallCount < maxStallCount && r.search.workCount < workLimit; stallCount++ {
		r.delayWeight = delayWeights[r.random.IntN(len(delayWeights))]
		r.selectRegion(best)
		r.copyWithoutRegion(best)
		if !r.connectRegion() {
			continue
		}
		r.evaluateSolution(&r.rebuilt, nil, best.cost)
		if r.rebuilt.cost < (1-minRelativeGain)*best.cost {
			stallCount = 0
		}
		best.keepCheaper(&r.rebuilt)
	}
	r.delayWeight = delayWeights[0]
}

// repairSubtrees overwrites best with previous, in which the receivers behind an absent edge are connected again.
// It leaves best invalid or infeasible if maxRepairAttemptCount attempts fail. broken is overwritten.
func (r *regionSearch) repairSubtrees(best, broken *solution, previous *plan.Plan) {
	r.loadPlan(broken, previous)
	broken.primary.clearMembers(r.network)
	broken.backup.clearMembers(r.network)
	r.receivers = r.receivers[:0]
	for receiver := r.source + 1; receiver < r.vertexCount(); receiver++ {
		isConnected := func(t *tree) bool {
			return t.parents[receiver] != noEdge && t.tracePath(r.network, r.edges[t.parents[receiver]].from)
		}
		if !isConnected(&broken.primary) || !isConnected(&broken.backup) {
			r.receivers = append(r.receivers, receiver)
		}
	}
	best.reset(r.network)
	r.rebuilt.reset(r.network)
	r.startEditing(&r.rebuilt)
	for attempt := 0; attempt < maxRepairAttemptCount && !best.isFeasible(); attempt++ {
		r.copyWithoutRegion(broken)
		if r.connectRegion() {
			r.evaluateSolution(&r.rebuilt, nil, best.cost)
			best.keepCheaper(&r.rebuilt)
		}
	}
}

// selectRegion draws a relay, and lists the receivers below it on one tree or on both.
func (r *regionSearch) selectRegion(s *solution) {
	for range maxRegionDrawCount {
		center, first, second := r.drawRelayAbove(s, r.drawCostlyVertex(s)), r.drawTree(s), r.drawTree(s)
		r.receivers = r.receivers[:0]
		for receiver := r.source + 1; receiver < r.vertexCount(); receiver++ {
			isBelowCenter := func(t *tree) bool { return t.paths.getSet(r.edges[t.parents[receiver]].from).contains(center) }
			if isBelowCenter(first) || isBelowCenter(second) {
				r.receivers = append(r.receivers, receiver)
			}
		}
		r.search.workCount += len(r.nodes) / 4
		if len(r.receivers) > 0 && len(r.receivers) <= maxRegionSize {
			return
		}
	}
}

func (r *regionSearch) drawTree(s *solution) *tree { return s.getTree(side(r.random.IntN(2))) }

// drawCostlyVertex draws a vertex of the primary tree in proportion to its cost.
func (r *regionSearch) drawCostlyVertex(s *solution) vertex {
	total := 0.0
	for v, e := range s.primary.parents {
		if e != noEdge {
			total += s.vertexCost[v]
		}
	}
	remaining := total * r.random.Float64()
	for v, e := range s.primary.parents {
		if e != noEdge {
			if remaining -= s.vertexCost[v]; remaining < 0 {
				return vertex(v)
			}
		}
	}
	return r.vertexCount() - 1
}

// drawRelayAbove returns v or one of its nearest ancestors on either tree.
func (r *regionSearch) drawRelayAbove(s *solution, v vertex) vertex {
	t := r.drawTree(s)
	for r.edges[t.parents[v]].from != r.source && (!r.isRelay(v) || r.random.IntN(2) == 0) {
		v = r.edges[t.parents[v]].from
	}
	return v
}

// copyWithoutRegion overwrites rebuilt with the part of s that the other receivers need.
func (r *regionSearch) copyWithoutRegion(s *solution) {
	for _, treeSide := range [...]side{primarySide, backupSide} {
		t := r.rebuilt.getTree(treeSide)
		copy(t.parents, s.getTree(treeSide).parents)
		for _, receiver := range r.receivers {
			t.parents[receiver] = noEdge
		}
		t.clearMembers(r.network)
		t.traceReceivers(r.network)
		for _, relay := range r.rebuilt.primary.relays {
			t.tracePath(r.network, relay)
		}
		t.pruneNonMembers()
	}
	r.search.workCount += len(r.nodes) / 2
}

// connectRegion adds the region's receivers to rebuilt in a random order, and reports whether each found two paths.
func (r *regionSearch) connectRegion() bool {
	var weightNoise noise
	if r.random.Float64() < perturbedShare {
		weightNoise = drawNoise(r.random)
	}
	r.random.Shuffle(len(r.receivers), func(a, b int) { r.receivers[a], r.receivers[b] = r.receivers[b], r.receivers[a] })
	for offset, receiver := range r.receivers {
		// The path that is found first may block the other.
		first, isRandom := side(r.random.IntN(2)), offset == 0 && r.random.Float64() < perturbedShare
		if !r.addReceiver(receiver, first, weightNoise, isRandom) && !r.addReceiver(receiver, first.getOpposite(), weightNoise, isRandom) {
			return false
		}
	}
	return true
}

// addReceiver connects receiver over its lightest pair of access edges, or over a random pair if isRandom is set.
func (r *regionSearch) addReceiver(receiver vertex, first side, weightNoise noise, isRandom bool) bool {
	var best, last accessPair
	bestWeight := infinity
	for last = range r.iterateAccessPairs(receiver) {
		weight := r.connectReceiver(last, first, weightNoise)
		if weight < infinity && isRandom {
			weight = r.random.Float64()
		}
		if weight < bestWeight {
			best, bestWeight = last, weight
		}
	}
	if bestWeight == infinity {
		return false
	}
	if best != last {
		r.connectReceiver(best, first, weightNoise)
	}
	r.rebuilt.primary.copyPath(r.network, &r.trial.primary, receiver)
	r.rebuilt.backup.copyPath(r.network, &r.trial.backup, receiver)
	return true
}
