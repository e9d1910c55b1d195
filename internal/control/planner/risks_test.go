package planner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// addRandomRisks returns graph with some parallel and asymmetric circuits, and with risk
// groups of three kinds: links of one node, any links, and two nodes.
func addRandomRisks(t testing.TB, random *rand.Rand, graph *topology.Graph) *topology.Graph {
	t.Helper()
	network := graph.Topology()
	for index := range random.IntN(6) {
		link := network.Links[random.IntN(len(network.Links))]
		link.ID, link.ReverseCapacityMbps = fmt.Sprint("parallel", index), new(link.CapacityMbps/2)
		network.Links = append(network.Links, link)
	}
	graph = topologytest.NewGraph(t, network)
	for index := range 1 + random.IntN(6) {
		var members []*[]string
		switch random.IntN(4) {
		case 0:
			nodes := [][]api.TopologyNode{network.Relays, network.Sites}[random.IntN(2)]
			members = append(members, &network.Relays[random.IntN(len(network.Relays))].RiskGroups, &nodes[random.IntN(len(nodes))].RiskGroups)
		case 1:
			neighbors := graph.Neighbors(topology.NodeIndex(random.IntN(graph.RelayCount())))
			for _, offset := range random.Perm(len(neighbors))[:min(len(neighbors), 2+random.IntN(2))] {
				members = append(members, &network.Links[neighbors[offset].Arc.Link()].RiskGroups)
			}
		default:
			for _, link := range random.Perm(len(network.Links))[:2+random.IntN(3)] {
				members = append(members, &network.Links[link].RiskGroups)
			}
		}
		for _, groups := range members {
			*groups = append(*groups, fmt.Sprint("group", index))
		}
	}
	return topologytest.NewGraph(t, network)
}

// listSimplePaths returns every path of arcs from the last node of visited to receiver.
func listSimplePaths(arcs []oracleArc, visited []string, receiver string) (paths [][]oracleArc) {
	if visited[len(visited)-1] == receiver {
		return [][]oracleArc{nil}
	}
	for _, arc := range arcs {
		if arc.from == visited[len(visited)-1] && !slices.Contains(visited, arc.to) {
			for _, path := range listSimplePaths(arcs, append(visited, arc.to), receiver) {
				paths = append(paths, append(path, arc))
			}
		}
	}
	return paths
}

// hasDiversePaths searches exhaustively for two paths that no failure cuts both of. Every protected plan has them for each receiver.
func hasDiversePaths(network api.Topology, source, receiver string) bool {
	arcs, failures := listUsableArcs(network, source), listOracleFailures(network)
	return slices.ContainsFunc(listSimplePaths(arcs, []string{source}, receiver), func(first []oracleArc) bool {
		var risks oracleFailure
		for _, failure := range failures {
			if !slices.Contains(failure, source) && !slices.Contains(failure, receiver) && slices.ContainsFunc(first, failure.breaksArc) {
				risks = append(risks, failure...)
			}
		}
		return floodArcs(source, arcs, risks)[receiver]
	})
}

func TestRefusalsAsExposedAgreeWithAnExhaustiveSearch(t *testing.T) {
	var planCount, hitlessCount, refusalCount, searchedCount, doubtfulCount int
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := addRandomRisks(t, random, buildRandomGraph(t, random, graphShape{true, 2, 3, ampleCapacitiesMbps}))
		request := buildRandomRequest(random, graph)
		request.Hitless, request.Receivers = false, request.Receivers[:min(len(request.Receivers), 1+random.IntN(4))]
		p, err := FindPlan(ledger.New(graph), request, Options{})
		if err == nil {
			if planCount++; p.Hitless {
				hitlessCount++
			}
			if err := p.Validate(graph); err != nil || verifyProtection(t, graph.Topology(), graph, request, p) > 0 {
				t.Errorf("plan %+v is exposed or invalid: %v", p.ToAPI(graph), err)
			}
			return
		}
		if refusalCount++; strings.Contains(requireRefusal(t, err, ReasonExposed).Message, "were found") {
			searchedCount++
		}
		if !slices.ContainsFunc(request.Receivers, func(receiver topology.NodeIndex) bool {
			return !hasDiversePaths(graph.Topology(), graph.NodeID(request.Source), graph.NodeID(receiver))
		}) {
			doubtfulCount++
			t.Logf("each of %d receivers has two diverse paths, but: %v", len(request.Receivers), err)
		}
	})
	t.Logf("%d plans, %d of them hitless; %d refusals, %d of them after a search", planCount, hitlessCount, refusalCount, searchedCount)
	if planCount == 0 || refusalCount == 0 || 100*doubtfulCount > refusalCount {
		t.Errorf("a protected plan may exist for %d of %d refused requests, expected at most 1%%", doubtfulCount, refusalCount)
	}
}

