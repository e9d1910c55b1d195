package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/test/harness"
)

// observedDuration is how much of a stream a test watches after each step. It exceeds the promised gap.
const observedDuration = 400 * time.Millisecond

// requireDelivery requires that every datagram arrives, without a gap above that of P3.
func requireDelivery(t *testing.T, flow *harness.Flow, step string) {
	t.Helper()
	flow.WaitForDelivery(observedDuration)
	gap := flow.TakeMaxGap()
	if t.Logf("%s: longest gap %v", step, gap); gap > history.MaxGap {
		t.Errorf("%s: the gap exceeds %v", step, history.MaxGap)
	}
}

// waitForPrimaryPaths waits until every link is up and every receiver uses only
// its primary parent, and returns the plan.
func waitForPrimaryPaths(t testing.TB, cluster *harness.Cluster, flow *harness.Flow) api.Plan {
	t.Helper()
	cluster.WaitUntilHealthy()
	var stream api.Stream
	harness.WaitUntil(t, "the stream is back on its primary tree", func() bool {
		stream, _ = cluster.Client.GetStream(t.Context(), flow.Stream.ID)
		return stream.Generation == flow.Stream.Generation &&
			!slices.ContainsFunc(stream.Receivers, func(site string) bool { return stream.ReceiverStatus[site].Path != "primary" })
	})
	return stream.Plan
}

// countLinkChanges returns how often the log of node shows its link to peer in state "up" or "down".
func countLinkChanges(cluster *harness.Cluster, node, peer, state string) int {
	return strings.Count(cluster.ReadLog(node), `msg="link is `+state+`" peer=`+peer)
}

func TestDegradedLinkIsRepairedWithoutFailover(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("news", newMeshStreamSpec())
	parent := flow.Stream.Plan.Primary["east"]
	for _, flags := range []string{"--loss-percent 2", "--jitter-ms 10", "--reorder-percent 10", "--duplicate-percent 20"} {
		cluster.ApplyFault("cut", parent+":east", strings.Fields(flags)...)
		flow.WaitForDelivery(observedDuration)
		requireDelivery(t, flow, flags)
	}
	flow.StopAndVerify()
	stream, err := cluster.Client.GetStream(t.Context(), "news")
	if downCount := countLinkChanges(cluster, "east", parent, "down"); err != nil || downCount != 0 || stream.ReceiverStatus["east"].RepairCount == 0 {
		t.Errorf("the link went down %d times, receiver status %+v, error %v", downCount, stream.ReceiverStatus["east"], err)
	}
}

func TestLinkFailureThatClosesNoSocketLosesNothing(t *testing.T) {
	for expectedReason, flags := range map[string]string{"timeout": "--one-way", "mtu": "--mtu 1000"} {
		t.Run(flags, func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.MeshTopology)
			flow := cluster.StartFlow("news", newMeshStreamSpec())
			child := flow.Stream.Plan.Primary["east"]
			parent := flow.Stream.Plan.Primary[child]
			cluster.ApplyFault("cut", parent+":"+child, strings.Fields(flags)...)
			harness.WaitUntil(t, "the link is down because of "+expectedReason, func() bool {
				return strings.Contains(cluster.ReadLog(child), `msg="link is down" peer=`+parent+" reason="+expectedReason) ||
					strings.Contains(cluster.ReadLog(parent), `msg="link is down" peer=`+child+" reason="+expectedReason)
			})
			requireDelivery(t, flow, "cut")
			cluster.ApplyFault("heal", "last")
			harness.WaitUntil(t, "the link is up again", func() bool { return countLinkChanges(cluster, child, parent, "up") > 1 })
			requireDelivery(t, flow, "heal")
			flow.StopAndVerify()
		})
	}
}

