// Package consensus tests the managers as real processes: linearizability under
// faults, the replacement of a manager, and backups.
package consensus

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// bottleneckMbps is the capacity of the studio's two access links. Each must be able to carry all its streams.
const bottleneckMbps = 13

// These ports are below those of "treecast up" and of outgoing connections, so a killed node keeps its own.
const firstPort, portCount = 5000, 5000

var managerIDs = []string{"manager-1", "manager-2", "manager-3"}

// proxiedCluster runs each node of harness.MeshTopology as a process, with the managers behind a proxyNetwork.
type proxiedCluster struct {
	t          *testing.T
	directory  string
	network    proxyNetwork
	processes  map[string]*exec.Cmd
	disks      map[string]*stallableDisk
	portOffset int
	// clients has a client for each manager that reaches it directly and makes one attempt.
	clients map[string]*client.Client
}

func startProxiedCluster(t *testing.T) *proxiedCluster {
	t.Helper()
	c := &proxiedCluster{t: t, directory: t.TempDir(), processes: map[string]*exec.Cmd{}, clients: map[string]*client.Client{}}
	c.portOffset, c.disks = rand.IntN(portCount), map[string]*stallableDisk{}
	network := c.buildTopology()
	cluster, err := config.WriteBundles(c.directory, network)
	c.require(err)

	ids := slices.Clone(managerIDs)
	for _, node := range slices.Concat(network.Relays, network.Sites) {
		ids = append(ids, node.ID)
	}
	c.network.credentials = map[string]*pki.Credentials{}
	for _, id := range ids {
		c.network.credentials[id], err = c.loadNode(id).LoadCredentials()
		c.require(err)
	}
	for _, id := range managerIDs {
		cluster.API = map[string]string{id: "https://" + c.insertProxy(id)}
		direct, err := client.New(cluster)
		c.require(err)
		t.Cleanup(direct.Close)
		c.clients[id] = direct.WithRetryTimeout(0)
		c.require(harness.NewCommand(t, "manager", "bootstrap", "--config", config.GetNodeFile(c.directory, id)).Run())
		if id == managerIDs[0] {
			// The log of a new epoch starts with a snapshot, which every manager with an empty disk then needs.
			c.require(harness.NewCommand(t, "manager", "new-epoch", "--config", config.GetNodeFile(c.directory, id)).Run())
		}
		c.saveDisk(id)
	}
	t.Cleanup(func() { c.killNodes(slices.Collect(maps.Keys(c.processes))...) })
	c.startNodes(ids...)
	c.waitUntilHealthy()
	return c
}

func (c *proxiedCluster) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *proxiedCluster) buildTopology() api.Topology {
	network, err := topology.Parse("mesh.yaml", []byte(harness.MeshTopology))
	c.require(err)
	for index, link := range network.Links {
		if link.A == streamSpec.Source {
			network.Links[index].CapacityMbps = bottleneckMbps
		}
	}
	for _, nodes := range [][]api.TopologyNode{network.Relays, network.Sites} {
		for index := range nodes {
			nodes[index].Address = c.findFreeAddress()
		}
	}
	for _, id := range managerIDs {
		network.Managers = append(network.Managers,
			api.TopologyManager{ID: id, Address: c.findFreeAddress(), RaftAddress: c.findFreeAddress()})
	}
	return network
}

// findFreeAddress returns a loopback address that is free for TCP and UDP.
func (c *proxiedCluster) findFreeAddress() (address string) {
	harness.WaitUntil(c.t, "a port is free", func() bool {
		c.portOffset++
		address = fmt.Sprint("127.0.0.1:", firstPort+c.portOffset%portCount)
		listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", address)
		if err != nil || listener.Close() != nil {
			return false
		}
		socket, err := new(net.ListenConfig).ListenPacket(c.t.Context(), "udp", address)
		return err == nil && socket.Close() == nil
	})
	return address
}

func (c *proxiedCluster) loadNode(id string) *config.Node {
	node, err := config.LoadNode(config.GetNodeFile(c.directory, id))
	c.require(err)
	return node
}

