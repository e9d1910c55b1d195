package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

const connectTimeout = 2 * time.Second

// connectToNode completes a TLS handshake that authenticates node id at address.
func connectToNode(ctx context.Context, credentials *pki.Credentials, id, address string) error {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout}, Config: credentials.NewClientTLSConfig(pki.FormatServerName(id))}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}

// checkPorts checks that the node either runs already or can bind each of its addresses.
func checkPorts(ctx context.Context, node *config.Node, credentials *pki.Credentials) []Finding {
	if connectToNode(ctx, credentials, node.ID, node.ListenAddress) == nil {
		return []Finding{newFinding("ports", Passed, "%s is running on %s", node.ID, node.ListenAddress)}
	}
	findings := []Finding{checkBind("tcp", node.ListenAddress)}
	if node.Role == pki.RoleManager {
		return append(findings, checkBind("tcp", node.RaftListenAddress))
	}
	if node.MetricsAddress != "" {
		findings = append(findings, checkBind("tcp", node.MetricsAddress))
	}
	return append(findings, checkBind("udp", node.ListenAddress))
}

func checkBind(network, address string) Finding {
	var socket io.Closer
	var err error
	if network == "udp" {
		socket, err = net.ListenPacket(network, address)
	} else {
		socket, err = net.Listen(network, address)
	}
	check := network + " port"
	if err != nil {
		return newFinding(check, Failed, "%v", err)
	}
	socket.Close()
	return newFinding(check, Passed, "%s is free", address)
}

// checkManagers warns of each unreachable manager. That is no failure, because nodes start in any order.
func checkManagers(ctx context.Context, node *config.Node, credentials *pki.Credentials) []Finding {
	var findings []Finding
	for _, manager := range node.Managers {
		if manager.ID == node.ID {
			continue
		}
		finding := newFinding("connection to "+manager.ID, Passed, "authenticated at %s", manager.Address)
		if err := connectToNode(ctx, credentials, manager.ID, manager.Address); err != nil {
			finding = newFinding(finding.Check, Warning, "%v", err)
		}
		findings = append(findings, finding)
	}
	return findings
}

// checkNeighborRoutes compares the MTU of each link of node id with that of the route to its neighbour.
func checkNeighborRoutes(graph *topology.Graph, id string) []Finding {
	node, found := graph.FindNode(id)
	if !found {
		return []Finding{newFinding("topology", Failed, "the topology has no node %s", id)}
	}
	var findings []Finding
	for _, neighbor := range graph.Neighbors(node) {
		arc := graph.Arc(neighbor.Arc)
		peer := graph.Node(arc.To)
		check := "MTU to " + peer.ID
		switch routeMTU, err := getRouteMTU(peer.Address); {
		case err != nil:
			findings = append(findings, newFinding(check, Failed, "address %q: %v", peer.Address, err))
		case routeMTU < arc.MTU:
			findings = append(findings, newFinding(check, Failed, "the route has MTU %d, but link %s has mtu %d",
				routeMTU, graph.LinkID(neighbor.Arc.Link()), arc.MTU))
		default:
			findings = append(findings, newFinding(check, Passed, "the route has MTU %d", routeMTU))
		}
	}
	return findings
}

// getRouteMTU returns the kernel's path MTU to address. It sends no packet.
func getRouteMTU(address string) (int, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return 0, err
	}
	remote, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return 0, err
	}
	connection, err := net.DialUDP("udp", nil, remote)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	level, option := unix.SOL_IP, unix.IP_MTU
	if remote.IP.To4() == nil {
		level, option = unix.SOL_IPV6, unix.IPV6_MTU
	}
	var mtu int
	controlErr := rawConnection.Control(func(descriptor uintptr) { mtu, err = unix.GetsockoptInt(int(descriptor), level, option) })
	return mtu, cmp.Or(controlErr, err)
}
