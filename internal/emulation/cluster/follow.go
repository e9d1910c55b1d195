package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/ctxtime"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const topologyPollInterval = 250 * time.Millisecond

// followTopology gives each relay and site that an operator adds without an address
// a process on the local host, stops those that an operator removes, and updates the
// emulated links, until ctx ends.
func (c *Cluster) followTopology(ctx context.Context) {
	var followedVersion uint64
	removedNodes := map[string]bool{}
	changes := make(chan struct{}, 1)
	go c.signalTopologyChanges(ctx, changes)
	for ticks := time.Tick(topologyPollInterval); ctx.Err() == nil; {
		status, err := c.Client.WithStaleReads().WithRetryTimeout(0).GetStatus(ctx)
		if err == nil && status.TopologyVersion > followedVersion {
			if err := c.matchTopology(ctx, removedNodes); err == nil {
				followedVersion = status.TopologyVersion
			} else if ctx.Err() == nil {
				c.logger.Warn("cannot follow the topology change, retrying", "error", err)
			}
		}
		select {
		case <-ticks:
		case <-changes:
		case <-ctx.Done():
		}
	}
}

// signalTopologyChanges follows the events, so that an emulated link changes about when its nodes do, and not at the next poll.
func (c *Cluster) signalTopologyChanges(ctx context.Context, changes chan<- struct{}) {
	for sequence := uint64(0); ctx.Err() == nil; {
		events, err := c.Client.ListEventsAfter(ctx, sequence, time.Second)
		if err != nil {
			_ = ctxtime.Sleep(ctx, topologyPollInterval) // The loop checks ctx.
		}
		for _, event := range events {
			if sequence = event.Sequence; event.Kind == api.EventTopologyChanged && len(changes) == 0 {
				changes <- struct{}{}
			}
		}
	}
}

func (c *Cluster) matchTopology(ctx context.Context, removedNodes map[string]bool) error {
	network, err := c.Client.GetTopology(ctx)
	if err != nil {
		return err
	}
	lacksAddress := slices.ContainsFunc(topology.ListNodes(network), func(node api.TopologyNode) bool { return node.Address == "" })
	if err := c.matchProcesses(ctx, network, removedNodes); err != nil {
		return err
	}
	if err := c.setLinks(ctx, network); err != nil || !lacksAddress {
		return err
	}
	_, err = c.Client.ApplyTopology(ctx, network)
	return err
}

// matchProcesses also sets the addresses that network lacks.
func (c *Cluster) matchProcesses(ctx context.Context, network api.Topology, removedNodes map[string]bool) error {
	c.faults.mutex.Lock()
	defer c.faults.mutex.Unlock()
	c.faults.network = network
	currentIDs := listNodeIDs(network)
	for _, node := range topology.ListNodes(c.saved.Launched) {
		fault := host.NodeFault{ID: node.ID, Op: workload.OpRestart}
		isRemoved := !slices.Contains(currentIDs, node.ID)
		if isRemoved == removedNodes[node.ID] {
			continue
		} else if isRemoved {
			fault.Op = workload.OpKill
		}
		if err := host.ApplyNodeFault.Send(ctx, c.FindHost(node.ID), fault); err != nil {
			return err
		}
		removedNodes[node.ID] = isRemoved
	}
	return errors.Join(c.fillAddresses(ctx, network.Relays, &c.saved.Launched.Relays), c.fillAddresses(ctx, network.Sites, &c.saved.Launched.Sites))
}

// fillAddresses gives each of nodes without an address the one that it has in launched, and launches it if it has none.
func (c *Cluster) fillAddresses(ctx context.Context, nodes []api.TopologyNode, launched *[]api.TopologyNode) error {
	for _, node := range topology.ListProcesses(nodes) {
		if node.Address != "" {
			continue
		}
		hasSameID := func(other *api.TopologyNode) bool { return other.ID == node.ID }
		if !slices.ContainsFunc(topology.ListProcesses(*launched), hasSameID) {
			if err := c.launchAddedNode(ctx, node.ID, launched); err != nil {
				return err
			}
		}
		processes := topology.ListProcesses(*launched)
		node.Address = processes[slices.IndexFunc(processes, hasSameID)].Address
	}
	return nil
}

func (c *Cluster) launchAddedNode(ctx context.Context, id string, launched *[]api.TopologyNode) error {
	c.hostIndices[id] = 0
	address, err := host.ReserveAddress.Call(ctx, c.FindHost(id), procedure.None{})
	if err != nil {
		return err
	}
	*launched = append(*launched, api.TopologyNode{ID: id, Address: address})
	if err := config.AddBundles(c.Directory, c.saved.Launched); err != nil {
		*launched = (*launched)[:len(*launched)-1]
		return err
	}
	c.logger.Info("starting an added node", "node", id, "address", address)
	return errors.Join(c.writeSavedState(), c.startNode(ctx, id, true))
}
