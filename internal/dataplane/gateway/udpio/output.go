package udpio

import (
	"fmt"
	"net/netip"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway"
	"github.com/palomar-broadcast/treecast/internal/dataplane/udpbatch"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// output implements gateway.Output. Its socket is not connected: on a connected
// one, each ICMP refusal fails the next send, even after the decoder is back.
type output struct {
	writer      *udpbatch.Writer
	socket      *udpbatch.Socket
	destination netip.AddrPort
}

func (o *output) Write(_ monotime.Time, message []byte) {
	o.writer.Write(o.socket, o.destination, message)
}

func (o *output) Notify(monotime.Time, gateway.Event) {}

func (o *output) Flush(monotime.Time) { o.writer.Flush() }

func (o *output) FillStatus(status *api.OutputStatus) {
	status.DropCount = o.socket.Counters().SendDropCount
	if err := o.socket.TakeSendError(); err != nil {
		status.Error = fmt.Sprintf("send to %s: %v", o.destination, err)
	}
}

func (o *output) Close() { _ = o.socket.Close() }
