package config

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// ValidateDeployment checks that network has the managers and the addresses that bundles need.
func ValidateDeployment(network api.Topology) error {
	nodes, err := listNodes(&network)
	if err == nil {
		_, err = findWildcardAddresses(nodes, network.Links)
	}
	return err
}

// listNodes returns the configuration of each node of network. It replaces
// network.Managers with a copy that has every Raft address.
func listNodes(network *api.Topology) ([]Node, error) {
	if len(network.Managers) == 0 {
		return nil, errors.New(`managers is empty, must list 3 or 5 replicas such as {id: manager-1, address: "192.0.2.1:7400"}`)
	}
	network.Managers = slices.Clone(network.Managers)
	if err := fillRaftAddresses(network.Managers); err != nil {
		return nil, err
	}
	var nodes []Node
	addNode := func(id string, role pki.Role, address, raftAddress string) {
		nodes = append(nodes, Node{
			Version: FormatVersion, ID: id, Role: role,
			ListenAddress: address, RaftListenAddress: raftAddress, Managers: network.Managers,
			DataDirectory: DataDirectoryName, CAFile: CAFileName, CertificateFile: CertificateFileName, KeyFile: KeyFileName,
		})
	}
	for _, manager := range network.Managers {
		addNode(manager.ID, pki.RoleManager, manager.Address, manager.RaftAddress)
	}
	for _, relay := range network.Relays {
		addNode(relay.ID, pki.RoleRelay, relay.Address, "")
	}
	for _, gateway := range topology.ListGateways(network.Sites...) {
		addNode(gateway.ID, pki.RoleGateway, gateway.Address, "")
	}
	return nodes, errors.Join(validateIDs(nodes), validateAddresses(nodes))
}

// validateIDs checks that each id names its own bundle directory.
func validateIDs(nodes []Node) error {
	seenIDs := map[string]bool{}
	for _, node := range nodes {
		if !filepath.IsLocal(node.ID) || filepath.Base(node.ID) != node.ID || node.ID == "." {
			return fmt.Errorf("%s id is %q, must be usable as a directory name", node.Role, node.ID)
		}
		if seenIDs[node.ID] {
			return fmt.Errorf("id %q is used by two nodes", node.ID)
		}
		seenIDs[node.ID] = true
	}
	return nil
}

// validateAddresses checks that each address is unique and that other hosts can connect to it.
func validateAddresses(nodes []Node) error {
	idsByAddress := map[string]string{}
	for _, node := range nodes {
		for _, field := range node.listAddresses() {
			host, _, err := splitAddress("address", field.value)
			if err != nil {
				return fmt.Errorf("%s %s: %w", node.Role, node.ID, err)
			}
			if host == "" || net.ParseIP(host).IsUnspecified() {
				return fmt.Errorf("%s %s: address is %q, must name the host that other nodes connect to", node.Role, node.ID, field.value)
			}
			if otherID, exists := idsByAddress[field.value]; exists {
				return fmt.Errorf("%s %s: address %s is also used by %s", node.Role, node.ID, field.value, otherID)
			}
			idsByAddress[field.value] = node.ID
		}
	}
	return nil
}
