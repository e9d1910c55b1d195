package udpio

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// interfaceWatcher tells whether the host's interfaces, addresses or routes have
// changed. The kernel ends a multicast membership with its interface, and reports no error on the socket.
type interfaceWatcher struct {
	descriptor int
}

func newInterfaceWatcher() (*interfaceWatcher, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open netlink socket: %w", err)
	}
	const groups = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE
	if err := unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}); err != nil {
		return nil, errors.Join(fmt.Errorf("subscribe to interface changes: %w", err), unix.Close(descriptor))
	}
	return &interfaceWatcher{descriptor: descriptor}, nil
}

// takeChanges reports whether anything has changed since the previous call. It does not block.
func (w *interfaceWatcher) takeChanges() (hasChanged bool) {
	var discarded [1]byte
	for {
		// ENOBUFS stands for notifications that did not fit the socket's buffer.
		if _, err := unix.Read(w.descriptor, discarded[:]); err != nil && !errors.Is(err, unix.ENOBUFS) {
			return hasChanged
		}
		hasChanged = true
	}
}

func (w *interfaceWatcher) close() {
	_ = unix.Close(w.descriptor)
	w.descriptor = -1
}
