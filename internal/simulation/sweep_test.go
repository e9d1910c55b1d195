package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/plan"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var (
	palomarShardCount = flag.Int("palomar-shards", 0,
		"fail every relay and link of the Palomar network, divided over this many parallel networks of 2 GiB each")
	palomarRateScale = flag.Float64("palomar-rate-scale", 0.04, "factor for the rates and capacities of the Palomar network")
)

// sweepFailures fails and restores every stride-th relay and link in turn.
func sweepFailures(t *testing.T, network *Network, first, stride int) {
	t.Helper()
	for failure := first; failure < network.graph.TransitFailureCount(); failure += stride {
		id := network.graph.FailureID(topology.FailureIndex(failure))
		network.SetFailed(id, true)
		network.Run(400 * time.Millisecond)
		failoverGap := network.TakeExtremes().Gap
		network.SetFailed(id, false)
		network.WaitForRecovery()
		t.Logf("failure %s: gap %v, on reversion %v", id, failoverGap, network.TakeExtremes().Gap)
	}
	checkPromises(t, network)
}

func TestEveryFailureOfTheSmallNetwork(t *testing.T) {
	t.Parallel()
	sweepFailures(t, startSmallPeak(t), 0, 1)
}

// TestMainJob leaves the busiest relay dead for long enough that every stream is re-protected.
// It then restarts it once more, on an empty disk and without a manager.
func TestMainJob(t *testing.T) {
	network := startWorkload(t, workload.PalomarTopology, workload.PalomarPeak, *palomarRateScale)
	busiestID := findRelayWithMostBranches(network)
	t.Logf("without a fault: %+v", network.TakeExtremes())
	network.Kill(busiestID)
	for second := range 3 {
		network.Run(time.Second)
		t.Logf("second %d without %s: %+v", second+1, busiestID, network.TakeExtremes())
	}
	network.Restart(busiestID, false)
	network.WaitForRecovery()
	t.Logf("on reversion: %+v", network.TakeExtremes())

	// The latest commits are still on their way, so the neighbours' parts may not form a complete table (docs/internals/tables.md).
	network.KillManager()
	busiest := network.getNode(busiestID)
	restartWithoutDisk(t, network, busiest, false)
	network.WaitForRecovery()
	neighbors := network.graph.Neighbors(busiest.index)
	relayIndex := slices.IndexFunc(neighbors, func(neighbor topology.Neighbor) bool { return network.graph.IsRelay(neighbor.Node) })
	neighborID := network.nodes[neighbors[relayIndex].Node].id
	network.Kill(neighborID)
	network.Run(plan.MaxGap + plan.DetectionTime)
	network.Restart(neighborID, true)
	network.WaitForRecovery()

	network.StartManager()
	if !network.RunUntil(catchUpTime, func() bool { return network.CountInstalledNodes(network.state.Position()) == len(network.nodes) }) {
		t.Fatalf("the nodes have not installed the latest commit %v after the manager's return", catchUpTime)
	}
	network.KillManager()
	restartWithoutDisk(t, network, busiest, true)
	checkPromises(t, network)
}

// findRelayWithMostBranches returns the id of a running relay.
func findRelayWithMostBranches(network *Network) (busiestID string) {
	maxBranchCount := 0
	for _, node := range network.nodes[:network.graph.RelayCount()] {
		if node.engine == nil {
			continue
		}
		branchCount := 0
		node.engine.VisitBranches(func(forwarding.BranchStatus) { branchCount++ })
		if branchCount > maxBranchCount {
			busiestID = node.id
			maxBranchCount = branchCount
		}
	}
	return busiestID
}

// restartWithoutDisk expects that relay gets all its streams back from its neighbours.
func restartWithoutDisk(t *testing.T, network *Network, relay *node, needsCompleteTable bool) {
	t.Helper()
	streamCount := relay.agent.replica.CountStreams()
	network.Restart(relay.id, false)
	network.RunUntil(recoveryTimeout, network.AreLinksUp)
	linksUpAt := network.Elapsed()
	if !network.RunUntil(catchUpTime, func() bool {
		isComplete := relay.agent.installed != nodeapi.Position{}
		return relay.agent.replica.IsCurrent() && relay.agent.replica.CountStreams() >= streamCount && (isComplete || !needsCompleteTable)
	}) {
		t.Errorf("without a manager, %s has %d of %d streams and position %v, %v after its links came up",
			relay.id, relay.agent.replica.CountStreams(), streamCount, relay.agent.installed, catchUpTime)
	}
	t.Logf("%s got %d streams and position %v from its neighbours in %v", relay.id, streamCount, relay.agent.installed, network.Elapsed()-linksUpAt)
}

func TestEveryFailureOfThePalomarNetwork(t *testing.T) {
	if *palomarShardCount == 0 {
		t.Skip("takes an hour of CPU time; set -palomar-shards")
	}
	for shard := range *palomarShardCount {
		t.Run(fmt.Sprint("shard=", shard), func(t *testing.T) {
			t.Parallel()
			sweepFailures(t, startWorkload(t, workload.PalomarTopology, workload.PalomarPeak, *palomarRateScale), shard, *palomarShardCount)
		})
	}
}
