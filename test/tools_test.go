package test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/knownbug"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestOperatorToolsReportNoFalseSuccess(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	target, link, fifo := harness.WriteFile(t, "target", nil), filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "fifo")
	if err := errors.Join(os.Symlink(target, link), syscall.Mkfifo(fifo, 0o600)); err != nil {
		t.Fatal(err)
	}
	if cluster.RunCommand("backup", link); must.Get(os.Stat(target)).Size() == 0 {
		t.Error("a backup to a symbolic link left its target empty")
	}
	if result := harness.RunCommand(t, "backup", fifo, "--dir", cluster.Directory); result.ExitStatus != 2 {
		t.Errorf("a backup to a FIFO has the result %+v, expected status 2", result)
	}
	cluster.RunCommand("node", "revoke", "r1")
	harness.WaitUntil(t, "doctor reports the revocation", func() bool {
		result := harness.RunCommand(t, "doctor", "--config", config.GetNodeFile(cluster.Directory, "r1"))
		return result.ExitStatus == 1 && strings.Contains(result.Stdout, "are revoked")
	})
}

func TestRelaySurvivesSIGHUPDuringItsStart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.MeshTopology)
	cluster.ApplyFault("kill", "r1")
	relay := harness.NewCommand(t, "relay", "--config", config.GetNodeFile(cluster.Directory, "r1"))
	if err := relay.Start(); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(2*time.Second, func() { _ = relay.Process.Signal(syscall.SIGTERM) }).Stop()
	err := errors.Join(relay.Process.Signal(syscall.SIGHUP), relay.Wait())
	if status, _ := relay.ProcessState.Sys().(syscall.WaitStatus); err != nil && status.Signal() != syscall.SIGHUP {
		t.Fatal(err)
	}
	knownbug.TolerateFailure(t, "sighup-during-start", err)
}