func TestHeavyLossDegradesALinkAndLosesNothing(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("news", newMeshStreamSpec())
	child := flow.Stream.Plan.Primary["east"]
	parent := flow.Stream.Plan.Primary[child]
	waitForLog := func(text string) {
		harness.WaitUntil(t, "the child logs "+text, func() bool { return strings.Contains(cluster.ReadLog(child), text) })
	}
	cluster.ApplyFault("cut", parent+":"+child, "--loss-percent", "20")
	waitForLog(`msg="traffic from the peer is degraded" peer=` + parent + " reason=loss")
	requireDelivery(t, flow, "cut")
	cluster.ApplyFault("heal", "last")
	waitForLog(`msg="traffic from the peer is no longer degraded" peer=` + parent)
	requireDelivery(t, flow, "heal")
	flow.StopAndVerify()
	if downCount := countLinkChanges(cluster, child, parent, "down"); downCount != 0 {
		t.Errorf("the link went down %d times, expected 0", downCount)
	}
}

func TestFlappingLinkLosesNothing(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("news", newMeshStreamSpec())
	for range 6 {
		for _, op := range []string{"cut", "heal"} {
			cluster.ApplyFault(op, flow.Stream.Plan.Primary["east"]+":east")
			flow.WaitForDelivery(120 * time.Millisecond)
		}
	}
	requireDelivery(t, flow, "flapping")
	flow.StopAndVerify()
}

func TestRelayPauseAndFastRestartLoseNothing(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("news", newMeshStreamSpec())
	relay := flow.Stream.Plan.Primary["east"]
	cluster.ApplyFault("pause", relay)
	requireDelivery(t, flow, "pause")
	for _, step := range []string{"resume", "restart --disk keep", "restart --disk stale"} {
		words := strings.Fields(step)
		cluster.ApplyFault(words[0], relay, words[1:]...)
		flow.WaitForDelivery(observedDuration)
		waitForPrimaryPaths(t, cluster, flow)
		requireDelivery(t, flow, step)
	}
	flow.StopAndVerify()
}

func TestRelayFailsAndReturnsWithEveryManagerDead(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("news", newMeshStreamSpec())
	trees := waitForPrimaryPaths(t, cluster, flow)
	for id := range cluster.Config.API {
		cluster.ApplyFault("kill", id)
	}
	cluster.ApplyFault("kill", trees.Primary["east"])
	requireDelivery(t, flow, "kill")

	cluster.ApplyFault("restart", "last")
	harness.WaitUntil(t, "the relay is back", func() bool { return countLinkChanges(cluster, "east", trees.Primary["east"], "up") > 1 })
	flow.WaitForDelivery(2 * time.Second) // the time within which detours end
	// Only a relay that serves from its saved table can now reach the receiver.
	cluster.ApplyFault("kill", trees.Backup["east"])
	requireDelivery(t, flow, "restart, then kill of the backup parent")
	flow.StopAndVerify()
}

func TestRelayFailsDuringElectionAndInstallation(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	running := cluster.StartFlow("running", newMeshStreamSpec())
	// Every plan from the studio uses both of its relays, and a paused one installs nothing.
	cluster.ApplyFault("pause", "r1")
	installing := cluster.CreateFlow("installing", newMeshStreamSpec())
	cluster.ApplyFault("kill", "leader")
	cluster.ApplyFault("kill", "r1")
	installing.StartWhenActive()
	requireDelivery(t, running, "relay failure during installation")
	requireDelivery(t, installing, "first messages")

	cluster.ApplyFault("restart", "r1")
	for id := range cluster.Config.API {
		cluster.ApplyFault("restart", id)
	}
	waitForPrimaryPaths(t, cluster, running)
	cluster.ApplyFault("kill", "leader")
	cluster.ApplyFault("kill", running.Stream.Plan.Primary["east"])
	for _, flow := range []*harness.Flow{running, installing} {
		requireDelivery(t, flow, "relay failure during an election")
		flow.StopAndVerify()
	}
}

func TestGatewayRestartResumesWithADiscontinuity(t *testing.T) {
	report := harness.Emulate(t, harness.MeshTopology, createNewsEvent+`
{"at_s":1,"op":"restart","target":"east"}
{"at_s":2,"op":"restart","target":"studio","disk":"empty"}
{"at_s":3.5,"op":"overload","id":"news","factor":1}
`, "--outside-streams", "0")
	if len(report.Faults) != 2 || report.VerifiedMessageCount == 0 || report.ExemptLostCount != 0 {
		t.Errorf("expected two restarts, and the sender's last message at each receiver: %+v", report)
	}
}
