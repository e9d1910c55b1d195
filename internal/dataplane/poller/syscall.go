package poller

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// These calls are raw, because an ordinary one wakes the runtime's monitor thread.

func controlEpoll(instance, operation, descriptor int, events uint32) error {
	return unix.EpollCtl(instance, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// readEvents returns the first events of instance that fit buffer.
func readEvents(instance int, buffer []unix.EpollEvent) []unix.EpollEvent {
	address := unsafe.Pointer(unsafe.SliceData(buffer))
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(instance), uintptr(address), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}

// waitBriefly returns at an event of instance, or when the runtime preempts the goroutine. The goroutine
// keeps its processor, which the monitor thread would otherwise poll for and take away in each batch interval.
func waitBriefly(instance int, buffer []unix.EpollEvent) {
	const noTimeout = ^uintptr(0)
	address := unsafe.Pointer(unsafe.SliceData(buffer))
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(instance), uintptr(address), uintptr(len(buffer)), noTimeout, 0, 0)
}

func isReadable(first, second int) bool {
	descriptors, timeout := [...]unix.PollFd{{Fd: int32(first), Events: unix.POLLIN}, {Fd: int32(second), Events: unix.POLLIN}}, unix.Timespec{}
	count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptors)), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return errno == 0 && count > 0
}

// setTimer also clears the timer's previous expiration.
func setTimer(descriptor int, deadline monotime.Time) error {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline.ConvertToHostClock()))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
