package planner

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// ladderEnds needs two rails, such as a:c and b:d, to join S to R.
const ladderEnds = "S:a S:b a:b c:d R:c R:d "

func TestRefusalsNameTheCause(t *testing.T) {
	for _, test := range []struct {
		name, links string
		mtu         int
		maxDelay    time.Duration
		reason      Reason
		message     string
	}{
		{name: "partition", links: ladderEnds, reason: ReasonUnreachable, message: "to receiver R"},
		{name: "single-homed receiver", links: "S:a S:b a:b R:b", reason: ReasonExposed, message: "crosses relay b"},
		{name: "single-homed source", links: "S:a a:b R:a R:b", reason: ReasonExposed, message: "crosses relay a"},
		{name: "articulation relay", links: ladderEnds + "a:x b:x x:c x:d", reason: ReasonExposed, message: "crosses relay x"},
		{name: "small MTU", links: ladderEnds + "a:c b:d,100,1,1300", mtu: 1500, reason: ReasonExposed, message: "crosses relay c"},
		{name: "rails in one duct", links: ladderEnds + "a:c@duct b:d@duct", reason: ReasonExposed, message: "crosses risk group duct"},
		{
			name: "each two of three paths in a duct", links: "S:a S:b S:c R:a@x@y R:b@y@z R:c@z@x",
			reason: ReasonExposed, message: "the best share risk group",
		},
		{name: "thin rail", links: ladderEnds + "a:c b:d,9", reason: ReasonCapacity, message: "link b:d lacks 0.58 Mbit/s from b to d"},
		{name: "long backup", links: ladderEnds + "a:c b:d,100,400", reason: ReasonGap, message: "even with hitless protection"},
		{
			name: "long shortest path", links: ladderEnds + "a:c,100,30 b:d,100,40", maxDelay: 20 * time.Millisecond,
			reason: ReasonDelay, message: "shortest path takes 32 ms, above the limit of 20 ms",
		},
		{
			name: "shortest path blocks every backup", links: "S:a S:b,100,9 a:d a:c,100,9 b:d R:c R:d", maxDelay: 5 * time.Millisecond,
			reason: ReasonDelay, message: "disjoint backup path takes 11 ms",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			graph := topologytest.BuildGraph(t, test.links)
			request := newRequest(t, graph, "S", "R")
			request.MTU, request.MaxDelay = test.mtu, test.maxDelay
			_, err := FindPlan(ledger.New(graph), request, Options{})
			refusal := requireRefusal(t, err, test.reason)
			if !strings.Contains(refusal.Message, test.message) || (test.reason != ReasonGap && !slices.Equal(refusal.Receivers, request.Receivers)) {
				t.Errorf("refusal is %q for receivers %v, expected %q", refusal, refusal.Receivers, test.message)
			}
		})
	}
}

func TestPlanIsHitlessOnlyWhereSharedProtectionCannotWork(t *testing.T) {
	for _, test := range []struct {
		name, links string
		isHitless   bool
	}{
		{"continent", ladderEnds + "a:c,100,60 b:d,100,65", false},
		{"ocean", ladderEnds + "a:c,100,80 b:d,100,90", true},
		{"two planes without a rung", "S:a S:b a:c b:d R:c R:d", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			graph := topologytest.BuildGraph(t, test.links)
			request := newRequest(t, graph, "S", "R")
			p := requirePlan(t, ledger.New(graph), request, Options{})
			if verifyProtection(t, graph.Topology(), graph, request, p) > 0 || p.Hitless != test.isHitless {
				t.Errorf("plan is %+v", p)
			}
		})
	}
}

func TestDelayLimitOverridesPrice(t *testing.T) {
	graph := topologytest.BuildGraph(t, ladderEnds+"a:c,10,5 b:d,1000,20 a:x,1000,10 x:c,1000,10")
	request := newRequest(t, graph, "S", "R")
	for limit, expected := range map[time.Duration]time.Duration{0: 22 * time.Millisecond, 7 * time.Millisecond: 7 * time.Millisecond} {
		request.MaxDelay = limit
		if actual := requirePlan(t, ledger.New(graph), request, Options{}).ComputeTiming(graph, testPayloadBps).MaxPathDelay; actual != expected {
			t.Errorf("path delay under limit %v is %v, expected %v", limit, actual, expected)
		}
	}
}

