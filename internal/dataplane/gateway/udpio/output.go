package udpio

import (
	"cmp"
	"fmt"
	"net/netip"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// unreachableHoldTime is how long an ICMP error stays in an output's status. A host limits
// those errors to one a second, and a router repeats a failed address resolution every 3 s.
const unreachableHoldTime = 4 * time.Second

// output implements gateway.Output. An ICMP error appears in its status but
// fails no send, so a decoder that is back gets the next message.
type output struct {
	writer *udpbatch.Writer
	socket *udpbatch.Socket
	// destination is remote with the interface's index as its zone.
	destination netip.AddrPort

	address endpoint.Endpoint
	remote  netip.AddrPort
	// earlierDropCount counts the drops of replaced sockets.
	earlierDropCount uint64
	// isBatchOpen is set from a Write to the next Flush.
	isBatchOpen    bool
	nextReopenAt   monotime.Time
	reopenErr      error
	unreachableErr error
	unreachableAt  monotime.Time
	refusals       refusalCounter
	route          routeMonitor
}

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
		SendBufferSize: cmp.Or(o.address.BufferSize, minBufferSize), CountQueueDrops: true, DisableOffload: true,
	})
	if err != nil {
		return err
	}
	if o.socket != nil {
		o.earlierDropCount = o.countDrops()
	}
	o.socket, o.destination = socket, destination
	return nil
}

func (o *output) Write(now monotime.Time, message []byte) {
	if !o.isBatchOpen && dependsOnInterface(o.remote.Addr()) && now >= o.nextReopenAt {
		o.sendOrReopen(now, message)
	} else {
		o.writer.Write(o.socket, o.destination, message)
	}
	o.isBatchOpen = true
	o.refusals.batchCount++
}

// sendOrReopen sends message at once, and if that fails, again on a new socket.
// Only a send reveals that the socket's interface has been deleted.
func (o *output) sendOrReopen(now monotime.Time, message []byte) {
	previousDropCount := o.socket.Counters().SendDropCount
	o.writer.Write(o.socket, o.destination, message)
	if o.writer.Flush(); o.socket.Counters().SendDropCount == previousDropCount {
		return
	}
	if o.nextReopenAt, o.reopenErr = now.Add(reopenInterval), o.openSocket(); o.reopenErr == nil {
		o.earlierDropCount--
		o.writer.Write(o.socket, o.destination, message)
	}
}

func (o *output) Notify(monotime.Time, gateway.Event) {}

func (o *output) Flush(now monotime.Time) {
	o.isBatchOpen = false
	o.writer.Flush()
	o.checkRoute(now)
	if o.unreachableErr == nil {
		o.refusals.endSeries()
	}
	errorCount, err := o.socket.TakeUnreachableError()
	if o.refusals.endBatch(errorCount); err != nil {
		o.unreachableErr, o.unreachableAt = err, monotime.Now()
	}
}

func (o *output) countDrops() uint64 {
	counters := o.socket.Counters()
	return o.earlierDropCount + counters.SendDropCount + counters.QueueDropCount
}

func (o *output) FillStatus(status *api.OutputStatus) {
	status.DropCount = o.countDrops()
	if o.unreachableErr != nil && monotime.Now().Sub(o.unreachableAt) > unreachableHoldTime {
		o.unreachableErr = nil
	}
	if err := cmp.Or(o.reopenErr, o.socket.TakeSendError(), o.unreachableErr); err != nil {
		status.Error = fmt.Sprintf("send to %s: %v", o.destination, err)
	}
}

// GetRefusalTime implements gateway.RefusableOutput.
func (o *output) GetRefusalTime() monotime.Time {
	if o.unreachableErr == nil {
		return 0
	}
	return o.unreachableAt
}

// TakeRefusedCount implements gateway.RefusableOutput.
func (o *output) TakeRefusedCount() (count uint64) {
	count, o.refusals.unreportedCount = o.refusals.unreportedCount, 0
	return count
}

func (o *output) Close() {
	if o.socket != nil {
		_ = o.socket.Close()
	}
}
