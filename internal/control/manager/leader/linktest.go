package leader

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// linkTestTimeout adds the time for the reports that start and end a test.
const linkTestTimeout = nodeapi.LinkTestTimeout + 2*admission.ReportTimeout

// linkTests holds the tests in progress. A node learns of one in the response to its next report,
// so a manager needs no connection to it, and a test ends with the request or the leadership.
type linkTests struct {
	mutex sync.Mutex
	arcs  []*arcTest
}

// arcTest is the test of one direction.
type arcTest struct {
	nodeID  string
	request nodeapi.LinkTestRequest
	results chan nodeapi.LinkTestResult
}

// add reports false if one of the nodes already runs a test. Two would compete for its CPU time and its interface.
func (t *linkTests) add(added [2]*arcTest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(t.arcs, func(test *arcTest) bool { return test.nodeID == added[0].nodeID || test.nodeID == added[1].nodeID }) {
		return false
	}
	t.arcs = append(t.arcs, added[:]...)
	return true
}

func (t *linkTests) remove(removed [2]*arcTest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.arcs = slices.DeleteFunc(t.arcs, func(test *arcTest) bool { return slices.Contains(removed[:], test) })
}

// exchange takes the results in a node's report, and returns the tests that the node must run.
func (t *linkTests) exchange(nodeID string, links []nodeapi.LinkState) (requests []nodeapi.LinkTestRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, test := range t.arcs {
		if test.nodeID != nodeID {
			continue
		}
		requests = append(requests, test.request)
		for _, link := range links {
			if link.Test != nil && link.Test.ID == test.request.ID && len(test.results) == 0 {
				test.results <- *link.Test
			}
		}
	}
	return requests
}

// TestLink has the ends of a link measure it, and waits for their results.
func (s *Session) TestLink(ctx context.Context, linkID string) (api.LinkTest, error) {
	in := s.buildInput(s.config.Store.Load(), "")
	link, err := admission.FindLink(in.State, linkID)
	if err != nil {
		return api.LinkTest{}, err
	}
	tests, err := newArcTests(in, link)
	if err != nil {
		return api.LinkTest{}, err
	}
	if !s.linkTests.add(tests) {
		return api.LinkTest{}, api.NewProblem(api.ProblemRefused, "link %s: %s or %s already runs a link test", linkID, tests[0].nodeID, tests[1].nodeID)
	}
	defer s.linkTests.remove(tests)

	var results [2]nodeapi.LinkTestResult
	timeout := time.After(linkTestTimeout)
	for offset, test := range tests {
		select {
		case results[offset] = <-test.results:
		case <-timeout:
			return api.LinkTest{}, api.NewProblem(api.ProblemRefused, "link %s: node %s has reported no result within %v", linkID, test.nodeID, linkTestTimeout)
		case <-s.lifetime.Done():
			return api.LinkTest{}, newNoQuorumProblem(errors.New("the leadership ended during the test"))
		case <-ctx.Done():
			return api.LinkTest{}, newNoQuorumProblem(context.Cause(ctx))
		}
		if results[offset].Limit == "" {
			return api.LinkTest{}, api.NewProblem(api.ProblemRefused, "link %s: node %s got no answer to its test; a link that is down shows its cause in the list of links", linkID, test.nodeID)
		}
	}
	test := admission.DescribeLinkTest(in.State, link, results)
	s.SubmitPeriodicRequest(ctx, admission.RecordLinkTest(test))
	return test, nil
}

func newArcTests(in admission.Input, link topology.LinkIndex) (tests [2]*arcTest, err error) {
	graph := in.State.Graph()
	for offset, arc := range link.Arcs() {
		node := graph.Arc(arc).From
		if in.Health.GetNodeHealth(node) == api.HealthDown {
			if _, receivedAt := in.Health.GetReport(node); in.Now.Sub(receivedAt) >= admission.ReportTimeout {
				return tests, api.NewProblem(api.ProblemRefused, "link %s: node %s is down", graph.LinkID(link), graph.NodeID(node))
			}
		}
		tests[offset] = &arcTest{
			nodeID: graph.NodeID(node), request: nodeapi.LinkTestRequest{ID: rand.Text(), LinkKey: graph.LinkKey(arc)}, results: make(chan nodeapi.LinkTestResult, 1),
		}
	}
	return tests, nil
}
