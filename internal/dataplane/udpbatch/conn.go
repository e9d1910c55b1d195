package udpbatch

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// Conn is a batch socket as an event loop uses it. No method blocks, and one goroutine calls them all.
type Conn interface {
	// Read returns the oldest waiting messages, which are valid until the next Read. isDrained
	// reports that every datagram that had arrived at now has been returned. It may be false without a message.
	Read(now monotime.Time) (messages []Message, isDrained bool)
	// Descriptor and GetDeadline tell when to call Read: when the descriptor is readable, and at
	// the deadline. That is monotime.Never unless the Conn holds datagrams outside the kernel.
	Descriptor() int
	GetDeadline() monotime.Time
	// NewSender returns a send buffer. Different Senders may be used concurrently.
	NewSender() Sender
	// OpenSibling returns a Conn on the same address for another goroutine, whose messages reader holds. Only the first Conn
	// of an address has this call, and it needs Options.IsolateDestinations. steering is a classic BPF program. It reads the
	// first datagram of each message, and returns 0 for this Conn, or the number of a sibling from 1.
	OpenSibling(reader *Reader, options Options, steering []unix.SockFilter) (Conn, error)
	// VisitSendErrors calls visit for each destination to which the host has refused a datagram since the previous call.
	VisitSendErrors(visit func(destination netip.AddrPort, err error))
	LocalAddress() netip.AddrPort
	// SetReceiveBufferSize requests size bytes, and ReceiveBufferSize returns how many the kernel has granted.
	// The buffer holds at least that many bytes of full-size datagrams, unless a driver gives each a whole page.
	SetReceiveBufferSize(size int) error
	ReceiveBufferSize() int
	Counters() Counters
	Close() error
}

// Sender collects the datagrams for one Conn and sends them in order.
type Sender interface {
	// Allocate queues a datagram of size bytes and returns its buffer, which the caller fills before its next call.
	Allocate(route Route, size int) []byte
	// Flush sends the queued datagrams.
	Flush()
}

// Route tells how to send a datagram.
type Route struct {
	// Source is the zero address to let the kernel select it.
	Source      netip.Addr
	Destination netip.AddrPort
	// MaySegment allows GSO.
	MaySegment bool
	// DSCP is the code point in the IP header.
	DSCP uint8
	// Flow keeps datagrams with different values out of one batch, in this host and in the receiver. See flowHopLimit.
	Flow uint8
}

// ListenFunc opens a Conn on address, a host:port.
type ListenFunc func(address string, options Options) (Conn, error)

// ListenConn is the ListenFunc of a UDP socket.
func ListenConn(address string, options Options) (Conn, error) {
	return NewReader().ListenConn(address, options)
}

// ListenConn is the ListenFunc of a UDP socket whose messages r holds.
func (r *Reader) ListenConn(address string, options Options) (Conn, error) {
	socket, err := Listen(address, options)
	if err != nil {
		return nil, err
	}
	return &socketConn{Socket: socket, reader: r}, nil
}

type socketConn struct {
	*Socket
	reader *Reader
}

func (c *socketConn) Read(monotime.Time) ([]Message, bool) { return c.reader.readBatch(c.Socket) }

func (*socketConn) GetDeadline() monotime.Time { return monotime.Never }

func (c *socketConn) NewSender() Sender { return &socketSender{writer: NewWriter(), socket: c.Socket} }

type socketSender struct {
	writer *Writer
	socket *Socket
}

func (s *socketSender) Allocate(route Route, size int) []byte {
	return s.writer.allocate(s.socket, &route, size)
}

func (s *socketSender) Flush() { s.writer.Flush() }
