package doctor

import (
	"cmp"
	"io/fs"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/dataplane/node"
)

// checkOffload checks for UDP segmentation and receive offload, which the data plane requires.
func checkOffload() Finding {
	const check = "UDP offload"
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return newFinding(check, Failed, "open UDP socket: %v", err)
	}
	defer unix.Close(descriptor)
	if err := cmp.Or(
		unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_SEGMENT, 0),
		unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_GRO, 1),
	); err != nil {
		return newFinding(check, Failed, "UDP_SEGMENT and UDP_GRO need Linux 5.0 or later: %v", err)
	}
	return newFinding(check, Passed, "UDP_SEGMENT and UDP_GRO are available")
}

// checkPrefaulting checks for MADV_POPULATE_WRITE, with which a node prepares the memory of its logs.
func checkPrefaulting(madvise func(memory []byte, advice int) error) Finding {
	const check = "memory prefaulting"
	page, err := unix.Mmap(-1, 0, unix.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		err = cmp.Or(madvise(page, unix.MADV_POPULATE_WRITE), unix.Munmap(page))
	}
	if err != nil {
		return newFinding(check, Warning, "MADV_POPULATE_WRITE needs Linux 5.14 or later, and without it page faults delay a failover: %v", err)
	}
	return newFinding(check, Passed, "MADV_POPULATE_WRITE is available")
}

// checkBufferLimit checks a file of /proc/sys/net/core, which caps the socket buffers of an unprivileged process.
func checkBufferLimit(sysctls fs.FS, name string) Finding {
	check := "net.core." + name
	data, readErr := fs.ReadFile(sysctls, name)
	limit, parseErr := strconv.Atoi(strings.TrimSpace(string(data)))
	if err := cmp.Or(readErr, parseErr); err != nil {
		return newFinding(check, Warning, "%v", err)
	}
	if limit < node.SocketBufferSize {
		return newFinding(check, Warning, "socket buffers of %d bytes can overflow in a burst; run 'sysctl -w %s=%d'", limit, check, node.SocketBufferSize)
	}
	return newFinding(check, Passed, "socket buffers can have %d bytes", limit)
}
