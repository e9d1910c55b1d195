package udpio

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"golang.org/x/net/bpf"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/udpsocket"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// defaultMulticastTTL is ffmpeg's default. The kernel's, 1, stops at the first router.
const defaultMulticastTTL = 16

func openReceivingSocket(local netip.AddrPort, address endpoint.Endpoint, interfaceIndex int) (*net.UDPConn, error) {
	if local.Addr().IsMulticast() {
		return openGroupSocket(local, address.Sources.Allowed, &net.Interface{Index: interfaceIndex})
	}
	return udpsocket.Listen(local, address)
}

func openSendingSocket(destination netip.Addr, address endpoint.Endpoint) (*net.UDPConn, error) {
	wildcard := netip.IPv4Unspecified()
	if destination.Is6() {
		wildcard = netip.IPv6Unspecified()
	}
	local := netip.AddrPortFrom(cmp.Or(address.Socket.LocalAddress, wildcard), uint16(address.Socket.LocalPort))
	connection, err := udpsocket.Listen(local, address)
	if err != nil {
		return nil, err
	}
	// Nothing reads a decoder's replies, which would fill the buffer that also holds ICMP errors. The socket works without this filter.
	_ = ipv4.NewPacketConn(connection).SetBPF([]bpf.RawInstruction{{Op: unix.BPF_RET | unix.BPF_K, K: 0}})
	if !destination.IsMulticast() {
		return connection, nil
	}
	if err := setMulticastOptions(connection, destination, address.Socket); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func setMulticastOptions(connection *net.UDPConn, group netip.Addr, options endpoint.SocketOptions) error {
	multicastInterface, err := findMulticastInterface(group, options)
	if err != nil {
		return err
	}
	if options.TTL == endpoint.DefaultTTL {
		options.TTL = defaultMulticastTTL
	}
	setters := newOptionSetters(connection, group)
	if err = setters.setMulticastTTL(options.TTL); multicastInterface != nil {
		err = errors.Join(err, setters.SetMulticastInterface(multicastInterface))
	}
	if err != nil {
		return fmt.Errorf("set multicast options: %w", err)
	}
	return nil
}

// optionSetters gives the socket options of IPv4 and IPv6 common names.
type optionSetters struct {
	multicastSocket
	setMulticastTTL func(int) error
}

type multicastSocket interface {
	JoinGroup(networkInterface *net.Interface, group net.Addr) error
	JoinSourceSpecificGroup(networkInterface *net.Interface, group, source net.Addr) error
	SetMulticastInterface(networkInterface *net.Interface) error
}

func newOptionSetters(connection *net.UDPConn, address netip.Addr) optionSetters {
	if address.Is4() {
		socket := ipv4.NewPacketConn(connection)
		return optionSetters{socket, socket.SetMulticastTTL}
	}
	socket := ipv6.NewPacketConn(connection)
	return optionSetters{socket, socket.SetMulticastHopLimit}
}
