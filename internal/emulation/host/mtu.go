package host

import (
	"fmt"
	"net"

	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
)

func (s *service) GetMTU(_ procedure.None, mtu *int) error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return fmt.Errorf("list network interfaces: %w", err)
	}
	for _, candidate := range interfaces {
		addresses, err := candidate.Addrs()
		if err != nil {
			return fmt.Errorf("list the addresses of %s: %w", candidate.Name, err)
		}
		for _, address := range addresses {
			// A loopback interface has every address of its network.
			network, isIP := address.(*net.IPNet)
			if isIP && (network.IP.Equal(s.IP.AsSlice()) || (network.IP.IsLoopback() && network.Contains(s.IP.AsSlice()))) {
				*mtu = candidate.MTU
				return nil
			}
		}
	}
	return fmt.Errorf("no network interface has the address %s", s.IP)
}
