package config

import (
	"fmt"
	"math"
	"net"
	"strconv"

	"github.com/palomar-broadcast/treecast/api"
)

// splitAddress parses the host:port value of field. The host may be empty.
func splitAddress(field, address string) (host string, port int, err error) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, parseErr := strconv.Atoi(portText)
	if splitErr != nil || parseErr != nil || port < 1 || port > math.MaxUint16 {
		return "", 0, fmt.Errorf("%s is %q, must be host:port with a port from 1 to %d", field, address, math.MaxUint16)
	}
	return host, port, nil
}

// GetRaftAddress returns a manager's RaftAddress, or by default the port after its Address.
func GetRaftAddress(manager api.TopologyManager) (string, error) {
	host, port, err := splitAddress("address", manager.Address)
	if err != nil {
		return "", fmt.Errorf("manager %s: %w", manager.ID, err)
	}
	address := manager.RaftAddress
	if address == "" {
		address = net.JoinHostPort(host, strconv.Itoa(port+1))
	}
	if _, _, err := splitAddress("raft_address", address); err != nil {
		return "", fmt.Errorf("manager %s: %w", manager.ID, err)
	}
	return address, nil
}

// fillRaftAddresses sets the RaftAddress of each manager that has none.
func fillRaftAddresses(managers []api.TopologyManager) error {
	for index, manager := range managers {
		address, err := GetRaftAddress(manager)
		if err != nil {
			return err
		}
		managers[index].RaftAddress = address
	}
	return nil
}
