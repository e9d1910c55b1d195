package udpbatch

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// overflowSender sends on a Socket's port while the Socket's send buffer is full.
//
// A datagram counts against its socket until the interface has sent it, so one stalled interface would block all destinations.
// A second socket takes over, and a third replaces that when it is full too. Only the interfaces' queues then limit what
// waits. A socket for each destination would cost every send instead. See journal/stalled-interface.md.
type overflowSender struct {
	mutex sync.Mutex
	// options are those of the second socket, which is nil until it is needed.
	options Options
	socket  *Socket
	// steering is the program that selects among the sockets of the port. It never selects the second socket.
	steering []unix.SockFilter
}

// sendOverflow is send for headers that the Socket has refused with EAGAIN.
func (s *Socket) sendOverflow(headers []messageHeader) (count int, errno unix.Errno) {
	overflow := s.overflow
	overflow.mutex.Lock()
	defer overflow.mutex.Unlock()
	if overflow.socket != nil {
		count, errno = overflow.socket.send(headers)
		if errno != unix.EAGAIN {
			return count, errno
		}
	}
	replacement, err := s.openSibling(overflow.options, overflow.steering)
	if err != nil {
		return 0, unix.EAGAIN
	}
	_ = overflow.close() // Its datagrams stay in their queues.
	overflow.socket = replacement
	return replacement.send(headers)
}

func (o *overflowSender) close() error {
	if o == nil || o.socket == nil {
		return nil
	}
	return o.socket.Close()
}

// openSibling opens a socket that has the address of s, and receives the messages for which steering returns its index.
// Other processes still cannot bind that address, because they do not start with SO_REUSEPORT.
func (s *Socket) openSibling(options Options, steering []unix.SockFilter) (*Socket, error) {
	address, addressErr := unix.Getsockname(s.descriptor)
	family, familyErr := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err := errors.Join(addressErr, familyErr); err != nil {
		return nil, fmt.Errorf("read the address of UDP socket %s: %w", s.localAddress, err)
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a further socket for %s: %w", s.localAddress, err)
	}
	opened := &Socket{descriptor: descriptor, localAddress: s.localAddress}
	if family == unix.AF_INET6 {
		err = unix.SetsockoptInt(descriptor, unix.SOL_IPV6, unix.IPV6_V6ONLY, 0)
	}
	program := &unix.SockFprog{Len: uint16(len(steering)), Filter: &steering[0]}
	err = errors.Join(err,
		opened.configure(options),
		unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.Bind(descriptor, address),
		// The first bind creates the group of sockets, so a datagram that arrives before this call can be lost.
		unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, program),
	)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configure a further socket for %s: %w", s.localAddress, err), opened.Close())
	}
	return opened, nil
}
