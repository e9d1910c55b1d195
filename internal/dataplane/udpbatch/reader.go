package udpbatch

import (
	"iter"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

const (
	// ReadBatchSize is the most messages that one Read returns. A shorter result
	// means that the socket is drained.
	ReadBatchSize = 8
	readSlotSize  = 1 << 16
	// maxRetainedCount bounds the memory of retained messages to 4 MiB.
	maxRetainedCount = 64
)

// Message is one datagram, or several consecutive ones from the same source that the kernel joined.
type Message struct {
	Data []byte
	// SegmentSize is the size of each datagram in Data. The last one may be shorter.
	SegmentSize int
	// Source is never IPv4-mapped and has no zone.
	Source netip.AddrPort
	// Destination is the local address of the message, or the zero address. See Options.Destinations.
	Destination netip.Addr
	ArrivedAt   monotime.Time
	// FollowsDrop is set if the kernel has dropped datagrams between the previous message and this one.
	FollowsDrop bool
}

// Datagrams yields the datagrams of the message. It yields nothing for an empty datagram.
func (m *Message) Datagrams() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := m.Data; len(rest) > 0; {
			size := min(m.SegmentSize, len(rest))
			if !yield(rest[:size:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// Reader holds the buffers for one batch. One Reader can serve any number of sockets.
type Reader struct {
	buffers  [ReadBatchSize][]byte
	headers  [ReadBatchSize]messageHeader
	storage  [ReadBatchSize]messageStorage
	messages [ReadBatchSize]Message

	freeBuffers   [][]byte
	retainedCount int
}

// NewReader returns a Reader.
func NewReader() *Reader {
	reader := &Reader{}
	for index := range reader.headers {
		storage := &reader.storage[index]
		reader.replaceBuffer(index)
		storage.vector.SetLen(readSlotSize)
		reader.headers[index].attach(storage)
		reader.headers[index].resetLengths()
	}
	return reader
}

func (r *Reader) replaceBuffer(index int) {
	if last := len(r.freeBuffers) - 1; last >= 0 {
		r.buffers[index], r.freeBuffers = r.freeBuffers[last], r.freeBuffers[:last]
	} else {
		r.buffers[index] = make([]byte, readSlotSize)
	}
	r.storage[index].vector.Base = &r.buffers[index][0]
}

// Retain keeps the Data of the message at index of the latest Read valid until
// Release. It reports false if too many messages are retained.
func (r *Reader) Retain(index int) bool {
	if r.retainedCount == maxRetainedCount {
		return false
	}
	r.retainedCount++
	r.replaceBuffer(index)
	return true
}

// Release takes back the buffer of a retained message.
func (r *Reader) Release(message *Message) {
	r.retainedCount--
	r.freeBuffers = append(r.freeBuffers, message.Data[:readSlotSize])
}

func (h *messageHeader) resetLengths() {
	h.Namelen = unix.SizeofSockaddrInet6
	h.SetControllen(controlSize)
}

// Read returns the oldest messages that wait on socket. They are valid until the
// next Read. The only errors of an open UDP socket are an empty queue and ICMP
// errors for earlier sends, so Read reports none.
func (r *Reader) Read(socket *Socket) []Message {
	messages, _ := r.readBatch(socket)
	return messages
}

func (r *Reader) readBatch(socket *Socket) (messages []Message, isDrained bool) {
	if socket.hasErrorQueue && socket.hasFailedCall.Swap(false) {
		socket.discardQueuedErrors()
	}
	count, isDrained := r.receive(socket)
	if count == 0 {
		return nil, isDrained
	}
	wallTime, now := readClocks()
	for index := range count {
		header, storage, message := &r.headers[index], &r.storage[index], &r.messages[index]
		data := r.buffers[index][:header.size]
		*message = Message{Data: data, SegmentSize: len(data), Source: storage.address.decode(), ArrivedAt: now}
		socket.applyControlMessages(message, storage.control[:header.Controllen], wallTime)
		header.resetLengths()
	}
	return r.messages[:count], isDrained
}

// receive fills the first count headers.
func (r *Reader) receive(socket *Socket) (count int, isDrained bool) {
	for count < ReadBatchSize {
		addedCount, errno := socket.transfer(unix.SYS_RECVMMSG, r.headers[count:], 0)
		count += addedCount
		if errno != 0 {
			if errno != unix.EAGAIN {
				socket.hasFailedCall.Store(true)
			}
			return count, errno == unix.EAGAIN
		}
		// recvmmsg also stops early at an ICMP error, which only the next call reports.
		if !socket.hasErrorQueue {
			return count, count < ReadBatchSize
		}
	}
	return count, false
}

func (s *Socket) applyControlMessages(message *Message, control []byte, wallTime int64) {
	for len(control) > unix.SizeofCmsghdr {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO:
			message.SegmentSize = int(*viewAs[int32](data))
		case header.Level == unix.SOL_IP && header.Type == unix.IP_PKTINFO:
			message.Destination = netip.AddrFrom4(viewAs[unix.Inet4Pktinfo](data).Addr)
		case header.Level == unix.SOL_IPV6 && header.Type == unix.IPV6_PKTINFO:
			message.Destination = netip.AddrFrom16(viewAs[unix.Inet6Pktinfo](data).Addr).Unmap()
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			// The kernel stamps with the wall clock, so only the age is meaningful.
			age := time.Duration(wallTime - viewAs[unix.Timespec](data).Nano())
			message.ArrivedAt = message.ArrivedAt.Add(-max(age, 0))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_RXQ_OVFL:
			dropCount := *viewAs[uint32](data)
			s.counters.OverflowCount += uint64(dropCount - s.kernelDropCount)
			message.FollowsDrop, s.kernelDropCount = dropCount != s.kernelDropCount, dropCount
		}
		control = rest
	}
}

// readClocks returns the wall clock and the monotonic clock of one instant. If the thread
// were descheduled between the two, the arrival times of a whole batch would be late by that much.
func readClocks() (wallTime int64, now monotime.Time) {
	const maxSkew, maxAttemptCount = 20 * time.Microsecond, 3
	for range maxAttemptCount {
		before := monotime.Now()
		if wallTime, now = time.Now().UnixNano(), monotime.Now(); now.Sub(before) <= maxSkew {
			break
		}
	}
	return wallTime, now
}
