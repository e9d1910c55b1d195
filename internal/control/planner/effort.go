package planner

import (
	"math"

	"github.com/palomar-broadcast/treecast/internal/topology"
)

var (
	candidateCount = int(tune("CAND", 8))
	maxPassCount   = int(tune("PASS", 3))
	baseWork       = tune("BASE", 500_000)
	repairWork     = int(tune("REPAIR", 3_000_000))
	restartCount   = int(tune("RESTART", 0))
)

// findBestSolution leaves a valid solution in s.best.
func (s *solver) findBestSolution() {
	s.search.workCount, s.delayWeight = 0, 0
	s.best.reset(s.network)
	if s.request.Previous != nil {
		s.editor.editPlan(&s.best, &s.candidate, s.request.Previous)
		s.editor.improveSolution(&s.best, maxPassCount, func() bool { return s.best.isFeasible() || s.search.workCount > repairWork })
		if s.best.isFeasible() {
			return
		}
		s.search.workCount = 0
	}
	if s.method == MethodGreedy {
		s.addCandidate(0)
		s.addCandidate(1)
		s.repairBest()
		return
	}
	s.computeLookahead(s.search)
	workLimit := int(baseWork)
	if s.method == MethodFull {
		workLimit = math.MaxInt
	}
	for number := 0; number == 0 || (number < candidateCount && s.search.workCount < workLimit/2); number++ {
		s.addCandidate(number)
	}
	isFinished := func() bool { return s.search.workCount > workLimit }
	s.editor.improveSolution(&s.best, maxPassCount, isFinished)
	for number := range restartCount {
		s.builder.buildCandidate(&s.candidate, number)
		s.editor.improveSolution(&s.candidate, maxPassCount, func() bool { return false })
		s.best.keepCheaper(&s.candidate)
	}
	s.repairBest()
}

func (s *solver) addCandidate(number int) {
	s.builder.buildCandidate(&s.candidate, number)
	s.best.keepCheaper(&s.candidate)
}

// repairBest runs the local search on further candidates while the best solution is infeasible.
func (s *solver) repairBest() {
	const maxRepairCount = 32
	if s.best.isFeasible() || (s.best.price < timingPenalty && s.hasSaturatedCut()) {
		return
	}
	workLimit := s.search.workCount + repairWork
	isFinished := func() bool { return s.search.workCount > workLimit }
	for number := 0; number < maxRepairCount && !s.best.isFeasible() && !isFinished(); number++ {
		s.delayWeight = 0
		if s.best.exceedsDelay || s.best.exceedsGap {
			s.delayWeight = delayWeights[number/2%len(delayWeights)]
		}
		s.builder.buildCandidate(&s.candidate, number)
		s.editor.improveSolution(&s.candidate, maxPassCount, isFinished)
		s.best.keepCheaper(&s.candidate)
	}
}

// delayWeights are tried in turn while a delay limit is violated. They range from
// ignoring load, through a balance, to ignoring capacity.
var delayWeights = [...]float64{maxPrice / 100, 10, capacityPenalty, 1}

// hasSaturatedCut reports whether no plan can fit, because the arcs with enough free
// capacity do not reach some receiver, without a failure or under one that blocks the best solution.
func (s *solver) hasSaturatedCut() bool {
	if s.isCutOff(topology.NoFailure) {
		return true
	}
	const maxFailureCount = 4
	shortfalls := s.listShortfalls(s.exportPlan())
	for _, shortfall := range shortfalls[:min(len(shortfalls), maxFailureCount)] {
		if s.isCutOff(shortfall.Failure) {
			return true
		}
	}
	return false
}

// isCutOff reports whether, under failure, every remaining path to some receiver lacks capacity.
func (s *solver) isCutOff(failure topology.FailureIndex) bool {
	s.search.searchFromSource(func(e edgeIndex) float64 {
		edge, freeBps := s.edges[e], s.loads[e].freeBps
		if failure == s.graph.LinkFailure(edge.arc.Link()) || (s.isRelay(edge.from) && failure == s.graph.RelayFailure(s.nodes[edge.from])) {
			return infinity
		}
		if failure != topology.NoFailure && !s.isHitless {
			freeBps += float64(s.ledger.MaxSpareBps(edge.arc) - s.ledger.SpareBps(edge.arc, failure))
		}
		return s.computePenalty(freeBps)
	})
	for _, penalty := range s.search.distance[s.source+1:] {
		if penalty > 0 && penalty < infinity {
			return true
		}
	}
	return false
}
