package udpio

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// defaultMulticastTTL is ffmpeg's default. The kernel's, 1, stops at the first router.
const defaultMulticastTTL = 16

// getNetwork keeps 0.0.0.0 and :: to their own address family. Only the empty host takes both.
func getNetwork(address netip.Addr) string {
	switch {
	case address.Is4():
		return "udp4"
	case address.Is6():
		return "udp6"
	default:
		return "udp"
	}
}

func openReceivingSocket(local netip.AddrPort, address endpoint.Endpoint) (*net.UDPConn, error) {
	if local.Addr().IsMulticast() {
		return openGroupSocket(local, address)
	}
	return net.ListenUDP(getNetwork(local.Addr()), net.UDPAddrFromAddrPort(local))
}

func openSendingSocket(destination netip.Addr, options endpoint.UDPOptions) (*net.UDPConn, error) {
	var multicastInterface *net.Interface
	if destination.IsMulticast() {
		var err error
		if multicastInterface, err = findMulticastInterface(destination, options); err != nil {
			return nil, err
		}
	}
	local := netip.AddrPortFrom(options.LocalAddress, uint16(options.LocalPort))
	connection, err := net.ListenUDP(getNetwork(destination), net.UDPAddrFromAddrPort(local))
	if err != nil {
		return nil, err
	}
	setters := newOptionSetters(connection, destination)
	err = errors.Join(setters.setTOS(options.TOS), setters.setMulticastTTL(cmp.Or(options.TTL, defaultMulticastTTL)))
	if options.TTL != 0 {
		err = errors.Join(err, setters.setTTL(options.TTL))
	}
	if multicastInterface != nil {
		err = errors.Join(err, setters.SetMulticastInterface(multicastInterface))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("set socket options: %w", err), connection.Close())
	}
	return connection, nil
}

// optionSetters gives the socket options of IPv4 and IPv6 common names.
type optionSetters struct {
	multicastSocket
	setTOS, setTTL, setMulticastTTL func(int) error
}

type multicastSocket interface {
	JoinGroup(networkInterface *net.Interface, group net.Addr) error
	JoinSourceSpecificGroup(networkInterface *net.Interface, group, source net.Addr) error
	SetMulticastInterface(networkInterface *net.Interface) error
}

func newOptionSetters(connection *net.UDPConn, address netip.Addr) optionSetters {
	if address.Is4() {
		socket := ipv4.NewPacketConn(connection)
		return optionSetters{socket, socket.SetTOS, socket.SetTTL, socket.SetMulticastTTL}
	}
	socket := ipv6.NewPacketConn(connection)
	return optionSetters{socket, socket.SetTrafficClass, socket.SetHopLimit, socket.SetMulticastHopLimit}
}
