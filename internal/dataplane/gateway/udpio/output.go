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
	nextCheckAt      monotime.Time
	reopenErr        error
	unreachableErr   error
	unreachableAt    monotime.Time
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
		SendBufferSize: cmp.Or(o.address.BufferSize, minBufferSize), CountQueueDrops: true,
		ReceiveBufferSize: 1, // The kernel's minimum bounds the queue of ICMP errors, which nothing reads.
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

// reopenAfterDrops finds the interface again if a send on the socket has failed.
func (o *output) reopenAfterDrops() {
	if dependsOnInterface(o.remote.Addr()) && o.socket.Counters().SendDropCount > 0 {
		o.reopenErr = o.openSocket()
	}
}

func (o *output) Write(_ monotime.Time, message []byte) {
	o.writer.Write(o.socket, o.destination, message)
}

func (o *output) Notify(monotime.Time, gateway.Event) {}

func (o *output) Flush(now monotime.Time) {
	o.writer.Flush()
	if err := o.socket.TakeUnreachableError(); err != nil {
		o.unreachableErr, o.unreachableAt = err, monotime.Now()
	}
	if now >= o.nextCheckAt {
		o.nextCheckAt = now.Add(reopenInterval)
		o.reopenAfterDrops()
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

func (o *output) Close() {
	if o.socket != nil {
		_ = o.socket.Close()
	}
}
