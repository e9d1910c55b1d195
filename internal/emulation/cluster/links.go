package cluster

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"github.com/palomar-broadcast/treecast/api"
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
			link := graph.BuildTableLink(neighbor.Arc)
			receiverID := link.Peer
			link.Peer, link.Address = node.ID, cmp.Or(link.LocalAddress, node.Address)
			links[receiverID] = append(links[receiverID], link)
		}
	}
	for index, connection := range c.hosts {
		if err := host.SetLinks.Send(ctx, connection, links); err != nil {
			return fmt.Errorf("set the links of host %d: %w", index, err)
		}
	}
	return nil
}
