package doctor

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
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
