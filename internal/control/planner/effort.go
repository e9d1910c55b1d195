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
	s.delayWeight = *zDw*s.typicalPrice
	if s.method == MethodGreedy { s.delayWeight = 0 }
	if s.request.Previous != nil && (s.editPreviousPlan() || (s.request.EditOnly && s.best.isValid())) {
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

// editPreviousPlan reports whether an edit of the previous plan is feasible.
func (s *solver) editPreviousPlan() bool {
	s.editor.editPlan(&s.best, &s.candidate, s.request.Previous)
	if !s.best.isFeasible() {
		s.improveSolution(&s.best, s.computeWorkLimit(int(*zLow)))
	}
	return s.best.isFeasible()
}

// searchNewTrees builds candidates and improves the cheapest. Work that is left goes to restarts.
func (s *solver) searchNewTrees() {
	if *zLa > 0 { s.computeLookahead(s.search) }
	s.addCandidate(0)
	work := int(*zLow)
	if s.isCostly(&s.best) {
		work = int(*zWork)
	}
	candidateLimit, workLimit := s.computeWorkLimit(work/3), s.computeWorkLimit(work)
	bestNumber := 0
	for number := 1; number < int(*zCand) && s.search.workCount+s.candidateWork < candidateLimit; number++ {
		if s.addCandidate(number) {
			bestNumber = number
		}
	}
	s.improveSolution(&s.best, workLimit)
	// The next number starts the backup tree at another home of the source, which no local change does.
	for restart := 1; restart < int(*zStarts) && s.search.workCount+3*s.candidateWork < workLimit; restart++ {
		s.addImprovedCandidate(bestNumber+restart, workLimit)
	}
}

// improveSolution divides the work up to workLimit between the local search and the rebuilding of regions.
func (s *solver) improveSolution(target *solution, workLimit int) {
	s.editor.improveSolution(target, s.search.workCount+(workLimit-s.search.workCount)/2)
	s.region.editor, s.region.random = &s.editor, s.builder.random
	s.region.run(target, &s.region.base, workLimit)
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

func (s *solver) addCandidate(number int) bool {
	initialWork := s.search.workCount
	s.builder.buildCandidate(&s.candidate, number)
	s.candidateWork = s.search.workCount - initialWork
	return s.best.keepCheaper(&s.candidate)
}

func (s *solver) addImprovedCandidate(number, workLimit int) {
	s.builder.buildCandidate(&s.candidate, number)
	s.improveSolution(&s.candidate, workLimit)
	s.best.keepCheaper(&s.candidate)
}

// repairBest restarts the search until the best solution is feasible.
func (s *solver) repairBest() {
	// While a delay limit is violated, each pair of candidates trades delay against load differently.
	delayWeights := [...]float64{1000 * s.typicalPrice, s.typicalPrice, capacityPenalty, s.typicalPrice / 10}
	workLimit := s.computeWorkLimit(int(*zRepair))
	if *zRepair == 0 && s.best.price < timingPenalty && s.best.isValid() {return}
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
