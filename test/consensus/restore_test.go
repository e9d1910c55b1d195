package consensus

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestRestoreAnnouncesItsChangesAndBringsBackTheHistory(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	booking := streamSpec
	booking.EndAt = time.Now().Add(time.Hour).UTC().Truncate(time.Second)
	cluster.CreateStream("match", booking)
	cluster.StartFlow("news", streamSpec)
	site := streamSpec.Receivers[0]
	var recorded api.StreamHistory
	harness.WaitUntil(t, "the history has 2 s of the stream", func() bool {
		recorded = must.Get(cluster.Client.GetStreamHistory(t.Context(), "news", client.HistoryFilter{To: time.Now().Add(-3 * time.Second)}))
		return recorded.Receivers[site].OnAirSeconds >= 2
	})
	backupFile, nodeFile := filepath.Join(t.TempDir(), "treecast.backup"), config.GetNodeFile(cluster.Directory, "manager-2")
	requireExit(t, 0, "Saved 2 streams", "backup", "--history", "--dir", cluster.Directory, backupFile)
	dryRun := []string{"restore", "--config", nodeFile, backupFile, "--dry-run"}
	requireExit(t, 0, "Nothing on air changes.", dryRun...)
	data := must.Get(os.ReadFile(backupFile))
	requireExit(t, 0, "history cannot be restored", "restore", "--config", nodeFile, "--dry-run", harness.WriteFile(t, "truncated", data[:len(data)-1]))

	extendedEnd := booking.EndAt.Add(time.Hour)
	must.Get(cluster.Client.UpdateStream(t.Context(), "match", api.StreamPatch{EndAt: extendedEnd, SuspendReceivers: []string{site}}))
	cluster.WaitUntilActive("match")
	cluster.CreateStream("later", streamSpec)
	killManagers(cluster)
	if err := os.RemoveAll(filepath.Join(filepath.Dir(nodeFile), config.DataDirectoryName)); err != nil {
		t.Fatal(err)
	}
	liftedSuspension := "match is no longer suspended, at " + site
	for _, expected := range []string{
		"later goes off air", liftedSuspension, "match changes its end from " + extendedEnd.Format(time.RFC3339) + " to " + booking.EndAt.Format(time.RFC3339),
	} {
		requireExit(t, 0, expected, dryRun...)
	}
	if _, err := os.Stat(filepath.Join(filepath.Dir(nodeFile), config.DataDirectoryName)); err == nil {
		t.Error("the dry run has created the data directory")
	}
	requireExit(t, 0, liftedSuspension, "restore", "--config", nodeFile, backupFile)
	restartFromOneDisk(cluster)
	restored := must.Get(cluster.Client.GetStreamHistory(t.Context(), "news", client.HistoryFilter{To: recorded.To}))
	if restored.Receivers[site] != recorded.Receivers[site] {
		t.Errorf("the restored totals are %+v, expected %+v", restored.Receivers[site], recorded.Receivers[site])
	}
}

func TestTokenThatARestoreHasRemovedCanBeRevoked(t *testing.T) {
	cluster := harness.StartCluster(t, harness.MeshTopology)
	cluster.CreateStream("news", api.StreamSpec{Source: "studio", Receivers: []string{"east"}, RateMbps: 1})
	backupFile := filepath.Join(t.TempDir(), "treecast.backup")
	cluster.RunCommand("backup", backupFile)
	token := must.Get(cluster.Client.CreateToken(t.Context(), api.TokenSpec{Name: "guest", Role: api.RoleOperator}))
	receiver := harness.StartCommand(t, "receive", "news", "--dir", cluster.Directory, "--token-file", harness.WriteFile(t, "guest.token", []byte(token.Secret)))
	isConnected := func() bool {
		outputs := must.Get(cluster.Client.GetStream(t.Context(), "news")).ReceiverStatus["east"].Outputs
		return len(outputs) > 0 && outputs[0].ConnectionCount > 0
	}
	harness.WaitUntil(t, "the receiver is connected", isConnected)
	killManagers(cluster)
	requireExit(t, 0, "Epoch 1", "restore", "--config", config.GetNodeFile(cluster.Directory, "manager-2"), backupFile)
	restartFromOneDisk(cluster)
	harness.WaitUntil(t, "the receiver is still connected", isConnected)
	cluster.RunCommand("token", "revoke", "guest")
	harness.WaitUntil(t, "the receiver has ended", receiver.HasExited)
}
