package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var isTracing = flag.Bool("trace-events", false, "log every plan, link event and detour event")

// startNetwork starts a network whose senders may exceed their rates.
func startNetwork(t testing.TB, description api.Topology, seed uint64) *Network {
	t.Helper()
	return startNetworkWithOptions(t, description, Options{Seed: seed, DisablePolicer: true})
}

func startNetworkWithOptions(t testing.TB, description api.Topology, options Options) *Network {
	t.Helper()
	if (*hasShards || options.Seed >= firstShardedSeed) && options.SelectShardCount == nil {
		options.SelectShardCount = drawShardCount
	}
	network, err := New(description, options)
	if err != nil {
		t.Fatal(err)
	}
	if *isTracing {
		network.OnStreamChange = func(stream *state.Stream) {
			t.Logf("%v %s: stream=%d active=%v uncovered=%v outage=%v", network.Elapsed(), stream.ID, stream.Number, stream.IsActive, stream.UncoveredArcs, network.State().Outage().IDs())
			for _, generation := range stream.Generations {
				t.Logf("  stream=%d generation %d %s hitless=%v %v", stream.Number, generation.Number, generation.Kind, generation.Plan.Hitless, generation.Plan.ToAPI(network.graph))
			}
		}
		network.OnEvent = func(nodeID string, event forwarding.Event) {
			t.Logf("%v %s: %s peer=%s stream=%d %s", network.Elapsed(), nodeID, event.Kind, event.Peer, event.Stream, event.Reason)
		}
	}
	return network
}

func submitRequest(t testing.TB, network *Network, request admission.Request) {
	t.Helper()
	if err := network.Submit(request); err != nil {
		t.Fatalf("%+v: %v", request, err)
	}
}

func waitUntilActive(t testing.TB, network *Network) {
	t.Helper()
	if !network.RunUntil(10*time.Second, network.AreStreamsActive) {
		t.Fatalf("streams are not active at %v; violations: %v", network.Elapsed(), network.Violations())
	}
}

func checkPromises(t testing.TB, network *Network) {
	t.Helper()
	if violations := network.Finish(); len(violations) > 0 {
		t.Fatal(strings.Join(violations, "\n"))
	}
}

// startWorkload admits every stream of a workload file, with rates and capacities scaled.
func startWorkload(t testing.TB, topologyFile, workloadFile []byte, rateScale float64) *Network {
	t.Helper()
	description, err := topology.Parse("topology", topologyFile)
	if err != nil {
		t.Fatal(err)
	}
	events, err := workload.Parse("workload", workloadFile)
	if err != nil {
		t.Fatal(err)
	}
	network := startNetwork(t, topology.ScaleCapacities(description, rateScale), 1)
	for _, event := range workload.ScaleRates(events, rateScale) {
		if event.Op == workload.OpCreate {
			submitRequest(t, network, admission.CreateStream{ID: event.ID, Spec: event.Spec})
		}
	}
	waitUntilActive(t, network)
	network.Run(300 * time.Millisecond)
	return network
}

func startSmallPeak(t testing.TB) *Network {
	t.Helper()
	return startWorkload(t, workload.SmallTopology, workload.SmallPeak, 0.2)
}

// generateTopology returns a ring of relays with random chords, and dual-homed sites.
func generateTopology(random *rand.Rand) api.Topology {
	return generateTopologyOfSize(random, 3+random.IntN(6))
}

func generateTopologyOfSize(random *rand.Rand, relayCount int) (description api.Topology) {
	addLink := func(a, b string, capacityMbps, maxDelayMs float64) {
		if a != b && !slices.ContainsFunc(description.Links, func(l api.TopologyLink) bool { return l.A+l.B == a+b || l.A+l.B == b+a }) {
			description.Links = append(description.Links, api.TopologyLink{A: a, B: b, CapacityMbps: capacityMbps, DelayMs: random.Float64() * maxDelayMs})
		}
	}
	getRelayID := func(index int) string { return fmt.Sprintf("r%d", index%relayCount) }
	for index := range relayCount {
		description.Relays = append(description.Relays, api.TopologyNode{ID: getRelayID(index)})
		addLink(getRelayID(index), getRelayID(index+1), 3+5*random.Float64(), 12)
		addLink(getRelayID(index), getRelayID(random.IntN(relayCount)), 3+5*random.Float64(), 20)
	}
	for index := range 3 + random.IntN(4) {
		id, homes := fmt.Sprintf("g%d", index), random.Perm(relayCount)
		description.Sites = append(description.Sites, api.TopologyNode{ID: id})
		addLink(id, getRelayID(homes[0]), 12, 4)
		addLink(id, getRelayID(homes[1]), 12, 4)
	}
	return description
}

func generateStream(random *rand.Rand, sites []api.TopologyNode) api.StreamSpec {
	order := random.Perm(len(sites))
	spec := api.StreamSpec{Source: sites[order[0]].ID, RateMbps: 0.4 + 1.6*random.Float64()*random.Float64()}
	for _, index := range order[1 : 2+random.IntN(len(sites)-1)] {
		spec.Receivers = append(spec.Receivers, sites[index].ID)
	}
	if random.IntN(4) == 0 {
		spec.Mode = api.ModeBestEffort
	}
	if random.IntN(6) == 0 {
		spec.Protection = api.ProtectionHitless
	}
	return spec
}

// startRandomNetwork offers more streams than fit, so that some links are nearly full.
func startRandomNetwork(t testing.TB, seed uint64) (*Network, *rand.Rand) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 1))
	description := generateTopology(random)
	network := startNetwork(t, description, seed)
	offerRandomStreams(t, network, random)
	return network, random
}

func offerRandomStreams(t testing.TB, network *Network, random *rand.Rand) {
	t.Helper()
	for index := range 7 {
		_ = network.Submit(admission.CreateStream{ID: fmt.Sprintf("s%d", index), Spec: generateStream(random, network.graph.Topology().Sites)})
	}
	if len(network.State().ListStreams()) == 0 {
		t.Fatal("no stream was admitted")
	}
}
