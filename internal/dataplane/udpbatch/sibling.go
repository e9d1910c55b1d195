package udpbatch

import (
	"fmt"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// OpenSiblings returns count further Conns on the address of first, a result of ListenConn with options that
// have IsolateDestinations. steering is a classic BPF program. It reads the first datagram of each message, and returns 0 for first, or the
// number of a sibling from 1. The goroutine that uses first must call this, once, and each sibling is for another one.
func OpenSiblings(first Conn, count int, options Options, steering []unix.SockFilter) ([]Conn, error) {
	socket := first.(*socketConn).Socket
	// The kernel numbers a port's sockets in the order of their binds.
	_ = socket.overflow.close() // Its datagrams stay in their queues.
	socket.overflow.socket = nil
	socket.overflow.steering = steering

	var siblings []Conn
	for range count {
		opened, err := socket.openSibling(options, steering)
		if err != nil {
			for _, sibling := range siblings {
				_ = sibling.Close()
			}
			return nil, err
		}
		opened.overflow.steering = steering
		siblings = append(siblings, &socketConn{Socket: opened, reader: NewReader()})
	}
	return siblings, nil
}

// NewSendOnlyConn returns a Conn for another goroutine, which sends through shared and receives nothing. shared keeps the counters.
func NewSendOnlyConn(shared Conn) (Conn, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	return &sendOnlyConn{shared: shared, descriptor: descriptor}, nil
}

type sendOnlyConn struct {
	shared Conn
	// descriptor is never readable.
	descriptor int
}

func (*sendOnlyConn) Read(monotime.Time) ([]Message, bool)        { return nil, true }
func (c *sendOnlyConn) Descriptor() int                           { return c.descriptor }
func (*sendOnlyConn) GetDeadline() monotime.Time                  { return monotime.Never }
func (c *sendOnlyConn) NewSender() Sender                         { return c.shared.NewSender() }
func (*sendOnlyConn) VisitSendErrors(func(netip.AddrPort, error)) {}
func (c *sendOnlyConn) LocalAddress() netip.AddrPort              { return c.shared.LocalAddress() }
func (*sendOnlyConn) SetReceiveBufferSize(int) error              { return nil }
func (*sendOnlyConn) ReceiveBufferSize() int                      { return math.MaxInt32 }
func (*sendOnlyConn) Counters() Counters                          { return Counters{} }
func (c *sendOnlyConn) Close() error                              { return unix.Close(c.descriptor) }
