package admission

import (
	"testing"

	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/control/planner"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

func TestMoveMayNotExposeAnotherReceiverToAnExposedFailure(t *testing.T) {
	// B always depends on relay a. D depends on it only without the link b:d.
	graph := topologytest.BuildGraph(t, "A:a A:b a:b a:B a:c a:d c:d b:d c:D d:D")
	request := planner.Request{
		Source: topologytest.FindNode(t, graph, "A"), PayloadBps: 1e6, AllowExposed: true,
		Receivers: []topology.NodeIndex{topologytest.FindNode(t, graph, "B"), topologytest.FindNode(t, graph, "D")},
	}
	base := state.Generation{Plan: must.Get(planner.FindPlan(ledger.New(graph), request, planner.Options{})), IsExposed: true}
	link, _ := graph.FindFailure("b:d")
	request.Avoid = []topology.FailureIndex{link}
	target := must.Get(planner.FindPlan(ledger.New(graph), request, planner.Options{}))
	if addsExposure(graph, base.Plan, target) {
		t.Fatal("target lists a new exposed failure, so the test checks nothing")
	}
	if isSameExposed, isTargetExposed := exposesReceiver(graph, base, base.Plan), exposesReceiver(graph, base, target); isSameExposed || !isTargetExposed {
		t.Errorf("exposesReceiver is %v for the same plan and %v for target, expected false and true", isSameExposed, isTargetExposed)
	}
}
