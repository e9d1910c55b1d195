package udpbatch

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxFailedDestinationCount bounds the send errors that a Socket keeps.
const maxFailedDestinationCount = 256

// Counters counts the datagrams that a Socket lost. Without Options.DisableOffload the counts are lower
// bounds: the kernel counts a GRO batch as one drop, and hides the drop of a part of a GSO batch.
type Counters struct {
	// OverflowCount counts the kernel's drops on a full receive buffer. The next datagram that arrives updates it.
	OverflowCount uint64
	// QueueDropCount counts the datagrams that the outgoing interface's queue refused. It needs Options.CountQueueDrops.
	QueueDropCount uint64
	// SendDropCount counts the datagrams that the kernel refused to send for any other reason.
	SendDropCount uint64
	// SendTime is the time that Writers have spent in the socket's send calls.
	SendTime time.Duration
}

// Add adds the counters of another socket.
func (c *Counters) Add(other Counters) {
	c.OverflowCount += other.OverflowCount
	c.QueueDropCount += other.QueueDropCount
	c.SendDropCount += other.SendDropCount
	c.SendTime += other.SendTime
}

// dropLog records what a Socket lost.
type dropLog struct {
	counters        Counters
	sendTime        atomic.Int64
	kernelDropCount uint32
	sendErrors      map[netip.AddrPort]unix.Errno
	// sendDropMutex orders the updates of concurrent Writers. hasSendErrors spares VisitSendErrors that mutex.
	sendDropMutex sync.Mutex
	hasSendErrors atomic.Bool

	// With IP_RECVERR, the kernel also queues each ICMP error against the receive buffer, and fails the
	// socket's next call with it. hasFailedCall tells the Reader to empty that queue.
	hasErrorQueue bool
	hasFailedCall atomic.Bool
}

// Counters returns the socket's counters.
func (l *dropLog) Counters() Counters {
	l.sendDropMutex.Lock()
	defer l.sendDropMutex.Unlock()
	counters := l.counters
	counters.SendTime = time.Duration(l.sendTime.Load())
	return counters
}

// VisitSendErrors implements Conn.
func (l *dropLog) VisitSendErrors(visit func(destination netip.AddrPort, err error)) {
	if !l.hasSendErrors.Load() {
		return
	}
	l.sendDropMutex.Lock()
	defer l.sendDropMutex.Unlock()
	l.hasSendErrors.Store(false)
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

// TakeUnreachableError returns the cause of an ICMP error that a send has noticed since the previous
// call, or nil. It needs Options.CountQueueDrops, and a socket that no Reader reads.
//
// It reads the error queue, because sendmmsg discards an error that fails any but its first message.
// errorCount is the number of datagrams that had one.
func (s *Socket) TakeUnreachableError() (errorCount uint64, cause error) {
	if !s.hasFailedCall.Swap(false) {
		return 0, nil
	}
	control := make([]byte, controlSize)
	for range writeBatchSize {
		_, size, _, _, err := unix.Recvmsg(s.descriptor, nil, control, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
		if err != nil {
			break
		}
		messages, _ := unix.ParseSocketControlMessage(control[:size])
		for _, message := range messages {
			if message.Header.Level == unix.SOL_SOCKET {
				continue
			}
			// After EMSGSIZE the kernel fragments the next datagrams.
			if errno := unix.Errno(viewAs[unix.SockExtendedErr](message.Data).Errno); errno != unix.EMSGSIZE {
				errorCount, cause = errorCount+1, errno
			}
		}
	}
	return errorCount, cause
}

func (l *dropLog) countSendDrops(destination netip.AddrPort, datagramCount int, errno unix.Errno) {
	l.sendDropMutex.Lock()
	defer l.sendDropMutex.Unlock()
	if errno == unix.ENOBUFS && l.hasErrorQueue {
		l.counters.QueueDropCount += uint64(datagramCount)
	} else {
		l.counters.SendDropCount += uint64(datagramCount)
	}
	l.hasSendErrors.Store(true)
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
