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

// timer sleeps on a timerfd. The Go runtime's own timers round up to a millisecond.
type timer struct {
	file       *os.File
	connection syscall.RawConn
	setting    unix.ItimerSpec
	isArmed    bool
	// poll is the method value armOnce, which would otherwise be allocated for each sleep.
	poll func(descriptor uintptr) bool
}

func newTimer() (*timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	created := &timer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	created.poll = created.armOnce
	if created.connection, err = created.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, created.close())
	}
	return created, nil
}

func (t *timer) sleep(duration time.Duration) error {
	t.setting.Value, t.isArmed = unix.NsecToTimespec(int64(duration)), false
	return t.connection.Read(t.poll)
}

// armOnce starts the timer on its first call, and ends the wait on its second.
func (t *timer) armOnce(descriptor uintptr) (isDone bool) {
	if t.isArmed {
		return true
	}
	t.isArmed = true
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&t.setting)), 0, 0, 0)
	return errno != 0
}

func (t *timer) close() error { return t.file.Close() }
