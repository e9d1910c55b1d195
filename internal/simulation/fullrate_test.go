package simulation

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
)

var (
	isFullRate    = flag.Bool("full-rate", false, "play Palomar's peak at its full rate")
	hasHostStalls = flag.Bool("host-stalls", false, "with -full-rate, stop the nodes at random, as virtual machines do")
)

// The stalls of a host, as in the noisiest run at full size (journal/full-size.md). Their lengths have a Pareto distribution.
const (
	meanHostRunTime = 150 * time.Millisecond
	minHostStall    = 5 * time.Millisecond
	maxHostStall    = 150 * time.Millisecond
	hostStallShape  = 2.5
)

// stallingHost stops a relay and the gateways that have it as their first neighbour, all at once.
type stallingHost struct {
	network   *Network
	nodeIDs   []string
	isStopped bool
	timer     *timer
}

// addStallingHosts returns the hosts by the id of their relay.
func addStallingHosts(network *Network, random *rand.Rand) map[string]*stallingHost {
	hosts := map[string]*stallingHost{}
	for _, node := range network.nodes {
		if !network.graph.IsRelay(node.index) {
			home := hosts[network.graph.NodeID(network.graph.Neighbors(node.index)[0].Node)]
			home.nodeIDs = append(home.nodeIDs, node.id)
			continue
		}
		host := &stallingHost{network: network, nodeIDs: []string{node.id}, isStopped: true}
		host.timer = network.newTimer(func() {
			if host.isStopped {
				host.setStopped(false, time.Duration(random.ExpFloat64()*float64(meanHostRunTime)))
				return
			}
			stall := time.Duration(float64(minHostStall) * math.Pow(1-random.Float64(), -1/hostStallShape))
			host.setStopped(true, min(stall, maxHostStall))
		})
		network.setTimer(host.timer, network.now)
		hosts[node.id] = host
	}
	return hosts
}

func (h *stallingHost) setStopped(isStopped bool, duration time.Duration) {
	h.isStopped = isStopped
	for _, id := range h.nodeIDs {
		h.network.SetPaused(id, isStopped)
	}
	h.network.setTimer(h.timer, h.network.now.Add(duration))
}

// With -host-stalls, the relay that is busiest after the death also has the longest stall, while it carries the detours.
// A gap may then exceed the promise, but no reliable message may be lost.
func TestBusiestRelayDiesAtFullRate(t *testing.T) {
	if !*isFullRate {
		t.Skip("takes many minutes and tens of GiB; set -full-rate")
	}
	network := startWorkload(t, workload.PalomarTopology, workload.PalomarPeak, 1)
	runPhase := func(name string, duration time.Duration) {
		network.Run(duration)
		t.Logf("%s, for %v: %+v, %v", name, duration, network.TakeExtremes(), network.TakeTraffic())
	}
	// The phases are short, because the logs of late relays take 15 GiB in each second.
	runPhase("start", 0)
	var hosts map[string]*stallingHost
	if *hasHostStalls {
		hosts = addStallingHosts(network, rand.New(rand.NewPCG(*firstSeed, 0)))
	}
	runPhase("before the death", 400*time.Millisecond)

	busiestID := findRelayWithMostBranches(network)
	network.MarkSwitchover()
	network.Kill(busiestID)
	runPhase("without "+busiestID, 600*time.Millisecond)
	if stalledID := findRelayWithMostBranches(network); *hasHostStalls {
		network.MarkSwitchover()
		network.DeferTimingChecks(maxHostStall+gapRecoveryTime, maxHostStall+gapRecoveryTime)
		hosts[stalledID].setStopped(true, maxHostStall)
		runPhase("from the stall of "+stalledID, 800*time.Millisecond)
	}
	checkPromises(t, network)
	t.Logf("until every message had arrived: %+v", network.TakeExtremes())
}
