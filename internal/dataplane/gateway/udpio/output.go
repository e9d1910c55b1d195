package udpio

import (
	"cmp"
	"net/netip"
	"sync"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// writers holds the *udpbatch.Writer values that no output is using. A goroutine reuses the one that is in its cache.
var writers = sync.Pool{New: func() any { return udpbatch.NewWriter() }}

// output implements driver.PooledOutput. An ICMP error appears in its status but
// fails no send, so a decoder that is back gets the next message.
type output struct {
	outputStatus

	// Only Write, Flush and Close use the remaining fields. writer is set from a Write to the next Flush.
	writer     *udpbatch.Writer
	batchCount uint64
	socket     *udpbatch.Socket
	// socketDestination is remote with the interface's index as its zone.
	socketDestination netip.AddrPort

	address endpoint.Endpoint
	remote  netip.AddrPort
	// earlierDropCount counts the drops of replaced sockets.
	earlierDropCount uint64
	nextReopenAt     monotime.Time
	socketErr        error
	route            routeMonitor
}

func (*output) UsesSendPool() {}

// openSocket replaces the output's socket. After an error the socket is closed, and counts each message as dropped.
func (o *output) openSocket() error {
	o.Close() // Option localport allows only one socket at a time.
	destination, err := convertZoneToIndex(o.remote)
	if err != nil {
		return err
	}
	connection, err := openSendingSocket(destination.Addr(), o.address)
	if err != nil {
		return err
	}
	socket, err := udpbatch.NewSocket(connection, udpbatch.Options{
		SendBufferSize: cmp.Or(o.address.BufferSize, minBufferSize), CountQueueDrops: true, DisableOffload: !o.address.UsesOffload,
	})
	if err != nil {
		return err
	}
	if o.socket != nil {
		o.earlierDropCount = o.countDrops()
	}
	o.socket, o.socketDestination = socket, destination
	return nil
}

func (o *output) Write(now monotime.Time, message []byte) {
	o.batchCount++
	if o.writer == nil {
		o.writer = writers.Get().(*udpbatch.Writer)
		if dependsOnInterface(o.remote.Addr()) && now >= o.nextReopenAt {
			o.sendOrReopen(now, message)
			return
		}
	}
	o.writer.Write(o.socket, o.socketDestination, message)
}

// sendOrReopen sends message at once, and if that fails, again on a new socket.
// Only a send reveals that the socket's interface has been deleted.
func (o *output) sendOrReopen(now monotime.Time, message []byte) {
	previousDropCount := o.socket.Counters().SendDropCount
	o.writer.Write(o.socket, o.socketDestination, message)
	if o.writer.Flush(); o.socket.Counters().SendDropCount == previousDropCount {
		return
	}
	if o.nextReopenAt, o.socketErr = now.Add(reopenInterval), o.openSocket(); o.socketErr == nil {
		o.earlierDropCount--
		o.writer.Write(o.socket, o.socketDestination, message)
	}
}

func (o *output) Notify(monotime.Time, driver.Event) {}

func (o *output) Flush(now monotime.Time) {
	if o.writer != nil {
		o.writer.Flush()
		writers.Put(o.writer)
		o.writer = nil
	}
	o.checkRoute(now)
	errorCount, unreachableErr := o.socket.TakeUnreachableError()
	o.recordFlush(flushResult{
		destination: o.socketDestination, dropCount: o.countDrops(), isRouteLost: o.route.isLost,
		reopenErr: o.socketErr, sendErr: o.socket.TakeSendError(), unreachableErr: unreachableErr,
	}, o.batchCount, errorCount)
	o.batchCount = 0
}

func (o *output) countDrops() uint64 {
	counters := o.socket.Counters()
	return o.earlierDropCount + counters.SendDropCount + counters.QueueDropCount
}

func (o *output) Close() {
	if o.socket != nil {
		_ = o.socket.Close()
	}
}
