package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"net/rpc"
	"time"

	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/instrument"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	clockReadingCount = 16

	// The hosts of a cluster with minBatchNodeCount nodes are taken to be dedicated to it.
	minBatchNodeCount = 48
)

func (c *Cluster) connectHosts(options Options) {
	launcherEnd, hostEnd := net.Pipe()
	c.localHost.Go(func() {
		err := host.Serve(hostEnd, host.Options{Directory: c.Directory, IP: cmp.Or(options.LocalIP, host.LoopbackIP), Logger: c.logger})
		if err != nil {
			c.logger.Error("local host failed", "error", err)
		}
	})
	for _, connection := range append([]net.Conn{launcherEnd}, options.RemoteHosts...) {
		c.hosts = append(c.hosts, rpc.NewClient(connection))
	}
}

// initializeHosts starts the cluster's clock, assigns the nodes, and gives each host its options.
func (c *Cluster) initializeHosts(ctx context.Context, options Options) error {
	origin := monotime.ReadHostClock()
	c.Clock = probe.NewClock(origin)
	coreCounts, clockOffsets := make([]int, len(c.hosts)), make([]time.Duration, len(c.hosts))
	for index, connection := range c.hosts {
		var err error
		if coreCounts[index], clockOffsets[index], err = examineHost(ctx, connection); err != nil {
			return fmt.Errorf("host %d: %w", index, err)
		}
	}
	bundleMTU, err := c.selectBundleMTU(ctx, options)
	if err != nil {
		return err
	}
	c.hostIndices = assignHosts(c.Topology, options.Load, coreCounts)
	nodeCounts := make([]int, len(c.hosts))
	for _, index := range c.hostIndices {
		nodeCounts[index]++
	}
	for index, connection := range c.hosts {
		err := host.Initialize.Send(ctx, connection, instrument.StartOptions{
			ClockOrigin:      origin + clockOffsets[index],
			LoopPeriod:       options.LoopPeriod,
			ShardCount:       options.ShardCount,
			CoreCount:        countRelayCores(coreCounts, index, nodeCounts[index]),
			IsBatchScheduled: isCrowded(nodeCounts[index], coreCounts[index], len(c.hostIndices)),
			DisablePolicer:   options.DisablePolicer,
			AllowProbes:      options.AllowProbes,
			BundleMTU:        bundleMTU,
		})
		if err != nil {
			return fmt.Errorf("host %d: %w", index, err)
		}
	}
	return nil
}

// countRelayCores returns the cores from which a relay derives its shard count. On several hosts those are all of its host's,
// as for any process, because a failover can double its load. A single host has none to spare, so its nodes divide them.
func countRelayCores(coreCounts []int, hostIndex, nodeCount int) int {
	if len(coreCounts) > 1 {
		return coreCounts[hostIndex]
	}
	return coreCounts[hostIndex] / max(nodeCount, 1)
}

// isCrowded reports whether a host is dedicated to the cluster, and has so many nodes that they compete for its cores.
func isCrowded(nodeCount, coreCount, clusterNodeCount int) bool {
	return nodeCount >= minBatchNodeCount || (clusterNodeCount >= minBatchNodeCount && nodeCount > 2*coreCount)
}

// reserveMemory gives each host the whole size, because the trees that decide its share are not planned yet.
func (c *Cluster) reserveMemory(ctx context.Context, size int) error {
	if size == 0 {
		return nil
	}
	_, err := host.ReserveMemory.CallAll(ctx, c.hosts, size)
	return err
}

// selectBundleMTU returns instrument.StartOptions.BundleMTU, which is the lowest MTU of any host.
func (c *Cluster) selectBundleMTU(ctx context.Context, options Options) (int, error) {
	if !options.IsCompressed {
		return 0, nil
	}
	minMTU := math.MaxInt
	for index, connection := range c.hosts {
		mtu, err := host.GetMTU.Call(ctx, connection, procedure.None{})
		if err != nil {
			return 0, fmt.Errorf("host %d: %w", index, err)
		}
		minMTU = min(minMTU, mtu)
	}
	return minMTU, nil
}

// examineHost returns a host's core count and how far its clock is ahead of the
// local one. The error of the offset is at most half the shortest round trip.
func examineHost(ctx context.Context, connection *rpc.Client) (coreCount int, clockOffset time.Duration, err error) {
	shortestRoundTrip := time.Duration(math.MaxInt64)
	for range clockReadingCount {
		sentAt := monotime.ReadHostClock()
		description, err := host.Describe.Call(ctx, connection, procedure.None{})
		if err != nil {
			return 0, 0, err
		}
		if description.ProtocolVersion != host.ProtocolVersion {
			return 0, 0, fmt.Errorf("its protocol version is %d, this binary supports version %d", description.ProtocolVersion, host.ProtocolVersion)
		}
		if roundTrip := monotime.ReadHostClock() - sentAt; roundTrip < shortestRoundTrip {
			shortestRoundTrip, coreCount, clockOffset = roundTrip, description.CoreCount, description.ClockReading-sentAt-roundTrip/2
		}
	}
	return coreCount, clockOffset, nil
}
