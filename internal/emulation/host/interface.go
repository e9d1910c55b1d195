package host

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/prometheus/procfs"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
)

func (s *service) GetMTU(_ procedure.None, mtu *int) error {
	found, err := findInterface(s.IP)
	*mtu = found.MTU
	return err
}

// findInterface returns the network interface that has ip.
func findInterface(ip netip.Addr) (net.Interface, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return net.Interface{}, fmt.Errorf("list network interfaces: %w", err)
	}
	for _, candidate := range interfaces {
		addresses, err := candidate.Addrs()
		if err != nil {
			return net.Interface{}, fmt.Errorf("list the addresses of %s: %w", candidate.Name, err)
		}
		for _, address := range addresses {
			// A loopback interface has every address of its network.
			network, isIP := address.(*net.IPNet)
			if isIP && (network.IP.Equal(ip.AsSlice()) || (network.IP.IsLoopback() && network.Contains(ip.AsSlice()))) {
				return candidate, nil
			}
		}
	}
	return net.Interface{}, fmt.Errorf("no network interface has the address %s", ip)
}

// measureInterface counts what the host sends to the others. A tunnel's traffic also passes the interfaces below it.
func (s *service) measureInterface(sample *history.HostSample) error {
	if s.IP.IsLoopback() {
		return nil
	}
	found, err := findInterface(s.IP)
	if err != nil {
		return err
	}
	process, err := procfs.Self()
	if err != nil {
		return err
	}
	counters, err := process.NetDev()
	sample.SentBytes = counters[found.Name].TxBytes
	sample.SentPacketCount = counters[found.Name].TxPackets
	return err
}
