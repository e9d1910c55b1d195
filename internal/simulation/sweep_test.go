package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/dataplane/forwarding"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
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
	busiestID, mostBranches := "", 0
	for _, node := range network.nodes[:network.graph.RelayCount()] {
		branchCount := 0
		if node.engine.VisitBranches(func(forwarding.BranchStatus) { branchCount++ }); branchCount > mostBranches {
			busiestID, mostBranches = node.id, branchCount
		}
	}
	t.Logf("without a fault: %+v", network.TakeExtremes())
	network.Kill(busiestID)
	for second := range 3 {
		network.Run(time.Second)
		t.Logf("second %d without %s: %+v", second+1, busiestID, network.TakeExtremes())
	}
	network.Restart(busiestID, false)
	network.WaitForRecovery()
	t.Logf("on reversion: %+v", network.TakeExtremes())

	network.KillManager()
	busiest := network.getNode(busiestID)
	streamCount := busiest.agent.replica.CountStreams()
	network.Restart(busiestID, false)
	network.RunUntil(recoveryTimeout, network.AreLinksUp)
	linksUpAt := network.Elapsed()
	if !network.RunUntil(catchUpTime, func() bool { return busiest.agent.replica.IsCurrent() && busiest.agent.installed != nodeapi.Position{} }) {
		t.Errorf("without a manager, %s has %d of %d streams %v after its links came up", busiestID, busiest.agent.replica.CountStreams(), streamCount, catchUpTime)
	}
	t.Logf("%s got %d streams from its neighbours in %v", busiestID, streamCount, network.Elapsed()-linksUpAt)
	checkPromises(t, network)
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
