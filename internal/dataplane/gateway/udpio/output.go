package udpio

import (
	"cmp"
	"fmt"
	"net/netip"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// output implements gateway.Output. Its socket is not connected: on a connected
// one, each ICMP refusal fails the next send, even after the decoder is back.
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
	socket, err := udpbatch.NewSocket(connection, udpbatch.Options{SendBufferSize: cmp.Or(o.address.BufferSize, minBufferSize)})
	if err != nil {
		return err
	}
	if o.socket != nil {
		o.earlierDropCount += o.socket.Counters().SendDropCount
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
	if now >= o.nextCheckAt {
		o.nextCheckAt = now.Add(reopenInterval)
		o.reopenAfterDrops()
	}
}

func (o *output) FillStatus(status *api.OutputStatus) {
	status.DropCount = o.earlierDropCount + o.socket.Counters().SendDropCount
	if err := cmp.Or(o.reopenErr, o.socket.TakeSendError()); err != nil {
		status.Error = fmt.Sprintf("send to %s: %v", o.destination, err)
	}
}

func (o *output) Close() {
	if o.socket != nil {
		_ = o.socket.Close()
	}
}
