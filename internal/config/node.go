package config

import (
	"errors"
	"fmt"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// Node is the content of node.json: the configuration of one manager, relay or gateway.
type Node struct {
	Version int      `json:"version"`
	ID      string   `json:"id"`
	Role    pki.Role `json:"role"`
	// ListenAddress is the local host:port. A manager serves its API there. A relay or a
	// gateway binds it for UDP (links) and for TCP (its control endpoint).
	ListenAddress string `json:"listen_address"`
	// RaftListenAddress is a manager's local host:port for replication.
	RaftListenAddress string `json:"raft_listen_address,omitempty"`
	// MetricsAddress, if set, is a host:port on which a relay or a gateway serves metrics and
	// health over plain HTTP, without authentication.
	MetricsAddress string `json:"metrics_address,omitempty"`
	// HistoryMaxMB, if set, replaces the limit on the size of a manager's history database.
	HistoryMaxMB uint32 `json:"history_max_mb,omitempty"`
	// Managers lists every replica. LoadNode fills in each RaftAddress.
	Managers []api.TopologyManager `json:"managers"`

	// In the file these paths may be relative to it. LoadNode makes them absolute.
	DataDirectory   string `json:"data_directory"`
	CAFile          string `json:"ca_file"`
	CertificateFile string `json:"certificate_file"`
	KeyFile         string `json:"key_file"`
	// BootstrapFile is set on the managers that found a cluster. See LoadBootstrap.
	BootstrapFile string `json:"bootstrap_file,omitempty"`
}

// LoadNode reads and validates a node.json.
func LoadNode(path string) (*Node, error) {
	node := &Node{}
	if err := readVersionedJSON(path, node); err != nil {
		return nil, err
	}
	if err := errors.Join(node.validate(), fillRaftAddresses(node.Managers)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	err := resolvePaths(path, &node.DataDirectory, &node.CAFile, &node.CertificateFile, &node.KeyFile, &node.BootstrapFile)
	return node, err
}

// LoadCredentials reads the node's credentials and verifies that they are its own.
func (n *Node) LoadCredentials() (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(n.CAFile, n.CertificateFile, n.KeyFile)
	if err != nil {
		return nil, err
	}
	if credentials.ID != n.ID || credentials.Role != n.Role {
		return nil, fmt.Errorf("%s is the certificate of %s %s, expected %s %s",
			n.CertificateFile, credentials.Role, credentials.ID, n.Role, n.ID)
	}
	return credentials, nil
}

// ReloadCredentials reads the node's files again into credentials. After an error, credentials is unchanged.
func (n *Node) ReloadCredentials(credentials *pki.Credentials) error {
	next, err := n.LoadCredentials()
	if err != nil {
		return err
	}
	return credentials.Replace(next)
}

// namedValue is a field of node.json.
type namedValue struct{ name, value string }

func (n *Node) validate() error {
	if err := n.Role.Validate(); err != nil {
		return err
	}
	requiredFields := []namedValue{
		{"id", n.ID}, {"data_directory", n.DataDirectory},
		{"ca_file", n.CAFile}, {"certificate_file", n.CertificateFile}, {"key_file", n.KeyFile},
	}
	for _, field := range requiredFields {
		if field.value == "" {
			return fmt.Errorf("%s is required", field.name)
		}
	}
	if len(n.Managers) == 0 {
		return errors.New("managers is empty, must list the manager replicas")
	}
	for _, field := range n.listAddresses() {
		if _, _, err := splitAddress(field.name, field.value); err != nil {
			return err
		}
	}
	return nil
}

// listAddresses returns the addresses that the node binds.
func (n *Node) listAddresses() []namedValue {
	addresses := []namedValue{{"listen_address", n.ListenAddress}}
	if n.Role == pki.RoleManager {
		addresses = append(addresses, namedValue{"raft_listen_address", n.RaftListenAddress})
	}
	if n.MetricsAddress != "" {
		addresses = append(addresses, namedValue{"metrics_address", n.MetricsAddress})
	}
	return addresses
}
