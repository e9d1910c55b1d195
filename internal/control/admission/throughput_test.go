package admission_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

// limitThroughput sets throughput_mbps of the relays and sites in limitsMbps.
func limitThroughput(network api.Topology, limitsMbps map[string]float64) api.Topology {
	for _, nodes := range [][]api.TopologyNode{network.Relays, network.Sites} {
		for index := range nodes {
			if mbps, found := limitsMbps[nodes[index].ID]; found {
				nodes[index].ThroughputMbps = &mbps
			}
		}
	}
	return network
}

// In the fan, each of the relays a and b is a home of every site. A stream of 10 Mbit/s reserves 11.75.
const fanLinks = "S:a,1000 S:b,1000 a:b,1000 X:a,1000 X:b,1000,5 Y:a,1000 Y:b,1000,5 Z:a,1000 Z:b,1000,5"

func newFanCluster(t *testing.T, limitsMbps map[string]float64) *cluster {
	return newCluster(t, limitThroughput(topologytest.BuildTopology(t, fanLinks), limitsMbps))
}

func TestNodeThatAFailureWouldOverloadIsNamed(t *testing.T) {
	c := newFanCluster(t, map[string]float64{"b": 30})
	first := newSpec(10, "S", "X", "Y")
	first.MaxDelayMs = new(3.0) // Its primary tree crosses a.
	c.mustSubmit(admission.CreateStream{ID: "first", Spec: first})
	problem := c.expectProblem(admission.CreateStream{ID: "second", Spec: newSpec(10, "S", "Z")}, api.ProblemRefused)
	refusal := problem.Refusal
	if refusal.Node != "b" || refusal.Link != "" || refusal.Failure != "a" || !slices.Equal(refusal.BlockingStreams, []string{"first"}) ||
		!strings.Contains(problem.Detail, "node b lacks 5.25 Mbit/s of its throughput_mbps 30 if a fails") {
		t.Fatalf("the refusal is %s", formatJSON(problem))
	}
	if refusal.MaxRateMbps < 5.4 {
		t.Errorf("the highest rate is %v Mbit/s, expected about 5.5", refusal.MaxRateMbps)
	}
	c.mustSubmit(admission.CreateStream{ID: "second", Spec: newSpec(refusal.MaxRateMbps, "S", "Z")})
	c.expectProblem(admission.UpdateStream{ID: "first", Patch: api.StreamPatch{AddReceivers: []string{"Z"}}}, api.ProblemRefused)
	c.expectProblem(admission.UpdateStream{ID: "first", Patch: api.StreamPatch{RateMbps: new(11.0)}}, api.ProblemRefused)
	c.mustSubmit(admission.UpdateStream{ID: "first", Patch: api.StreamPatch{RemoveReceivers: []string{"Y"}}})
}

func TestPlanAvoidsAFullRelay(t *testing.T) {
	c := newCluster(t, limitThroughput(newTransitTopology(1000), map[string]float64{"t1": 25}))
	for index := range 8 {
		c.mustSubmit(admission.CreateStream{ID: fmt.Sprint("s", index), Spec: newSpec(10, "west", "east")})
		c.checkNodeLoads()
	}
	c.runFor(time.Second)
	for index := range 8 {
		c.mustSubmit(admission.UpdateStream{ID: fmt.Sprint("s", index), Patch: api.StreamPatch{RateMbps: new(30.0)}})
		c.runFor(time.Second)
		c.checkNodeLoads()
	}
}

func TestHigherRateMovesAStreamOffAFullRelay(t *testing.T) {
	c := newCluster(t, newTransitTopology(1000))
	c.createActiveStream("news", newSpec(10, "west", "east"))
	transitID := c.DescribeStream(c.FindStream("news")).Plan.Primary["east"]
	for !strings.HasPrefix(transitID, "t") {
		transitID = c.DescribeStream(c.FindStream("news")).Plan.Primary[transitID]
	}
	c.mustSubmit(admission.ApplyTopology{Topology: limitThroughput(c.ExportTopology(), map[string]float64{transitID: 30})})
	c.mustSubmit(admission.UpdateStream{ID: "news", Patch: api.StreamPatch{RateMbps: new(30.0)}})
	c.checkNodeLoads()
}

