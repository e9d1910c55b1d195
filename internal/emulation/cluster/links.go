package cluster

import (
	"context"
	"fmt"
	"net"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/emulation/host"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// setLinks makes the emulated links those of network. They do not depend on
// the nodes' tables, so a node with an old or empty disk is behind the same links.
func (c *Cluster) setLinks(ctx context.Context, network api.Topology) error {
	graph, err := topology.NewGraph(network)
	if err != nil {
		return err
	}
	links := host.IncomingLinks{}
	for sender := range topology.NodeIndex(graph.NodeCount()) {
		node := graph.Node(sender)
		if resolved, err := net.ResolveUDPAddr("udp", node.Address); err == nil {
			node.Address = resolved.String()
		}
		for _, neighbor := range graph.Neighbors(sender) {
			id, arc := graph.NodeID(neighbor.Node), graph.Arc(neighbor.Arc)
			links[id] = append(links[id], nodeapi.Link{Peer: node.ID, Address: node.Address, CapacityBps: arc.CapacityBps, Delay: arc.Delay, MTU: arc.MTU})
		}
	}
	for index, connection := range c.hosts {
		if err := host.SetLinks.Send(ctx, connection, links); err != nil {
			return fmt.Errorf("set the links of host %d: %w", index, err)
		}
	}
	return nil
}
