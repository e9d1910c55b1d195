package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var changeSeedCount = flag.Uint64("change-seeds", 2, "number of random networks for each combination of change, step and fault")

// A change function returns once a new generation is committed, or false if the network allows no such change.
var changes = []struct {
	name  string
	start func(*Network, *rand.Rand) bool
}{
	{"update", startUpdates},
	{"drain", startDrain},
	{"defragmentation", startDefragmentation},
}

// changeStep is how far a change has come when the fault occurs.
type changeStep int

const (
	stepCommitted changeStep = iota
	stepPartlyInstalled
	stepInstalled
	stepRetired
	stepPartlyRemoved
	changeStepCount
)

func drawPatch(network *Network, random *rand.Rand) api.StreamPatch {
	sites := network.graph.Topology().Sites
	order := random.Perm(len(sites))
	return []api.StreamPatch{
		{AddReceivers: []string{sites[order[0]].ID}, RemoveReceivers: []string{sites[order[1]].ID}},
		{RateMbps: new(0.4 + 2*random.Float64())},
		{RateMbps: new(0.4 + random.Float64()), AddReceivers: []string{sites[order[0]].ID}},
		{Protection: new([]api.Protection{api.ProtectionShared, api.ProtectionHitless}[random.IntN(2)])},
	}[random.IntN(4)]
}

func startUpdates(network *Network, random *rand.Rand) bool {
	for _, stream := range network.State().ListStreams() {
		// A random patch may be invalid or refused.
		_ = network.Submit(admission.UpdateStream{ID: stream.ID, Patch: drawPatch(network, random)})
	}
	return !network.AreStreamsActive()
}

func findBusiestRelay(network *Network) string {
	counts := network.State().CountTableStreams()[:network.graph.RelayCount()]
	return network.nodes[slices.Index(counts, slices.Max(counts))].id
}

func startDrain(network *Network, random *rand.Rand) bool {
	err := network.Submit(admission.Drain{Target: findBusiestRelay(network), AllowExposed: random.IntN(2) == 0})
	return err == nil && network.RunUntil(time.Second, func() bool { return !network.AreStreamsActive() })
}

// startDefragmentation offers streams until one fits only after others have moved.
func startDefragmentation(network *Network, random *rand.Rand) bool {
	for range 100 {
		request := admission.CreateStream{ID: "blocked", Spec: generateStream(random, network.graph.Topology().Sites)}
		request.Spec.RateMbps *= 2
		input := admission.Input{State: network.State(), Options: admission.Options{DisableRateSearch: true}}
		if decision, _ := admission.Decide(input, request); decision.Retry != nil {
			_, err := network.execute(request)
			return err == nil
		}
	}
	return false
}

func runToStep(t *testing.T, network *Network, last changeStep) {
	t.Helper()
	streams := network.State().ListStreams()
	changing := streams[slices.IndexFunc(streams, func(stream *state.Stream) bool { return !stream.IsActive })]
	position := network.State().Position()
	for step := stepPartlyInstalled; step <= last; step++ {
		if step == stepPartlyRemoved {
			position = network.State().Position()
		}
		isReached := network.RunUntil(5*time.Second, func() bool {
			switch step {
			case stepInstalled:
				return network.CountInstalledNodes(position) == len(network.nodes)
			case stepRetired:
				return network.State().FindStream(changing.ID).ConfirmedGeneration >= changing.LastGeneration
			default:
				return network.CountInstalledNodes(position) > 0
			}
		})
		if !isReached {
			t.Fatalf("stream %s did not reach step %d", changing.ID, step)
		}
	}
}

// exemptExposedStreams waives P3 for the streams whose target generations do not cover the failure.
func exemptExposedStreams(network *Network, failureID string) (protectedCount int) {
	failure, _ := network.graph.FindFailure(failureID)
	current := network.State()
	for _, stream := range current.ListStreams() {
		receivers := stream.Base().Plan.ListReceivers(network.graph)
		if slices.Contains(current.Outage().ListExposedFailures(state.ListPlans(stream.ListTargets()), receivers, stream.UncoveredArcs), failure) {
			network.Exempt(stream.ID)
		} else {
			protectedCount++
		}
	}
	return protectedCount
}

