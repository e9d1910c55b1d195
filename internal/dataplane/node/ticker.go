package node

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ticker wakes the event loop at each multiple of a period on CLOCK_MONOTONIC, so
// the nodes of one host share their timer interrupts. It is a timerfd, because the
// Go runtime's own timers round up to a millisecond.
type ticker struct {
	file       *os.File
	connection syscall.RawConn
}

func newTicker(period time.Duration) (*ticker, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	// The first expiration lies in the past, one period after the clock's origin.
	interval := unix.NsecToTimespec(int64(period))
	startErr := unix.TimerfdSettime(descriptor, unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: interval, Interval: interval}, nil)
	file := os.NewFile(uintptr(descriptor), "timerfd")
	connection, err := file.SyscallConn()
	if err := errors.Join(startErr, err); err != nil {
		return nil, errors.Join(fmt.Errorf("start timerfd: %w", err), file.Close())
	}
	return &ticker{file: file, connection: connection}, nil
}

// wait returns once a tick has occurred since the previous call.
func (t *ticker) wait() error { return t.connection.Read(readExpirations) }

// readExpirations uses a raw system call, which does not wake the runtime's monitor thread.
func readExpirations(descriptor uintptr) (hasExpired bool) {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno != unix.EAGAIN
}

func (t *ticker) close() error { return t.file.Close() }
