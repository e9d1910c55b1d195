package planner

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestBypassOnALargeNetworkRepairsThePreviousPlan(t *testing.T) {
	const side, siteCount = 13, 30
	getRelayID := func(row, column int) string { return fmt.Sprintf("r%dx%d", row%side, column%side) }
	var links, siteIDs []string
	for index := range side * side {
		row, column := index/side, index%side
		links = append(links, getRelayID(row, column)+":"+getRelayID(row+1, column), getRelayID(row, column)+":"+getRelayID(row, column+1))
	}
	for number, index := range rand.New(rand.NewPCG(1, 0)).Perm(side * side)[:siteCount] {
		id := fmt.Sprint("S", number)
		siteIDs, links = append(siteIDs, id), append(links, id+":"+getRelayID(index/side, index), id+":"+getRelayID(index/side, index+1))
	}
	graph := topologytest.BuildGraph(t, strings.Join(links, " "))
	reserved, request := ledger.New(graph), newRequest(t, graph, siteIDs[0], siteIDs[1:]...)
	base := requirePlan(t, reserved, request, Options{})
	request.Held, request.PrefersHeldArcs, request.AllowExposed = computeReservations(graph, base, request.PayloadBps), true, true
	reserved.Add(request.Held)
	measureWork := func(request Request) int {
		s := newSolver()
		must.Get(s.findPlan(reserved, request, Options{}))
		return s.search.workCount
	}
	var repairWork, searchWork int
	for _, node := range base.Nodes {
		if !graph.IsRelay(node.Index) {
			continue
		}
		request.Avoid, request.Previous = []topology.FailureIndex{graph.NodeFailure(node.Index)}, nil
		searched := requirePlan(t, reserved, request, Options{})
		searchWork += measureWork(request)
		request.Previous = base
		repaired := requirePlan(t, reserved, request, Options{})
		repairWork += measureWork(request)
		actual, expected := repaired.ListExposedFailures(graph), searched.ListExposedFailures(graph)
		if repaired.IncludesNode(node.Index) || len(actual) != len(expected) {
			t.Fatalf("the bypass of %s is %+v with the exposures %v, expected %v", graph.NodeID(node.Index), repaired, actual, expected)
		}
	}
	if 3*repairWork > searchWork {
		t.Errorf("the repairs take %d units of work and the searches %d, expected less than a third", repairWork, searchWork)
	}
}
