package admission_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/coverage"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const stepInterval = 100 * time.Millisecond

// cluster is a leader in virtual time with fake nodes, which install and confirm every change within one step.
type cluster struct {
	*state.State
	t          testing.TB
	now        time.Time
	options    admission.Options
	monitor    *admission.Monitor
	reconciler *admission.Reconciler
	// down holds the nodes and links that have failed.
	down []string
	// lastEntries is the oracle's record of each stream, by number, before a pre-emption stopped it.
	lastEntries map[uint32]*state.Stream
	// retries holds the requests of the Reconciler that wait for other streams. As on a real leader, they do not block a step.
	retries []pendingRetry
	// defersPlanning leaves the requests that plan, and all earlier retries, in retries.
	defersPlanning bool
	// editReport modifies a node's report, or returns false to drop it.
	editReport func(nodeID string, report *nodeapi.Report) bool
}

type pendingRetry struct {
	admission.Decision
	deadline time.Time
}

func parseTopology(t testing.TB, data []byte) api.Topology {
	t.Helper()
	network, err := topology.Parse("topology", data)
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func newCluster(t testing.TB, network api.Topology) *cluster {
	c := &cluster{State: state.New(), t: t, now: time.Unix(1e9, 0), lastEntries: map[uint32]*state.Stream{}}
	c.replaceLeader()
	c.mustSubmit(admission.Bootstrap{Topology: network, AdminTokenHash: state.HashSecret("first secret")})
	c.registerNodeKeys(network)
	return c
}

// newVersion2Cluster returns a cluster that has not raised its version since an upgrade.
func newVersion2Cluster(t testing.TB, network api.Topology) *cluster {
	c := &cluster{State: state.New(), t: t, now: time.Unix(1e9, 0), lastEntries: map[uint32]*state.Stream{}}
	c.replaceLeader()
	if err := c.Apply(c.Position(), &state.Command{Topology: &network, ClusterVersion: nodeapi.ClusterVersion2}); err != nil {
		t.Fatal(err)
	}
	c.registerNodeKeys(network)
	return c
}

func (c *cluster) registerNodeKeys(network api.Topology) {
	var registrations []*state.Command
	for _, node := range slices.Concat(network.Relays, network.Sites) {
		registrations = append(registrations, &state.Command{TopologyVersion: 1, NodeKey: &state.NodeKey{NodeID: node.ID, PublicKey: []byte(node.ID)}})
	}
	if err := c.Apply(c.Position(), registrations...); err != nil {
		c.t.Fatal(err)
	}
}

func newSmallCluster(t testing.TB) *cluster {
	return newCluster(t, parseTopology(t, workload.SmallTopology))
}

// newTransitTopology returns the sites west and east, homed on w1, w2 and e1, e2.
// Each of those has a link to each of the transit relays t1 to t3, which are home to no site.
func newTransitTopology(transitMbps float64) api.Topology {
	network := api.Topology{
		Relays: []api.TopologyNode{{ID: "t1"}, {ID: "t2"}, {ID: "t3"}},
		Sites:  []api.TopologyNode{{ID: "west"}, {ID: "east"}},
	}
	for _, site := range network.Sites {
		for _, number := range []int{1, 2} {
			home := fmt.Sprint(site.ID[:1], number)
			network.Relays = append(network.Relays, api.TopologyNode{ID: home})
			network.Links = append(network.Links, api.TopologyLink{A: site.ID, B: home, CapacityMbps: 1000, DelayMs: 1})
			for offset, transit := range network.Relays[:3] {
				network.Links = append(network.Links, api.TopologyLink{A: home, B: transit.ID, CapacityMbps: transitMbps, DelayMs: float64(1 + offset)})
			}
		}
	}
	return network
}

func newSpec(rateMbps float64, source string, receivers ...string) api.StreamSpec {
	return api.StreamSpec{Source: source, Receivers: receivers, RateMbps: rateMbps}
}

func (c *cluster) replaceLeader() {
	c.monitor, c.retries = &admission.Monitor{}, nil
	c.reconciler = admission.NewReconciler(c.monitor)
}

func (c *cluster) newInput() admission.Input {
	return admission.Input{State: c.State, Health: c.monitor.AssessHealth(c.now, c.State), Now: c.now, Actor: "tester", Options: c.options}
}

func (c *cluster) submitRequest(request admission.Request) error {
	c.t.Helper()
	decision, err := admission.Execute(c.newInput(), request)
	if err != nil || decision.Retry == nil {
		return err
	}
	for deadline := c.now.Add(decision.ComputeAwaitTimeout(c.State)); !c.IsSettled(decision.Await) && c.now.Before(deadline); {
		c.runStep()
	}
	return c.submitRequest(decision.Retry)
}

func (c *cluster) mustSubmit(request admission.Request) {
	c.t.Helper()
	if err := c.submitRequest(request); err != nil {
		c.t.Fatalf("%T: %v", request, err)
	}
}

func (c *cluster) expectProblem(request admission.Request, expected api.ProblemType) api.Problem {
	c.t.Helper()
	err := c.submitRequest(request)
	problem, isProblem := errors.AsType[*api.Problem](err)
	if !isProblem || problem.Type != expected {
		c.t.Fatalf("%T returned %#v, expected %s", request, err, expected)
	}
	return *problem
}

func (c *cluster) createActiveStream(id string, spec api.StreamSpec) {
	c.t.Helper()
	c.mustSubmit(admission.CreateStream{ID: id, Spec: spec})
	c.runUntil(time.Second, "an active stream", func() bool { return c.FindStream(id).IsActive })
}

func (c *cluster) getStream(id string) api.Stream { return c.DescribeStream(c.FindStream(id)) }

func (c *cluster) getDrain(target string) api.Drain {
	c.t.Helper()
	drain, err := admission.DescribeDrain(c.State, nil, target, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	return drain
}

// getPrimaryTransit returns the relay that feeds the primary home of east.
func (c *cluster) getPrimaryTransit(id string) string {
	primary := c.getStream(id).Plan.Primary
	return primary[primary["east"]]
}

func (c *cluster) usesTarget(generation state.Generation, target string) bool {
	return coverage.NewOutage(c.Graph(), target).Intersects(generation.Plan)
}

func (c *cluster) listEventSubjects(kind api.EventKind) []string {
	var subjects []string
	for _, event := range c.ListEvents(0, state.MaxEventCount) {
		if event.Kind == kind {
			subjects = append(subjects, event.Subject)
		}
	}
	return subjects
}

func (c *cluster) runStep() {
	c.t.Helper()
	c.now = c.now.Add(stepInterval)
	graph := c.Graph()
	outage := coverage.NewOutage(graph, c.down...)
	for node := range topology.NodeIndex(graph.NodeCount()) {
		report := nodeapi.Report{Installed: c.Position(), NeighborCopies: c.Position()}
		for _, neighbor := range graph.Neighbors(node) {
			link := graph.BuildTableLink(neighbor.Arc)
			report.Links = append(report.Links, nodeapi.LinkState{Peer: link.Peer, LinkID: link.ID, Up: !outage.BlocksArc(neighbor.Arc)})
		}
		if !outage.ContainsNode(node) && (c.editReport == nil || c.editReport(graph.NodeID(node), &report)) {
			c.monitor.RecordReport(c.now, graph.NodeID(node), report)
		}
	}
	for _, request := range c.reconciler.Step(c.now, c.Clone()) {
		if c.defersPlanning && !admission.IsPlanningRequest(request) {
			c.mustSubmit(request)
			continue
		}
		c.retries = append(c.retries, pendingRetry{Decision: admission.Decision{Retry: request}})
	}
	if c.defersPlanning {
		return
	}
	for index := range c.retries {
		for retry := &c.retries[index]; retry.Retry != nil && (c.IsSettled(retry.Await) || !c.now.Before(retry.deadline)); {
			decision, err := admission.Execute(c.newInput(), retry.Retry)
			if err != nil {
				c.t.Fatalf("%T: %v", retry.Retry, err)
			}
			*retry = pendingRetry{decision, c.now.Add(decision.ComputeAwaitTimeout(c.State))}
		}
	}
	c.retries = slices.DeleteFunc(c.retries, func(retry pendingRetry) bool { return retry.Retry == nil })
}

func (c *cluster) runFor(duration time.Duration) {
	c.t.Helper()
	for range duration / stepInterval {
		c.runStep()
	}
}

func (c *cluster) runUntil(timeout time.Duration, description string, isMet func() bool) {
	c.t.Helper()
	for deadline := c.now.Add(timeout); !isMet(); c.runStep() {
		if c.now.After(deadline) {
			c.t.Fatalf("timed out after %v waiting for %s", timeout, description)
		}
	}
}

// dropReports cuts the given nodes off from the managers only.
func (c *cluster) dropReports(nodeIDs ...string) {
	c.editReport = func(nodeID string, _ *nodeapi.Report) bool { return !slices.Contains(nodeIDs, nodeID) }
}

func (c *cluster) expectGenerations(id string, expectedState api.StreamState, expected ...uint32) {
	c.t.Helper()
	var numbers []uint32
	for _, generation := range c.FindStream(id).Generations {
		numbers = append(numbers, generation.Number)
	}
	if actual := c.getStream(id).State; actual != expectedState || !slices.Equal(numbers, expected) {
		c.t.Fatalf("stream %s is %s with generations %v, expected %s with %v", id, actual, numbers, expectedState, expected)
	}
}

func expectIDs(t testing.TB, description string, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
		t.Errorf("%s: %v, expected %v", description, actual, expected)
	}
}
