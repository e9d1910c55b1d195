package planner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/ledger"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/internal/topology/topologytest"
)

const testPayloadBps = 8_000_000

func newRequest(t testing.TB, graph *topology.Graph, sourceID string, receiverIDs ...string) Request {
	t.Helper()
	request := Request{Source: topologytest.FindNode(t, graph, sourceID), PayloadBps: testPayloadBps}
	for _, id := range receiverIDs {
		request.Receivers = append(request.Receivers, topologytest.FindNode(t, graph, id))
	}
	return request
}

func requirePlan(t testing.TB, l *ledger.Ledger, request Request, options Options) *plan.Plan {
	t.Helper()
	p, err := FindPlan(l, request, options)
	if err == nil {
		err = p.Validate(l.Graph())
	}
	if err != nil {
		t.Fatalf("FindPlan(%+v): %v", request, err)
	}
	return p
}

func requireRefusal(t testing.TB, err error, expected Reason) *Refusal {
	t.Helper()
	refusal, isRefusal := errors.AsType[*Refusal](err)
	if !isRefusal || refusal.Reason != expected {
		t.Fatalf("error is %v, expected a refusal for reason %s", err, expected)
	}
	return refusal
}

func computeReservations(graph *topology.Graph, p *plan.Plan, payloadBps int64) plan.Reservations {
	return plan.ComputeReservations(graph, plan.Generation{Plan: p, ReservedBps: plan.ComputeReservedBps(payloadBps)})
}

// graphShape describes a family of random graphs.
type graphShape struct {
	// isBiconnected starts the backbone from a ring. Otherwise it starts from a forest.
	isBiconnected              bool
	minHomeCount, maxHomeCount int
	capacitiesMbps             []float64
}

func buildRandomGraph(t testing.TB, random *rand.Rand, shape graphShape) *topology.Graph {
	t.Helper()
	var network api.Topology
	hasLink := map[[2]string]bool{}
	addLink := func(a, b string) {
		if ends := [2]string{min(a, b), max(a, b)}; a != b && !hasLink[ends] {
			hasLink[ends] = true
			capacityMbps := shape.capacitiesMbps[random.IntN(len(shape.capacitiesMbps))]
			network.Links = append(network.Links, api.TopologyLink{A: a, B: b, CapacityMbps: capacityMbps, DelayMs: float64(random.IntN(4))})
		}
	}
	formatRelayID := func(index int) string { return fmt.Sprint("relay", index) }
	relayCount := 3 + random.IntN(14)
	for index := range relayCount {
		network.Relays = append(network.Relays, api.TopologyNode{ID: formatRelayID(index)})
		if shape.isBiconnected {
			addLink(formatRelayID(index), formatRelayID((index+1)%relayCount))
		} else {
			addLink(formatRelayID(index), formatRelayID(random.IntN(index+1)))
		}
	}
	for range random.IntN(relayCount) {
		addLink(formatRelayID(random.IntN(relayCount)), formatRelayID(random.IntN(relayCount)))
	}
	for index := range 2 + random.IntN(12) {
		id := fmt.Sprint("site", index)
		network.Sites = append(network.Sites, api.TopologyNode{ID: id})
		for _, home := range random.Perm(relayCount)[:shape.minHomeCount+random.IntN(shape.maxHomeCount-shape.minHomeCount+1)] {
			addLink(id, formatRelayID(home))
		}
	}
	return topologytest.NewGraph(t, network)
}

func buildRandomRequest(random *rand.Rand, graph *topology.Graph) Request {
	var sites []topology.NodeIndex
	for _, offset := range random.Perm(graph.NodeCount() - graph.RelayCount()) {
		sites = append(sites, topology.NodeIndex(graph.RelayCount()+offset))
	}
	return Request{
		Source: sites[0], Receivers: sites[1 : 2+random.IntN(len(sites)-1)],
		PayloadBps: 1_000_000 * (1 + random.Int64N(20)), Hitless: random.IntN(5) == 0, Seed: random.Uint64(),
	}
}
