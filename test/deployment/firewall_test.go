package deployment_test

import (
	"os"
	"testing"
)

func TestRequestsSucceedWhileTheLeadersAPIPortIsBlocked(t *testing.T) {
	if os.Getenv(isolationVariable) == "" {
		runIsolated(t)
		return
	}
	n := startPairNetwork(t, pairTopology, "")
	n.runScript("ssh root@" + n.getStatus().Leader + " ip rule add ipproto tcp sport 7400 blackhole")
	n.runScript("treecast stream create news --source studio --receivers east --rate-mbps 8 --timeout 5s")
	// A stream becomes active only if the tables reach the nodes, and their reports reach the leader.
	n.runScript("treecast stream update news --rate-mbps 9 --wait")
}
