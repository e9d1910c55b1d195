package planner

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var seedCount = flag.Int("seed-count", 150, "number of random graphs for each property")

var ampleCapacitiesMbps = []float64{200, 1000, 10_000}

func runSeeds(t *testing.T, check func(*testing.T, *rand.Rand)) {
	t.Helper()
	for seed := range uint64(*seedCount) {
		if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { check(t, rand.New(rand.NewPCG(seed, 0))) }) {
			return
		}
	}
}

// verifyProtection compares p with the oracle on network, and returns the number of exposed failures.
func verifyProtection(t *testing.T, network api.Topology, graph *topology.Graph, request Request, p *plan.Plan) int {
	t.Helper()
	verifyReservedArcs(t, graph, p)
	unavoidableCount, err := checkProtection(network, newOracleStream(graph, request, p))
	if err != nil {
		t.Fatalf("%v in plan %+v", err, p.ToAPI(graph))
	}
	if exposed := p.ListExposedFailures(graph); len(exposed) != unavoidableCount {
		t.Fatalf("plan has exposed failures %v, expected %d", exposed, unavoidableCount)
	}
	if gap := p.ComputeTiming(graph, request.PayloadBps).PredictedGap; gap > plan.MaxGap {
		t.Fatalf("predicted gap is %v", gap)
	}
	return unavoidableCount
}

func TestBiconnectedBackboneAlwaysHasAPlan(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := buildRandomGraph(t, random, graphShape{true, 2, 3, ampleCapacitiesMbps})
		request := buildRandomRequest(random, graph)
		for _, method := range []Method{MethodAdaptive, MethodFull, MethodGreedy} {
			p := requirePlan(t, ledger.New(graph), request, Options{Method: method})
			if verifyProtection(t, graph.Topology(), graph, request, p) > 0 || p.Hitless != (request.Hitless || method == MethodGreedy) {
				t.Errorf("method %d: plan %+v is exposed or has the wrong protection", method, p)
			}
		}
	})
}

func TestPlanWithoutSomeReceiversProtectsTheOthers(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := buildRandomGraph(t, random, graphShape{random.IntN(2) == 0, 1, 3, ampleCapacitiesMbps})
		request := buildRandomRequest(random, graph)
		request.AllowExposed = true
		p, err := FindPlan(ledger.New(graph), request, Options{})
		if err != nil {
			return
		}
		removedCount := random.IntN(len(request.Receivers))
		p, request.Receivers = p.RemoveReceivers(graph, request.Receivers[:removedCount]), request.Receivers[removedCount:]
		if err := p.Validate(graph); err != nil || len(p.ListReceivers(graph)) != len(request.Receivers) {
			t.Fatalf("plan %+v has the error %v, expected a valid one with %d receivers", p.ToAPI(graph), err, len(request.Receivers))
		}
		verifyProtection(t, graph.Topology(), graph, request, p)
	})
}

// Each candidate must be valid by itself, or the others could hide a defect of the construction.
func TestEveryCandidateIsValid(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := buildRandomGraph(t, random, graphShape{random.IntN(2) == 0, 1, 3, []float64{5, 40, 2000}})
		request := buildRandomRequest(random, graph)
		request.AllowExposed = true
		s := newSolver()
		if s.prepareRequest(ledger.New(graph), request, MethodAdaptive) != nil {
			return
		}
		s.computeLookahead(s.search)
		const candidateCount = 8
		for number := range candidateCount {
			if s.builder.buildCandidate(&s.candidate, number); !s.candidate.isValid() {
				t.Errorf("candidate %d is invalid", number)
			}
		}
	})
}

func TestSTOrderGivesEachRelayAnEarlierAndALaterNeighbor(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := buildRandomGraph(t, random, graphShape{true, 2, 3, ampleCapacitiesMbps})
		var n network
		n.resetNetwork(graph, buildRandomRequest(random, graph))
		order := append(n.computeSTOrder(n.block[0]), n.source)
		if len(order) != graph.RelayCount()+1 {
			t.Fatalf("order %v lacks relays", order)
		}
		for offset := 1; offset < graph.RelayCount(); offset++ {
			isNeighbor := func(v vertex) bool { return n.findEdge(n.nodes[v], order[offset]) != noEdge }
			if !slices.ContainsFunc(order[:offset], isNeighbor) || !slices.ContainsFunc(order[offset+1:], isNeighbor) {
				t.Errorf("relay %d lacks a neighbor on one side in %v", order[offset], order)
			}
		}
	})
}

func TestPlansAreExposedOnlyToUnavoidableFailures(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := buildRandomGraph(t, random, graphShape{false, 1 + random.IntN(2), 3, ampleCapacitiesMbps})
		l, request := ledger.New(graph), buildRandomRequest(random, graph)
		_, strictErr := FindPlan(l, request, Options{})

		sourceID := graph.NodeID(request.Source)
		hasPath := floodArcs(sourceID, listUsableArcs(graph.Topology(), sourceID), oracleFailure{})
		if slices.ContainsFunc(request.Receivers, func(receiver topology.NodeIndex) bool { return !hasPath[graph.NodeID(receiver)] }) {
			_ = requireRefusal(t, strictErr, ReasonUnreachable)
			return
		}
		request.AllowExposed = true
		p := requirePlan(t, l, request, Options{})
		if verifyProtection(t, graph.Topology(), graph, request, p) == 0 && strictErr == nil {
			return
		}
		if refusal := requireRefusal(t, strictErr, ReasonExposed); !slices.Equal(refusal.Failures, p.ListExposedFailures(graph)) {
			t.Errorf("refusal names failures %v, expected %v", refusal.Failures, p.ListExposedFailures(graph))
		}
	})
}

