package consensus

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestStalledLogOutputBlocksNothing(t *testing.T) {
	reader, fullPipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), fullPipe.Close() })
	must.Get(fullPipe.Write(make([]byte, must.Get(unix.FcntlInt(fullPipe.Fd(), unix.F_GETPIPE_SZ, 0)))))

	cluster := startProxiedCluster(t)
	ids := slices.Collect(maps.Keys(cluster.processes))
	cluster.killNodes(ids...)
	for _, id := range ids {
		cluster.startNode(id, fullPipe)
	}
	cluster.waitUntilHealthy()
	_, err = cluster.clients[managerIDs[0]].WithRetryTimeout(harness.Timeout).CreateStream(t.Context(), "unlogged", streamSpec)
	cluster.require(err)
}

func TestSystemdRestartsACrashButNotAnInvalidConfiguration(t *testing.T) {
	unit := must.Get(os.ReadFile("../../packaging/treecast@.service"))
	finalStatuses := strings.Fields(string(regexp.MustCompile(`(?m)^RestartPreventExitStatus=(.*)$`).FindSubmatch(unit)[1]))
	isRestarted := func(exitStatus int) bool { return !slices.Contains(finalStatuses, fmt.Sprint(exitStatus)) }

	cluster := startProxiedCluster(t)
	for _, id := range []string{managerIDs[0], "r1", streamSpec.Source} {
		process := cluster.processes[id]
		cluster.require(unix.Prlimit(process.Process.Pid, unix.RLIMIT_CORE, &unix.Rlimit{}, nil))
		cluster.sendSignal(id, syscall.SIGSEGV) // The Go runtime ends the process as it does after a panic.
		_ = process.Wait()
		delete(cluster.processes, id)
		cluster.disks[id].hasProcessEnded.Store(true)
		if !isRestarted(process.ProcessState.ExitCode()) {
			t.Errorf("a crash of %s ends with %v, which the unit does not restart", id, process.ProcessState)
		}
		invalid := harness.RunCommand(t, string(cluster.loadNode(id).Role), "--config", harness.WriteFile(t, "node.json", []byte("{}")))
		if isRestarted(invalid.ExitStatus) {
			t.Errorf("an invalid configuration of %s ends with %+v, which the unit restarts", id, invalid)
		}
	}
}
