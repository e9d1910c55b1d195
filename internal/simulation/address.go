package simulation

import (
	"net/netip"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// All nodes have one documentation address (RFC 5737), and consecutive ports from firstPort.
const firstPort = 20_000

var hostAddress = netip.MustParseAddr("192.0.2.1")

func getAddress(index topology.NodeIndex) netip.AddrPort {
	return netip.AddrPortFrom(hostAddress, uint16(firstPort+index))
}

func findNodeByAddress(address netip.AddrPort) topology.NodeIndex {
	return topology.NodeIndex(address.Port() - firstPort)
}

// assignAddresses returns a copy of description in which each relay and site has its getAddress.
func assignAddresses(description api.Topology) api.Topology {
	nodes, relayCount := slices.Concat(description.Relays, description.Sites), len(description.Relays)
	for index := range nodes {
		nodes[index].Address = getAddress(topology.NodeIndex(index)).String()
	}
	description.Relays, description.Sites = nodes[:relayCount:relayCount], nodes[relayCount:]
	return description
}