func TestReplanningAroundAFailureCoversASecondOne(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := buildRandomGraph(t, random, graphShape{true, 2, 3, ampleCapacitiesMbps})
		l, request := ledger.New(graph), buildRandomRequest(random, graph)
		request.Previous = requirePlan(t, l, request, Options{})
		request.Held = computeReservations(graph, request.Previous, request.PayloadBps)
		l.Add(request.Held)

		failure := topology.FailureIndex(random.IntN(graph.TransitFailureCount()))
		request.Avoid, request.AllowExposed = []topology.FailureIndex{failure}, true
		p := requirePlan(t, l, request, Options{})
		for _, reservation := range computeReservations(graph, p, request.PayloadBps) {
			if graph.DisablesArc(failure, reservation.Arc) {
				t.Fatalf("plan uses %s, which it must avoid", graph.FailureID(failure))
			}
		}
		remaining := graph.Topology()
		avoided := listOracleFailures(remaining)[1+failure]
		remaining.Links = slices.DeleteFunc(remaining.Links, func(link api.TopologyLink) bool { return avoided.breaksArc(listOracleArcs(link)[0]) })
		verifyProtection(t, remaining, graph, request, p)
	})
}

func TestChurnKeepsTheLedgerEqualToTheOracle(t *testing.T) {
	refusalCount := 0
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := buildRandomGraph(t, random, graphShape{true, 2, 3, []float64{40, 100, 2000}})
		l, options := ledger.New(graph), Options{RelaxDisjointness: random.IntN(2) == 0}
		streams := make([]Request, 8) // Previous and Held describe the admitted plan
		for range 24 {
			stream := &streams[random.IntN(len(streams))]
			if err := changeStream(t, l, stream, buildRandomRequest(random, graph), options); err != nil {
				_ = requireRefusal(t, err, ReasonCapacity)
				refusalCount++
			}
		}
		verifyLedger(t, l, slices.DeleteFunc(streams, func(stream Request) bool { return stream.Previous == nil }))
	})
	if refusalCount == 0 {
		t.Error("no request was refused, so the ledgers were never full")
	}
}

// changeStream admits request in place of stream, which keeps its source, and checks that both fit together.
func changeStream(t *testing.T, l *ledger.Ledger, stream *Request, request Request, options Options) error {
	t.Helper()
	var generations []plan.Generation
	if stream.Previous != nil {
		request.Source, request.Previous, request.Held = stream.Source, stream.Previous, stream.Held
		request.Receivers = slices.DeleteFunc(request.Receivers, func(receiver topology.NodeIndex) bool { return receiver == stream.Source })
		generations = append(generations, plan.Generation{Plan: stream.Previous, ReservedBps: plan.ComputeReservedBps(stream.PayloadBps)})
	}
	p, err := FindPlan(l, request, options)
	if err != nil {
		return err
	}
	graph := l.Graph()
	verifyProtection(t, graph.Topology(), graph, request, p)
	l.Remove(stream.Held)
	generations = append(generations, plan.Generation{Plan: p, ReservedBps: plan.ComputeReservedBps(request.PayloadBps)})
	if shortfalls := l.Check(plan.ComputeReservations(graph, generations...)); len(shortfalls) > 0 {
		t.Fatalf("the old and the new plan do not fit together: %+v", shortfalls)
	}
	request.Previous, request.Held = p, computeReservations(graph, p, request.PayloadBps)
	*stream = request
	l.Add(request.Held)
	return p.Validate(graph)
}

func verifyLedger(t *testing.T, l *ledger.Ledger, streams []Request) {
	t.Helper()
	graph := l.Graph()
	var oracleStreams []oracleStream
	for _, stream := range streams {
		oracleStreams = append(oracleStreams, newOracleStream(graph, stream, stream.Previous))
	}
	peakBps, err := checkCapacity(graph.Topology(), oracleStreams)
	if err != nil {
		t.Fatal(err)
	}
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		ends := oracleArc{graph.LinkID(arc.Link()), graph.NodeID(graph.Arc(arc).From), graph.NodeID(graph.Arc(arc).To)}
		if l.LoadBps(arc) != peakBps[ends] {
			t.Errorf("arc %v has load %d, the oracle has %d", ends, l.LoadBps(arc), peakBps[ends])
		}
	}
	for _, stream := range streams {
		l.Remove(stream.Held)
	}
	if !l.IsEmpty() {
		t.Error("ledger is not empty after the removal of every stream")
	}
}

func verifyReservedArcs(t *testing.T, graph *topology.Graph, p *plan.Plan) {
	t.Helper()
	reservations := plan.ComputeReservations(graph, plan.Generation{Plan: p, ReservedBps: 1})
	for arc := range topology.ArcIndex(graph.ArcCount()) {
		reservation, _ := reservations.FindArc(arc)
		for failure := topology.NoFailure; int(failure) < graph.TransitFailureCount(); failure++ {
			if expected := reservation.PrimaryBps+reservation.SpareBps(failure) > 0; p.ReservesArc(graph, arc, failure) != expected {
				t.Fatalf("ReservesArc(arc %d, failure %d) = %v, but the reservation is %+v", arc, failure, !expected, reservation)
			}
		}
	}
}