func TestGatewayCountsAStreamOnceAlsoWithABypass(t *testing.T) {
	c := newCluster(t, limitThroughput(topologytest.BuildTopology(t, "a:b b:c a:c S:a S:b S:c X:a X:b,100,2 X:c,100,3"), map[string]float64{"X": 12}))
	c.mustSubmit(admission.CreateStream{ID: "first", Spec: newSpec(10, "S", "X")})
	if node := c.expectProblem(admission.CreateStream{ID: "second", Spec: newSpec(1, "X", "S")}, api.ProblemRefused).Refusal.Node; node != "X" {
		t.Errorf("the refusal names the node %q, expected X", node)
	}
	c.runFor(time.Second)
	c.down = []string{"a"}
	c.runUntil(time.Minute, "a bypass that covers every failure", func() bool {
		return c.FindStream("first").Newest().Kind == state.Bypass && len(c.ListExposedFailureIDs(c.FindStream("first"))) == 0
	})
}

func TestBookingsOnOtherLinksOfANodeAddUpOnlyWhileConcurrent(t *testing.T) {
	c := newFanCluster(t, map[string]float64{"a": 25, "b": 25})
	newBooking := func(id, receiver string, startHour int64) admission.Request {
		spec := newSpec(10, "S", receiver)
		spec.StartAt, spec.EndAt = time.Unix(1e9+3600*startHour, 0), time.Unix(1e9+3600*startHour+1800, 0)
		return admission.CreateStream{ID: id, Spec: spec}
	}
	c.mustSubmit(newBooking("early", "X", 1))
	c.mustSubmit(newBooking("late", "Y", 2))
	c.mustSubmit(admission.CreateStream{ID: "permanent", Spec: newSpec(10, "S", "Z")})
	refusal := c.expectProblem(newBooking("third", "X", 2), api.ProblemRefused).Refusal
	if refusal.Node == "" || refusal.ConflictAt.Unix() != 1e9+7200 || refusal.NearestStartAt.IsZero() {
		t.Errorf("the refusal is %s, expected a node, the start of the late booking and another start", formatJSON(refusal))
	}
}

func TestPreemptionFreesANode(t *testing.T) {
	c, victim, urgent := newFanCluster(t, map[string]float64{"b": 30}), newSpec(10, "S", "X", "Y"), newSpec(10, "S", "Z")
	victim.Preemptible = true
	urgent.Priority = 1
	c.mustSubmit(admission.CreateStream{ID: "victim", Spec: victim})
	c.mustSubmit(admission.CreateStream{ID: "urgent", Spec: urgent, Preempt: true})
	if !c.FindStream("victim").IsPreempted() {
		t.Error("the victim is on air")
	}
}

func TestThroughputHoldsForConcurrentCommandsAndNewTopologies(t *testing.T) {
	c := newFanCluster(t, map[string]float64{"b": 20})
	first, second := admission.CreateStream{ID: "first", Spec: newSpec(10, "S", "X")}, admission.CreateStream{ID: "second", Spec: newSpec(10, "S", "Y")}
	if err := c.stageConcurrently(first, second); err == nil || !strings.Contains(err.Error(), "node b lacks") {
		t.Errorf("two creates that each fit returned %v, expected a conflict at node b", err)
	}
	c.mustSubmit(first)
	lowered := admission.ApplyTopology{Topology: limitThroughput(c.ExportTopology(), map[string]float64{"b": 11})}
	if detail := c.expectProblem(lowered, api.ProblemRefused).Detail; !strings.Contains(detail, "node b lacks 0.75 Mbit/s") {
		t.Errorf("the refusal of a lower limit is %q", detail)
	}
	c.expectProblem(admission.ApplyTopology{Topology: limitThroughput(c.ExportTopology(), map[string]float64{"b": 0})}, api.ProblemInvalid)

	c = newVersion2Cluster(t, topologytest.BuildTopology(t, fanLinks))
	if detail := c.expectProblem(lowered, api.ProblemRefused).Detail; !strings.Contains(detail, "throughput_mbps needs cluster version 4") {
		t.Errorf("the refusal below cluster version 4 is %q", detail)
	}
}

