package planner

import (
	"cmp"
	"errors"
	"math/rand/v2"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
)

// solver plans one request at a time, and reuses its buffers for the next.
type solver struct {
	*evaluator
	builder builder
	editor  *editor
	regions regionSearch
	seed    *rand.PCG

	// fullLedger is the argument of FindPlan.
	fullLedger      *ledger.Ledger
	request         Request
	method          Method
	best, candidate solution
	// candidateWork is the work that the last candidate took.
	candidateWork int
}

func newSolver() *solver {
	n := new(network)
	ev := &evaluator{pricer: &pricer{network: n}, search: &pathSearch{network: n}}
	seed := new(rand.PCG)
	random, ed := rand.New(seed), &editor{evaluator: ev}
	return &solver{
		evaluator: ev,
		builder:   builder{evaluator: ev, random: random, blockBuilder: blockBuilder{pricer: ev.pricer, search: ev.search}},
		editor:    ed,
		regions:   regionSearch{editor: ed, random: random},
		seed:      seed,
	}
}

// prepareRequest loads request, and refuses it if the topology alone rules it out.
func (s *solver) prepareRequest(l *ledger.Ledger, request Request, method Method) *Refusal {
	s.fullLedger, s.request, s.method = l, request, method
	s.seed.Seed(request.Seed, 0)
	s.resetNetwork(l.Graph(), request)
	if refusal := s.checkConnectivity(request.AllowExposed); refusal != nil {
		return cmp.Or(checkRegularPaths(l.Graph(), request), refusal)
	}
	s.search.reset()
	if refusal := s.priceBackupOnlyEdges(); refusal != nil {
		return refusal
	}
	s.resetPrices(l, request, method)
	s.resetLimits(request)
	return s.checkPathDelays(s.shortestDelayMs, "shortest path")
}

func (s *solver) findPlan(l *ledger.Ledger, request Request, options Options) (*plan.Plan, error) {
	if refusal := s.prepareRequest(l, request, options.Method); refusal != nil {
		return nil, refusal
	}
	if request.IsUnprotected {
		return s.findUnprotectedPlan()
	}
	if request.WaivesProtection {
		return s.findSingleTree()
	}
	s.isHitless, s.isRelaxed = request.Hitless || options.Method == MethodGreedy, false
	if s.findBestSolution(); s.best.exceedsDelay && request.MaxDelay == 0 {
		// On a long ring, the primary tree must go most of the way round to leave a backup tree.
		// The user has set no limit, so that is no reason to refuse.
		s.maxPathDelayMs = resetSlice(s.maxPathDelayMs, len(s.nodes), infinity)
		s.findBestSolution()
	}
	switch {
	case s.best.isFeasible() || s.isHitless:
		return s.exportResult()
	case s.best.exceedsGap || s.best.exceedsLatency || s.best.needsHitless || s.best.isExposed:
		return s.retryAsHitless()
	case options.RelaxDisjointness:
		s.isRelaxed = true
		s.findBestSolution()
	}
	return s.retryBlockedByRiskGroup(s.exportResult())
}

// retryBlockedByRiskGroup replaces a refusal by a hitless plan if the detours of a risk group lack capacity. A relay whose
// wide links share a duct can detour only over its thin ones, whereas the receivers of a hitless plan use their other home.
func (s *solver) retryBlockedByRiskGroup(shared *plan.Plan, err error) (*plan.Plan, error) {
	refusal, isRefusal := errors.AsType[*Refusal](err)
	if !isRefusal || refusal.Reason != ReasonCapacity || s.request.IsOptional {
		return shared, err
	}
	if s.isShortUnderRiskGroup(refusal.Plan, refusal.Shortfalls[0].Arc) {
		s.isHitless, s.isRelaxed = true, false
		if s.findBestSolution(); s.best.isFeasible() {
			return s.exportResult()
		}
	}
	return nil, err
}

// retryAsHitless plans a stream that shared protection cannot cover.
func (s *solver) retryAsHitless() (*plan.Plan, error) {
	shared := s.exportPlan()
	isSharedAcceptable := s.request.AllowExposed && !s.best.exceedsGap && !s.best.exceedsDelay && !s.best.exceedsLatency &&
		s.checkBackupOnlyEdges() == nil && len(s.listShortfalls(shared)) == 0
	s.isHitless = true
	s.findBestSolution()
	if !s.best.isFeasible() && isSharedAcceptable {
		return shared, nil
	}
	return s.exportResult()
}

func (s *solver) exportResult() (*plan.Plan, error) {
	if refusal := s.checkBackupOnlyEdges(); refusal != nil {
		return nil, refusal
	}
	if s.best.exceedsDelay {
		return nil, s.checkPathDelays(s.best.pathDelayMs, "best primary path found that leaves a disjoint backup path")
	}
	if s.method == MethodGreedy {
		// Plain 1+1 protection gives a backup path to the receivers only.
		s.best.backup.clearMembers(s.network)
		s.best.backup.traceReceivers(s.network)
		s.best.backup.pruneNonMembers()
	}
	p := s.exportPlan()
	if s.best.exceedsGap {
		return nil, newGapRefusal(p.ComputeTiming(s.graph, s.request.PayloadBps))
	}
	if s.best.exceedsLatency {
		return nil, newLatencyRefusal(p.ComputeTiming(s.graph, s.request.PayloadBps), s.request.MaxLatency)
	}
	if s.best.isExposed && !s.request.AllowExposed {
		if refusal := s.newExposureRefusal(&s.best); refusal != nil {
			return nil, refusal
		}
	}
	if refusal := checkTakeoverGap(s.graph, p, s.request.PayloadBps); refusal != nil && !s.request.AllowLateTakeover {
		return nil, refusal
	}
	if s.hasPairs() && !s.request.AllowExposed {
		if refusal := s.checkPairExposure(p); refusal != nil {
			return nil, refusal
		}
	}
	if !s.best.isFeasible() || s.hasPairs() { // no edge has the price of a pair's own link
		if shortfalls := s.listShortfalls(p); len(shortfalls) > 0 {
			return nil, newCapacityRefusal(s.graph, p, shortfalls)
		}
	}
	return p, nil
}

func (s *solver) exportPlan() *plan.Plan {
	exported := &plan.Plan{
		Source: s.sourceRoot.Source, HasBackupSource: s.sourceRoot.HasBackupSource,
		Nodes: s.best.listPlanNodes(s.network), Hitless: s.isHitless, Relaxed: s.isRelaxed, WaivesProtection: s.request.WaivesProtection,
	}
	exported.MarkOnDemand(s.request.onDemandGateways)
	return exported
}

func (s *solver) listShortfalls(p *plan.Plan) []ledger.Shortfall {
	return s.ledger.CheckArcs(plan.ComputeReservations(s.graph, plan.Generation{Plan: p, ReservedBps: int64(s.reservedBps)}))
}
