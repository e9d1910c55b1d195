package udpio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// binding is the interface of one socket.
type binding struct {
	selector interfaceSelector
	index    int
	// isStale is set once the interface has been deleted, or selector has led to another one.
	isStale atomic.Bool
}

// interfaceWatcher finds the stale bindings of all inputs, off the event loop. The kernel
// ends a multicast membership with its interface, and reports no error on the socket.
type interfaceWatcher struct {
	mutex sync.Mutex
	// bindings is nil while no goroutine runs watchBindings.
	bindings map[*binding]struct{}
}

func (w *interfaceWatcher) addBinding(added *binding) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.bindings == nil {
		linkEvents, err := openNetlinkSocket(unix.RTMGRP_LINK)
		if err != nil {
			return err
		}
		w.bindings = map[*binding]struct{}{}
		go w.watchBindings(linkEvents)
	}
	w.bindings[added] = struct{}{}
	return nil
}

func (w *interfaceWatcher) removeBinding(removed *binding) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.bindings, removed)
}

// listBindings ends the watch if it returns none.
func (w *interfaceWatcher) listBindings() []*binding {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.bindings) == 0 {
		w.bindings = nil
	}
	return slices.Collect(maps.Keys(w.bindings))
}

func (w *interfaceWatcher) watchBindings(linkEvents int) {
	defer unix.Close(linkEvents)
	for {
		time.Sleep(reopenInterval)
		bindings := w.listBindings()
		if len(bindings) == 0 {
			return
		}
		deletedIndexes := readDeletedIndexes(linkEvents) // A new interface can have the index of a deleted one.
		currentIndexes := map[interfaceSelector]int{}
		for _, checked := range bindings {
			if _, isKnown := currentIndexes[checked.selector]; !isKnown {
				currentIndexes[checked.selector], _ = checked.selector.findIndex() // It is 0 after an error, which the reopening reports.
			}
			if currentIndexes[checked.selector] != checked.index || slices.Contains(deletedIndexes, checked.index) {
				checked.isStale.Store(true)
			}
		}
	}
}

// readDeletedIndexes returns the interfaces that have been deleted since the previous call.
func readDeletedIndexes(linkEvents int) (indexes []int) {
	const typeOffset, familyOffset, indexOffset = 4, unix.SizeofNlMsghdr, unix.SizeofNlMsghdr + 4
	var event [unix.SizeofNlMsghdr + unix.SizeofIfInfomsg]byte
	for {
		_, err := unix.Read(linkEvents, event[:])
		switch {
		case errors.Is(err, unix.ENOBUFS): // Some events did not fit the socket's buffer.
		case err != nil:
			return indexes
		case binary.NativeEndian.Uint16(event[typeOffset:]) == unix.RTM_DELLINK && event[familyOffset] == unix.AF_UNSPEC:
			indexes = append(indexes, int(binary.NativeEndian.Uint32(event[indexOffset:])))
		}
	}
}

// openNetlinkSocket returns a non-blocking descriptor that gets the notifications of groups.
func openNetlinkSocket(groups uint32) (descriptor int, err error) {
	descriptor, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return 0, fmt.Errorf("open netlink socket: %w", err)
	}
	if err := unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}); err != nil {
		return 0, errors.Join(fmt.Errorf("bind netlink socket: %w", err), unix.Close(descriptor))
	}
	return descriptor, nil
}
