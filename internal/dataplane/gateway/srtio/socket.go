package srtio

import (
	"errors"
	"math"
	"syscall"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/sys/unix"
)

const (
	socketBufferSize = 4 << 20

	// A socket filter's offsets count from the UDP header.
	udpHeaderSize = 8
	// maxDatagramSize is the size of gosrt's read buffer.
	maxDatagramSize = srt.MAX_MSS_SIZE
	// handshakeType is the first 16 bits of a handshake packet.
	handshakeType = 0x8000
	mssOffset     = udpHeaderSize + srt.SRT_HEADER_SIZE + 12
)

// socketFilter makes the kernel drop what gosrt mishandles: a datagram that
// it would truncate, and a handshake whose segment size is below the minimum, for
// which it would allocate 4 GiB.
var socketFilter = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
	{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: udpHeaderSize + maxDatagramSize, Jt: 5}, // to drop
	{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: udpHeaderSize},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: handshakeType, Jf: 2}, // to accept
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: mssOffset},
	{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: srt.MIN_MSS_SIZE, Jf: 1}, // to drop
	{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},                         // accept
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},                                      // drop
}

func configureSocket(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	controlErr := socket.Control(func(descriptor uintptr) {
		program := unix.SockFprog{Len: uint16(len(socketFilter)), Filter: &socketFilter[0]}
		optionErr = errors.Join(
			// gosrt sets SO_REUSEADDR, with which a second listener silently takes over the port.
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 0),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferSize),
			unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program),
		)
	})
	return errors.Join(controlErr, optionErr)
}
