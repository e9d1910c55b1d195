package udpbatch

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	writeBatchSize = 64
	// A Writer sends before it starts a run beyond flushSize, so it reuses the same few cache lines.
	flushSize = 4 << 10
	// maxSegmentCount is UDP_MAX_SEGMENTS of the oldest supported kernel.
	maxSegmentCount = 64
	// maxSegmentSize fills an IPv4 packet of 1,500 bytes. GSO cannot fragment, so larger datagrams go singly.
	maxSegmentSize = 1472
	// segmentOptionSize is the size of the UDP_SEGMENT control message's value.
	segmentOptionSize = 2
)

// run is consecutive datagrams to one destination that the kernel takes as one
// message. All but the last have segmentSize bytes.
type run struct {
	destination               netip.AddrPort
	start, end                int
	segmentSize, segmentCount int
}

func (r *run) canAppend(destination netip.AddrPort, size int) bool {
	byteCount := r.end - r.start
	return size > 0 && size <= r.segmentSize && r.segmentSize <= maxSegmentSize && destination == r.destination &&
		byteCount == r.segmentSize*r.segmentCount && r.segmentCount < maxSegmentCount && byteCount+size <= MaxDatagramSize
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
		option := viewAs[unix.Cmsghdr](writer.storage[index].control[:])
		option.Level, option.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		option.SetLen(unix.CmsgLen(segmentOptionSize))
	}
	return writer
}

// Allocate queues a datagram of size bytes, at most MaxDatagramSize, and returns
// its buffer. The caller fills the buffer before its next call to the Writer,
// because any call may send what is queued. The destination is the zero address
// for a connected socket. An IPv6 zone must be an interface index.
func (w *Writer) Allocate(socket *Socket, destination netip.AddrPort, size int) []byte {
	if socket != w.socket || len(w.runs) == 0 || !w.runs[len(w.runs)-1].canAppend(destination, size) {
		w.startRun(socket, destination, size)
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

func (w *Writer) startRun(socket *Socket, destination netip.AddrPort, segmentSize int) {
	if socket != w.socket || len(w.runs) == writeBatchSize || w.usedSize > flushSize {
		w.Flush()
	}
	w.socket = socket
	w.runs = append(w.runs, run{destination: destination, start: w.usedSize, segmentSize: segmentSize})
}

// Flush sends the queued datagrams. Those that the kernel refuses are dropped and
// counted on their socket.
func (w *Writer) Flush() {
	for index, queued := range w.runs {
		w.prepareHeader(index, w.buffer[queued.start:queued.end])
	}
	for index := 0; index < len(w.runs); {
		sentCount, errno := w.socket.transfer(unix.SYS_SENDMMSG, w.headers[index:len(w.runs)])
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
	header.Namelen = storage.address.encode(queued.destination)
	storage.vector.Base = &data[:1][0]
	storage.vector.SetLen(len(data))
	header.SetControllen(0)
	if len(data) > queued.segmentSize {
		*viewAs[uint16](storage.control[unix.CmsgLen(0):]) = uint16(queued.segmentSize)
		header.SetControllen(unix.CmsgSpace(segmentOptionSize))
	}
}

// handleSendError sends the datagrams of a refused run singly. GSO fails where
// single datagrams succeed: on a device without checksum offload, and on a path
// that needs fragmentation.
func (w *Writer) handleSendError(index int, errno unix.Errno) {
	refused := &w.runs[index]
	if refused.segmentCount == 1 || errno == unix.EAGAIN {
		w.socket.countSendDrops(refused.segmentCount, errno)
		return
	}
	for datagram := range slices.Chunk(w.buffer[refused.start:refused.end], refused.segmentSize) {
		w.prepareHeader(index, datagram)
		if _, errno := w.socket.transfer(unix.SYS_SENDMMSG, w.headers[index:index+1]); errno != 0 {
			w.socket.countSendDrops(1, errno)
		}
	}
}

func (s *Socket) countSendDrops(datagramCount int, errno unix.Errno) {
	s.sendDropMutex.Lock()
	defer s.sendDropMutex.Unlock()
	s.counters.SendDropCount += uint64(datagramCount)
	s.sendError = errno
}
