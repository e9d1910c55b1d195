package host

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// Nodes listen below the kernel's ephemeral range, so no outgoing connection
// takes the port of a node that is down.
const (
	firstPort = 10240
	portCount = 6144
)

// portLeases keeps clusters on one machine from choosing the same ports. A
// lease is an abstract Unix socket, which the kernel releases when the process ends.
type portLeases struct {
	mutex  sync.Mutex
	leases map[netip.AddrPort]io.Closer
}

// leaseAnyPort returns an address on ip that is free for TCP and UDP.
func (p *portLeases) leaseAnyPort(ip netip.Addr) (netip.AddrPort, error) {
	var err error
	offset := rand.IntN(portCount)
	for attempt := range portCount {
		address := netip.AddrPortFrom(ip, uint16(firstPort+(offset+attempt)%portCount))
		if !p.isLeased(address) {
			if err = p.leaseAddress(address); err == nil {
				return address, nil
			}
		}
	}
	return netip.AddrPort{}, fmt.Errorf("no port from %d to %d is free on %s: %w", firstPort, firstPort+portCount-1, ip, err)
}

func (p *portLeases) isLeased(address netip.AddrPort) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.leases[address] != nil
}

func (p *portLeases) leaseAddress(address netip.AddrPort) error {
	lease, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "@treecast/" + address.String()})
	if err != nil {
		return fmt.Errorf("another cluster uses %s: %w", address, err)
	}
	if err := checkAddressIsFree(address); err != nil {
		return errors.Join(err, lease.Close())
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.leases == nil {
		p.leases = map[netip.AddrPort]io.Closer{}
	}
	p.leases[address] = lease
	return nil
}

func checkAddressIsFree(address netip.AddrPort) error {
	// A child that is forked now would keep the test sockets bound until it executes.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	return socket.Close()
}

func (p *portLeases) releaseAddresses(isSelected func(netip.AddrPort) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, lease := range p.leases {
		if isSelected(address) {
			_ = lease.Close()
			delete(p.leases, address)
		}
	}
}
