package harness

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
)

// MeshTopology is a cheap topology for tests: four fully meshed relays and three dual-homed sites.
const MeshTopology = `
relays: [{id: r1}, {id: r2}, {id: r3}, {id: r4}]
sites: [{id: studio}, {id: east}, {id: west}]
links:
  - {a: r1, b: r2, capacity_mbps: 100, delay_ms: 3}
  - {a: r1, b: r3, capacity_mbps: 100, delay_ms: 4}
  - {a: r1, b: r4, capacity_mbps: 100, delay_ms: 6}
  - {a: r2, b: r3, capacity_mbps: 100, delay_ms: 6}
  - {a: r2, b: r4, capacity_mbps: 100, delay_ms: 5}
  - {a: r3, b: r4, capacity_mbps: 100, delay_ms: 3}
  - {a: studio, b: r1, capacity_mbps: 100, delay_ms: 1}
  - {a: studio, b: r2, capacity_mbps: 100, delay_ms: 2}
  - {a: east, b: r3, capacity_mbps: 100, delay_ms: 1}
  - {a: east, b: r4, capacity_mbps: 100, delay_ms: 2}
  - {a: west, b: r3, capacity_mbps: 100, delay_ms: 2}
  - {a: west, b: r4, capacity_mbps: 100, delay_ms: 1}
`

const logTailLineCount = 15

// Cluster is a running "treecast up". It stops when the test ends.
type Cluster struct {
	Directory string
	Config    api.ClusterConfig
	// Client has the admin token.
	Client *client.Client

	t        testing.TB
	launcher *Process
}

// StartCluster runs "treecast up" with flags on the text of a topology file, and
// returns when the cluster accepts streams. An empty topology selects the default one.
// If the test fails, it logs the end of each node's log.
func StartCluster(t testing.TB, topology string, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{Directory: t.TempDir(), t: t}
	if topology != "" {
		flags = append(flags, "--topology", WriteFile(t, "topology.yaml", []byte(topology)))
	}
	t.Cleanup(func() { logNodesOnFailure(t, c.Directory) })
	c.Start(flags...)
	return c
}

// Start runs "treecast up" on the cluster's directory. After Stop it resumes the cluster.
func (c *Cluster) Start(flags ...string) {
	c.t.Helper()
	// A launcher that got SIGKILL leaves its file behind.
	_ = os.Remove(c.GetConfigFile())
	c.launcher = StartCommand(c.t, append([]string{"up", "--dir", c.Directory}, flags...)...)
	WaitUntil(c.t, "up writes cluster.json", func() bool {
		if c.launcher.HasExited() {
			c.t.Fatalf("up ended: %+v", c.launcher.Wait())
		}
		var err error
		c.Config, err = config.LoadCluster(c.GetConfigFile())
		return err == nil
	})
	connected, err := client.New(c.Config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(connected.Close)
	c.Client = connected.WithRetryTimeout(Timeout)
}

// Stop sends signal to the launcher and returns its exit status.
func (c *Cluster) Stop(signal syscall.Signal) int {
	c.t.Helper()
	c.launcher.SendSignal(signal)
	return c.launcher.Wait().ExitStatus
}

// GetConfigFile returns the path of the cluster's cluster.json.
func (c *Cluster) GetConfigFile() string { return filepath.Join(c.Directory, config.ClusterFileName) }

// RunCommand runs a treecast command with --dir set to the cluster, and returns
// its standard output. The command must succeed.
func (c *Cluster) RunCommand(arguments ...string) string {
	c.t.Helper()
	result := RunCommand(c.t, append(arguments, "--dir", c.Directory)...)
	if result.ExitStatus != 0 {
		c.t.Fatalf("treecast %v: exit status %d: %s", arguments, result.ExitStatus, result.Stderr)
	}
	return result.Stdout
}

// ApplyFault runs "treecast fault" and returns the id of the node or link that target resolved to.
func (c *Cluster) ApplyFault(op, target string, flags ...string) string {
	c.t.Helper()
	return strings.TrimSpace(c.RunCommand(append([]string{"fault", op, target}, flags...)...))
}

// CreateStream admits a stream and waits until it is active.
func (c *Cluster) CreateStream(id string, spec api.StreamSpec) api.Stream {
	c.t.Helper()
	if _, err := c.Client.CreateStream(c.t.Context(), id, spec); err != nil {
		c.t.Fatalf("create stream %s: %v", id, err)
	}
	return c.WaitUntilActive(id)
}

// WaitUntilActive returns a stream once its state is active.
func (c *Cluster) WaitUntilActive(id string) (stream api.Stream) {
	c.t.Helper()
	WaitUntil(c.t, "stream "+id+" is active", func() bool {
		var err error
		stream, err = c.Client.GetStream(c.t.Context(), id)
		return err == nil && stream.State == api.StreamActive
	})
	return stream
}

// WaitUntilHealthy waits until the managers report every link as up.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	WaitUntil(c.t, "every link is up", func() bool {
		status, err := c.Client.GetStatus(c.t.Context())
		return err == nil && status.Links.Down+status.Links.Unknown == 0
	})
}

// ReadPID returns the id of the latest process of a node.
func (c *Cluster) ReadPID(id string) int {
	c.t.Helper()
	return ReadPID(c.t, c.Directory, id)
}

// ReadLog returns the log of a node, from all its processes.
func (c *Cluster) ReadLog(id string) string {
	c.t.Helper()
	return readFile(c.t, config.GetBundleDirectory(c.Directory, id), "log")
}

// ReadPID returns the id of the latest process of a node of the cluster in directory.
func ReadPID(t testing.TB, directory, id string) int {
	t.Helper()
	pid, err := strconv.Atoi(strings.TrimSpace(readFile(t, config.GetBundleDirectory(directory, id), "pid")))
	if err != nil {
		t.Fatal(err)
	}
	return pid
}

func logNodesOnFailure(t testing.TB, directory string) {
	if !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(config.GetBundleDirectory(directory, "*"), "log"))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		lines := strings.SplitAfter(string(data), "\n")
		t.Logf("%s:\n%s", path, strings.Join(lines[max(0, len(lines)-logTailLineCount):], ""))
	}
}
