package proxy

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

// listeningSocket replies from the local address that each peer has called. On a
// host with several addresses, a wildcard socket would otherwise follow the routing table.
type listeningSocket struct{ *net.UDPConn }

func newListeningSocket(connection *net.UDPConn) (*listeningSocket, error) {
	err := connection.SetReadBuffer(SocketBufferSize)
	if getAddrPort(connection.LocalAddr()).Addr().Is4() {
		err = errors.Join(err, ipv4.NewPacketConn(connection).SetControlMessage(ipv4.FlagDst, true))
	} else {
		err = errors.Join(err, ipv6.NewPacketConn(connection).SetControlMessage(ipv6.FlagDst, true))
	}
	if err != nil {
		return nil, fmt.Errorf("set socket options: %w", err)
	}
	return &listeningSocket{UDPConn: connection}, nil
}

// newReplyFunc returns a function that sends to peer. receivedControl holds the control messages of a datagram from peer.
func (s *listeningSocket) newReplyFunc(peer netip.AddrPort, receivedControl []byte) sendFunc {
	var received4 ipv4.ControlMessage
	var received6 ipv6.ControlMessage
	_, _ = received4.Parse(receivedControl), received6.Parse(receivedControl) // Without a destination, the kernel selects the source.
	local := received4.Dst
	if local == nil {
		local = received6.Dst
	}
	control := (&ipv6.ControlMessage{Src: local}).Marshal()
	if local.To4() != nil {
		control = (&ipv4.ControlMessage{Src: local}).Marshal()
	}
	return func(data, additionalControl []byte) error {
		_, _, err := s.WriteMsgUDPAddrPort(data, append(additionalControl, control...), peer)
		return err
	}
}

// forbidAddressReuse clears gosrt's SO_REUSEADDR, with which the kernel may give two listeners the same free port.
func forbidAddressReuse(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	controlErr := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 0)
	})
	return errors.Join(controlErr, optionErr)
}
