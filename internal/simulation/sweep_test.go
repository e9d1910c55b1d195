package simulation

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/wan"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

var palomarShardCount = flag.Int("palomar-shards", 0,
	"fail every relay and link of the Palomar network, divided over this many parallel networks of 4 GiB each")

// setFailed kills or restarts a relay, or cuts or heals an "a:b" link.
func setFailed(network *Network, failureID string, isFailed bool) {
	switch a, b, isLink := strings.Cut(failureID, ":"); {
	case isLink:
		network.SetLinkConditions(a, b, wan.Conditions{Cut: isFailed})
	case isFailed:
		network.Kill(failureID)
	default:
		network.Restart(failureID, true)
	}
}

// sweepFailures fails and restores every stride-th relay and link in turn.
func sweepFailures(t *testing.T, network *Network, first, stride int) {
	t.Helper()
	for failure := first; failure < network.graph.FailureCount(); failure += stride {
		id := network.graph.FailureID(topology.FailureIndex(failure))
		setFailed(network, id, true)
		network.Run(400 * time.Millisecond)
		failoverGap := network.TakeExtremes().Gap
		setFailed(network, id, false)
		network.WaitForRecovery()
		t.Logf("failure %s: gap %v, on reversion %v", id, failoverGap, network.TakeExtremes().Gap)
	}
	checkPromises(t, network)
}

func TestEveryFailureOfTheSmallNetwork(t *testing.T) {
	t.Parallel()
	sweepFailures(t, startSmallPeak(t), 0, 1)
}

func TestEveryFailureOfThePalomarNetwork(t *testing.T) {
	if *palomarShardCount == 0 {
		t.Skip("takes an hour of CPU time; set -palomar-shards")
	}
	for shard := range *palomarShardCount {
		t.Run(fmt.Sprint("shard=", shard), func(t *testing.T) {
			t.Parallel()
			sweepFailures(t, startWorkload(t, workload.PalomarTopology, workload.PalomarPeak, 0.1), shard, *palomarShardCount)
		})
	}
}
