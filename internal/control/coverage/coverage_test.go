package coverage_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// fillSmallNetwork admits random streams until the small topology is full.
func fillSmallNetwork(t *testing.T) (*ledger.Ledger, [][]plan.Generation) {
	t.Helper()
	network, err := topology.Parse("small", workload.SmallTopology)
	if err != nil {
		t.Fatal(err)
	}
	graph, err := topology.NewGraph(network)
	if err != nil {
		t.Fatal(err)
	}
	reserved, random := ledger.New(graph), rand.New(rand.NewPCG(1, 1))
	var streams [][]plan.Generation
	for range 80 {
		var sites []topology.NodeIndex
		for _, offset := range random.Perm(len(network.Sites))[:2+random.IntN(4)] {
			sites = append(sites, topology.NodeIndex(graph.RelayCount()+offset))
		}
		request := planner.Request{Source: sites[0], Receivers: sites[1:], PayloadBps: 2e6 + random.Int64N(12e6)}
		if found, err := planner.FindPlan(reserved, request, planner.Options{}); err == nil {
			generation := plan.Generation{Plan: found, ReservedBps: plan.ComputeReservedBps(request.PayloadBps)}
			streams = append(streams, []plan.Generation{generation})
			reserved.Add(plan.ComputeReservations(graph, generation))
		}
	}
	return reserved, streams
}

// markFedNodes is the naive oracle. It feeds a node from its primary parent or,
// if that arc is down, from the origin of its intact detour, until nothing changes.
func markFedNodes(graph *topology.Graph, p *plan.Plan, outage *coverage.Outage) map[topology.NodeIndex]bool {
	isFed, detours := map[topology.NodeIndex]bool{p.Source: true}, p.ListDetours(graph)
	for range p.Nodes {
		for _, node := range p.Nodes {
			if arc := node.PrimaryArc; arc != topology.NoArc && !outage.BlocksArc(arc) {
				isFed[node.Index] = isFed[graph.Arc(arc).From]
			} else if offset := slices.IndexFunc(detours, func(detour plan.Detour) bool { return detour.Node == node.Index }); offset >= 0 {
				isFed[node.Index] = isFed[detours[offset].Origin] && !slices.ContainsFunc(detours[offset].Arcs, outage.BlocksArc)
			}
		}
	}
	return isFed
}

func TestExposedFailuresMatchTheOracleForEveryPairOfFailures(t *testing.T) {
	reserved, streams := fillSmallNetwork(t)
	graph := reserved.Graph()
	for _, generations := range streams[:10] {
		p := generations[0].Plan
		receivers := p.ListReceivers(graph)
		for first := topology.NoFailure; int(first) < graph.TransitFailureCount(); first++ {
			var expected []topology.FailureIndex
			for second := range topology.FailureIndex(graph.TransitFailureCount()) {
				isFed := markFedNodes(graph, p, coverage.NewOutage(graph, graph.FailureID(first), graph.FailureID(second)))
				if slices.ContainsFunc(receivers, func(receiver topology.NodeIndex) bool { return !isFed[receiver] }) {
					expected = append(expected, second)
				}
			}
			actual := coverage.NewOutage(graph, graph.FailureID(first)).ListExposedFailures([]*plan.Plan{p}, receivers, nil)
			if !slices.Equal(actual, expected) {
				t.Fatalf("with %q down, %+v is exposed to %v, expected %v", graph.FailureID(first), p.ToAPI(graph), actual, expected)
			}
		}
	}
}

// hasOverbookedArc sums the guarantees on each arc under two failures.
func hasOverbookedArc(reserved *ledger.Ledger, streams []plan.Reservations, uncovered [][]topology.ArcIndex, first, second topology.FailureIndex) bool {
	graph := reserved.Graph()
	outage, loadBps := coverage.NewOutage(graph, graph.FailureID(first)), make([]int64, graph.ArcCount())
	for offset, reservations := range streams {
		for _, reservation := range reservations {
			if arc := reservation.Arc; !slices.Contains(uncovered[offset], arc) && !outage.BlocksArc(arc) {
				loadBps[arc] += reservation.PrimaryBps + max(reservation.SpareBps(first), reservation.SpareBps(second))
				if loadBps[arc] > reserved.ReservableBps(arc) {
					return true
				}
			}
		}
	}
	return false
}

