// Package udpbatch moves UDP datagrams in batches, with recvmmsg, sendmmsg,
// segmentation offload (GSO) and receive offload (GRO). It needs Linux 5.0 or later.
//
// No call blocks, and reading and writing do not allocate. The sockets are polled
// by their owner, not by the Go runtime, so the owner decides when a datagram wakes it.
// No type is safe for concurrent use, except that several Writers may use one Socket at once.
package udpbatch

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// MaxDatagramSize is the largest UDP payload over IPv4.
const MaxDatagramSize = 65507

// Options configures a Socket. The zero value keeps the kernel's defaults.
type Options struct {
	// ReceiveBufferSize and SendBufferSize are in bytes. Without CAP_NET_ADMIN the
	// kernel caps them at net.core.rmem_max and net.core.wmem_max.
	ReceiveBufferSize, SendBufferSize int
	// Timestamps makes Message.ArrivedAt the kernel's arrival time instead of the time of the read.
	Timestamps bool
	// DontFragment forbids IP fragmentation and ignores the kernel's path MTU estimate.
	DontFragment bool
	// Destinations sets Message.Destination if the socket is bound to the wildcard address.
	Destinations bool
	// CountQueueDrops enables Counters.QueueDropCount and TakeUnreachableError. An ICMP error then fails no send.
	CountQueueDrops bool
	// IsolateDestinations keeps a destination whose interface has stalled from filling the send buffer for all
	// others. The socket must be unconnected, and have no settings beyond these Options.
	IsolateDestinations bool
	// DisableOffload turns off GSO and GRO. Use it where no peer can confirm that the host's
	// GSO works, and where Counters must count datagrams instead of batches.
	DisableOffload bool
}

// Socket is a non-blocking UDP socket for a Reader and a Writer.
type Socket struct {
	descriptor        int
	localAddress      netip.AddrPort
	receiveBufferSize int
	usesOffload       bool
	// overflow is nil without Options.IsolateDestinations.
	overflow *overflowSender
	dropLog
}

// Listen opens a socket on address, a host:port.
func Listen(address string, options Options) (*Socket, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, fmt.Errorf("resolve UDP address %q: %w", address, err)
	}
	connection, err := net.ListenUDP("udp", resolved)
	if err != nil {
		return nil, err
	}
	return NewSocket(connection, options)
}

// NewSocket takes over the socket of connection, with the options and multicast
// memberships already set on it. It always closes connection.
func NewSocket(connection *net.UDPConn, options Options) (*Socket, error) {
	defer connection.Close()
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return nil, fmt.Errorf("access UDP socket: %w", err)
	}
	address, _ := connection.LocalAddr().(*net.UDPAddr)
	socket := &Socket{localAddress: Unmap(address.AddrPort())}
	controlErr := rawConnection.Control(func(descriptor uintptr) {
		socket.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return nil, fmt.Errorf("duplicate UDP socket %s: %w", address, err)
	}
	if err := socket.configure(options); err != nil {
		return nil, errors.Join(fmt.Errorf("configure UDP socket %s: %w", address, err), socket.Close())
	}
	return socket, nil
}

func (s *Socket) configure(options Options) error {
	family, err := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	setOption := func(level, name, value int) {
		err = errors.Join(err, unix.SetsockoptInt(s.descriptor, level, name, value))
	}
	if s.usesOffload = !options.DisableOffload; s.usesOffload {
		setOption(unix.SOL_UDP, unix.UDP_GRO, 1)
	}
	setOption(unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)
	if options.Timestamps {
		setOption(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	}
	// A dual-stack socket needs the options of both families.
	setIPOption := func(ipv4Name, ipv6Name, value int) {
		if setOption(unix.SOL_IP, ipv4Name, value); family == unix.AF_INET6 {
			setOption(unix.SOL_IPV6, ipv6Name, value)
		}
	}
	if options.DontFragment {
		setIPOption(unix.IP_MTU_DISCOVER, unix.IPV6_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	}
	if options.Destinations && s.localAddress.Addr().IsUnspecified() {
		setIPOption(unix.IP_PKTINFO, unix.IPV6_RECVPKTINFO, 1)
	}
	if s.hasErrorQueue = options.CountQueueDrops; s.hasErrorQueue {
		setIPOption(unix.IP_RECVERR, unix.IPV6_RECVERR, 1)
	}
	if options.IsolateDestinations {
		s.overflow = &overflowSender{steering: []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: 0}}, options: Options{
			ReceiveBufferSize: 1, // It would only hold ICMP errors.
			SendBufferSize:    options.SendBufferSize, DontFragment: options.DontFragment, CountQueueDrops: options.CountQueueDrops,
		}}
	}
	return errors.Join(err, s.SetReceiveBufferSize(options.ReceiveBufferSize),
		s.setBufferSize(unix.SO_SNDBUF, unix.SO_SNDBUFFORCE, options.SendBufferSize))
}

func (s *Socket) setBufferSize(name, privilegedName, size int) error {
	if size == 0 || unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, privilegedName, size) == nil {
		return nil
	}
	return unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, name, size)
}

// SetReceiveBufferSize changes Options.ReceiveBufferSize.
func (s *Socket) SetReceiveBufferSize(size int) error {
	err := s.setBufferSize(unix.SO_RCVBUF, unix.SO_RCVBUFFORCE, size)
	doubledSize, sizeErr := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	s.receiveBufferSize = doubledSize / 2 // socket(7): the kernel doubles the size for its bookkeeping
	return errors.Join(err, sizeErr)
}

// Descriptor returns the socket's file descriptor, for a poller.
func (s *Socket) Descriptor() int { return s.descriptor }

// LocalAddress returns the address that the socket is bound to.
func (s *Socket) LocalAddress() netip.AddrPort { return s.localAddress }

// ReceiveBufferSize returns how much of Options.ReceiveBufferSize the kernel granted.
func (s *Socket) ReceiveBufferSize() int { return s.receiveBufferSize }

// Close closes the socket. Later reads return nothing, and later writes are dropped.
func (s *Socket) Close() error {
	descriptor := s.descriptor
	s.descriptor = -1
	return errors.Join(unix.Close(descriptor), s.overflow.close())
}

// Unmap turns an IPv4-mapped IPv6 address into the IPv4 form that Message.Source uses.
func Unmap(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
