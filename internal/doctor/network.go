package doctor

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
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
		} else if isRevoked(ctx, credentials, manager.ID, manager.Address) {
			finding = newFinding(finding.Check, Failed, "the credentials of %s are revoked", node.ID)
			if node.Role == pki.RoleManager { // A removed manager must run before it can be readmitted.
				finding = newFinding(finding.Check, Warning, "%s; if it was only removed, start it and run 'treecast manager add'", finding.Detail)
			}
		}
		findings = append(findings, finding)
	}
	return findings
}

// isRevoked sends an empty request, because a manager completes the handshake of a revoked node and refuses only its requests.
func isRevoked(ctx context.Context, credentials *pki.Credentials, managerID, address string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+nodeapi.HistoryPath, nil)
	if err != nil {
		return false
	}
	transport := &http.Transport{TLSClientConfig: credentials.NewClientTLSConfig(pki.FormatServerName(managerID)), DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: connectTimeout}).Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var problem api.Problem
	return json.NewDecoder(response.Body).Decode(&problem) == nil && strings.Contains(problem.Detail, "are "+pki.ErrRevoked.Error())
}

// describeLoopback names the first of a node's addresses that resolves to a loopback address, if the
// route to a peer has routeSource and so leaves the host. Otherwise it returns "".
func describeLoopback(routeSource net.IP, addresses ...string) string {
	for _, address := range addresses {
		if resolved, err := net.ResolveUDPAddr("udp", address); err == nil && resolved.IP.IsLoopback() && !routeSource.IsLoopback() {
			return fmt.Sprintf("%s resolves to the loopback address %s, which no other host can reach; correct it or /etc/hosts", address, resolved.IP)
		}
	}
	return ""
}

// checkListenAddress fails if the node listens on a loopback address although a manager is on another host.
func checkListenAddress(node *config.Node) []Finding {
	for _, manager := range node.Managers {
		if _, source, err := findRoute(manager.Address); err == nil {
			if loopback := describeLoopback(source, node.ListenAddress, node.RaftListenAddress); loopback != "" {
				return []Finding{newFinding("listen address", Failed, "%s", loopback)}
			}
		}
	}
	return nil
}