func TestCoveredDetoursFitUnderEverySecondFailure(t *testing.T) {
	reserved, streams := fillSmallNetwork(t)
	graph := reserved.Graph()
	var reservations []plan.Reservations
	for _, generations := range streams {
		reservations = append(reservations, plan.ComputeReservations(graph, generations...))
	}
	needsUncovering, cache := false, new(coverage.ReservationCache)
	for first := range topology.FailureIndex(graph.TransitFailureCount()) {
		outage := coverage.NewOutage(graph, graph.FailureID(first))
		uncovered := outage.AssignUncoveredArcs(reserved, streams, make([][]topology.ArcIndex, len(streams)), cache)
		for second := range topology.FailureIndex(graph.TransitFailureCount()) {
			if hasOverbookedArc(reserved, reservations, uncovered, first, second) {
				t.Fatalf("covered detours overbook an arc when %s and %s fail", graph.FailureID(first), graph.FailureID(second))
			}
			needsUncovering = needsUncovering || hasOverbookedArc(reserved, reservations, make([][]topology.ArcIndex, len(streams)), first, second)
		}
		for offset, arcs := range uncovered {
			checkUncoveredArcs(t, graph, first, streams[offset][0], arcs)
		}
	}
	if !needsUncovering {
		t.Error("no pair of failures overbooks an arc, so the test checks nothing")
	}
}

// checkUncoveredArcs requires that no detour in use is uncovered, and that each uncovered one shows as an exposed failure.
func checkUncoveredArcs(t *testing.T, graph *topology.Graph, first topology.FailureIndex, generation plan.Generation, arcs []topology.ArcIndex) {
	t.Helper()
	p, outage := generation.Plan, coverage.NewOutage(graph, graph.FailureID(first))
	exposed := outage.ListExposedFailures([]*plan.Plan{p}, p.ListReceivers(graph), arcs)
	for _, detour := range p.ListDetours(graph) {
		if !slices.ContainsFunc(detour.Arcs, func(arc topology.ArcIndex) bool { return slices.Contains(arcs, arc) }) {
			continue
		}
		if slices.Contains(detour.Failures, first) {
			t.Errorf("the detour of %s carries traffic, but is uncovered", graph.NodeID(detour.Node))
		} else if !outage.Intersects(p) && !slices.Contains(exposed, detour.Failures[0]) {
			t.Errorf("the detour around %s is uncovered, but that failure is not exposed", graph.FailureID(detour.Failures[0]))
		}
	}
}

func TestPlanningLedgerNeverAdmitsMoreThanTheRealOne(t *testing.T) {
	reserved, streams := fillSmallNetwork(t)
	graph := reserved.Graph()
	for first := range topology.FailureIndex(graph.TransitFailureCount()) {
		outage := coverage.NewOutage(graph, graph.FailureID(first))
		planning := outage.BuildPlanningLedger(reserved, 30e6, iterateDetours(outage, streams), nil)
		for arc := range topology.ArcIndex(graph.ArcCount()) {
			for failure := range topology.FailureIndex(graph.TransitFailureCount()) {
				if planning.PrimaryBps(arc)+planning.SpareBps(arc, failure) < reserved.PrimaryBps(arc)+reserved.SpareBps(arc, failure) {
					t.Fatalf("with %s down, link %s has less load under %s than I3 counts", graph.FailureID(first), graph.LinkID(arc.Link()), graph.FailureID(failure))
				}
			}
		}
	}
}

