package planner

import (
	"math"
	"slices"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
)

// Work is counted by pathSearch.workCount, so limits do not depend on the machine.
// See journal/planner-effort.md.
const (
	// lowWorkLimit applies if the first candidate is cheap, and highWorkLimit if it is costly.
	lowWorkLimit  = 60_000
	highWorkLimit = 300_000
	// costlyUtilization is the utilization of an edge above which a solution that uses it is costly.
	costlyUtilization = 0.4

	candidateCount = 8
	maxPassCount   = 3
	// maxRepairCount and maxShorteningCount limit the restarts for a solution
	// that is infeasible, and for one that only has a long detour.
	maxRepairCount     = 32
	maxShorteningCount = 64
	// shorteningDelayWeight is the weight of 1 ms in those restarts, in units of the typical price.
	shorteningDelayWeight = 0.2
)

// findBestSolution leaves a valid solution in s.best.
func (s *solver) findBestSolution() {
	s.best.reset(s.network)
	s.delayWeight = 0
	if s.request.Previous != nil && s.editPreviousPlan() {
		return
	}
	if s.method == MethodGreedy {
		s.addCandidate(0)
		s.addCandidate(1)
	} else {
		s.searchNewTrees()
	}
	if !s.best.isFeasible() && (s.best.price >= timingPenalty || !s.isProvenInfeasible()) {
		s.repairBest()
	}
}

// editPreviousPlan reports whether a small edit of the previous plan is feasible.
func (s *solver) editPreviousPlan() bool {
	s.editor.editPlan(&s.best, &s.candidate, s.request.Previous)
	if !s.best.isFeasible() {
		s.editor.improveSolution(&s.best, s.computeWorkLimit(highWorkLimit/2))
	}
	return s.best.isFeasible()
}

// searchNewTrees builds candidates and runs the local search on the cheapest.
func (s *solver) searchNewTrees() {
	s.computeLookahead(s.search)
	s.addCandidate(0)
	work := lowWorkLimit
	if s.isCostly(&s.best) {
		work = highWorkLimit
	}
	candidateLimit, workLimit := s.computeWorkLimit(work/2), s.computeWorkLimit(work)
	for number := 1; number < candidateCount && s.search.workCount+s.candidateWork < candidateLimit; number++ {
		s.addCandidate(number)
	}
	s.editor.improveSolution(&s.best, workLimit)

	workLimit = s.search.workCount + lowWorkLimit
	s.delayWeight = shorteningDelayWeight * s.typicalPrice
	for number := 0; number < maxShorteningCount && s.best.maxExcessMs > 1 && s.search.workCount+s.candidateWork < workLimit; number++ {
		s.addImprovedCandidate(number, workLimit)
	}
}

// isCostly reports whether more work on a solution is likely to matter.
func (s *solver) isCostly(first *solution) bool {
	isBusy := func(e edgeIndex) bool {
		return e != noEdge && s.loads[e].computeUtilization(s.reservedBps) > costlyUtilization
	}
	return !first.isFeasible() || first.detourPenalty > 0 ||
		slices.ContainsFunc(first.primary.parents, isBusy) || slices.ContainsFunc(first.backup.parents, isBusy)
}

// computeWorkLimit returns the work count at which a phase that may do work more must stop.
func (s *solver) computeWorkLimit(work int) int {
	if s.method == MethodFull {
		return math.MaxInt
	}
	return s.search.workCount + work
}

func (s *solver) addCandidate(number int) {
	initialWork := s.search.workCount
	s.builder.buildCandidate(&s.candidate, number)
	s.candidateWork = s.search.workCount - initialWork
	s.best.keepCheaper(&s.candidate)
}

func (s *solver) addImprovedCandidate(number, workLimit int) {
	s.builder.buildCandidate(&s.candidate, number)
	s.editor.improveSolution(&s.candidate, workLimit)
	s.best.keepCheaper(&s.candidate)
}

// repairBest restarts the search until the best solution is feasible.
func (s *solver) repairBest() {
	// While a delay limit is violated, each pair of candidates trades delay against load differently.
	delayWeights := [...]float64{1000 * s.typicalPrice, s.typicalPrice, capacityPenalty, s.typicalPrice / 10}
	workLimit := s.computeWorkLimit(highWorkLimit)
	const minRepairCount = 2
	for number := range maxRepairCount {
		s.delayWeight = 0
		if s.best.exceedsDelay || s.best.exceedsGap {
			s.delayWeight = delayWeights[number/2%len(delayWeights)]
		}
		s.addImprovedCandidate(number, s.computeWorkLimit(highWorkLimit/2))
		if s.best.isFeasible() || (number+1 >= minRepairCount && s.search.workCount > workLimit) {
			return
		}
	}
}

// isProvenInfeasible reports whether a failure that blocks the best solution blocks every solution.
func (s *solver) isProvenInfeasible() bool {
	const maxFailureCount = 4
	shortfalls := s.listShortfalls(s.exportPlan())
	return slices.ContainsFunc(shortfalls[:min(len(shortfalls), maxFailureCount)], func(shortfall ledger.Shortfall) bool {
		return HasSaturatedCut(s.fullLedger, s.request, shortfall.Failure)
	})
}