func runChange(t *testing.T, network *Network, random *rand.Rand, killsLeader, killsRelay bool) {
	relay := network.nodes[random.IntN(network.graph.RelayCount())].id
	if killsRelay {
		t.Logf("%v: relay %s is killed", network.Elapsed(), relay)
		exemptExposedStreams(network, relay)
		network.Kill(relay)
	}
	if killsLeader {
		network.KillManager()
		network.Run(time.Second)
		network.StartManager()
	}
	network.Run(time.Second)
	if killsRelay {
		network.Restart(relay, random.IntN(2) == 0)
		network.WaitForRecovery()
	}
	waitUntilActive(t, network)
	network.Run(200 * time.Millisecond)
	checkPromises(t, network)
}

func TestChangesLoseNoPacketWithAFaultAtEachStep(t *testing.T) {
	for _, change := range changes {
		for step := range changeStepCount {
			for faultMask := range 4 {
				for offset := range *changeSeedCount {
					killsLeader, killsRelay := faultMask&1 != 0, faultMask&2 != 0
					seed := ((*firstSeed+offset)*10+uint64(step))*10 + uint64(faultMask)
					t.Run(fmt.Sprintf("%s/step=%d,leader=%v,relay=%v/seed=%d", change.name, step, killsLeader, killsRelay, seed), func(t *testing.T) {
						t.Parallel()
						network, random := startChangeOnRandomNetwork(t, seed, change.start)
						runToStep(t, network, step)
						runChange(t, network, random, killsLeader, killsRelay)
					})
				}
			}
		}
	}
}

// startChangeOnRandomNetwork draws networks until start succeeds on one.
func startChangeOnRandomNetwork(t *testing.T, seed uint64, start func(*Network, *rand.Rand) bool) (*Network, *rand.Rand) {
	t.Helper()
	const maxDrawCount = 100
	for draw := range uint64(maxDrawCount) {
		network, random := startRandomNetwork(t, seed*maxDrawCount+draw)
		waitUntilActive(t, network)
		network.Run(200 * time.Millisecond)
		if start(network, random) {
			return network, random
		}
	}
	t.Fatalf("none of %d networks allows the change", maxDrawCount)
	return nil, nil
}

func TestOverlappingChangesUnderRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+10**changeSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			network, random := startRandomNetwork(t, seed)
			for range 3 {
				target := network.graph.FailureID(topology.FailureIndex(random.IntN(network.graph.TransitFailureCount())))
				submitRequest(t, network, admission.Drain{Target: target})
				for range 1 + random.IntN(3) {
					startUpdates(network, random)
					network.Run(drawDuration(random) / 8)
				}
				[]func(*testing.T, *Network, *rand.Rand){injectRelayFault, injectLinkFault}[random.IntN(2)](t, network, random)
				startUpdates(network, random)
				submitRequest(t, network, admission.Undrain{Target: target})
				network.WaitForRecovery()
			}
			waitUntilActive(t, network)
			network.Run(200 * time.Millisecond)
			checkPromises(t, network)
		})
	}
}

// The rates of the random schedules are too low to fill the smallest playout buffer.
func TestAMuchLowerRateLosesNothingInThePlayoutBuffer(t *testing.T) {
	t.Parallel()
	network := startTwoPaths(t, api.StreamSpec{RateMbps: 80, Outputs: map[string]api.URLList{"out": {"udp://127.0.0.1:5000"}}}, 5)
	submitRequest(t, network, admission.UpdateStream{ID: "video", Patch: api.StreamPatch{RateMbps: new(2.0)}})
	network.Run(2 * time.Second)
	checkPromises(t, network)
}

func TestSecondFailureAfterReprotection(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+5**changeSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			network, _ := startChangeOnRandomNetwork(t, seed, func(network *Network, random *rand.Rand) bool {
				relay := findBusiestRelay(network)
				network.Kill(relay)
				network.Run(10 * time.Second)
				link := drawPrimaryLink(network, random)
				t.Logf("%v: link %s is cut, 10 s after relay %s was killed", network.Elapsed(), link, relay)
				network.SetFailed(link, true)
				return exemptExposedStreams(network, link) > 0
			})
			network.Run(4 * time.Second)
			checkPromises(t, network)
		})
	}
}

// drawPrimaryLink returns a link of the newest primary tree of some stream.
func drawPrimaryLink(network *Network, random *rand.Rand) string {
	streams := network.State().ListStreams()
	var links []string
	for child, parent := range streams[random.IntN(len(streams))].Newest().Plan.ToAPI(network.graph).Primary {
		links = append(links, parent+":"+child)
	}
	slices.Sort(links)
	return links[random.IntN(len(links))]
}
