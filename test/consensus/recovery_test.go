package consensus

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func requireExit(t *testing.T, expectedStatus int, expectedText string, arguments ...string) {
	t.Helper()
	result := harness.RunCommand(t, arguments...)
	if result.ExitStatus != expectedStatus || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		t.Fatalf("treecast %v = %+v, expected status %d and %q", arguments, result, expectedStatus, expectedText)
	}
}

func requireStreams(t *testing.T, cluster *harness.Cluster, expectedIDs ...string) {
	t.Helper()
	streams, err := cluster.Client.ListStreams(t.Context(), client.StreamFilter{})
	if ids := listStreamIDs(streams); err != nil || !slices.Equal(ids, expectedIDs) {
		t.Fatalf("streams = %q, %v, expected %q", ids, err, expectedIDs)
	}
}

// restartFromOneDisk starts manager-2 on its disk and the other managers on empty ones.
func restartFromOneDisk(cluster *harness.Cluster) {
	cluster.ApplyFault("restart", "manager-1", "--disk", "empty")
	cluster.ApplyFault("restart", "manager-2")
	cluster.ApplyFault("restart", "manager-3", "--disk", "empty")
}

func killManagers(cluster *harness.Cluster) {
	for _, id := range managerIDs {
		cluster.ApplyFault("kill", id)
	}
}

func TestRestoreAndNewEpochLoseNoPacket(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	flow := cluster.StartFlow("on-air", streamSpec)
	cluster.CreateStream("idle", streamSpec)
	backupFile, nodeFile := filepath.Join(t.TempDir(), "treecast.backup"), config.GetNodeFile(cluster.Directory, "manager-2")
	requireExit(t, 0, "Saved 2 streams", "backup", "--dir", cluster.Directory, backupFile)
	if info, err := os.Stat(backupFile); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("backup file = %v, %v, expected mode 0600", info, err)
	}
	cluster.CreateStream("after-backup", streamSpec)
	requireExit(t, 2, "invalid backup", "restore", "--config", nodeFile, nodeFile)

	killManagers(cluster)
	if err := os.RemoveAll(filepath.Join(filepath.Dir(nodeFile), config.DataDirectoryName)); err != nil {
		t.Fatal(err)
	}
	requireExit(t, 0, "Epoch 1 starts with 2 streams", "restore", "--config", nodeFile, backupFile)
	restartFromOneDisk(cluster)
	requireStreams(t, cluster, "idle", "on-air")
	laterFlow := cluster.StartFlow("in-epoch-1", streamSpec)

	killManagers(cluster)
	requireExit(t, 0, "Epoch 2 starts with 3 streams", "manager", "new-epoch", "--config", nodeFile)
	restartFromOneDisk(cluster)
	cluster.CreateStream("in-epoch-2", streamSpec)
	requireStreams(t, cluster, "idle", "in-epoch-1", "in-epoch-2", "on-air")
	flow.StopAndVerify()
	laterFlow.StopAndVerify()
}

func TestDeadManagerIsReplaced(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	cluster.CreateStream("before", streamSpec)
	status, err := cluster.Client.GetStatus(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	deadID := cluster.ApplyFault("kill", "leader")
	index := slices.IndexFunc(status.Managers, func(member api.TopologyManager) bool { return member.ID == deadID })
	if output := cluster.RunCommand("manager", "remove", deadID); strings.Contains(output, deadID) {
		t.Fatalf("the managers still include %s:\n%s", deadID, output)
	}
	add := []string{
		"manager", "add", deadID, "--dir", cluster.Directory,
		"--address", status.Managers[index].Address, "--raft-address", status.Managers[index].RaftAddress,
	}
	requireExit(t, 2, "start it first", add...)
	cluster.ApplyFault("restart", deadID, "--disk", "empty")
	harness.WaitUntil(t, deadID+" is added", func() bool { return harness.RunCommand(t, add...).ExitStatus == 0 })

	cluster.ApplyFault("kill", status.Managers[(index+1)%len(status.Managers)].ID)
	cluster.CreateStream("needs-the-new-vote", streamSpec)
	requireStreams(t, cluster, "before", "needs-the-new-vote")
}