func TestLinksOfACutDuctLoadTheirDetoursOnce(t *testing.T) {
	graph := topologytest.BuildGraph(t, "S:a@duct R:a@duct a:b S:b,100,9 R:b,100,9")
	reserved := ledger.New(graph)
	request := planner.Request{Source: graph.Gateways(0)[0], Receivers: graph.Gateways(1), PayloadBps: 1e6, MaxDelay: 2 * time.Millisecond}
	reserved.Add(plan.ComputeReservations(graph, plan.Generation{Plan: must.Get(planner.FindPlan(reserved, request, planner.Options{})), ReservedBps: 7}))
	load := coverage.NewOutage(graph, "S:a", "R:a").ListDetourLoad(reserved)
	if len(load) == 0 || slices.ContainsFunc(load, func(reservation plan.ArcReservation) bool { return reservation.PrimaryBps != 7 }) {
		t.Errorf("detour load is %+v, expected 7 bit/s on each arc", load)
	}
}

func iterateDetours(outage *coverage.Outage, streams [][]plan.Generation) iter.Seq[plan.Reservations] {
	var detours []plan.Reservations
	for _, generations := range streams {
		detours = append(detours, outage.ListStreamDetours(generations))
	}
	return slices.Values(detours)
}

func TestRecountedDetourLoadIsTheSumOverTheStreams(t *testing.T) {
	reserved, streams := fillSmallNetwork(t)
	graph, correctedCount := reserved.Graph(), 0
	for first := range topology.FailureIndex(graph.TransitFailureCount()) {
		for second := range first {
			outage, expected := coverage.NewOutage(graph, graph.FailureID(first), graph.FailureID(second)), ledger.New(graph)
			for _, generations := range streams {
				expected.Add(outage.DegradeReservations(plan.ComputeReservations(graph, generations...)))
			}
			upperBound, load := outage.ListDetourLoad(reserved), outage.ListDetourLoad(reserved)
			outage.RecountDetourLoad(load, reserved, iterateDetours(outage, streams), func(plan.ArcReservation) bool { return true })
			for offset, actual := range load {
				if expectedBps := expected.PrimaryBps(actual.Arc) - reserved.PrimaryBps(actual.Arc); actual.PrimaryBps != expectedBps {
					t.Fatalf("with %v down, arc %d has detours of %d bit/s, expected %d", outage.IDs(), actual.Arc, actual.PrimaryBps, expectedBps)
				}
				if actual.PrimaryBps < upperBound[offset].PrimaryBps {
					correctedCount++
				}
			}
		}
	}
	if correctedCount == 0 {
		t.Error("no stream was counted twice, so the test checks nothing")
	}
}

func TestOutagesThatDoNotDifferOnAPlanHaveTheSameEffect(t *testing.T) {
	reserved, streams := fillSmallNetwork(t)
	graph, random := reserved.Graph(), rand.New(rand.NewPCG(1, 2))
	drawID := func() string { return graph.FailureID(topology.FailureIndex(random.IntN(graph.FailureCount()))) }
	sameCount := 0
	for range 5000 {
		generations, sharedID := streams[random.IntN(len(streams))], drawID()
		p := generations[0].Plan
		first, second := coverage.NewOutage(graph, sharedID, drawID()), coverage.NewOutage(graph, sharedID, drawID())
		if first.DiffersOnPlan(second, p) {
			continue
		}
		sameCount++
		describeEffect := func(outage *coverage.Outage) string {
			exposed := outage.ListExposedFailures([]*plan.Plan{p}, p.ListReceivers(graph), nil)
			return fmt.Sprint(exposed, outage.ListStreamDetours(generations), markFedNodes(graph, p, outage))
		}
		if describeEffect(first) != describeEffect(second) {
			t.Fatalf("%v has the effect %s, and %v has %s", first.IDs(), describeEffect(first), second.IDs(), describeEffect(second))
		}
	}
	if sameCount < 500 {
		t.Errorf("%d pairs of outages do not differ, expected at least 500", sameCount)
	}
}