func TestRandomRequestsKeepEveryNodeWithinItsThroughput(t *testing.T) {
	signer, refusalCount := newSigner(t), 0
	for seed := range *requestSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := requestGenerator{newCluster(t, newRandomTestTopology(t)), rand.New(rand.NewPCG(seed, 4)), signer, true}
			for range 300 {
				if !g.Graph().HasThroughputLimits() || g.random.IntN(30) == 0 { // A drawn topology may have removed them.
					limitsMbps := map[string]float64{}
					for range 3 {
						limitsMbps[drawElement(g.random, "a", "b", "c", "d", g.drawSite())] = float64(10 + g.random.IntN(25))
					}
					g.checkRequest(admission.ApplyTopology{Topology: limitThroughput(g.ExportTopology(), limitsMbps)})
				}
				g.runRandomStep()
				_, err := admission.DryRun(g.newInput(), admission.CreateStream{ID: "probe", Spec: g.drawSpec()})
				if refusal := g.requireProblem(err).Refusal; refusal != nil && refusal.Node != "" {
					refusalCount++
				}
				g.checkNodeLoads()
				g.readEveryView()
			}
		})
	}
	if refusalCount == 0 {
		t.Error("no request was refused for a node")
	}
}

// checkNodeLoads sums the base plans of the streams that are on air together, for each limited node and each failure.
func (c *cluster) checkNodeLoads() {
	c.t.Helper()
	graph := c.Graph()
	for _, starting := range c.ListStreams() {
		at := slices.MaxFunc([]time.Time{starting.Spec.StartAt, c.now}, time.Time.Compare)
		var reserved plan.Reservations
		for _, stream := range c.ListStreams() {
			if endAt := stream.GetEndAt(); !stream.IsPreempted() && !at.Before(stream.Spec.StartAt) && (endAt.IsZero() || at.Before(endAt)) {
				reserved = append(reserved, plan.ComputeReservations(graph, plan.Generation{Plan: stream.Base().Plan, ReservedBps: stream.Base().ReservedBps()})...)
			}
		}
		for node := range topology.NodeIndex(graph.NodeCount()) {
			limitMbps := graph.Node(node).ThroughputMbps
			for failure := topology.NoFailure; limitMbps != nil && int(failure) < graph.FailureCount(); failure++ {
				if loadMbps := sumNodeLoadMbps(graph, reserved, node, failure); loadMbps > *limitMbps {
					c.t.Fatalf("node %s has %v of %v Mbit/s at %v under the failure %q", graph.NodeID(node), loadMbps, *limitMbps, at, graph.FailureID(failure))
				}
			}
		}
	}
}

func sumNodeLoadMbps(graph *topology.Graph, reserved plan.Reservations, node topology.NodeIndex, failure topology.FailureIndex) float64 {
	var loadBps int64
	for _, reservation := range reserved {
		arc := graph.Arc(reservation.Arc)
		isCounted := arc.From == node || (arc.To == node && !graph.IsRelay(node))
		if isCounted && (failure == topology.NoFailure || !graph.DisablesArc(failure, reservation.Arc)) {
			loadBps += reservation.PrimaryBps + reservation.SpareBps(failure)
		}
	}
	return topology.ConvertBpsToMbps(loadBps)
}
