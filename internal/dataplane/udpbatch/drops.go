package udpbatch

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxFailedDestinationCount bounds the send errors that a Socket keeps.
const maxFailedDestinationCount = 256

// Counters counts the datagrams that a Socket lost.
type Counters struct {
	// OverflowCount counts the kernel's drops on a full receive buffer, where one
	// GRO batch is one drop. The next datagram that arrives updates it.
	OverflowCount uint64
	// QueueDropCount counts the datagrams that the outgoing interface's queue refused. It needs Options.CountQueueDrops.
	QueueDropCount uint64
	// SendDropCount counts the datagrams that the kernel refused to send for any other reason.
	SendDropCount uint64
}

// dropLog records what a Socket lost.
type dropLog struct {
	counters        Counters
	kernelDropCount uint32
	sendErrors      map[netip.AddrPort]unix.Errno
	// sendDropMutex orders the updates of concurrent Writers.
	sendDropMutex sync.Mutex

	// With IP_RECVERR, the kernel also queues each ICMP error against the receive buffer, and fails the
	// socket's next call with it. hasFailedCall tells the Reader to empty that queue.
	hasErrorQueue bool
	hasFailedCall atomic.Bool
	// unreachableErrno is the next result of TakeUnreachableError.
	unreachableErrno atomic.Uintptr
}

// Counters returns the socket's counters.
func (l *dropLog) Counters() Counters { return l.counters }

// VisitSendErrors implements Conn.
func (l *dropLog) VisitSendErrors(visit func(destination netip.AddrPort, err error)) {
	for destination, errno := range l.sendErrors {
		visit(destination, errno)
	}
	clear(l.sendErrors)
}

// TakeSendError returns the cause of a send drop since the previous call, or nil.
func (l *dropLog) TakeSendError() (cause error) {
	l.VisitSendErrors(func(_ netip.AddrPort, err error) { cause = err })
	return cause
}

// TakeUnreachableError returns the cause of an ICMP Destination Unreachable that a send
// has noticed since the previous call, or nil. It needs Options.CountQueueDrops.
func (l *dropLog) TakeUnreachableError() error {
	if errno := unix.Errno(l.unreachableErrno.Swap(0)); errno != 0 {
		return errno
	}
	return nil
}

func (l *dropLog) countSendDrops(destination netip.AddrPort, datagramCount int, errno unix.Errno) {
	l.sendDropMutex.Lock()
	defer l.sendDropMutex.Unlock()
	if errno == unix.ENOBUFS && l.hasErrorQueue {
		l.counters.QueueDropCount += uint64(datagramCount)
	} else {
		l.counters.SendDropCount += uint64(datagramCount)
	}
	if l.sendErrors == nil {
		l.sendErrors = map[netip.AddrPort]unix.Errno{}
	}
	if len(l.sendErrors) < maxFailedDestinationCount {
		l.sendErrors[destination] = errno
	}
}

// discardQueuedErrors removes a batch of ICMP errors, which anyone can forge.
func (s *Socket) discardQueuedErrors() {
	var headers [writeBatchSize]messageHeader
	if count, _ := s.transfer(unix.SYS_RECVMMSG, headers[:], unix.MSG_ERRQUEUE); count == len(headers) {
		s.hasFailedCall.Store(true)
	}
}
