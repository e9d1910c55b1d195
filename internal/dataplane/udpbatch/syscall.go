package udpbatch

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// messageHeader is struct mmsghdr. The compiler adds the same tail padding as C.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// controlSize holds the control messages for a timestamp, a drop count, a segment size and the destination in both families.
const controlSize = 160

// messageStorage is the memory, other than the data, that one messageHeader points to.
type messageStorage struct {
	vector  unix.Iovec
	control [controlSize]byte
	address socketAddress
}

func (h *messageHeader) attach(storage *messageStorage) {
	h.Name, h.Iov, h.Control = &storage.address[0], &storage.vector, &storage.control[0]
	h.SetIovlen(1)
}

// transfer calls recvmmsg or sendmmsg and returns the number of messages moved.
// The call cannot block, so it bypasses the Go scheduler, which would otherwise
// wake its monitor thread and hand the processor to another one.
func (s *Socket) transfer(systemCall uintptr, headers []messageHeader, flags uintptr) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(s.descriptor),
		uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT|flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

// viewAs returns the T at the start of buffer, which must be aligned for T.
func viewAs[T any](buffer []byte) *T {
	var value T
	return (*T)(unsafe.Pointer(unsafe.SliceData(buffer[:unsafe.Sizeof(value)])))
}

// appendControlMessage appends a control message with value to control, which must have the capacity.
func appendControlMessage[T any](control []byte, level, messageType int32, value T) []byte {
	start, size := len(control), int(unsafe.Sizeof(value))
	control = control[:start+unix.CmsgSpace(size)]
	header := viewAs[unix.Cmsghdr](control[start:])
	header.Level, header.Type = level, messageType
	header.SetLen(unix.CmsgLen(size))
	*viewAs[T](control[start+unix.CmsgLen(0):]) = value
	return control
}

// NewSegmentControlMessage returns the control message with which the kernel splits a send into datagrams of segmentSize bytes.
func NewSegmentControlMessage(segmentSize int) []byte {
	return appendControlMessage(make([]byte, 0, controlSize), unix.SOL_UDP, unix.UDP_SEGMENT, uint16(segmentSize))
}

// socketAddress is a struct sockaddr_in or a struct sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

const (
	portOffset  = 2
	ipv4Offset  = 4
	ipv6Offset  = 8
	scopeOffset = 24
)

func (a *socketAddress) decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[portOffset:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[ipv4Offset:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[ipv6Offset:])).Unmap(), port)
}

// encode stores address and returns its size, which is zero for the zero address.
// Linux accepts a sockaddr_in on a dual-stack IPv6 socket too.
func (a *socketAddress) encode(address netip.AddrPort) uint32 {
	*a = socketAddress{}
	binary.BigEndian.PutUint16(a[portOffset:], address.Port())
	host := address.Addr().Unmap()
	switch {
	case host.Is4():
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[ipv4Offset:]) = host.As4()
		return unix.SizeofSockaddrInet4
	case host.Is6():
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		*(*[16]byte)(a[ipv6Offset:]) = host.As16()
		if zone := host.Zone(); zone != "" {
			interfaceIndex, _ := strconv.ParseUint(zone, 10, 32)
			binary.NativeEndian.PutUint32(a[scopeOffset:], uint32(interfaceIndex))
		}
		return unix.SizeofSockaddrInet6
	}
	return 0
}
