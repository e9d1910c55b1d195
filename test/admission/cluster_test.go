package admission_test

import (
	"context"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/test/harness"
	"github.com/palomar-broadcast/treecast/test/managertest"
)

var managerIDs = []string{"manager-1", "manager-2", "manager-3"}

// processCluster runs each manager as a process, which Stop ends with SIGKILL.
type processCluster struct {
	*managertest.Cluster
	benchmark   *testing.B
	binary      string
	initialTerm uint64
	// replicaClients is parallel to managerIDs. Each uses only that replica.
	replicaClients []*client.Client

	mutex sync.Mutex
	pids  []int
}

func startProcessCluster(b *testing.B, options managertest.Options) *processCluster {
	c := &processCluster{benchmark: b, binary: harness.GetBinary(b)}
	options.ManagerCount, options.RunManager = len(managerIDs), c.runProcess
	c.Cluster = managertest.StartCluster(b, options)
	c.initialTerm = c.GetStatus().Term
	for _, id := range managerIDs {
		config := c.Config
		config.API = map[string]string{id: c.Config.API[id]}
		replicaClient, err := client.New(config)
		requireSuccess(b, err)
		b.Cleanup(replicaClient.Close)
		c.replicaClients = append(c.replicaClients, replicaClient.WithRetryTimeout(time.Minute))
	}
	return c
}

func (c *processCluster) runProcess(ctx context.Context, nodeFile string) error {
	command := exec.CommandContext(ctx, c.binary, "manager", "--config", nodeFile)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	c.mutex.Lock()
	c.pids = append(c.pids, command.Process.Pid)
	c.mutex.Unlock()
	return command.Wait()
}

// measureMemory reports the highest peak resident set size. No manager may have been stopped.
func (c *processCluster) measureMemory() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var peakBytes uint64
	for _, pid := range c.pids {
		process, err := procfs.NewProc(pid)
		requireSuccess(c.benchmark, err)
		status, err := process.NewStatus()
		requireSuccess(c.benchmark, err)
		peakBytes = max(peakBytes, status.VmHWM)
	}
	c.benchmark.ReportMetric(float64(peakBytes)/(1<<20), "peak-RSS-MiB")
}