func TestExposedFailuresIncludeEveryGroupThatCutsOffAReceiver(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := addRandomRisks(t, random, buildRandomGraph(t, random, graphShape{random.IntN(2) == 0, 1, 3, ampleCapacitiesMbps}))
		request := buildRandomRequest(random, graph)
		request.AllowExposed = true
		p, err := FindPlan(ledger.New(graph), request, Options{})
		if err != nil {
			_ = requireRefusal(t, err, ReasonUnreachable)
			return
		}
		if err := p.Validate(graph); err != nil {
			t.Fatal(err)
		}
		stream, exposed := newOracleStream(graph, request, p), p.ListExposedFailures(graph)
		for index, failure := range listOracleFailures(graph.Topology())[1:] {
			isDelivered := floodArcs(stream.source, stream.listActiveArcs(failure), failure)
			isCutOff := func(receiver string) bool { return !isDelivered[receiver] && !slices.Contains(failure, receiver) }
			if !slices.Contains(failure, stream.source) && slices.ContainsFunc(stream.receivers, isCutOff) && !slices.Contains(exposed, topology.FailureIndex(index)) {
				t.Errorf("%v cuts off a receiver of %+v, but is not exposed", failure, stream)
			}
		}
	})
}

func TestLedgerEqualsTheOracleUnderEveryRiskGroup(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		graph := addRandomRisks(t, random, buildRandomGraph(t, random, graphShape{true, 2, 3, []float64{40, 100, 2000}}))
		l, streams := ledger.New(graph), make([]Request, 4)
		for index := range streams {
			err := changeStream(t, l, &streams[index], buildRandomRequest(random, graph), Options{})
			if refusal, isRefusal := errors.AsType[*Refusal](err); err != nil && (!isRefusal || refusal.Reason != ReasonExposed) {
				_ = requireRefusal(t, err, ReasonCapacity)
			}
		}
		verifyLedger(t, l, slices.DeleteFunc(streams, func(stream Request) bool { return stream.Previous == nil }))
	})
}

func TestPlansAvoidSharedRisks(t *testing.T) {
	manyGroups := ""
	for index := range 64 {
		manyGroups += fmt.Sprint("@cable", index)
	}
	for _, test := range []struct {
		name, links string
		isHitless   bool
	}{
		{"two of three rails in a duct", ladderEnds + "a:c@duct b:d@duct long=b:d,100,30", false},
		{"more groups than one word holds", ladderEnds + "a:c@duct b:d@duct long=b:d,100,30" + manyGroups, false},
		{"two relays in a building", ladderEnds + "a:x x:c b:y y:d b:d,100,30 x@hall y@hall", false},
		{"a building with the receiver and both its homes", ladderEnds + "a:c b:d c@hall d@hall R@hall", false},
		{"a building with the source and both its homes", ladderEnds + "a:c b:d a@hall b@hall S@hall", false},
		{"one duct twice on the primary path", "S:a@duct S:b,100,9 a:b a:c b:d c:d c:e d:f e:f R:e@duct R:f,100,9", false},
		{"each rung in a duct with both rails", "S:a S:b a:b a:c@north b:d@south c:d@north@south R:c R:d", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			graph := topologytest.BuildGraph(t, test.links)
			request := newRequest(t, graph, "S", "R")
			p := requirePlan(t, ledger.New(graph), request, Options{})
			if verifyProtection(t, graph.Topology(), graph, request, p) > 0 || p.Hitless != test.isHitless {
				t.Errorf("plan is %+v, hitless %v", p.ToAPI(graph), p.Hitless)
			}
		})
	}
}

func TestPlanIsHitlessWhereTheDetoursOfADuctDoNotFit(t *testing.T) {
	// Each home of R has two wide links in one duct, and one thin link that the stream does not fit.
	graph := topologytest.BuildGraph(t, "S:a S:b a:b R:c R:d a:c@north b:c@north a:d@south b:d@south c:d,5")
	request := newRequest(t, graph, "S", "R")
	if p := requirePlan(t, ledger.New(graph), request, Options{}); !p.Hitless || verifyProtection(t, graph.Topology(), graph, request, p) > 0 {
		t.Errorf("plan is %+v, expected a hitless one without exposure", p)
	}
}

func TestParallelCircuitsProtectEachOther(t *testing.T) {
	for links, expected := range map[string]string{
		"S:a s2=S:a a:b ab2=a:b R:b r2=R:b":           "a b",
		"S:a s2=S:a a:b@duct ab2=a:b@duct R:b r2=R:b": "a b duct",
		"S:a s2=S:a a:b R:b r2=R:b":                   "a a:b b",
	} {
		graph := topologytest.BuildGraph(t, links)
		request := newRequest(t, graph, "S", "R")
		request.AllowExposed = true
		p := requirePlan(t, ledger.New(graph), request, Options{})
		verifyProtection(t, graph.Topology(), graph, request, p)
		if actual := topologytest.FormatFailures(graph, p.ListExposedFailures(graph)); actual != expected || p.Hitless {
			t.Errorf("%s: exposed failures are %q and hitless is %v, expected %q and false", links, actual, p.Hitless, expected)
		}
	}
}
