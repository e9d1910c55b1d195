package doctor

import (
	"cmp"
	"fmt"
	"net"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// checkLinks checks the address and the MTU of each link of node. It sends no packet.
func checkLinks(graph *topology.Graph, node *config.Node) []Finding {
	index, found := graph.FindNode(node.ID)
	if !found {
		return []Finding{newFinding("topology", Failed, "the topology has no node %s", node.ID)}
	}
	var findings []Finding
	for _, neighbor := range graph.Neighbors(index) {
		link, linkID := graph.BuildTableLink(neighbor.Arc), graph.LinkID(neighbor.Arc.Link())
		check := "MTU to " + link.Key()
		routeMTU, source, err := findRoute(link.Address)
		switch {
		case err != nil:
			findings = append(findings, newFinding(check, Failed, "address %q: %v", link.Address, err))
			continue
		case routeMTU < link.MTU:
			findings = append(findings, newFinding(check, Failed, "the route has MTU %d, but link %s has mtu %d", routeMTU, linkID, link.MTU))
		default:
			findings = append(findings, newFinding(check, Passed, "the route has MTU %d", routeMTU))
		}
		result, detail := checkLocalAddress(node.ListenAddress, cmp.Or(link.LocalAddress, graph.Node(index).Address), source)
		if loopback := describeLoopback(source, node.ListenAddress, cmp.Or(link.LocalAddress, graph.Node(index).Address)); loopback != "" {
			result, detail = Failed, loopback
		} else if result == Failed && link.LocalAddress == "" {
			result, detail = Warning, detail+"; that is right only behind NAT"
		}
		findings = append(findings, Finding{Check: "address on " + linkID, Result: result, Detail: detail})
	}
	return findings
}

// checkLocalAddress compares the address at which the topology expects a node with its socket, and with the source of the route to the peer.
func checkLocalAddress(listenAddress, address string, routeSource net.IP) (result Result, detail string) {
	listener, listenerErr := net.ResolveUDPAddr("udp", listenAddress)
	local, localErr := net.ResolveUDPAddr("udp", address)
	switch {
	case listenerErr != nil || localErr != nil:
		return Failed, cmp.Or(listenerErr, localErr).Error()
	case checkBind("udp", (&net.UDPAddr{IP: local.IP, Zone: local.Zone}).String()).Result == Failed:
		return Failed, fmt.Sprintf("the topology has %s, which is not an address of this host", address)
	case listener.Port != local.Port || (listener.IP != nil && !listener.IP.IsUnspecified() && !listener.IP.Equal(local.IP)):
		return Failed, fmt.Sprintf("the topology has %s, but listen_address is %s", address, listenAddress)
	case (local.IP.To4() == nil) != (routeSource.To4() == nil):
		return Failed, fmt.Sprintf("the topology has %s, but the peer's address is of the other IP version", address)
	case !local.IP.Equal(routeSource):
		return Warning, fmt.Sprintf("the node sends from %s, but the route to the peer has the source %s; check that it leads over the circuit", address, routeSource)
	}
	return Passed, "the node sends and receives at " + address
}

// findRoute returns the kernel's path MTU and source address for address.
func findRoute(address string) (mtu int, source net.IP, err error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return 0, nil, err
	}
	remote, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return 0, nil, err
	}
	connection, err := net.DialUDP("udp", nil, remote)
	if err != nil {
		return 0, nil, err
	}
	defer connection.Close()
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return 0, nil, err
	}
	level, option := unix.SOL_IP, unix.IP_MTU
	if remote.IP.To4() == nil {
		level, option = unix.SOL_IPV6, unix.IPV6_MTU
	}
	controlErr := rawConnection.Control(func(descriptor uintptr) { mtu, err = unix.GetsockoptInt(int(descriptor), level, option) })
	local, _ := connection.LocalAddr().(*net.UDPAddr)
	return mtu, local.IP, cmp.Or(controlErr, err)
}