// insertProxy moves a manager to new ports, serves its old ones, and returns its new API address.
func (c *proxiedCluster) insertProxy(id string) string {
	node := c.loadNode(id)
	for _, address := range []*string{&node.ListenAddress, &node.RaftListenAddress} {
		listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", *address)
		c.require(err)
		c.t.Cleanup(func() { _ = listener.Close() })
		*address = c.findFreeAddress()
		go c.network.serve(c.t.Context(), listener, id, *address)
	}
	data, err := json.Marshal(node)
	c.require(err)
	c.require(os.WriteFile(config.GetNodeFile(c.directory, id), data, 0o600))
	return node.ListenAddress
}

// startNodes appends each node's output to a file that "go test -artifacts" keeps.
func (c *proxiedCluster) startNodes(ids ...string) {
	for _, id := range ids {
		log, err := os.OpenFile(filepath.Join(c.t.ArtifactDir(), id+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		c.require(err)
		c.startNode(id, log)
		c.require(log.Close())
	}
}

func (c *proxiedCluster) startNode(id string, log *os.File) {
	process := harness.NewCommand(c.t, string(c.loadNode(id).Role), "--config", config.GetNodeFile(c.directory, id))
	process.Stderr = log
	c.disks[id] = &stallableDisk{}
	c.require(c.disks[id].startProcess(process))
	c.processes[id] = process
}

func (c *proxiedCluster) killNodes(ids ...string) {
	for _, id := range ids {
		process := c.processes[id]
		_ = process.Process.Kill()
		_ = process.Wait()
		if process.ProcessState.Exited() {
			c.t.Errorf("%s had already ended with %v", id, process.ProcessState)
		}
		delete(c.processes, id)
		c.disks[id].hasProcessEnded.Store(true)
	}
}

func (c *proxiedCluster) sendSignal(id string, signal syscall.Signal) {
	c.require(c.processes[id].Process.Signal(signal))
}

func (c *proxiedCluster) eraseDisk(id string) { c.require(os.RemoveAll(c.loadNode(id).DataDirectory)) }

// saveDisk makes the copy that rollBackDisk returns to.
func (c *proxiedCluster) saveDisk(id string) {
	directory := c.loadNode(id).DataDirectory
	c.replaceDirectory(directory+".saved", directory)
}

func (c *proxiedCluster) rollBackDisk(id string) {
	directory := c.loadNode(id).DataDirectory
	c.replaceDirectory(directory, directory+".saved")
}

func (c *proxiedCluster) replaceDirectory(destination, source string) {
	c.require(os.RemoveAll(destination))
	c.require(os.CopyFS(destination, os.DirFS(source)))
}

// isReady reports whether a manager answers its readiness probe with status 200.
func (c *proxiedCluster) isReady(id string) bool {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "https://"+c.loadNode(id).ListenAddress+api.ReadinessPath, nil)
	c.require(err)
	transport := &http.Transport{TLSClientConfig: c.network.credentials[id].NewClientTLSConfig(pki.AnyManager), DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: harness.Timeout}).Do(request)
	c.require(err)
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// waitForStatus polls one manager until its status satisfies isExpected.
func (c *proxiedCluster) waitForStatus(description string, source *client.Client, isExpected func(api.Status) bool) (status api.Status) {
	c.t.Helper()
	harness.WaitUntil(c.t, description, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		var err error
		status, err = source.GetStatus(ctx)
		return err == nil && isExpected(status)
	})
	return status
}

// waitUntilHealthy returns the leader's status once all links are up and every manager has applied as much.
func (c *proxiedCluster) waitUntilHealthy() api.Status {
	c.t.Helper()
	status := c.waitForStatus("every link is up", c.clients[managerIDs[0]], func(status api.Status) bool {
		return status.Links.Down+status.Links.Unknown == 0 && status.Leader != ""
	})
	for _, id := range managerIDs {
		c.waitForStatus(id+" has caught up", c.clients[id].WithStaleReads(), func(local api.Status) bool {
			return local.AppliedIndex >= status.AppliedIndex
		})
	}
	return status
}
