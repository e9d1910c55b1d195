package config

import (
	"errors"
	"io/fs"
	"net"
	"path/filepath"
)

// addressesFileName holds the addresses of the topology that SyncBundles last wrote. They tell an operator's edits of a bundle from the rest.
const addressesFileName = "addresses.json"

type nodeAddresses struct {
	Address     string `json:"address"`
	RaftAddress string `json:"raft_address,omitempty"`
	// MetricsHost is the host of the bundle's metrics address before any edit. It is nil if that is unknown.
	MetricsHost *string `json:"metrics_host,omitempty"`
}

// readAddresses returns the addresses by node id, or none if directory has no such file.
func readAddresses(directory string) (addresses map[string]nodeAddresses, err error) {
	if err := ReadStrictJSON(filepath.Join(directory, addressesFileName), &addresses); !errors.Is(err, fs.ErrNotExist) {
		return addresses, err
	}
	return map[string]nodeAddresses{}, nil
}

// hasEditedMetricsHost reports whether an operator has changed the host of stored.MetricsAddress since previous was recorded.
func (previous nodeAddresses) hasEditedMetricsHost(stored Node) bool {
	host, _, err := net.SplitHostPort(stored.MetricsAddress)
	return err == nil && previous.MetricsHost != nil && host != *previous.MetricsHost
}

// updateAddresses gives stored the addresses of node wherever it still has those of previous.
func (previous nodeAddresses) updateAddresses(stored *Node, node Node) {
	previousHost, previousPort, err := net.SplitHostPort(previous.Address)
	if err != nil {
		return
	}
	host, port, _ := net.SplitHostPort(node.ListenAddress) // listNodes has validated it.
	switch stored.ListenAddress {
	case previous.Address:
		stored.ListenAddress = node.ListenAddress
	case net.JoinHostPort("", previousPort):
		stored.ListenAddress = net.JoinHostPort("", port)
	}
	if stored.RaftListenAddress == previous.RaftAddress {
		stored.RaftListenAddress = node.RaftListenAddress
	}
	if metricsHost, metricsPort, err := net.SplitHostPort(stored.MetricsAddress); err == nil && metricsHost == previousHost {
		stored.MetricsAddress = net.JoinHostPort(host, metricsPort)
	}
}
