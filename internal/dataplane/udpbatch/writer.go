package udpbatch

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	writeBatchSize = 64
	// A Writer sends before it starts a run beyond flushSize, so it reuses the same few cache lines.
	flushSize = 4 << 10
	// maxSegmentCount is UDP_MAX_SEGMENTS of the oldest supported kernel.
	maxSegmentCount = 64
	// maxSegmentSize fills an IPv4 packet of 1,500 bytes. GSO cannot fragment, so larger datagrams go singly.
	maxSegmentSize = 1472
	// maxRunSize leaves room for all headers within a device's gso_max_size, beyond which the kernel segments in software.
	maxRunSize = 64<<10 - 128
	// A datagram with a positive Route.Flow has this hop limit plus that value, because GRO joins only datagrams with equal ones.
	flowHopLimit = 64
	// maxSendAttemptCount outlasts the ICMP errors for other destinations, each of which fails one call.
	maxSendAttemptCount = 4
)

// run is consecutive datagrams on one route that the kernel takes as one
// message. All but the last have segmentSize bytes.
type run struct {
	Route
	start, end                int
	segmentSize, segmentCount int
}

func (r *run) canAppend(route *Route, size int) bool {
	byteCount := r.end - r.start
	return size > 0 && size <= r.segmentSize && r.segmentSize <= maxSegmentSize && r.MaySegment && *route == r.Route &&
		byteCount == r.segmentSize*r.segmentCount && r.segmentCount < maxSegmentCount && byteCount+size <= maxRunSize
}

// Writer collects datagrams and sends them in order with few system calls. It
// works best when datagrams of equal size to one destination are consecutive. One
// Writer can serve any number of sockets.
type Writer struct {
	socket   *Socket
	buffer   []byte
	usedSize int
	runs     []run
	headers  [writeBatchSize]messageHeader
	storage  [writeBatchSize]messageStorage
}

// NewWriter returns an empty Writer.
func NewWriter() *Writer {
	writer := &Writer{buffer: make([]byte, flushSize+MaxDatagramSize), runs: make([]run, 0, writeBatchSize)}
	for index := range writer.headers {
		writer.headers[index].attach(&writer.storage[index])
	}
	return writer
}

// Allocate queues a datagram of size bytes, at most MaxDatagramSize, and returns
// its buffer. The caller fills the buffer before its next call to the Writer,
// because any call may send what is queued. The destination is the zero address
// for a connected socket. An IPv6 zone must be an interface index.
func (w *Writer) Allocate(socket *Socket, destination netip.AddrPort, size int) []byte {
	return w.allocate(socket, &Route{Destination: destination, MaySegment: socket.usesOffload}, size)
}

func (w *Writer) allocate(socket *Socket, route *Route, size int) []byte {
	if socket != w.socket || len(w.runs) == 0 || !w.runs[len(w.runs)-1].canAppend(route, size) {
		w.startRun(socket, route, size)
	}
	last := &w.runs[len(w.runs)-1]
	start := w.usedSize
	w.usedSize += size
	last.end = w.usedSize
	last.segmentCount++
	return w.buffer[start:w.usedSize:w.usedSize]
}

// Write queues a copy of datagram.
func (w *Writer) Write(socket *Socket, destination netip.AddrPort, datagram []byte) {
	copy(w.Allocate(socket, destination, len(datagram)), datagram)
}

func (w *Writer) startRun(socket *Socket, route *Route, segmentSize int) {
	if socket != w.socket || len(w.runs) == writeBatchSize || w.usedSize > flushSize {
		w.Flush()
	}
	w.socket = socket
	w.runs = append(w.runs, run{Route: *route, start: w.usedSize, segmentSize: segmentSize})
}

// Flush sends the queued datagrams. Those that the kernel refuses are dropped and
// counted on their socket.
func (w *Writer) Flush() {
	for index, queued := range w.runs {
		w.prepareHeader(index, w.buffer[queued.start:queued.end])
	}
	for index := 0; index < len(w.runs); {
		sentCount, errno := w.socket.send(w.headers[index:len(w.runs)])
		if index += sentCount; errno != 0 {
			w.handleSendError(index, errno)
			index++
		}
	}
	w.runs, w.usedSize = w.runs[:0], 0
}

// prepareHeader makes the header at index send data, which is all or part of the run at index.
func (w *Writer) prepareHeader(index int, data []byte) {
	queued, header, storage := &w.runs[index], &w.headers[index], &w.storage[index]
	header.Namelen = storage.address.encode(queued.Destination)
	storage.vector.Base = &data[:1][0]
	storage.vector.SetLen(len(data))
	control := storage.control[:0]
	if len(data) > queued.segmentSize {
		control = appendControlMessage(control, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(queued.segmentSize))
	}
	if source := queued.Source; source.Is4() {
		control = appendControlMessage(control, unix.SOL_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: source.As4()})
	} else if source.Is6() {
		control = appendControlMessage(control, unix.SOL_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: source.As16()})
	}
	const ecnBitCount = 2
	if trafficClass := int32(queued.DSCP) << ecnBitCount; trafficClass != 0 && queued.Destination.Addr().Unmap().Is4() {
		control = appendControlMessage(control, unix.SOL_IP, unix.IP_TOS, trafficClass)
	} else if trafficClass != 0 {
		control = appendControlMessage(control, unix.SOL_IPV6, unix.IPV6_TCLASS, trafficClass)
	}
	if hopLimit := flowHopLimit + int32(queued.Flow); queued.Flow != 0 && queued.Destination.Addr().Unmap().Is4() {
		control = appendControlMessage(control, unix.SOL_IP, unix.IP_TTL, hopLimit)
	} else if queued.Flow != 0 {
		control = appendControlMessage(control, unix.SOL_IPV6, unix.IPV6_HOPLIMIT, hopLimit)
	}
	header.SetControllen(len(control))
}

// isCongestion reports whether a send has failed because a queue of the host is full.
func isCongestion(errno unix.Errno) bool { return errno == unix.EAGAIN || errno == unix.ENOBUFS }

// send sends a prefix of headers and returns its length, or the error of the first.
func (s *Socket) send(headers []messageHeader) (count int, errno unix.Errno) {
	startedAt := monotime.Now()
	for range maxSendAttemptCount {
		if count, errno = s.transfer(unix.SYS_SENDMMSG, headers, 0); count < len(headers) {
			s.hasFailedCall.Store(true)
		}
		if errno == 0 || isCongestion(errno) || !s.hasErrorQueue {
			break
		}
	}
	if errno == unix.EAGAIN && s.overflow != nil {
		count, errno = s.sendOverflow(headers)
	}
	s.sendTime.Add(int64(monotime.Now().Sub(startedAt)))
	return count, errno
}

// handleSendError sends the datagrams of a refused run singly. GSO fails where
// single datagrams succeed: on a device without checksum offload, and on a path
// that needs fragmentation.
func (w *Writer) handleSendError(index int, errno unix.Errno) {
	refused := &w.runs[index]
	if refused.segmentCount == 1 || isCongestion(errno) {
		w.socket.countSendDrops(refused.Destination, refused.segmentCount, errno)
		return
	}
	for datagram := range slices.Chunk(w.buffer[refused.start:refused.end], refused.segmentSize) {
		w.prepareHeader(index, datagram)
		if _, errno := w.socket.send(w.headers[index : index+1]); errno != 0 {
			w.socket.countSendDrops(refused.Destination, 1, errno)
		}
	}
}
