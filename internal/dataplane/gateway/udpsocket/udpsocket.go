// Package udpsocket opens the UDP sockets of inputs and outputs with the options of their URLs.
package udpsocket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// Listen binds local. 0.0.0.0 and :: take their own address family, and the zero IP address takes both.
func Listen(local netip.AddrPort, address endpoint.Endpoint) (*net.UDPConn, error) {
	network := "udp"
	if local.Addr().Is4() {
		network = "udp4"
	} else if local.Addr().Is6() {
		network = "udp6"
	}
	config := net.ListenConfig{Control: newControl(address)}
	connection, err := config.ListenPacket(context.Background(), network, net.UDPAddrFromAddrPort(local).String())
	udpConnection, _ := connection.(*net.UDPConn)
	return udpConnection, err
}

// Dial returns a socket that is connected to remote, a host:port.
func Dial(ctx context.Context, remote string, address endpoint.Endpoint) (*net.UDPConn, error) {
	local := netip.AddrPortFrom(address.Socket.LocalAddress, uint16(address.Socket.LocalPort))
	dialer := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(local), Control: newControl(address)}
	connection, err := dialer.DialContext(ctx, "udp", remote)
	udpConnection, _ := connection.(*net.UDPConn)
	return udpConnection, err
}

func newControl(address endpoint.Endpoint) func(string, string, syscall.RawConn) error {
	return func(network, _ string, socket syscall.RawConn) error {
		var optionErr error
		controlErr := socket.Control(func(descriptor uintptr) { optionErr = setOptions(int(descriptor), network == "udp6", address) })
		return errors.Join(controlErr, optionErr)
	}
}

func setOptions(descriptor int, isIPv6 bool, address endpoint.Endpoint) (err error) {
	// An IPv6 socket applies the IPv4 option to its IPv4 peers.
	setOption := func(ipv4Name, ipv6Name, value int) {
		err = errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, ipv4Name, value))
		if isIPv6 {
			err = errors.Join(err, unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, ipv6Name, value))
		}
	}
	// ip(7): by default a wildcard socket also gets every group on its port that any socket of the host has joined.
	setOption(unix.IP_MULTICAST_ALL, unix.IPV6_MULTICAST_ALL, 0)
	options := address.Socket
	setOption(unix.IP_TOS, unix.IPV6_TCLASS, options.TOS)
	if options.TTL > 0 {
		setOption(unix.IP_TTL, unix.IPV6_UNICAST_HOPS, options.TTL)
	}
	if options.Interface != "" && !address.IP.IsMulticast() {
		err = errors.Join(err, unix.BindToDevice(descriptor, options.Interface))
	}
	return err
}