func TestEditsLeaveTheRestOfThePlanAsItIs(t *testing.T) {
	graph := topologytest.BuildGraph(t, ladderEnds+"a:c b:d,100,9 c:e d:f e:f T:e T:f")
	for _, test := range []struct{ before, after []string }{
		{[]string{"R"}, []string{"R", "T"}},
		{[]string{"R", "T"}, []string{"R"}},
		{[]string{"R", "T"}, []string{"R", "T"}},
	} {
		// The previous plan comes from other delays, so new trees would differ from it.
		mirrored := topologytest.BuildGraph(t, ladderEnds+"a:c,100,9 b:d c:e d:f e:f T:e T:f")
		previousRequest := newRequest(t, mirrored, "S", test.before...)
		previousRequest.MaxDelay = 5 * time.Millisecond
		request := newRequest(t, graph, "S", test.after...)
		request.Previous, request.PayloadBps = requirePlan(t, ledger.New(mirrored), previousRequest, Options{}), 2*testPayloadBps
		p := requirePlan(t, ledger.New(graph), request, Options{})
		for _, node := range p.Nodes {
			if previous, found := request.Previous.FindNode(node.Index); found && previous != node {
				t.Errorf("%v to %v: node %+v became %+v", test.before, test.after, previous, node)
			}
		}
		if expectedCount := 3 + 3*len(test.after); len(p.Nodes) != expectedCount {
			t.Errorf("%v to %v: plan has %d nodes, expected %d", test.before, test.after, len(p.Nodes), expectedCount)
		}
	}
}

func TestHeldCapacityIsReusedOnAFullNetwork(t *testing.T) {
	graph := topologytest.BuildGraph(t, ladderEnds+"a:c,10 b:d,10")
	l, request := ledger.New(graph), newRequest(t, graph, "S", "R")
	held := computeReservations(graph, requirePlan(t, l, request, Options{}), testPayloadBps)
	l.Add(held)
	_, err := FindPlan(l, request, Options{})
	if refusal := requireRefusal(t, err, ReasonCapacity); !slices.ContainsFunc(refusal.Shortfalls, func(shortfall ledger.Shortfall) bool {
		return NewResidual(l, shortfall.Failure, nil).HasSaturatedCut(request)
	}) {
		t.Errorf("no saturated cut explains %+v", refusal.Shortfalls)
	}
	request.Held = held
	requirePlan(t, l, request, Options{})
	for failure := topology.NoFailure; int(failure) < graph.TransitFailureCount(); failure++ {
		if NewResidual(l, failure, nil).HasSaturatedCut(request) {
			t.Errorf("a request that fits has a saturated cut under %q", graph.FailureID(failure))
		}
	}
}

func TestRelaxedDisjointnessIsALastResort(t *testing.T) {
	// Each receiver needs its own rail, so c and d must be each other's backup parents.
	graph := topologytest.BuildGraph(t, "S:a S:b a:b a:c b:d c:d,100,10 R:c R:d,100,10 T:d T:c,100,10")
	l, request, relaxed := ledger.New(graph), newRequest(t, graph, "S", "R", "T"), Options{RelaxDisjointness: true}
	if requirePlan(t, l, request, relaxed).Relaxed {
		t.Error("a request that fits under I1 got a relaxed plan")
	}
	request.MaxDelay = 5 * time.Millisecond
	_, err := FindPlan(l, request, Options{})
	_ = requireRefusal(t, err, ReasonDelay)
	if p := requirePlan(t, l, request, relaxed); !p.Relaxed || verifyProtection(t, graph.Topology(), graph, request, p) > 0 {
		t.Errorf("plan is %+v", p)
	}
}

func TestResultIsIndependentOfOtherCalls(t *testing.T) {
	var workers sync.WaitGroup
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		graph := buildRandomGraph(t, random, graphShape{true, 2, 3, ampleCapacitiesMbps})
		l, request := ledger.New(graph), buildRandomRequest(random, graph)
		slices.Sort(request.Receivers)
		expected, _ := newSolver().findPlan(l, request, Options{})
		for range 2 {
			workers.Go(func() {
				if actual, err := FindPlan(l, request, Options{}); err != nil || !actual.Equal(expected) {
					t.Errorf("seed %d: a reused solver returned %+v, %v, expected %+v", seed, actual, err, expected)
				}
			})
		}
	}
	workers.Wait()
}

func TestMalformedRequestsAreErrors(t *testing.T) {
	graph := topologytest.BuildGraph(t, ladderEnds+"a:c b:d")
	for _, request := range []Request{newRequest(t, graph, "a", "R"), newRequest(t, graph, "S", "c"), newRequest(t, graph, "S", "S")} {
		if _, err := FindPlan(ledger.New(graph), request, Options{}); err == nil || !strings.Contains(err.Error(), "is not a site") {
			t.Errorf("error for %+v is %v", request, err)
		}
	}
}
