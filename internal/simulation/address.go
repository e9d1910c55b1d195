package simulation

import (
	"net/netip"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// All links have one documentation address (RFC 5737). Each of their ends has a port, from firstPort.
const firstPort = 20_000

var hostAddress = netip.MustParseAddr("192.0.2.1")

// getAddress returns the address at the head of arc.
func getAddress(arc topology.ArcIndex) netip.AddrPort {
	return netip.AddrPortFrom(hostAddress, uint16(firstPort+arc))
}

func findArcByAddress(address netip.AddrPort) topology.ArcIndex {
	return topology.ArcIndex(address.Port() - firstPort)
}

// assignAddresses returns a copy of description in which each end of a link has its getAddress.
func assignAddresses(description api.Topology) api.Topology {
	description.Links = slices.Clone(description.Links)
	for index := range description.Links {
		link, arcs := &description.Links[index], topology.LinkIndex(index).Arcs()
		link.AAddress, link.BAddress = getAddress(arcs[1]).String(), getAddress(arcs[0]).String()
	}
	return description
}
