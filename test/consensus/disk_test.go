package consensus

import (
	"fmt"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stallableDisk makes the fsync and fdatasync calls of one child process block in the kernel, as
// a frozen volume does. It uses seccomp_unotify(2), which needs no privilege and no file system.
type stallableDisk struct {
	isStalled, hasProcessEnded atomic.Bool
}

// notification and notificationResponse are struct seccomp_notif and struct seccomp_notif_resp.
type notification struct {
	id uint64
	_  [72]byte
}

type notificationResponse struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// startProcess starts process from a thread of its own, whose filter the process inherits.
func (d *stallableDisk) startProcess(process *exec.Cmd) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread stays locked, so it ends with this goroutine.
		listener, err := interceptSyncCalls()
		if err != nil {
			started <- fmt.Errorf("install a seccomp filter: %w", err)
			return
		}
		defer unix.Close(listener)
		err = process.Start()
		if started <- err; err == nil {
			d.continueCalls(listener)
		}
	}()
	return <-started
}

// interceptSyncCalls returns a descriptor that is notified of each sync by this thread and its children.
func interceptSyncCalls() (listener int, err error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The number of the system call is at offset 0.
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(descriptor), nil
}

// continueCalls lets each intercepted call proceed, except while the disk is stalled.
func (d *stallableDisk) continueCalls(listener int) {
	const pollTimeoutMs = 100
	for !d.hasProcessEnded.Load() {
		if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, pollTimeoutMs); count <= 0 {
			continue
		}
		if d.isStalled.Load() {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		// These fail only if a signal has interrupted the call, which the process then repeats.
		var call notification
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call)))
		response := notificationResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
	}
}
