// Package poller puts an event loop to sleep until a socket is readable, another
// goroutine has work for it, or a deadline has come.
//
// The loop parks in the Go runtime's poller, so it holds no processor while it sleeps. The
// runtime watches one epoll instance, which contains a timerfd, an eventfd, the links' socket and a
// second instance with the other sockets. One system call thus mutes all of those. The runtime's own
// timers would round up to a millisecond. See journal/event-loop.md.
package poller

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// maxEventCount bounds the result of one AppendReadableSockets.
const maxEventCount = 1024

// Poller belongs to one event loop. Only Wake is safe for concurrent use.
type Poller struct {
	// file is the epoll instance root, as the runtime watches it.
	file       *os.File
	connection syscall.RawConn
	// These are file descriptors.
	root, sockets, timer, wakeEvent, linkSocket int

	// deadline is the setting of the timer.
	deadline monotime.Time
	// socketEvents is the event mask of sockets in root.
	socketEvents uint32
	isDone       func(uintptr) bool // allocated once

	isWoken, isWaiting atomic.Bool
	// closeMutex keeps Wake from writing to a descriptor that Close has released.
	closeMutex sync.Mutex
	events     [maxEventCount]unix.EpollEvent
}

// New returns a Poller that watches linkSocket, the descriptor of the socket with the most traffic.
func New(linkSocket int) (*Poller, error) {
	p := &Poller{linkSocket: linkSocket}
	var rootErr, socketsErr, timerErr, wakeErr error
	p.root, rootErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.sockets, socketsErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	p.wakeEvent, wakeErr = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	err := errors.Join(rootErr, socketsErr, timerErr, wakeErr)
	if err == nil {
		err = errors.Join(
			controlEpoll(p.root, unix.EPOLL_CTL_ADD, p.sockets, p.socketEvents),
			controlEpoll(p.root, unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN),
			controlEpoll(p.root, unix.EPOLL_CTL_ADD, p.wakeEvent, unix.EPOLLIN|unix.EPOLLET),
			unix.SetNonblock(p.root, true), // The runtime watches only such a file.
		)
	}
	if p.file = os.NewFile(uintptr(p.root), "epoll"); err == nil {
		p.connection, err = p.file.SyscallConn()
	}
	if err != nil {
		_ = p.Close() // It also fails for each descriptor that was not created.
		return nil, fmt.Errorf("create poller: %w", err)
	}
	p.isDone = func(uintptr) bool { return monotime.Now() >= p.deadline || (p.isWaiting.Load() && p.hasEvent()) }
	return p, nil
}

// AddSocket makes Wait return while the socket is readable. Closing the socket removes it.
func (p *Poller) AddSocket(descriptor int) error {
	if err := controlEpoll(p.sockets, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN); err != nil {
		return fmt.Errorf("add socket to poller: %w", err)
	}
	return nil
}

// AppendReadableSockets appends the descriptors of the added sockets that are readable. It does not block.
// If there are more than maxEventCount, successive calls rotate through them.
func (p *Poller) AppendReadableSockets(descriptors []int) []int {
	for _, event := range readEvents(p.sockets, p.events[:]) {
		descriptors = append(descriptors, int(event.Fd))
	}
	return descriptors
}

// Wake ends the current or the next Wait. It does not block, and makes a system call only during a Wait.
func (p *Poller) Wake() {
	if p.isWoken.Load() || p.isWoken.Swap(true) || !p.isWaiting.Load() {
		return
	}
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	// The runtime's poller is edge-triggered and each write is an edge, so the counter is never read.
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeEvent), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// Sleep returns at deadline, whatever happens before it.
func (p *Poller) Sleep(deadline monotime.Time) error {
	if monotime.Now() >= deadline {
		return nil
	}
	return p.park(deadline, 0)
}

// Wait returns when a socket is readable, after a Wake, or at deadline.
func (p *Poller) Wait(deadline monotime.Time) error {
	defer p.isWoken.Store(false)
	if monotime.Now() >= deadline || (p.socketEvents == 0 && p.hasEvent()) {
		return nil // A busy loop thus leaves its sockets muted.
	}
	p.isWaiting.Store(true)
	defer p.isWaiting.Store(false)
	return p.park(deadline, unix.EPOLLIN)
}

func (p *Poller) hasEvent() bool { return p.isWoken.Load() || isReadable(p.linkSocket, p.sockets) }

func (p *Poller) park(deadline monotime.Time, socketEvents uint32) error {
	if socketEvents != p.socketEvents {
		// Even a muted socket calls into epoll for each datagram, so the busiest one leaves the instance.
		operation := unix.EPOLL_CTL_ADD
		if socketEvents == 0 {
			operation = unix.EPOLL_CTL_DEL
		}
		if err := errors.Join(controlEpoll(p.root, operation, p.linkSocket, socketEvents), controlEpoll(p.root, unix.EPOLL_CTL_MOD, p.sockets, socketEvents)); err != nil {
			return fmt.Errorf("set the sockets' event mask: %w", err)
		}
		p.socketEvents = socketEvents
	}
	if deadline != p.deadline {
		if err := setTimer(p.timer, deadline); err != nil {
			return fmt.Errorf("set timerfd: %w", err)
		}
		p.deadline = deadline
	}
	if p.connection == nil {
		return p.blockThread()
	}
	return p.connection.Read(p.isDone)
}

// UseOwnThread makes the loop sleep in a system call instead of the runtime's poller. Each of several busy loops needs that,
// because the thread that wakes one loop stops polling for the others while it runs that one. See journal/shards.md.
func (p *Poller) UseOwnThread() error {
	root, err := unix.FcntlInt(uintptr(p.root), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("duplicate epoll instance: %w", err)
	}
	watched := p.file
	err = unix.SetNonblock(root, false) // The runtime does not watch such a file.
	p.root = root
	p.file = os.NewFile(uintptr(root), "epoll")
	p.connection = nil
	return errors.Join(err, watched.Close())
}

func (p *Poller) blockThread() error {
	for !p.isDone(0) {
		if p.socketEvents == 0 {
			waitBriefly(p.root, p.events[:])
		} else if _, err := unix.EpollWait(p.root, p.events[:], -1); err != nil && !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("wait for events: %w", err)
		}
	}
	return nil
}

// Close releases the poller's descriptors. A later Wake does nothing.
func (p *Poller) Close() error {
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	wakeEvent := p.wakeEvent
	p.wakeEvent = -1
	return errors.Join(p.file.Close(), unix.Close(p.sockets), unix.Close(p.timer), unix.Close(wakeEvent))
}
