package config

import (
	"cmp"
	"fmt"
	"net"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// findWildcardAddresses returns, by node id, the listen_address of each node whose links give it a further address.
// A node has one socket for its links, so it listens on all the addresses of its host, and they must have one port.
func findWildcardAddresses(nodes []Node, links []api.TopologyLink) (map[string]string, error) {
	addresses, wildcards := map[string]string{}, map[string]string{}
	for _, node := range nodes {
		addresses[node.ID] = node.ListenAddress
	}
	addEnd := func(field, id, address string) error {
		if address == "" || address == addresses[id] {
			return nil
		}
		_, nodePort, _ := net.SplitHostPort(addresses[id])
		if host, port, _ := net.SplitHostPort(address); port != nodePort || host == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("%s is %q, must name a host and the port of node %s, which is %s", field, address, id, nodePort)
		}
		wildcards[id] = net.JoinHostPort("", nodePort)
		return nil
	}
	for _, link := range links {
		if err := cmp.Or(addEnd("a_address", link.A, link.AAddress), addEnd("b_address", link.B, link.BAddress)); err != nil {
			return nil, fmt.Errorf("link %s: %w", topology.FormatLinkID(link), err)
		}
	}
	return wildcards, nil
}
