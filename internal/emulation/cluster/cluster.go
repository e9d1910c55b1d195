// Package cluster launches an emulated cluster on one or more hosts and applies
// faults to it. Each node is a process of the launcher's own binary.
package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/rpc"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// maxConcurrentStarts bounds the processes that start at the same time on each host.
const maxConcurrentStarts = 8

// Options describes a cluster.
type Options struct {
	// Directory holds the cluster's files. If it already holds a cluster, that cluster resumes.
	Directory string
	// Topology is the network of a new cluster. Its addresses are replaced.
	Topology api.Topology
	// LoopPeriod is the event loop period of relays and gateways. Zero means each role's default.
	LoopPeriod time.Duration
	// ShardCount sets node.Options.ShardCount of the relays.
	ShardCount int
	// DisablePolicer sets gateway.Options.DisablePolicer.
	DisablePolicer bool
	// AllowProbes makes the managers admit the probe:// URLs of a workload.
	AllowProbes bool
	// IsCompressed makes payloads readable, so that they can travel between the hosts in compressed bundles.
	IsCompressed bool
	// MemoryGrowthBytes is what all nodes are expected to allocate while they run. The hosts touch it in advance.
	MemoryGrowthBytes int
	// Load is needed with RemoteHosts.
	Load Load
	// LocalIP is the address of the local nodes. The default is host.LoopbackIP.
	LocalIP netip.Addr
	// RemoteHosts holds a connection to the launcher of each further host. The cluster closes them.
	RemoteHosts []net.Conn
	Logger      *slog.Logger
}

// Cluster is a running emulated cluster. Its methods are safe for concurrent use, except with ServeClients.
type Cluster struct {
	// Directory is an absolute path.
	Directory string
	// Topology is the network that the cluster started with. It has managers and addresses.
	Topology api.Topology
	Config   api.ClusterConfig
	// Client has the admin token.
	Client *client.Client
	Clock  probe.Clock

	logger *slog.Logger
	// lock is the open directory. It has an exclusive flock.
	lock      *os.File
	saved     savedState
	hosts     []*rpc.Client
	localHost sync.WaitGroup
	// hostIndices maps each node's id to its element of hosts.
	hostIndices map[string]int
	// managers holds one client for each replica, which makes one stale read from that replica.
	managers map[string]*client.Client
	faults   faultState
}

// Start launches a cluster and returns when it accepts streams. The caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{logger: options.Logger, managers: map[string]*client.Client{}}
	c.faults.latestOps = map[string]workload.Op{}
	if err := c.launch(ctx, options); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Stop ends every node. It returns when those of the local host have exited.
func (c *Cluster) Stop() {
	for _, manager := range c.managers {
		manager.Close()
	}
	if c.Client != nil {
		c.Client.Close()
	}
	for _, connection := range c.hosts {
		_ = connection.Close() // A host whose connection has failed stops by itself.
	}
	c.localHost.Wait()
	if c.lock != nil {
		_ = c.lock.Close()
	}
}

// ListHosts returns the connections on which to call the methods of package host.
func (c *Cluster) ListHosts() []*rpc.Client { return c.hosts }

// FindHost returns the connection to the host of a node.
func (c *Cluster) FindHost(id string) *rpc.Client { return c.hosts[c.hostIndices[id]] }

func (c *Cluster) launch(ctx context.Context, options Options) error {
	isNew, err := c.openDirectory(options)
	c.connectHosts(options)
	if err != nil {
		return err
	}
	c.faults.network = c.Topology
	if err := c.initializeHosts(ctx, options); err != nil {
		return err
	}
	if isNew {
		if err := c.createFiles(ctx); err != nil {
			return fmt.Errorf("create cluster in %s: %w", c.Directory, err)
		}
	}
	if err := c.createClients(); err != nil {
		return err
	}
	if err := c.setLinks(ctx, c.Topology); err != nil {
		return err
	}
	c.logger.Info("starting nodes", "managers", len(c.Topology.Managers), "relays", len(c.saved.Launched.Relays),
		"gateways", len(topology.ListProcesses(c.saved.Launched.Sites)), "hosts", len(c.hosts), "directory", c.Directory)
	// Touching memory stalls the network device of a virtual machine, so several hosts do it before they have links.
	if len(c.hosts) > 1 {
		if err := c.reserveMemory(ctx, options.MemoryGrowthBytes); err != nil {
			return err
		}
	}
	if err := c.startNodes(ctx, isNew); err != nil {
		return err
	}
	if err := c.waitUntilReady(ctx, isNew); err != nil || len(c.hosts) > 1 {
		return err
	}
	return c.reserveMemory(ctx, options.MemoryGrowthBytes)
}

func (c *Cluster) createClients() error {
	var err error
	if c.Config, err = config.BuildClusterConfig(c.Directory, c.Topology.Managers); err != nil {
		return err
	}
	for id, url := range c.Config.API {
		single := c.Config
		single.API = map[string]string{id: url}
		manager, err := client.New(single)
		if err != nil {
			return err
		}
		c.managers[id] = manager.WithStaleReads().WithRetryTimeout(0)
	}
	c.Client, err = client.New(c.Config)
	return err
}

func (c *Cluster) startNodes(ctx context.Context, isNew bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentStarts * len(c.hosts))
	for _, id := range listNodeIDs(c.saved.Launched) {
		group.Go(func() error { return c.startNode(ctx, id, isNew) })
	}
	if err := group.Wait(); err != nil || !c.saved.NeedsBootstrap {
		return err
	}
	c.saved.NeedsBootstrap = false
	return c.writeSavedState()
}

func (c *Cluster) startNode(ctx context.Context, id string, isNew bool) error {
	spec, err := host.NodeSpec{ID: id, NeedsBootstrap: isNew || c.saved.NeedsBootstrap}, ctx.Err()
	if isNew && err == nil {
		spec.Bundle, err = host.ReadBundle(c.Directory, id)
	}
	if err != nil {
		return err
	}
	return host.StartNode.Send(ctx, c.FindHost(id), spec)
}

// listNodeIDs returns the ids of the managers, then of the relays, then of the gateways.
func listNodeIDs(network api.Topology) []string {
	var ids []string
	for _, manager := range network.Managers {
		ids = append(ids, manager.ID)
	}
	for _, node := range topology.ListNodes(network) {
		ids = append(ids, node.ID)
	}
	return ids
}
