package test

import (
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestCleanRestartOfAReceivingGatewayLosesNothing(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	spec := newMeshStreamSpec()
	spec.LatencyMs = new(2000.0)
	flow := cluster.StartFlow("news", spec)
	flow.WaitForDelivery(observedDuration)

	pid, stoppedAt := cluster.ReadPID("east"), time.Now()
	if err := syscall.Kill(pid, syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	harness.WaitUntil(t, "the gateway has exited", func() bool { return syscall.Kill(pid, 0) != nil })
	cluster.ApplyFault("restart", "east")
	harness.WaitUntil(t, "the gateway's links are up", func() bool {
		return min(countLinkChanges(cluster, "east", "r3", "up"), countLinkChanges(cluster, "east", "r4", "up")) > 1
	})
	restartTime := time.Since(stoppedAt)
	flow.WaitForDelivery(observedDuration)
	flow.StopAndVerify()

	const tableExchangeTime = 100 * time.Millisecond
	gap := flow.TakeMaxGap()
	if t.Logf("restart %v, longest gap %v", restartTime, gap); gap > restartTime+tableExchangeTime {
		t.Error("the output stalled for longer than the restart")
	}
}
